package decisions

import (
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (n *node) expectRefusal(proposal *block.Disclosure, verdict block.Verdict, expected connect.Code) {
	n.Helper()
	if _, err := n.decideOn(proposal, verdict); err == nil || connect.CodeOf(err) != expected {
		n.Errorf("%s returns the error %v, expected %v", verdict, err, expected)
	}
}

func (n *node) expectState(proposal *block.Disclosure, expected decision.State) *Decision {
	n.Helper()
	current := n.evaluate(proposal)
	if current.State != expected {
		n.Errorf("state is %v with the answers %+v, expected %v", current.State, current.Answers, expected)
	}
	return current
}

func TestCommitNeedsTheRuleAndARetryOutlivesIt(t *testing.T) {
	n := newWorld(t, 5).startNode()
	proposal := n.propose(n.newRule(2, 1, 2, 3))
	answer(n.chains[1], proposal, block.VerdictApprove)
	answer(n.chains[4], proposal, block.VerdictApprove) // not a party
	answer(n.chains[2], proposal, block.VerdictReject)
	answer(n.chains[2], proposal, block.VerdictApprove) // not its first verdict
	n.receive(n.chains...)
	n.expectRefusal(proposal, block.VerdictCommit, connect.CodeFailedPrecondition)

	answer(n.chains[3], proposal, block.VerdictApprove)
	n.receive(n.chains...)
	first, err := n.decideOn(proposal, block.VerdictCommit)
	must(t, err)
	n.convict(3)
	// The retry comes before and after the commit's publication.
	for range 2 {
		if again, err := n.decideOn(proposal, block.VerdictCommit); err != nil || again.ID != first.ID || !again.IsDuplicate {
			t.Errorf("retry returns %+v and %v, expected a duplicate of %s", again, err, first.ID)
		}
		n.expectRefusal(proposal, block.VerdictCancel, connect.CodeAlreadyExists)
		n.receive(n.chains[0])
	}
	named := n.expectState(proposal, decision.Committed).FindAnswer(n.Members[3].ID)
	if named == nil || !named.IsDisputed {
		t.Errorf("approval of the convicted party is %+v, expected it to count and be flagged", named)
	}
}

func TestForkedVerdictsAreDisputedInAnyOrder(t *testing.T) {
	w := newWorld(t, 2)
	nodes := []*node{w.startNode(), w.startNode()}
	proposal := nodes[0].propose(w.newRule(1, 1))
	w.chains[1].Append()
	branches := append(w.chains[1:2:2], w.chains[1].Fork(1))
	answer(branches[0], proposal, block.VerdictApprove)
	rejection := answer(branches[1], proposal, block.VerdictReject)
	lastGood := branches[1].Append()
	w.convict(1)
	for i, n := range nodes {
		n.receive(w.chains[0], branches[i])
		n.receive(branches[1-i])
		current := n.expectState(proposal, decision.Disputed)
		if len(current.Answers) != 2 || current.FindAnswer(w.Members[1].ID) != nil {
			t.Errorf("node %d has the answers %+v, expected two that do not count", i, current.Answers)
		}
		n.expectRefusal(proposal, block.VerdictCommit, connect.CodeFailedPrecondition)
	}
	// The approval has a lower sequence than the last good block, but is not its ancestor.
	w.revoke(lastGood)
	for i, n := range nodes {
		if counted := n.expectState(proposal, decision.Rejected).FindAnswer(w.Members[1].ID); counted.Block != rejection {
			t.Errorf("node %d counts %+v, expected the rejection", i, counted)
		}
	}
}

func TestNamedApprovalPrecedesTheRejectionOnTheLastGoodBranch(t *testing.T) {
	n := newWorld(t, 2).startNode()
	proposal := n.propose(n.newRule(1, 1))
	n.chains[1].Append()
	fork := n.chains[1].Fork(1)
	rejection := answer(fork, proposal, block.VerdictReject)
	n.chains[1].Append()
	approval := answer(n.chains[1], proposal, block.VerdictApprove)
	n.receive(n.chains...)
	_, err := n.decideOn(proposal, block.VerdictCommit)
	must(t, err)
	n.revoke(rejection)
	n.receive(n.chains[0], fork)
	current := n.expectState(proposal, decision.Committed)
	if counted := current.FindAnswer(approval.Creator); len(current.Answers) != 3 || counted.Block != approval {
		t.Errorf("of the answers %+v, %+v counts; expected the approval", current.Answers, counted)
	}
}

func TestAnswerIsRefusedOnAClosedProposalAndForOtherMembers(t *testing.T) {
	n := newWorld(t, 3).startNode()
	closed, foreign := n.proposeAs(1, nil), n.proposeAs(1, n.newRule(1, 2))
	answer(n.chains[1], closed, block.VerdictCancel)
	n.receive(n.chains...)
	n.expectRefusal(closed, block.VerdictApprove, connect.CodeFailedPrecondition)
	n.expectRefusal(foreign, block.VerdictApprove, connect.CodeFailedPrecondition)
}

func TestVerdictStaysFinalAfterItsRecordIsLost(t *testing.T) {
	n := newWorld(t, 2).startNode()
	proposal := n.proposeAs(1, nil)
	_, err := n.decideOn(proposal, block.VerdictApprove)
	must(t, err)
	n.own.mutex.Lock()
	n.own.records[0], n.own.keys = sequencer.Content{
		ID:    n.chains[0].Head(),
		State: sequencer.ContentLost,
	}, map[string]uint64{}
	n.own.mutex.Unlock()
	n.receive(n.chains...)
	n.expectRefusal(proposal, block.VerdictReject, connect.CodeAlreadyExists)
	n.expectRefusal(proposal, block.VerdictApprove, connect.CodeFailedPrecondition)
}

func TestOneRecordKeepsTheTerms(t *testing.T) {
	n := newWorld(t, 2).startNode()
	for _, isImportFirst := range []bool{true, false} {
		proposal := n.proposeAs(1, nil)
		expected := n.chains[0].Head().Sequence + 1
		if isImportFirst {
			must(t, n.Import(t.Context(), proposal, "").Err)
		}
		for range 2 {
			_, err := n.decideOn(proposal, block.VerdictApprove)
			must(t, err)
			if kept := n.Import(t.Context(), proposal, ""); kept.Err != nil || kept.ID.Sequence != expected {
				t.Errorf("import returns %+v, expected own block %d", kept, expected)
			}
		}
		n.expectRefusal(proposal, block.VerdictReject, connect.CodeAlreadyExists)
	}
	var keptCount int
	for _, content := range n.own.records {
		if newRecord(content).getKeptProposal() != nil {
			keptCount++
		}
	}
	if keptCount != 2 || len(n.own.records) != 3 {
		t.Errorf("%d of %d records keep terms, expected 2 of 3", keptCount, len(n.own.records))
	}
}

func TestListCountsAnApprovalThatTheOwnCommitNames(t *testing.T) {
	n := newWorld(t, 2).startNode()
	proposal, lastGood := n.propose(n.newRule(1, 1)), n.chains[1].Append()
	answer(n.chains[1], proposal, block.VerdictApprove)
	n.receive(n.chains...)
	testnetwork.Must(n.decideOn(proposal, block.VerdictCommit))
	n.receive(n.chains...)
	n.revoke(lastGood)
	for name, current := range map[string]*Decision{"Evaluate": n.evaluate(proposal), "List": n.list(false)[0]} {
		if approval := current.FindAnswer(lastGood.Creator); approval == nil || !approval.IsDisputed {
			t.Errorf("%s has the approval %+v, expected one that is disputed and counts", name, approval)
		}
	}
}

func TestAnswerAfterAnErasedImportKeepsTheTerms(t *testing.T) {
	n, reader := newWorld(t, 2).startNode(), newConsumer(t)
	proposal := n.proposeAs(1, n.newRule(1, 0))
	imported := n.Import(t.Context(), proposal, "")
	n.receive(n.chains...)
	reader.expectState(n, proposal, decision.Pending)
	// One step then deletes the import's row and adds that of the approval, which await the same tags.
	n.Service.stop()
	n.worker.Wait()
	n.own.erase(imported.ID)
	approval := testnetwork.Must(n.decideOn(proposal, block.VerdictApprove))
	n.receive(n.chains...)
	n.stop()
	n.start()
	reader.expectState(n, proposal, decision.Approved)
	answer(n.chains[1], proposal, block.VerdictCommit)
	n.receive(n.chains...)
	reader.expectState(n, proposal, decision.Committed)
	retry, second := testnetwork.Must(n.decideOn(proposal, block.VerdictApprove)), n.Import(t.Context(), proposal, "")
	if retry.ID != approval.ID || second.ID != approval.ID || second.Err != nil {
		t.Errorf("a retry returns %+v and an import %+v, expected block %s", retry, second, approval.ID)
	}
}

func TestVerdictByIDThatOverlapsTheErasureOfItsImportKeepsNoTerms(t *testing.T) {
	n := newWorld(t, 2).startNode()
	proposal := n.proposeAs(1, n.newRule(1, 0))
	imported := n.Import(t.Context(), proposal, "")
	n.receive(n.chains...)
	kept, _, err := n.FindKept(t.Context(), proposal.Block, nil)
	must(t, err)
	n.own.erase(imported.ID)
	request := VerdictRequest{Disclosure: kept, IsFromOwnRecord: true, Verdict: block.VerdictApprove}
	approval := testnetwork.Must(n.RecordVerdict(t.Context(), request))
	n.receive(n.chains...)
	if kept, record, err := n.FindKept(t.Context(), proposal.Block, nil); kept != nil || err != nil {
		t.Errorf("block %s keeps the erased terms, error %v", record.ID, err)
	}
	if retry := testnetwork.Must(n.decideOn(proposal, block.VerdictApprove)); retry.ID != approval.ID {
		t.Errorf("a retry with the disclosure returns block %s, expected %s", retry.ID, approval.ID)
	}
}

func TestVerdictWithAReferenceAndNoEnvelopeCanBeRetried(t *testing.T) {
	n := newWorld(t, 2).startNode()
	proposal := n.proposeAs(1, nil)
	original := n.chain.append(t.Context(), sequencer.AppendRequest{
		References:     []block.ID{proposal.Block},
		Tags:           []block.Tag{block.VerdictTag(proposal.Terms.Salt, proposal.Block, n.self, block.VerdictApprove)},
		IdempotencyKey: verdictKeyPrefix + proposal.Block.String(),
	})
	n.receive(n.chains...)
	if again, err := n.decideOn(proposal, block.VerdictApprove); err != nil || again.ID != original.ID {
		t.Errorf("retry returns %+v and %v, expected block %s", again, err, original.ID)
	}
}

func TestVerdictThatOvertakesAnOwnProposalIsFound(t *testing.T) {
	w := newWorld(t, 2)
	proposer, lagging := w.startNode(), w.startNode()
	lagging.stop()
	proposal := proposer.propose(w.newRule(1, 1))
	answer(w.chains[1], proposal, block.VerdictReject)
	lagging.receive(w.chains[1])
	// The first step records a floor, while the node holds the verdict but not the proposal.
	lagging.start()
	lagging.waitForTracker()
	lagging.receive(w.chains[0])
	lagging.expectState(proposal, decision.Rejected)
}

func TestCancellationHasTheSizeOfACommit(t *testing.T) {
	n := newWorld(t, 4).startNode()
	n.chains[2].Extend(200) // its sequences take two bytes
	n.receive(n.chains...)
	measureClosing := func(rule *decision.Rule, verdict block.Verdict, approvers ...int) int {
		proposal := n.propose(rule)
		for _, approver := range approvers {
			answer(n.chains[approver], proposal, block.VerdictApprove)
		}
		n.receive(n.chains...)
		closing := testnetwork.Must(n.decideOn(proposal, verdict))
		if retry := testnetwork.Must(n.decideOn(proposal, verdict)); retry.ID != closing.ID {
			t.Errorf("the retry returns block %s, expected %s", retry.ID, closing.ID)
		}
		return testnetwork.Must(n.chain.readRecord(t.Context(), closing.ID.Sequence)).TermsBytes
	}
	for name, c := range map[string]struct {
		rule                 *decision.Rule
		commit, cancellation []int
	}{
		"no approval":         {n.newRule(3, 1, 2, 3), []int{1, 2, 3}, nil},
		"one approval":        {n.newRule(3, 1, 2, 3), []int{1, 2, 3}, []int{2}},
		"more than required":  {n.newRule(1, 1, 2, 3), []int{1, 2}, []int{1, 2}},
		"approvals of anyone": {nil, []int{2, 3}, []int{2, 3}},
	} {
		expected := measureClosing(c.rule, block.VerdictCommit, c.commit...)
		if size := measureClosing(c.rule, block.VerdictCancel, c.cancellation...); size != expected {
			t.Errorf("%s: the cancellation has %d bytes, expected %d", name, size, expected)
		}
	}
}
