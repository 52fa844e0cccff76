package apiserver

import (
	"crypto/rand"
	"flag"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

var runsKnownIssues = flag.Bool("known-issues", false, "also run the tests that are expected to fail")

// exposeImportedProposal returns the ID of a new proposal of member-1 to party, which an own record imports.
func (f *fixture) exposeImportedProposal(party block.MemberID) string {
	envelope := decision.Envelope{Rule: &decision.Rule{Parties: []block.MemberID{party}, RequiredApprovals: 1}}
	record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
	f.chains[1].AppendHeader(block.Header{Commitment: record.Commitment(f.network.Members[1].ID)})
	id := f.chains[1].Head()
	f.expose(f.chains[1].Publish())
	f.exposeEnvelope(decision.Envelope{Subject: &id, Copy: record.Disclose(id, block.PartTerms)})
	return id.String()
}

// watchUntilDecision returns the decision IDs of a watch's changes, up to the response that has lastID. It advances
// request.Cursor, and resumes from there after unavailable.
func (f *fixture) watchUntilDecision(request *lacev1.WatchDecisionsRequest, lastID string) (ids []string) {
	ctx := f.newWatchContext()
	for !slices.Contains(ids, lastID) {
		stream := testnetwork.Must(f.api.WatchDecisions(ctx, request))
		for !slices.Contains(ids, lastID) {
			response, err := stream.Receive()
			if err != nil && connect.CodeOf(err) == connect.CodeUnavailable {
				break
			}
			f.check(err)
			request.Cursor = response.GetCursor()
			for _, change := range response.GetChanges() {
				ids = append(ids, change.GetDecision().GetId())
			}
		}
		stream.Close()
	}
	return ids
}

func TestWatchByNameSendsAProposalImportedBeforeTheAdmission(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	isProposalSent := func(hasSiblingAdmission bool) bool {
		f := newSerialFixture(t)
		readmitted, successor := f.prepareReadmission(2)
		if hasSiblingAdmission {
			f.deliverRosterAtFrontier(readmitted)
		}
		request := &lacev1.WatchDecisionsRequest{Filter: &lacev1.DecisionFilter{Party: "member-2"}}
		importedID := f.exposeImportedProposal(successor.ID)
		ids := f.watchUntilDecision(request, f.exposeOwnProposal(f.network.Members[2].ID))
		f.replica.roster.Store(readmitted)
		ids = append(ids, f.watchUntilDecision(request, f.exposeOwnProposal(successor.ID))...)
		return slices.Contains(ids, importedID)
	}
	if !isProposalSent(true) {
		t.Fatal("control: the watch omits the proposal although a sibling has the admission")
	}
	if !isProposalSent(false) {
		t.Error("the watch has skipped the imported proposal, and does not send it after the admission")
	}
}

func TestRecoveringNodeStoresNoAmendmentThatVoidsASiblings(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	isAdmissionKept := func(isRecovering bool) bool {
		f := newSerialFixture(t)
		genesis := f.network.Roster
		admission := f.network.Amend(
			genesis, roster.Change{Admit: &roster.Admission{Member: f.network.NewApplicant(100).Description}})
		siblingRoster := testnetwork.Must(genesis.Apply(admission))
		governance := genesis.Governance()
		governance.Threshold = len(governance.Governors)
		change := f.network.Amend(genesis, roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: governance}})
		f.replica.isWithoutSibling.Store(true)
		f.replica.areDocumentsUnconfirmed.Store(true)
		f.replica.isRecovering.Store(isRecovering)
		err := getError(f.api.SubmitUpdate(t.Context(), &lacev1.SubmitUpdateRequest{Update: change}))
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Fatalf("SubmitUpdate without a sibling returns %v, expected unavailable", err)
		}
		if stored := f.replica.lastUpdate.Load(); stored != nil { // The sibling merges it once the link returns.
			siblingRoster = testnetwork.Must(siblingRoster.Merge(*stored))
		}
		hash := testnetwork.Must(roster.DecodeUpdate(admission)).Hash()
		return !slices.ContainsFunc(siblingRoster.ListVoidAmendments(), func(void roster.Update) bool {
			return void.Hash == hash
		})
	}
	if !isAdmissionKept(false) {
		t.Fatal("control: a recovered node has stored the outdated change of governors")
	}
	if !isAdmissionKept(true) {
		t.Error("the change of governors that a recovering node stored has voided the admission at its sibling")
	}
}
