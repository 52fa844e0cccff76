package console_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/salvora/blocklace/internal/test/proxy"
	"github.com/salvora/blocklace/internal/test/testdevnet"
)

// A loaded machine really pauses the nodes and slows their disks, and the page then says so. The tests therefore
// require the injected cause, and a moment at which no link or peer is blamed beside it.
var networkCauses = []string{"The link between", "has slow links", "has sent nothing", "Peer "}

func (p *page) listSlowdowns() []string {
	p.t.Helper()
	return evaluateScript[[]string](p, `[...document.querySelectorAll("#notices p")]
		.map((notice) => notice.textContent).filter((text) => text.startsWith("Slow: "))`)
}

// waitForCause waits until the page names expected, and no other of networkCauses.
func (p *page) waitForCause(expected string) {
	p.t.Helper()
	isExpected := func(text string) bool { return strings.Contains(text, expected) }
	isOther := func(text string) bool {
		return !isExpected(text) &&
			slices.ContainsFunc(networkCauses, func(c string) bool { return strings.Contains(text, c) })
	}
	start := time.Now()
	texts := p.listSlowdowns()
	for ; !slices.ContainsFunc(texts, isExpected) || slices.ContainsFunc(texts, isOther); texts = p.listSlowdowns() {
		if time.Since(start) > browserTimeout/2 {
			p.t.Fatalf("the page names %q, expected %q and no other link", texts, expected)
		}
		time.Sleep(50 * time.Millisecond)
	}
	p.t.Logf("after %v: %q", time.Since(start).Round(100*time.Millisecond), texts)
	if p.countElements("#identity .good") > 0 && len(p.listSlowdowns()) > 0 {
		p.t.Errorf("the badge is green beside %q", texts)
	}
}

// startRegions starts three organizations under load, of which cedar-insurance is 300 ms of round trip away, and opens
// the console of alder-bank's node 0.
func startRegions(t *testing.T) (*testdevnet.Proxied, *page) {
	network := testdevnet.StartProxied(t, organizations[:3], func(from, to testdevnet.Node) time.Duration {
		if (from[0] == 2) != (to[0] == 2) {
			return 150 * time.Millisecond
		}
		return 0
	})
	startLoad(t, network.Devnet)
	page := openConsole(t, network.Organizations[0])
	page.waitForText("#peers", "cedar-insurance")
	return network, page
}

func TestPageNamesAPausingSibling(t *testing.T) {
	network, page := startRegions(t)
	setPaused := func(isPaused bool) { network.SetPaused(testdevnet.Node{0, 1}, isPaused) }
	stop := testdevnet.RepeatFault(t, setPaused)
	page.waitForCause("Node 1 of alder-bank pauses")
	stop()

	setPaused(true)
	defer setPaused(false)
	page.waitForCause("Node 1 of alder-bank has sent nothing to either sibling")
	if output := runLace(t, network.Organizations[0], "status"); !strings.Contains(output, "SLOW: Node 1 of alder-bank") {
		t.Errorf("lace status does not name the paused node:\n%s", output)
	}
}

// Node 0 has no slow link itself, and learns of this one from its siblings.
func TestPageNamesAStallingLinkBetweenItsSiblings(t *testing.T) {
	network, page := startRegions(t)
	setStalled := func(isStalled bool) {
		network.SetConditions(testdevnet.Node{0, 1}, testdevnet.Node{0, 2}, proxy.Conditions{IsPartitioned: isStalled})
	}
	stop := testdevnet.RepeatFault(t, setStalled)
	page.waitForCause("The link between nodes 1 and 2 of alder-bank is slow: round trips take")
	stop()

	setStalled(true)
	page.waitForCause("The link between nodes 1 and 2 of alder-bank is slow: nothing has arrived")
}

func TestPageNamesADelayedPeer(t *testing.T) {
	network, page := startRegions(t)
	for nodeIndex := range 3 {
		delayed := proxy.Conditions{Delay: 250 * time.Millisecond}
		network.SetConditions(testdevnet.Node{0, nodeIndex}, testdevnet.Node{1, nodeIndex}, delayed)
	}
	page.waitForCause("Peer birch-bank is slow")
	page.waitForText("#peers tr:has(.slow)", "birch-bank")
	output := runLace(t, network.Organizations[0], "status", "--times", "--links")
	t.Log(output)
	for _, expected := range []string{"SLOW: Peer birch-bank is slow", "append_commit", "GetStatus", ", usually "} {
		if !strings.Contains(output, expected) {
			t.Errorf("lace status lacks %q", expected)
		}
	}
	if *screenshotDirectory != "" {
		for _, width := range []int64{390, 1280} {
			page.runActions(chromedp.EmulateViewport(width, 800))
			page.saveScreenshot(filepath.Join(*screenshotDirectory, fmt.Sprintf("delayed-peer-%d.png", width)))
		}
	}
}

func TestPageNamesNoCauseAmongDistantRegionsAndSites(t *testing.T) {
	network := testdevnet.StartProxied(t, organizations[:3], func(from, to testdevnet.Node) time.Duration {
		if from[0] != to[0] {
			return time.Duration(from[0]+to[0]) * 55 * time.Millisecond
		}
		return time.Duration(from[1]+to[1]) * 20 * time.Millisecond
	})
	startLoad(t, network.Devnet)
	page := openConsole(t, network.Organizations[0])
	page.waitForText("#block-times tr", "Second holder")
	// By then, the links have enough samples to be blamed. A cause that the distance gives would not end.
	time.Sleep(5 * time.Second)
	const requiredQuietTime = 3 * time.Second
	for start, quietSince := time.Now(), time.Now(); time.Since(quietSince) < requiredQuietTime; {
		if texts := page.listSlowdowns(); len(texts) > 0 {
			t.Logf("%q", texts)
			if quietSince = time.Now(); time.Since(start) > browserTimeout*3/4 {
				t.Fatal("the page keeps naming a cause, expected none")
			}
		}
		time.Sleep(500 * time.Millisecond)
	}
	page.waitForText("#identity .good", "Ready")
	page.waitForText("#call-times", "GetStatus")
}
