package apiserver

import (
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestLagIsOnlyALowerBoundDuringAStall(t *testing.T) {
	f := newFixture(t)
	for _, isStalled := range []bool{false, true} {
		f.replica.isStalled.Store(isStalled)
		members := testnetwork.Must(f.api.GetStatus(t.Context(), &lacev1.GetStatusRequest{})).GetMembers()
		if len(members) < 2 || members[0].GetLagKnown() == isStalled || members[1].GetLagKnown() == isStalled {
			t.Errorf("the members are %v, expected lag_known to be %t", members, !isStalled)
		}
	}
}
