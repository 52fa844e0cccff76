package feed

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// The siblings' logs, their indexes and the archive all have different orders, and different main branches.
func TestCursorResumesExactlyOnceWhileTheFloorsRise(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			graph := testgraph.Generate(random, 5, int(seed%3), 400)
			shared := graph.NewArchive(random)
			var siblings []*testNode
			for _, maxGroupBlocks := range []int{1, 12} {
				store := testnetwork.Must(blockstore.Open(shared.NewStoreOptions(testgraph.ArchiveSegmentBytes)))
				sibling := &testNode{store: store, indexDisk: simdisk.New(0)}
				sibling.appendGroups(t, graph.DrawLog(random, maxGroupBlocks))
				// Some indexes are built from the archive.
				shared.RaiseFloor(store, random.IntN(2)*random.IntN(20))
				sibling.reopenIndex(t)
				t.Cleanup(func() { sibling.index.Close() })
				siblings = append(siblings, sibling)
			}
			for range 12 {
				filter := drawFilter(random, graph)
				var delivered []Block
				reader := siblings[0].newReader(Cursor{}, filter)
				for hasMore := true; hasMore; {
					sibling := siblings[random.IntN(len(siblings))]
					if random.IntN(10) == 0 {
						shared.RaiseFloor(sibling.store, 1)
					}
					if random.IntN(3) == 0 {
						reader = sibling.newReader(testnetwork.Must(DecodeCursor(reader.Cursor().Encode())), filter)
					}
					var blocks []Block
					var err error
					if blocks, hasMore, err = reader.Read(t.Context(), 1+random.IntN(9)); err != nil {
						t.Fatal(err)
					}
					delivered = append(delivered, blocks...)
				}
				checkDelivery(t, delivered, selectBlocks(graph, filter))
			}
			if _, count := siblings[0].store.GetFloor(); count == 0 {
				t.Error("the floor has not risen")
			}
		})
	}
}
