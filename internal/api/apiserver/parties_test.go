package apiserver

import (
	"crypto/rand"
	"slices"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestLaggingNodeProposesToTheSuccessorThatASiblingKnows(t *testing.T) {
	f := newFixture(t)
	var terms atomic.Pointer[[]byte]
	f.sequencer.beforeAppend = func(requests []sequencer.AppendRequest) { terms.Store(&requests[0].Terms) }
	// The fake sequencer's record cannot be disclosed, so the call fails after the append.
	propose := func(party string) (parties []block.MemberID, err error) {
		_, err = f.api.RecordProposal(t.Context(), &lacev1.RecordProposalRequest{
			Record: &lacev1.AppendRequest{Terms: []byte("100")}, Rule: &lacev1.Rule{Parties: []string{party}},
		})
		if stored := terms.Swap(nil); stored != nil {
			return testnetwork.Must(decision.DecodeEnvelope(f.network.Members[0].ID, *stored)).Rule.Parties, nil
		}
		return nil, err
	}
	f.replica.isWithoutSibling.Store(true)
	f.expectCode("name without a sibling's roster", getError(propose("member-2")), connect.CodeUnavailable)
	f.check(getError(propose(f.network.Members[2].ID.String())))
	f.replica.isWithoutSibling.Store(false)

	readmitted, successor := f.prepareReadmission(2)
	f.deliverRosterAtFrontier(readmitted)
	if parties, err := propose("member-2"); !slices.Equal(parties, []block.MemberID{successor.ID}) {
		t.Errorf("the parties are %v with error %v, expected the successor %s", parties, err, successor.ID)
	}
}

func TestAwaitedNameMeansThePartyOfTheProposal(t *testing.T) {
	for description, isSuccessor := range map[string]bool{"predecessor": false, "successor": true} {
		t.Run(description, func(t *testing.T) {
			f := newFixture(t)
			readmitted, successor := f.prepareReadmission(2)
			party := f.network.Members[2].ID
			if f.deliverRosterAtFrontier(readmitted); isSuccessor {
				party = successor.ID
			} else {
				f.replica.roster.Store(readmitted)
			}
			envelope := decision.Envelope{Rule: &decision.Rule{Parties: []block.MemberID{party}, RequiredApprovals: 1}}
			record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
			header := f.chains[1].AppendHeader(block.Header{Commitment: record.Commitment(f.network.Members[1].ID)})
			f.expose(f.chains[1].Publish())
			disclosure := testnetwork.Must(jsonfile.Encode(record.Disclose(header.ID(), block.PartTerms)))
			request := &lacev1.ListVerdictsRequest{
				Proposal: &lacev1.Proposal{Disclosure: disclosure}, Members: []string{"member-2"},
			}
			response, err := f.api.ListVerdicts(t.Context(), request)
			if !slices.Equal(response.GetPendingMembers(), request.GetMembers()) {
				t.Errorf("the response is {%v} with error %v, expected member-2 to be pending", response, err)
			}
		})
	}
}
