package matching

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/decisions"
)

// The inbox evaluates an entry under an assumed salt and rule. See journal/bugs/1100-inbox-search-hides-verdicts.md.

// stampCommit makes notary stamp the heads of two chains in time, and then the minute of the deadline.
func stampCommit(notary *peer, now block.Minute, first, second block.ID) {
	if first.Compare(second) > 0 {
		first, second = second, first
	}
	notary.AppendHeader(block.Header{Tags: block.NewStampTags(now), Pointers: []block.Pointer{
		{ID: first, Kind: block.PointerReference}, {ID: second, Kind: block.PointerReference},
	}})
	notary.AppendHeader(block.Header{Tags: block.NewStampTags(now + 60)})
}

func (f *fixture) expectCommitted(disclosure *block.Disclosure) {
	f.Helper()
	current := must(f.options.Decisions.Evaluate(f.Context(), must(decision.OpenProposal(disclosure))))
	if current.State != decision.Committed {
		f.Errorf("the state is %v with %d answers, expected committed", current.State, len(current.Answers))
	}
}

func TestTradeTagsOnAnOrdinaryProposalHideNoVerdict(t *testing.T) {
	f, trade, now := startFixture(t, 3), newTrade("terms"), block.GetMinute(time.Now())
	proposer, notary := f.peers[0], f.peers[1]
	envelope := decision.Envelope{Terms: []byte("other terms"), Rule: &decision.Rule{
		Parties: []block.MemberID{f.options.Self}, RequiredApprovals: 1,
		Deadline: (now + 60).GetStart(), Notaries: []block.MemberID{notary.id},
	}}
	record := must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
	header, _ := newProposal(f.derivePair(proposer), proposer.id, trade)
	header.Commitment = record.Commitment(proposer.id)
	proposer.AppendHeader(header)
	proposal := record.Disclose(proposer.Head(), block.PartTerms)
	notary.AppendHeader(block.Header{Tags: block.NewStampTags(now)})
	f.receiveAll()
	if step := f.submit(proposer, trade); step.State != TradeMismatched {
		t.Fatalf("the trade has state %d, expected a mismatch", step.State)
	}

	request := decisions.VerdictRequest{Disclosure: proposal, Verdict: block.VerdictApprove}
	approval := must(f.options.Decisions.RecordVerdict(t.Context(), request)).ID
	proposer.answer(proposal, block.VerdictCommit)
	f.receiveAll()
	stampCommit(notary, now, approval, proposer.Head())
	f.receiveAll()
	f.expectCommitted(proposal)
}

func TestLostProposalKeepsAnApprovalThatFollowsARejection(t *testing.T) {
	f, trade, now := startFixture(t, 3), newTrade("terms"), block.GetMinute(time.Now())
	party, notary := f.peers[0], f.peers[1]
	trade.Deadline, trade.Notaries = (now + 60).GetStart(), []block.MemberID{notary.id}
	notary.AppendHeader(block.Header{Tags: block.NewStampTags(now)})
	f.receiveAll()
	id := f.submit(party, trade).Decision
	record := f.own.records[id.Sequence-1].Record
	proposal := record.Disclose(id, block.PartTerms)
	f.own.loseLastRecord()
	f.receiveAll()
	party.answer(proposal, block.VerdictReject)
	party.answer(proposal, block.VerdictApprove)
	f.receiveAll()
	must(f.keyring.refresh(t.Context()))

	f.expectStep(party, trade, TradeVoting, id)
	f.receiveAll()
	stampCommit(notary, now, party.Head(), f.options.View.Head(f.options.Self))
	f.receiveAll()
	f.expectCommitted(proposal)
}
