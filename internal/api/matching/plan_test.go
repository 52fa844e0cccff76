package matching

import (
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/roster"
)

func (f *fixture) ageRecord(id block.ID, age time.Duration) {
	f.own.changeRecord(id, func(record *sequencer.Content) { record.Metadata.RecordedAt = time.Now().Add(-age) })
}

func (f *fixture) discloseOwn(id block.ID) (disclosure *block.Disclosure) {
	f.own.changeRecord(id, func(record *sequencer.Content) { disclosure = record.Record.Disclose(id, block.PartTerms) })
	return disclosure
}

func TestReplayedProposalIsADuplicate(t *testing.T) {
	f, trade := startFixture(t, 2), newTrade("terms")
	proposer := f.peers[0]
	header, record := newProposal(f.derivePair(proposer), proposer.id, trade)
	proposer.AppendHeader(header)
	original := record.Disclose(proposer.Head(), block.PartTerms)
	f.receiveAll()
	f.expectStep(proposer, trade, TradeApproved, original.Block)

	proposer.AppendHeader(header)
	replay, repetition := proposer.Head(), f.proposeAs(proposer, trade)
	f.receiveAll()
	f.expectStep(proposer, trade, TradeApproved, original.Block)
	proposer.answer(original, block.VerdictCommit)
	proposer.answer(repetition, block.VerdictCommit)
	f.receiveAll()
	f.expectStep(proposer, trade, TradeCommitted, original.Block)
	f.expectEntries(map[block.ID]EntryState{replay: Duplicate, repetition.Block: Duplicate})
}

func TestProposalThatIsClosedWithoutAnApprovalHoldsNoTrade(t *testing.T) {
	f := startFixture(t, 2)
	for _, verdict := range []block.Verdict{block.VerdictCommit, block.VerdictCancel, block.VerdictSupersede} {
		trade := newTrade("terms")
		f.peers[0].answer(f.proposeAs(f.peers[0], trade), verdict)
		f.receiveAll()
		if step := f.submit(f.peers[0], trade); step.State != TradeProposed || step.Proposal == nil {
			t.Errorf("after the verdict %v the step is %+v, expected an own proposal", verdict, step)
		}
	}
}

func TestCounterpartyThatApprovesAndCommitsBothCrossingProposalsGetsOneCommit(t *testing.T) {
	f, trade := startFixture(t, 2), newTrade("terms")
	other, own := f.peers[0], f.submit(f.peers[0], trade).Decision
	crossing := f.proposeAs(other, trade)
	f.receiveAll()
	f.expectEntries(map[block.ID]EntryState{crossing.Block: Crossed})
	f.expectStep(other, trade, TradeProposed, own)
	other.answer(f.discloseOwn(own), block.VerdictApprove)
	other.answer(crossing, block.VerdictCommit)
	f.receiveAll()
	f.expectStep(other, trade, TradeCommitted, own)
	f.expectStep(other, trade, TradeCommitted, own) // The commit is not published yet.
	f.expectEntries(map[block.ID]EntryState{crossing.Block: Duplicate})
}

func TestLowerIDYieldsOnceBothProposalsHaveWaited(t *testing.T) {
	f, trade := startFixture(t, 2), newTrade("terms")
	other, own := f.peers[0], f.submit(f.peers[0], trade).Decision
	crossing := f.proposeAs(other, trade)
	f.receiveAt(time.Now().Add(-2 * maxYieldDelay))
	f.ageRecord(own, -time.Hour)
	f.expectStep(other, trade, TradeProposed, own)
	f.ageRecord(own, 2*maxYieldDelay)
	f.expectStep(other, trade, TradeApproved, crossing.Block)

	// The counterparty has yielded at the same time.
	other.answer(f.discloseOwn(own), block.VerdictApprove)
	other.answer(crossing, block.VerdictCancel)
	f.receiveAll()
	if step := f.submit(other, trade); step.State != TradeProposed || step.Decision == own {
		t.Errorf("the step is %+v, expected a new proposal", step)
	}
}

