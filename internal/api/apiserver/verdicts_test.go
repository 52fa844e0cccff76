package apiserver

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestWaitForACommitSucceedsOnlyIfTheRuleIsMet(t *testing.T) {
	for verdict, expectedRefusingCount := range map[block.Verdict]int{block.VerdictApprove: 0, block.VerdictReject: 1} {
		t.Run(verdict.String(), func(t *testing.T) { checkWaitForCommit(t, verdict, expectedRefusingCount) })
	}
}

// checkWaitForCommit exposes a commit, and then the only party's verdict.
func checkWaitForCommit(t *testing.T, verdict block.Verdict, expectedRefusingCount int) {
	const proposer, party = 1, 2
	f := newFixture(t)
	members := f.network.Members
	envelope := decision.Envelope{
		Rule: &decision.Rule{Parties: []block.MemberID{members[party].ID}, RequiredApprovals: 1},
	}
	record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
	f.chains[proposer].AppendHeader(block.Header{Commitment: record.Commitment(members[proposer].ID)})
	id := f.chains[proposer].Head()
	f.expose(f.chains[proposer].Publish())
	request := &lacev1.ListVerdictsRequest{
		Proposal: &lacev1.Proposal{Disclosure: testnetwork.Must(jsonfile.Encode(record.Disclose(id, block.PartTerms)))},
		Members:  []string{"member-1"},
	}

	f.exposeReference(proposer, id, block.VerdictTag(record.Terms.Salt, id, id.Creator, block.VerdictCommit))
	response := testnetwork.Must(f.api.ListVerdicts(t.Context(), request))
	if len(response.GetPendingMembers()) != 1 {
		t.Errorf("response before any approval is {%v}, expected the proposer to be pending", response)
	}

	f.exposeReference(party, id, block.VerdictTag(record.Terms.Salt, id, members[party].ID, verdict))
	response = testnetwork.Must(f.api.ListVerdicts(t.Context(), request))
	if len(response.GetPendingMembers()) != 0 || len(response.GetRefusingMembers()) != expectedRefusingCount {
		t.Errorf("response after %s is {%v}, expected %d refusing members", verdict, response, expectedRefusingCount)
	}
}

// A party can approve after its rejection, and the notaries can stamp a commit on another branch than the cancellation.
func TestWaitForAProposerWithNotariesFailsOnlyAtTheirVotes(t *testing.T) {
	for member, verdict := range map[int]block.Verdict{2: block.VerdictReject, 1: block.VerdictCancel} {
		t.Run(verdict.String(), func(t *testing.T) { checkWaitForVotes(t, member, verdict) })
	}
}

// checkWaitForVotes exposes the verdict of member, and then a stamp at the deadline.
func checkWaitForVotes(t *testing.T, member int, verdict block.Verdict) {
	const notary, proposer, party = 0, 1, 2
	f, deadline := newFixture(t), block.GetMinute(time.Now())+60
	members := f.network.Members
	envelope := decision.Envelope{Rule: &decision.Rule{
		Parties: []block.MemberID{members[party].ID}, RequiredApprovals: 1,
		Deadline: deadline.GetStart(), Notaries: []block.MemberID{members[notary].ID},
	}}
	record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
	f.chains[proposer].AppendHeader(block.Header{Commitment: record.Commitment(members[proposer].ID)})
	id := f.chains[proposer].Head()
	f.expose(f.chains[proposer].Publish())
	disclosure := testnetwork.Must(jsonfile.Encode(record.Disclose(id, block.PartTerms)))
	expectRefusal := func(awaited string, expected bool) {
		t.Helper()
		request := &lacev1.ListVerdictsRequest{Proposal: &lacev1.Proposal{Disclosure: disclosure}, Members: []string{awaited}}
		response := testnetwork.Must(f.api.ListVerdicts(t.Context(), request))
		if len(response.GetRefusingMembers()) > 0 != expected || !expected && len(response.GetPendingMembers()) == 0 {
			t.Errorf("response for %s after %s is {%v}, expected refusal to be %v", awaited, verdict, response, expected)
		}
	}

	given := f.exposeReference(member, id, block.VerdictTag(record.Terms.Salt, id, members[member].ID, verdict))
	expectRefusal("member-1", false)
	expectRefusal("member-2", member == party)
	f.exposeReference(notary, given, block.NewStampTags(deadline)...)
	expectRefusal("member-1", true)
}

// The fake sequencer's receipts have no creator, so the record cannot be read back.
func TestProposalWhoseDisclosureFailsNamesItsBlock(t *testing.T) {
	f := newFixture(t)
	request := &lacev1.RecordProposalRequest{Record: &lacev1.AppendRequest{Terms: []byte("100")}}
	_, err := f.api.RecordProposal(t.Context(), request)
	if expected := "proposal " + (block.ID{Sequence: 1}).String(); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected it to name %s", err, expected)
	}
}

func TestVerdictStaysFinalAtANodeWhoseGraphLacksTheAdoptedBlock(t *testing.T) {
	const self, proposer = 0, 1
	f := newFixture(t)
	members := f.network.Members
	envelope := decision.Envelope{Rule: &decision.Rule{Parties: []block.MemberID{members[self].ID}, RequiredApprovals: 1}}
	record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
	f.chains[proposer].AppendHeader(block.Header{Commitment: record.Commitment(members[proposer].ID)})
	id := f.chains[proposer].Head()
	f.expose(f.chains[proposer].Publish())
	f.sequencer.adoptedSequence.Store(1)
	request := &lacev1.RecordVerdictRequest{
		Proposal: &lacev1.Proposal{Disclosure: testnetwork.Must(jsonfile.Encode(record.Disclose(id, block.PartTerms)))},
		Verdict:  lacev1.Verdict_VERDICT_REJECT,
	}
	requireRefusal := func(expected connect.Code) {
		t.Helper()
		_, err := f.api.RecordVerdict(t.Context(), request)
		if count := f.sequencer.recordCount.Load(); connect.CodeOf(err) != expected || count != 0 {
			t.Fatalf("RecordVerdict returns %v after %d appends, expected %v and none", err, count, expected)
		}
	}
	requireRefusal(connect.CodeUnavailable)
	f.exposeReference(self, id, block.VerdictTag(record.Terms.Salt, id, members[self].ID, block.VerdictApprove))
	requireRefusal(connect.CodeAlreadyExists)
}
