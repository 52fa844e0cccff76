package console_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func TestPanelHeadersFitAtEveryWidth(t *testing.T) {
	node := startFakeNode(t, "bank-")
	page := openPage(t, node.url+"#token="+validToken)
	page.waitForText("#decisions-caption", "as of")
	node.isDegraded.Store(true)
	page.waitForText("#cluster-caption", "no leader")
	for _, width := range []int64{390, 800, 1150, 1280, 1440} {
		page.runActions(chromedp.EmulateViewport(width, 800))
		clipped := evaluateScript[[]string](page, `[...document.querySelectorAll(".panel-header > *")].filter((element) =>
			element.getBoundingClientRect().right > element.closest(".panel").getBoundingClientRect().right
		).concat([...document.querySelectorAll(".tile")].filter((tile) => tile.scrollWidth > tile.clientWidth))
			.map((element) => element.textContent)`)
		if len(clipped) > 0 {
			t.Errorf("at %d px, the panels cut off %q", width, clipped)
		}
		if *screenshotDirectory != "" {
			page.saveScreenshot(filepath.Join(*screenshotDirectory, fmt.Sprintf("headers-%d.png", width)))
		}
	}
}

func TestKeyboardFocusFollowsLinksAndStaysOnButtons(t *testing.T) {
	node := startFakeNode(t, "bank-")
	page := openPage(t, node.url+"#token="+validToken)
	page.submitInput("#lookup-id", "bank-1:151")
	page.waitForText("#block", "2 of 298 members")
	pressEnter := func(selector string) {
		page.runActions(chromedp.Focus(chromedp.CSS(selector)), chromedp.KeyEvent(kb.Enter))
	}
	pressEnter(`#block [data-block="` + formatBlockID(0, 135) + `"]`)
	page.waitForText("#block:focus", "bank-0 #135")
	page.runActions(chromedp.KeyEvent(kb.Tab), chromedp.KeyEvent(kb.Enter))
	page.waitForText("#block:focus h3", "bank-0 #134")

	page.waitForText("#decisions tr", "proposer #1")
	pressEnter("#decisions-next")
	page.waitForText("#decisions tr", "proposer #2")
	pressEnter("#decisions-previous")
	page.waitForText("#decisions tr", "proposer #1")
	page.waitForText(`#decisions-previous:focus[aria-disabled="true"]`, "Newer")
}
