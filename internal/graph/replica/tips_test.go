package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestTipLimitGrowsWithTheMeshRateButNotForOneCreator(t *testing.T) {
	const interval, blockCount = time.Second / 1024, 200
	members := testnetwork.New(1, 4)
	// tipBlocksPerSecond allows 87 blocks per interval.
	for meshRate, expected := range map[float64]uint64{45_000: 87 / 4, 90_000: 175 / 4, 450_000: 87} {
		store := testnetwork.Must(
			blockstore.Open(blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: members.ID}),
		)
		defer store.Close()
		start := time.Unix(1e9, 0)
		selector := newTipSelector(rand.New(rand.NewPCG(1, 1)), start)
		var ids []block.MemberID
		var group []*block.HashedRange
		for _, member := range members.Members {
			ids, group = append(ids, member.ID), append(group, member.NewChain().Extend(blockCount))
		}
		selector.setCreators(ids, store.Durable())
		if err := testgraph.Store(store, [][]*block.HashedRange{group}, start); err != nil {
			t.Fatal(err)
		}
		selector.advance(
			store.Durable(),
			func(block.MemberID) uint64 { return block.MaxSequence },
			meshRate,
			start.Add(interval),
		)
		for _, id := range ids {
			if actual := selector.creators[id].eligible; actual != expected && actual != expected+1 {
				t.Errorf("at %v blocks/s a tip advances by %d, expected about %d", meshRate, actual, expected)
			}
		}
	}
}
