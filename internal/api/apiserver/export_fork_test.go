package apiserver

import (
	"crypto/rand"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func TestExportTakesTheBranchOfTheApprovalThatTheCommitNames(t *testing.T) {
	const proposer, party = 1, 2
	f := newFixture(t)
	partyID := f.network.Members[party].ID
	exposeRecord := func(envelope decision.Envelope, tags ...block.Tag) *block.Disclosure {
		record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
		f.chains[proposer].AppendHeader(
			block.Header{Commitment: record.Commitment(f.network.Members[proposer].ID), Tags: tags},
		)
		f.expose(f.chains[proposer].Publish())
		return record.Disclose(f.chains[proposer].Head(), block.PartTerms)
	}
	proposal := exposeRecord(
		decision.Envelope{Rule: &decision.Rule{Parties: []block.MemberID{partyID}, RequiredApprovals: 1}},
	)
	id, salt := proposal.Block, proposal.Terms.Salt
	f.expose(f.chains[party].Extend(1))
	fork := f.chains[party].Fork(1)
	f.expose(f.chains[party].Extend(5))
	approval := f.exposeReference(party, id, block.VerdictTag(salt, id, partyID, block.VerdictApprove))
	commit := exposeRecord(decision.Envelope{Subject: &id, Verdict: block.VerdictCommit, Approvals: []block.ID{approval}},
		block.VerdictTag(salt, id, id.Creator, block.VerdictCommit))
	// The rejection has the lower sequence, and counts because it is the last good block.
	fork.AppendHeader(block.Header{Tags: []block.Tag{block.VerdictTag(salt, id, partyID, block.VerdictReject)}})
	f.expose(fork.Publish())
	revocation := f.network.Amend(f.network.Roster, roster.Change{Revoke: &roster.Revocation{LastGood: fork.Head()}})
	f.replica.roster.Store(testnetwork.Must(f.network.Roster.Apply(revocation)))

	file := testnetwork.Must(receiveExport(t.Context(), f.api, &lacev1.ExportRequest{
		Proposal:         &lacev1.Proposal{Disclosure: testnetwork.Must(jsonfile.Encode(proposal))},
		CommitDisclosure: testnetwork.Must(jsonfile.Encode(commit)),
	}))
	report := testnetwork.Must(testnetwork.Must(bundle.Parse(file)).Verify(f.network.Roster)).Decision
	if report.State != "committed" || !*report.Commit.MeetsRule {
		t.Errorf("state is %s after the answers %+v, expected a commit that meets the rule", report.State, report.Answers)
	}
}
