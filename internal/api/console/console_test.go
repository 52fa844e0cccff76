package console_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/salvora/blocklace/internal/api/console"
)

func TestHandlerServesOnlyStaticFilesUnderThePolicy(t *testing.T) {
	for _, testCase := range []struct {
		method, path, expectedType string
		expectedStatus             int
	}{
		{http.MethodGet, "", "text/html", http.StatusOK},
		{http.MethodGet, "main.js", "text/javascript", http.StatusOK},
		{http.MethodGet, "console.css", "text/css", http.StatusOK},
		{http.MethodGet, "console.go", "text/plain", http.StatusNotFound},
		{http.MethodPost, "", "text/plain", http.StatusMethodNotAllowed},
	} {
		recorder := httptest.NewRecorder()
		console.NewHandler(nil).ServeHTTP(recorder, httptest.NewRequest(testCase.method, console.Path+testCase.path, nil))
		contentType := recorder.Header().Get("Content-Type")
		if recorder.Code != testCase.expectedStatus || !strings.HasPrefix(contentType, testCase.expectedType) {
			t.Errorf("%+v: status %d and content type %q", testCase, recorder.Code, contentType)
		}
		policy := recorder.Header().Get("Content-Security-Policy")
		if recorder.Code == http.StatusOK &&
			(!strings.Contains(policy, "default-src 'none'") || strings.Contains(policy, "unsafe")) {
			t.Errorf("%+v: policy %q", testCase, policy)
		}
	}
}

func TestOnlyAValidTokenShowsData(t *testing.T) {
	node := startFakeNode(t, "bank-")
	page := openPage(t, node.url)
	checkSignedOut := func(expectedReason string) {
		t.Helper()
		page.waitForText("#sign-in", expectedReason)
		html := evaluateScript[string](page, "document.documentElement.outerHTML + JSON.stringify(sessionStorage)")
		if strings.Contains(html, "bank-0") || strings.Contains(html, validToken) {
			t.Fatalf("the signed-out page holds data or the token: %s", html)
		}
	}
	page.submitInput("#token", "lace_wröng")
	checkSignedOut("unknown token")

	page.submitInput("#token", " "+validToken+" ")
	page.waitForText("#identity", "bank-0")
	page.runActions(chromedp.Reload())
	page.waitForText("#identity", "bank-0")
	page.clickElement("#sign-out")
	checkSignedOut("")

	page.submitInput("#token", validToken)
	page.waitForText("#identity", "bank-0")
	node.isTokenRevoked.Store(true)
	checkSignedOut("unknown token")

	evaluateScript[bool](page, `sessionStorage.setItem("token", %q), true`, validToken)
	page.runActions(chromedp.Reload())
	checkSignedOut("unknown token")
}

func TestPeakLoadHasBoundedRequestsAndElements(t *testing.T) {
	const maxLanes, maxBlocksPerLane, maxMarksPerLane, maxInitialRows = 10, 256, 48, 50
	node := startFakeNode(t, "bank-")
	page := openPage(t, node.url+"#token="+validToken)
	page.waitForText("#summary", "300 creating blocks now")
	page.waitForText("#summary", "Blocks behind1,500")
	page.waitForText("#peers tbody tr", "bank-201primary40 ms")
	page.waitForText("#evidence", "bank-7")
	page.waitForText("#members tr:has(.badge)", "bank-7convicted")
	page.waitForText("#graph .edge.reference", "")
	if url := evaluateScript[string](page, "location.href"); url != node.url {
		t.Errorf("the address is %q, expected %q without the token", url, node.url)
	}
	if rowCount := page.countElements("#members tbody tr"); rowCount > maxInitialRows {
		t.Errorf("the member table has %d rows before scrolling, expected at most %d", rowCount, maxInitialRows)
	}
	for page.countElements("#members tbody tr") < memberCount {
		evaluateScript[int](page, `document.querySelector("#members").scrollTop = 1e6`)
	}

	page.submitInput("#member-filter", "BANK-299")
	page.waitForText("#members tbody tr:only-child", "bank-299")
	page.clickElement("#members [data-pin]")
	page.waitForText("#graph .lane:has(.mark)", "bank-299")

	laneCount, markCount := page.countElements("#graph .lane"), page.countElements("#graph .mark")
	if laneCount != maxLanes || markCount > maxLanes*maxMarksPerLane {
		t.Errorf(
			"the graph has %d lanes and %d marks, expected %d lanes of at most %d marks",
			laneCount,
			markCount,
			maxLanes,
			maxMarksPerLane,
		)
	}
	blockCount, refreshCount := node.listedBlockCount.Load(), node.refreshCount.Load()
	if blockCount > refreshCount*maxLanes*maxBlocksPerLane {
		t.Errorf("%d refreshes read %d blocks, expected at most %d each", refreshCount, blockCount, maxLanes*maxBlocksPerLane)
	}
}

