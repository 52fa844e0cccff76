package equivocation

import (
	"maps"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// The honest member follows one chain of the offender. The accomplice imports a conflicting block
// before each block of that chain, so that each starts a new branch in the store.
func TestOnlyTheMemberThatPointsToConflictingBlocksIsAnImporter(t *testing.T) {
	const forkCount = 100
	network := testnetwork.New(1, 3)
	store := testnetwork.Must(
		blockstore.Open(blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: network.ID}),
	)
	defer store.Close()
	var tracker ImportTracker
	counts := map[block.MemberID]int{}
	commit := func(group ...*block.HashedRange) {
		if err := store.Append(group, time.Now()); err != nil {
			t.Fatal(err)
		}
		for _, importer := range tracker.FindImporters(store.Committed(), group) {
			counts[importer]++
		}
	}
	offender, honest, accomplice := network.Members[0].NewChain(), network.Members[1].NewChain(), network.Members[2].NewChain()
	commit(offender.Extend(1))
	for range forkCount {
		fork := offender.Fork(offender.Head().Sequence)
		commit(
			fork.Extend(1),
			offender.Extend(1),
			honest.Extend(1, offender.Head(), offender.IDAt(1)),
			accomplice.Extend(1, offender.IDAt(1), fork.Head()),
		)
	}
	if expected := map[block.MemberID]int{network.Members[2].ID: forkCount - 1}; !maps.Equal(counts, expected) {
		t.Errorf("counts = %v, expected %v", counts, expected)
	}
}
