package endtoend

import (
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestNoCallApprovesADuplicateAfterARestore(t *testing.T) {
	t.Parallel()
	organizations := startInboxes(t, 2, 0)
	o, proposer := organizations[0], organizations[1]
	keylessPath := proposer.writeBackup()
	enableInboxes(organizations...)
	path, trade := o.writeBackup(), newTestTrade()
	duplicateID := proposeTrade(trade, proposer, o)
	// Without its key the proposer finds no earlier proposal, so it acts like a dishonest one.
	proposer.restoreAll(keylessPath)
	id := settleTrade(trade, proposer, o)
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

func TestVerdictThatIsLostWithItsKeyIsNotRepeated(t *testing.T) {
	t.Parallel()
	organizations := startInboxes(t, 2, 0)
	o, proposer := organizations[0], organizations[1]
	paths := [2]string{o.writeBackup(), proposer.writeBackup()}
	enableInboxes(organizations...)
	approved, committed := newTestTrade(), newTestTrade()
	proposeTrade(approved, proposer, o)
	o.submitUntil(approved, proposer, tradeApproved)
	id := settleTrade(committed, proposer, o)
	request := &lacev1.OpenProposalRequest{Id: id, Trade: committed}
	disclosure := testnetwork.Must(o.api.OpenProposal(newContext(t), request)).GetDisclosure()
	o.restoreAll(paths[0])
	proposer.restoreAll(paths[1])
	enableInboxes(organizations...)

	request = &lacev1.OpenProposalRequest{Id: proposeTrade(approved, proposer, o), Trade: approved}
	requireCode(t, getError(o.trySubmit(approved, proposer)), connect.CodeFailedPrecondition)
	duplicate := testnetwork.Must(o.api.OpenProposal(newContext(t), request)).GetDisclosure()
	requireCode(t, getError(o.api.Approve(newContext(t), duplicate, nil)), connect.CodeFailedPrecondition)
	requireCode(t, getError(proposer.trySubmit(committed, o)), connect.CodeFailedPrecondition)

	for _, side := range organizations {
		testnetwork.Must(side.api.ImportDecision(newContext(t), &lacev1.ImportDecisionRequest{Disclosure: disclosure}))
	}
	expectCommit(committed, proposer, o, id)
	settleTrade(newTestTrade(), proposer, o)
}
