package console_test

import (
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/salvora/blocklace/internal/test/testdevnet"
)

func TestPageLoadedOnAStaleNodeShowsWhatItHolds(t *testing.T) {
	network := testdevnet.Start(t, organizations[:2])
	own := network.Organizations[0]
	runLace(t, own, "append", "-")
	page := openConsole(t, own)
	page.waitForText("#graph .lane:has(.mark)", "alder-bank")
	page.submitInput("#lookup-id", "alder-bank")
	page.waitForText("#block .error", "member:sequence")

	network.Processes[0][2].Kill()
	page.waitForText("#notices", "No link to node 2")
	page.waitForText("#identity .warning", "")

	for _, process := range append(network.Processes[1], network.Processes[0][1]) {
		process.Kill()
	}
	page.waitForText("#members tbody tr:first-child", "unknown")
	page.runActions(chromedp.Reload())
	page.waitForText("#summary", "Members2")
	page.waitForText("#members tr", "birch-bank")
	page.waitForText("#evidence", "Unknown")
	page.waitForText("#decisions", "unavailable")
	page.waitForText("#graph .lane:has(.mark)", "alder-bank")
}

func TestStalledNodeShowsItsReasonsAndNoExactLag(t *testing.T) {
	node := startFakeNode(t, "bank-")
	node.isStalled.Store(true)
	page := openPage(t, node.url+"#token="+validToken)
	page.waitForText("#notices", "an fsync has not returned")
	page.waitForText("#notices", "revoked after block 7")
	page.waitForText("#peers tr", "bank-201primary40 msunknown")
	page.waitForText("#peers tr", "bank-211primary40 ms≥ 100")
	page.waitForText("#cluster tr", "node 0leader–unknown")
	page.waitForText("#cluster thead", "Ahead")
	page.waitForText("#summary", "Members300activity unknown")
}

func TestFailedRequestKeepsTheUserSignedIn(t *testing.T) {
	node := startFakeNode(t, "bank-")
	node.isUnavailable.Store(true)
	page := openPage(t, node.url+"#token="+validToken)
	page.waitForText("#notices", "HTTP status 502")
	page.runActions(chromedp.Reload())
	page.waitForText("#notices", "HTTP status 502")
	node.isUnavailable.Store(false)
	page.waitForText("#identity", "bank-0")
}

func TestProposalLeadsToItsDecisionAndTheMissingAnswers(t *testing.T) {
	own := testdevnet.Start(t, organizations[:2]).Organizations[0]
	disclosure := filepath.Join(t.TempDir(), "disclosure.json")
	runLace(t, own, "propose", "-", "--disclosure", disclosure+".older")
	id := runLace(t, own, "propose", "-", "--parties", "birch-bank", "--disclosure", disclosure)
	page := openConsole(t, own)
	page.waitForText("#decisions tbody tr:first-child", "birch-bank: no answer")
	page.waitForText("#graph .lane:has(.mark)", "alder-bank")
	page.submitInput("#lookup-id", id)
	page.waitForText("#block", "Decisionpendingbirch-bank: no answer")
}
