package matching

import (
	"errors"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/roster"
)

// approveAndLose approves a proposal of trade, which proposer commits, and loses the approval's record in a restore.
func (f *fixture) approveAndLose(proposer *peer, trade *inbox.Trade) *block.Disclosure {
	f.Helper()
	proposal := f.proposeAs(proposer, trade)
	f.receiveAll()
	f.expectStep(proposer, trade, TradeApproved, proposal.Block)
	proposer.answer(proposal, block.VerdictCommit)
	f.receiveAll()
	f.own.loseLastRecord()
	must(f.keyring.refresh(f.Context()))
	return proposal
}

// admitSuccessor admits a new ID of former, and does not revoke that.
func (f *fixture) admitSuccessor(former *peer) *peer {
	applicant, current := f.network.NewApplicant(len(f.network.Members)), f.replica.Roster()
	change := roster.Change{Admit: &roster.Admission{Member: applicant.Description, Predecessor: &former.id}}
	f.replica.roster.Store(must(current.Apply(f.network.Amend(current, change))))
	successor := &peer{Chain: applicant.NewChain(), id: applicant.ID}
	f.peers = append(f.peers, successor)
	successor.publishKey()
	return successor
}

func TestFloodHidesNoApprovalThatARestoreHasLost(t *testing.T) {
	floodKeys := func(_ *fixture, proposer *peer) {
		for range maxPublishedKeys {
			proposer.publishKey()
		}
	}
	floodProposals := func(f *fixture, proposer *peer) {
		header, _ := newProposal(f.derivePair(proposer), proposer.id, newTrade("other terms"))
		for range maxEntryCount {
			proposer.AppendHeader(header)
		}
	}
	for name, flood := range map[string]func(*fixture, *peer){"keys": floodKeys, "proposals": floodProposals} {
		t.Run(name, func(t *testing.T) {
			f, trade := startFixture(t, 3), newTrade("terms")
			proposer, honest := f.peers[0], f.peers[1]
			f.approveAndLose(proposer, trade)
			flood(f, proposer)
			f.proposeAs(proposer, trade)
			unaffected := f.proposeAs(honest, trade)
			f.receiveAll()
			f.expectStep(honest, trade, TradeApproved, unaffected.Block)
			f.expectRefusal(proposer, trade)
		})
	}
}

func (f *fixture) expectRefusal(counterparty *peer, trade *inbox.Trade) {
	f.Helper()
	step, err := f.PlanStep(f.Context(), counterparty.id, trade)
	if connect.CodeOf(err) != connect.CodeFailedPrecondition {
		f.Errorf("the step is %+v with the error %v, expected failed_precondition", step, err)
	}
}

func TestFalseKeyMarkersHideNoApprovalThatARestoreHasLost(t *testing.T) {
	f, trade := startFixture(t, 2), newTrade("terms")
	proposer := f.peers[0]
	for range proposerKeyCount {
		proposer.AppendHeader(block.Header{Tags: []block.Tag{inbox.KeyMarker}})
	}
	f.receiveAll()
	// The search after the restore starts at the floor of the second key, which follows the markers.
	first := f.keyring.getKeys()
	must(f.EnableInbox(t.Context(), true))
	f.expectEntries(nil)
	f.check(f.own.EraseRecords(t.Context(), listRecords(first.live)))
	must(f.keyring.refresh(t.Context()))
	f.approveAndLose(proposer, trade)
	proposer.publishKey()
	f.proposeAs(proposer, trade)
	f.receiveAll()
	f.listEntries()
	f.expectRefusal(proposer, trade)
}

func TestLostApprovalHoldsATradeOnlyUntilItsCancellation(t *testing.T) {
	f, trade := startFixture(t, 2), newTrade("terms")
	proposer := f.peers[0]
	for range 3 {
		proposal := f.proposeAs(proposer, trade)
		f.receiveAll()
		f.expectStep(proposer, trade, TradeApproved, proposal.Block)
		proposer.answer(proposal, block.VerdictCancel)
		f.receiveAll()
	}
	var marks []block.TagSuffix
	for _, record := range f.own.records {
		mark := *record.Tags[1].GetSuffix()
		if marks = append(marks, mark); slices.Contains(marks[:len(marks)-1], mark) {
			t.Errorf("block %s repeats a mark, which links the approvals", record.ID)
		}
	}
	lost := f.approveAndLose(proposer, trade)
	request := decisions.VerdictRequest{Disclosure: f.proposeAs(proposer, trade), Verdict: block.VerdictApprove}
	f.receiveAll()
	_, err := f.options.Decisions.RecordVerdict(t.Context(), request)
	if connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("the duplicate of %s returns %v, expected failed_precondition", lost.Block, err)
	}

	trade = newTrade("other terms")
	cancelled := f.proposeAs(proposer, trade)
	f.receiveAll()
	f.expectStep(proposer, trade, TradeApproved, cancelled.Block)
	proposer.answer(cancelled, block.VerdictCancel)
	next := f.proposeAs(proposer, trade)
	f.receiveAll()
	f.own.loseLastRecord()
	must(f.keyring.refresh(t.Context()))
	f.expectStep(proposer, trade, TradeApproved, next.Block)
}

