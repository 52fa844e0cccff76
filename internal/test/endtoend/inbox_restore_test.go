package endtoend

import (
	"flag"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var runsKnownIssues = flag.Bool("known-issues", false, "also run the tests that are expected to fail")

func TestNoCallApprovesADuplicateAfterARestore(t *testing.T) {
	t.Parallel()
	organizations := startInboxes(t, 2, 0)
	o, proposer := organizations[0], organizations[1]
	keylessPath := proposer.writeBackup()
	enableInboxes(organizations...)
	path, trade := o.writeBackup(), newTestTrade()
	id := settleTrade(trade, proposer, o)
	// Without its key the proposer finds no earlier proposal, so it acts like a dishonest one.
	proposer.restoreAll(keylessPath)
	duplicateID := proposeTrade(trade, proposer, o)
	o.restoreAll(path)

	request := &lacev1.OpenProposalRequest{Id: duplicateID, Trade: trade}
	duplicate := testnetwork.Must(o.api.OpenProposal(newContext(t), request)).GetDisclosure()
	requireCode(t, getError(o.api.Approve(newContext(t), duplicate, nil)), connect.CodeFailedPrecondition)
	testnetwork.Must(o.api.ImportDecision(newContext(t), &lacev1.ImportDecisionRequest{Disclosure: duplicate}))
	requireCode(t, getError(o.trySubmit(trade, proposer)), connect.CodeFailedPrecondition)

	testnetwork.Must(o.api.Reject(newContext(t), duplicate, nil))
	if status := o.submitUntil(trade, proposer, tradeCommitted); status.GetDecisionId() != id {
		t.Errorf("the trade has the decision %s, expected %s", status.GetDecisionId(), id)
	}
}

func TestApprovalThatIsLostWithItsKeyIsNotRepeated(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	organizations := startInboxes(t, 2, 0)
	o, proposer := organizations[0], organizations[1]
	paths, trade := [2]string{o.writeBackup(), proposer.writeBackup()}, newTestTrade()
	enableInboxes(organizations...)
	id := settleTrade(trade, proposer, o)
	o.restoreAll(paths[0])
	proposer.restoreAll(paths[1])
	enableInboxes(organizations...)
	proposeTrade(trade, proposer, o)
	if status, _ := o.trySubmit(trade, proposer); status.GetState() == tradeApproved {
		t.Errorf("the member has approved both %s and %s", id, status.GetDecisionId())
	}
}
