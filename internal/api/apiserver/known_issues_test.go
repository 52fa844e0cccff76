package apiserver

import (
	"flag"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

var runsKnownIssues = flag.Bool("known-issues", false, "also run the tests that are expected to fail")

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
