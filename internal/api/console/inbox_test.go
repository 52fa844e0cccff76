package console_test

import (
	"testing"

	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testdevnet"
)

func TestInboxShowsTheBreaks(t *testing.T) {
	network := testdevnet.Start(t, organizations[:2])
	own, other := network.Organizations[0], network.Organizations[1]
	runLace(t, other, "get", runLace(t, own, "inbox", "enable"), "--wait=20s")
	runLace(t, own, "get", runLace(t, other, "inbox", "enable"), "--wait=20s")
	reference := decision.NewTradeReference().String()
	for _, trade := range []string{decision.NewTradeReference().String(), reference} {
		runLace(t, other, "inbox", "submit", "--counterparty", own.Name, "--trade-reference", trade, "--terms", own.Profile)
	}
	runLace(
		t,
		own,
		"inbox",
		"submit",
		"--counterparty",
		other.Name,
		"--trade-reference",
		reference,
		"--terms",
		"inbox_test.go",
	)
	page := openConsole(t, own)
	page.waitForText("#inbox tr", "mismatched"+reference)
	page.waitForText("#inbox tr", "unmatchedhash ")
	evaluateScript[bool](page, `const select = document.querySelector("#inbox-state");
		select.value = "INBOX_STATE_DUPLICATE"; select.dispatchEvent(new Event("change"))`)
	page.waitForText("#inbox", "No open proposal matches")
}
