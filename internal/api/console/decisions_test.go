package console_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/testdevnet"
)

func TestOpenProposalKeepsItsAnswers(t *testing.T) {
	network := testdevnet.Start(t, organizations[:3])
	own := network.Organizations[0]
	disclosure := filepath.Join(t.TempDir(), "disclosure.json")
	id := runLace(t, own, "propose", "-", "--parties", "birch-bank,cedar-insurance", "--approvals", "1",
		"--disclosure", disclosure)
	page := openConsole(t, own)
	page.waitForText("#decisions tr", "birch-bank: no answer")
	page.submitInput("#lookup-id", id)
	page.waitForText("#block", "birch-bank: no answer")

	runLace(t, network.Organizations[1], "approve", disclosure)
	runLace(t, network.Organizations[2], "reject", disclosure)
	answers := []string{"birch-bank: approve", "cedar-insurance: reject"}
	for _, answer := range answers {
		page.waitForText("#block", answer)
	}
	// This spans several redraws of the panel, and a new read of the decision.
	for start := time.Now(); time.Since(start) < 12*time.Second; time.Sleep(100 * time.Millisecond) {
		text := evaluateScript[string](page, `document.querySelector("#block").textContent`)
		for _, answer := range answers {
			if !strings.Contains(text, answer) {
				t.Fatalf("after %v the panel has the text %q, expected %q", time.Since(start), text, answer)
			}
		}
	}
}

// The fake node has no GetDecision, so the list also fails if it reads the terms of its proposals.
func TestFilterChangedDuringAnOutageStartsAtTheNewestDecision(t *testing.T) {
	node := startFakeNode(t, "bank-")
	page := openPage(t, node.url+"#token="+validToken)
	page.waitForText("#decisions tr", "party: approve (disputed, but counts")
	page.waitForText("#decisions tr", "deadline 2027-01-01T00:00:00Z, by notary")
	page.waitForText("#decisions tr", "notary: no vote")
	page.waitForText("#decisions-caption", "as of")
	page.clickElement("#decisions-next")
	page.waitForText("#decisions tr", "proposer #2")

	node.isDegraded.Store(true)
	evaluateScript[bool](page, `document.querySelector("#decisions-state").dispatchEvent(new Event("change"))`)
	page.waitForText("#decisions", "unavailable")
	node.isDegraded.Store(false)
	page.waitForText("#decisions tr", "proposer #1")
}

func TestFailedLookupIsRepeated(t *testing.T) {
	own := testdevnet.Start(t, organizations[:2]).Organizations[0]
	page := openConsole(t, own)
	page.waitForText("#identity", "Ready")
	page.submitInput("#lookup-id", "alder-bank #1")
	page.waitForText("#block .error", "")

	id := runLace(t, own, "propose", "-", "--disclosure", filepath.Join(t.TempDir(), "disclosure.json"))
	page.waitForText("#block", id)
	page.waitForText("#block", "Decisionpendingnoneas of")
}
