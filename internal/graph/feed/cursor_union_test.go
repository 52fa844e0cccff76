package feed

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestJoinedCursorsResumeAfterTheBlocksOfAllSiblings(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 3))
		graph := testgraph.Generate(random, 5, int(seed%3), 250)
		var siblings []*testNode
		for _, maxGroupBlocks := range []int{1, 12, 150} {
			sibling := openNode(t, graph.Network.ID)
			sibling.appendGroups(t, graph.DrawLog(random, maxGroupBlocks))
			siblings = append(siblings, sibling)
		}
		for range 12 {
			filter := drawFilter(random, graph)
			var delivered []Block
			for cursor, hasMore := (Cursor{}), true; hasMore; {
				start, isNew := cursor, map[block.ID]bool{}
				view := siblings[random.IntN(len(siblings))].store.Durable()
				for _, sibling := range siblings {
					reader := sibling.newReader(start, filter)
					blocks, hasBacklog, err := reader.Read(t.Context(), 1+random.IntN(9))
					if err != nil {
						t.Fatal(err)
					}
					for _, next := range slices.DeleteFunc(blocks, func(b Block) bool { return isNew[b.ID] }) {
						delivered, isNew[next.ID] = append(delivered, next), true
					}
					cursor = testnetwork.Must(JoinCursors(view, cursor, reader.Cursor()))
					hasMore = hasMore && hasBacklog
				}
			}
			checkDelivery(t, delivered, selectBlocks(graph, filter))
		}
	}
}
