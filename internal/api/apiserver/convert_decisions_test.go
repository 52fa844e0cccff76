package apiserver

import (
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestAdjacentChangesKeepTheirOwnFields(t *testing.T) {
	describer := changeDescriber{standing: standing{roster: testnetwork.New(1, 1).Roster}}
	own, imported, importRecord := block.ID{Sequence: 1}, block.ID{Sequence: 7}, block.ID{Sequence: 2}
	for _, change := range []decisions.Change{
		{Decision: decisions.Decision{Record: own, Proposal: &decision.Proposal{ID: own}}},
		{Decision: decisions.Decision{Record: importRecord, Proposal: &decision.Proposal{ID: imported}}, MayRepeat: true},
		{Decision: decisions.Decision{Record: importRecord}, Kind: decisions.Erased},
	} {
		var expectedID string
		if change.Kind != decisions.Erased {
			expectedID = change.Decision.ID.String()
		}
		described := describer.describeChange(&change)
		if described.GetMayRepeat() != change.MayRepeat || described.GetDecision().GetId() != expectedID ||
			described.GetDecision().GetRecordId() != change.Decision.Record.String() {
			t.Errorf("change %+v is described as %v", change, described)
		}
	}
}