func TestProposalIsRenewedAfterTheRotationInterval(t *testing.T) {
	f, trade := startFixture(t, 2), newTrade("terms")
	other, own := f.peers[0], f.submit(f.peers[0], trade).Decision
	// A renewal at the counterparty's rotation would show everyone whom the proposal is for.
	other.publishKey()
	f.receiveAll()
	f.expectStep(other, trade, TradeProposed, own)
	f.ageRecord(own, DefaultRotationInterval+time.Minute)
	if step := f.submit(other, trade); step.State != TradeProposed || step.Decision == own {
		t.Errorf("the step is %+v, expected a new proposal", step)
	}
}

func TestReadmissionSettlesNoTradeAgain(t *testing.T) {
	f, trade := startFixture(t, 2), newTrade("terms")
	former := f.peers[0]
	proposal := f.proposeAs(former, trade)
	f.receiveAll()
	f.expectStep(former, trade, TradeApproved, proposal.Block)
	former.answer(proposal, block.VerdictCommit)
	f.proposeAs(former, newTrade("unmatched"))
	f.receiveAll()

	successor := f.network.NewApplicant(len(f.network.Members))
	for _, change := range []roster.Change{
		{Revoke: &roster.Revocation{LastGood: former.Head()}},
		{Admit: &roster.Admission{Member: successor.Description, Predecessor: &former.id}},
	} {
		current := f.replica.Roster()
		f.replica.roster.Store(must(current.Apply(f.network.Amend(current, change))))
	}
	f.expectEntries(nil)
	if _, err := f.PlanStep(
		t.Context(),
		former.id,
		newTrade("terms"),
	); connect.CodeOf(
		err,
	) != connect.CodeFailedPrecondition {
		t.Errorf("a trade with a revoked member returns %v, expected failed_precondition", err)
	}
	readmitted := &peer{Chain: successor.NewChain(), id: successor.ID}
	f.peers = append(f.peers, readmitted)
	readmitted.publishKey()
	f.proposeAs(readmitted, trade)
	f.receiveAll()
	f.expectStep(readmitted, trade, TradeCommitted, proposal.Block)
}

func TestRejectionCountsBeforeItIsPublished(t *testing.T) {
	f := startFixture(t, 2)
	trade := newTrade("terms")
	proposal := f.proposeAs(f.peers[0], trade)
	f.receiveAll()
	must(
		f.options.Decisions.RecordVerdict(
			t.Context(),
			decisions.VerdictRequest{Disclosure: proposal, Verdict: block.VerdictReject},
		),
	)
	if step := f.submit(f.peers[0], trade); step.State != TradeProposed {
		t.Errorf("the trade has state %d in %s, expected an own proposal", step.State, step.Decision)
	}
}

func TestReferenceThatCountsFromAnEarlierOneStartsNoTrade(t *testing.T) {
	f := startFixture(t, 3)
	first := newTrade("terms")
	id := f.submit(f.peers[0], first).Decision
	for _, index := range []int{0, len(first.Reference) - 1} {
		next := *first
		next.Reference[index]++
		if _, err := f.PlanStep(t.Context(), f.peers[0].id, &next); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("a reference that differs only in byte %d returns %v, expected invalid_argument", index, err)
		}
	}
	f.expectStep(f.peers[0], first, TradeProposed, id)
	// The next leg of a payment has the same reference.
	if step := f.submit(f.peers[1], first); step.State != TradeProposed {
		t.Errorf("the trade with another counterparty has state %d, expected a proposal", step.State)
	}
}