func TestLookupFollowsPointers(t *testing.T) {
	node := startFakeNode(t, "bank-")
	page := openPage(t, node.url+"#token="+validToken)
	page.submitInput("#lookup-id", "bank-1:151")
	page.waitForText("#block", formatBlockID(1, 151))
	page.waitForText("#block", "2 of 298 members")
	page.clickElement(`#block [data-block="` + formatBlockID(0, 135) + `"]`)
	page.waitForText("#block h3", "bank-0 #135")
	page.clickElement("#block [data-block]")
	page.waitForText("#block", formatBlockID(0, 134))

	page.submitInput("#lookup-id", formatBlockID(convictedIndex, 9))
	page.waitForText("#block h3", "creator convicted")

	page.clickElement("#graph .lane:nth-child(2) .mark:last-child")
	page.waitForText("#block h3", "bank-1 #")
	page.waitForText("#graph .mark.selected", "bank-1")
	page.waitForText("#pause", "Resume")
}

func TestFailuresAreShownAndClear(t *testing.T) {
	node := startFakeNode(t, "bank-")
	page := openPage(t, node.url+"#token="+validToken)
	page.waitForText("#cluster tr", "node 0leader")

	node.isUnavailable.Store(true)
	page.waitForText(".stale #notices", "HTTP status 502")

	node.isDegraded.Store(true)
	node.isUnavailable.Store(false)
	page.waitForText("#console:not(.stale) #notices", "node 0 has not answered")
	page.waitForText("#notices", "13,000,000 blocks left")
	page.waitForText("#identity", "Not ready")
	page.waitForText("#graph-error", "node is recovering")
	page.waitForText("#console:not(.stale)", "")
	page.waitForText("#cluster-caption", "no leader")
	page.waitForText("#cluster tr", "node 0unreachable")
}

func TestMarkupInNamesAndErrorsStaysText(t *testing.T) {
	const markup = `"><b id=injected>&amp;`
	node := startFakeNode(t, markup)
	page := openPage(t, node.url+"#token="+validToken)
	page.submitInput("#lookup-id", markup)
	for _, selector := range []string{"#identity", "#members", "#peers", "#evidence", "#graph", "#block .error"} {
		page.waitForText(selector, markup)
	}
	page.submitInput("#lookup-id", formatBlockID(1, 151))
	page.waitForText("#block h3", markup)
	if count := page.countElements("#injected"); count != 0 {
		t.Errorf("text was parsed into %d elements", count)
	}
}

func TestRefreshKeepsFocusAndAPhoneShowsNamesAndTheBlock(t *testing.T) {
	node := startFakeNode(t, "bank-")
	page := openPage(t, node.url+"#token="+validToken)
	page.runActions(chromedp.EmulateViewport(390, 800))
	const headLink = "#members [data-block]"
	page.waitForText(headLink, "")
	evaluateScript[bool](page, `(window.focused = document.querySelector(%q)).focus(), true`, headLink)
	for firstText := evaluateScript[string](page, "focused.textContent"); ; time.Sleep(50 * time.Millisecond) {
		if evaluateScript[string](page, "document.querySelector(%q).textContent", headLink) != firstText {
			break
		}
	}
	if !evaluateScript[bool](page, "document.activeElement === focused") {
		t.Error("a refresh took the focus from a member's head")
	}
	const narrowestName = `Math.min(...[...document.querySelectorAll("td.name")].map((cell) => cell.clientWidth))`
	if width := evaluateScript[int](page, narrowestName); width < 100 {
		t.Errorf("a name has %d px, expected at least 100", width)
	}
	page.clickElement(headLink)
	page.waitForText("#block h3", "bank-0 #")
	top := evaluateScript[float64](page, `document.querySelector("#block h3").getBoundingClientRect().top`)
	if overflow := evaluateScript[int](page, "document.body.scrollWidth - 390"); top < 0 || top > 780 || overflow > 0 {
		t.Errorf("the block's title is at y = %.0f, and the page is %d px too wide", top, overflow)
	}
}