func TestLostProposalIsCommittedOnlyWhileItHoldsItsTrade(t *testing.T) {
	for _, approvesFirst := range []bool{false, true} {
		f, trade := startFixture(t, 2), newTrade("terms")
		party := f.peers[0]
		step := f.submit(party, trade)
		own := step.Proposal.Record.Disclose(step.Decision, block.PartTerms)
		party.answer(own, block.VerdictApprove)
		duplicate := f.proposeAs(party, trade)
		f.receiveAll()
		f.own.loseLastRecord()
		must(f.keyring.refresh(t.Context()))

		recordVerdict := func(proposal *block.Disclosure, verdict block.Verdict) error {
			request := decisions.VerdictRequest{Disclosure: proposal, Verdict: verdict}
			_, err := f.options.Decisions.RecordVerdict(t.Context(), request)
			return err
		}
		if approvesFirst {
			f.check(recordVerdict(duplicate, block.VerdictApprove))
		}
		if err := recordVerdict(own, block.VerdictCommit); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("with approvesFirst=%t, the commit returns %v, expected failed_precondition", approvesFirst, err)
		}
		if approvesFirst {
			f.check(recordVerdict(own, block.VerdictCancel))
			continue
		}
		f.check(f.options.Decisions.Import(t.Context(), own, "").Err)
		f.check(recordVerdict(own, block.VerdictCommit))
		if err := recordVerdict(duplicate, block.VerdictApprove); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("the approval of the duplicate returns %v, expected failed_precondition", err)
		}
	}
}

func TestSuccessorHidesNoApprovalThatARestoreHasLost(t *testing.T) {
	f, trade := startFixture(t, 2), newTrade("terms")
	proposal := f.approveAndLose(f.peers[0], trade)
	successor := f.admitSuccessor(f.peers[0])
	f.proposeAs(successor, trade)
	f.receiveAll()
	step := retry(f, func() (*Step, error) { return f.PlanStep(t.Context(), successor.id, trade) })
	if step.Verdict != 0 || step.Disclosure == nil || step.Disclosure.Block != proposal.Block {
		t.Errorf("the step is %+v, expected the import of %s", step, proposal.Block)
	}
}

func TestNoIDOfACounterpartyGetsASecondApproval(t *testing.T) {
	f := startFixture(t, 2)
	former := f.peers[0]
	successor, expected := f.admitSuccessor(former), map[block.ID]EntryState{}
	for _, proposers := range [][2]*peer{{former, successor}, {successor, former}} {
		trade := newTrade("terms")
		proposal, duplicate := f.proposeAs(proposers[0], trade), f.proposeAs(proposers[1], trade)
		f.receiveAll()
		f.expectStep(proposers[0], trade, TradeApproved, proposal.Block)
		request := decisions.VerdictRequest{Disclosure: duplicate, Verdict: block.VerdictApprove}
		if _, err := f.options.Decisions.RecordVerdict(
			t.Context(),
			request,
		); connect.CodeOf(
			err,
		) != connect.CodeFailedPrecondition {
			t.Errorf("the approval of the duplicate returns %v, expected failed_precondition", err)
		}
		f.expectStep(proposers[1], trade, TradeApproved, proposal.Block)
		expected[duplicate.Block] = Duplicate
	}
	f.expectEntries(expected)
}

// An overflow would drop the proposals by which the node imports lost decisions.
func TestBacklogOfSettledTradesDoesNotOverflowTheTable(t *testing.T) {
	f := startFixture(t, 2)
	f.expectEntries(nil)
	f.Close() // Only the call searches.
	header, _ := newProposal(f.derivePair(f.peers[0]), f.peers[0].id, newTrade("terms"))
	for range maxEntryCount / 2 {
		f.peers[0].AppendHeader(header)
	}
	f.receiveAll()
	if err := f.catchUp(t.Context()); !errors.Is(err, errBehind) || f.getAddedCount() >= maxEntryCount/2 {
		t.Errorf("the call returns %v after %d entries, expected it to leave the backlog", err, f.getAddedCount())
	}
}

func TestTradeWithALostApprovalTakesALaterDeadlineOnlyOnceItHasExpired(t *testing.T) {
	for _, outcome := range []string{"open", "expired", "expired and cancelled"} {
		f, trade, now := startFixture(t, 3), newTrade("terms"), block.GetMinute(time.Now())
		proposer, notary := f.peers[0], f.peers[1]
		trade.Deadline, trade.Notaries = (now + 60).GetStart(), []block.MemberID{notary.id}
		first := f.proposeAs(proposer, trade)
		notary.AppendHeader(block.Header{
			Tags: block.NewStampTags(now), Pointers: []block.Pointer{{ID: first.Block, Kind: block.PointerReference}},
		})
		f.receiveAll()
		f.expectStep(proposer, trade, TradeApproved, first.Block)
		f.own.loseLastRecord()
		if outcome != "open" {
			notary.AppendHeader(block.Header{Tags: block.NewStampTags(now + 60)})
		}
		if outcome == "expired and cancelled" {
			proposer.answer(first, block.VerdictCancel)
		}
		trade.Deadline = (now + 600).GetStart()
		second := f.proposeAs(proposer, trade).Block
		f.receiveAll()
		if outcome != "open" {
			f.expectStep(proposer, trade, TradeApproved, second)
			continue
		}
		step := retry(f, func() (*Step, error) { return f.PlanStep(t.Context(), proposer.id, trade) })
		f.check(f.options.Decisions.Import(t.Context(), step.Disclosure, "").Err)
		if _, err := f.PlanStep(t.Context(), proposer.id, trade); connect.CodeOf(err) != connect.CodeAlreadyExists {
			t.Errorf("a later deadline returns %v before the expiry, expected already_exists", err)
		}
	}
}