func TestDuplicatesHideNoApprovalThatARestoreHasLost(t *testing.T) {
	f := startFixture(t, 2)
	proposer, trade := f.peers[0], newTrade("terms")
	proposal := f.proposeAs(proposer, trade)
	f.receiveAll()
	f.expectStep(proposer, trade, TradeApproved, proposal.Block)
	proposer.answer(proposal, block.VerdictCommit)
	f.own.loseLastRecord()
	must(f.keyring.refresh(t.Context()))
	for range maxRestoredCandidateCount - 1 {
		f.proposeAs(proposer, trade)
	}
	f.receiveAll()
	step := retry(f, func() (*Step, error) { return f.PlanStep(t.Context(), proposer.id, trade) })
	if step.Verdict != 0 || step.Disclosure == nil || step.Disclosure.Block != proposal.Block {
		t.Errorf("the step is %+v, expected the import of %s", step, proposal.Block)
	}
	f.proposeAs(proposer, trade)
	f.receiveAll()
	if _, err := f.PlanStep(t.Context(), proposer.id, trade); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("a trade with too many proposals returns %v, expected failed_precondition", err)
	}
}

// Otherwise a token that is limited to one kind could test whether a trade of another has a reference.
func TestReferenceOfAnotherKindCausesNoRefusal(t *testing.T) {
	f, hidden := startFixture(t, 2), newTrade("terms")
	probe := *hidden
	hidden.Kind = "fraud"
	probe.Reference[0]++
	f.submit(f.peers[0], hidden)
	if step := f.submit(f.peers[0], &probe); step.State != TradeProposed {
		t.Errorf("the trade has state %d, expected a proposal", step.State)
	}
}

func TestCounterpartyThatClosesDifferentlyOnTwoBranchesGetsAtMostOneCommit(t *testing.T) {
	for first, second := range map[block.Verdict]block.Verdict{
		block.VerdictCommit: block.VerdictCancel, block.VerdictCancel: block.VerdictCommit,
	} {
		f, trade := startFixture(t, 2), newTrade("terms")
		proposer := f.peers[0]
		original := f.proposeAs(proposer, trade)
		f.receiveAll()
		f.expectStep(proposer, trade, TradeApproved, original.Block)
		branch := &peer{proposer.Fork(original.Block.Sequence), proposer.id, proposer.key}
		branch.answer(original, second)
		proposer.answer(original, first)
		duplicate := f.proposeAs(proposer, trade)
		proposer.answer(duplicate, block.VerdictCommit)
		f.receiveAll()
		if first == block.VerdictCommit {
			f.expectStep(proposer, trade, TradeCommitted, original.Block)
		}

		revocation := &roster.Revocation{LastGood: original.Block}
		f.replica.roster.Store(
			must(f.network.Roster.Apply(f.network.Amend(f.network.Roster, roster.Change{Revoke: revocation}))),
		)
		forked := branch.SignRange(branch.Head().Sequence, branch.Head().Sequence)
		f.check(testgraph.Store(f.store, [][]*block.HashedRange{{forked}}, time.Now()))
		f.expectStep(proposer, trade, TradeDisputed, original.Block)
		request := decisions.VerdictRequest{Disclosure: duplicate, Verdict: block.VerdictApprove}
		if _, err := f.options.Decisions.RecordVerdict(t.Context(), request); err == nil {
			t.Errorf("after the verdicts %v and %v the duplicate is approved", first, second)
		}
	}
}

// Equal tags would show an outsider two approvals of one trade.
func TestApprovalThatFollowsAnUnpublishedOneHasAnotherMark(t *testing.T) {
	f, trade := startFixture(t, 2), newTrade("terms")
	proposer := f.peers[0]
	first := f.proposeAs(proposer, trade)
	f.receiveAll()
	f.expectStep(proposer, trade, TradeApproved, first.Block)
	proposer.answer(first, block.VerdictCancel)
	second := f.proposeAs(proposer, trade)
	signed := proposer.SignRange(first.Block.Sequence+1, second.Block.Sequence)
	f.check(testgraph.Store(f.store, [][]*block.HashedRange{{signed}}, time.Now()))
	f.expectStep(proposer, trade, TradeApproved, second.Block)
	approvals := f.own.records[len(f.own.records)-2:]
	if *approvals[0].Tags[1].GetSuffix() == *approvals[1].Tags[1].GetSuffix() {
		t.Errorf("both approvals have the mark %s", approvals[0].Tags[1])
	}
}
