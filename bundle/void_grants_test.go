package bundle

import (
	"testing"

	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// A roster keeps 1,024 void amendments of one governor set.
func TestVoidGrantsBeyondTheRostersLimitAreOmittedToo(t *testing.T) {
	t.Parallel()
	network := testnetwork.New(1, 2)
	genesis := network.Roster
	change := roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: genesis.Governance()}}
	supplied := testnetwork.Must(genesis.Apply(network.Amend(genesis, change)))
	var grants [][]byte
	for quota := roster.DefaultQuota(); len(grants) < 1025; {
		quota.BaseBytes++
		grants = append(grants, network.Amend(genesis, roster.Change{RaiseQuota: &roster.QuotaIncrease{Quota: quota}}))
	}
	extended, err := applyAmendments(supplied, grants)
	if err != nil {
		t.Fatal(err)
	}
	if count := len(extended.Amendments()); count != 1 {
		t.Errorf("%d amendments are in effect, expected only the supplied one", count)
	}
}
