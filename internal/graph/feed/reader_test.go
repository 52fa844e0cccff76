package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// The siblings differ in log order, range boundaries and which fork is their main branch.
func TestCursorResumesExactlyOnceOnAnySibling(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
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
				for text, hasMore := "", true; hasMore; {
					cursor, err := DecodeCursor(text)
					if err != nil {
						t.Fatal(err)
					}
					reader, limit := siblings[random.IntN(len(siblings))].newReader(cursor, filter), 1+random.IntN(9)
					var blocks []Block
					if blocks, hasMore, err = reader.Read(t.Context(), limit); err != nil || len(blocks) > limit {
						t.Fatalf("Read(%d) = %d blocks, %v", limit, len(blocks), err)
					}
					delivered, text = append(delivered, blocks...), reader.Cursor().Encode()
				}
				checkDelivery(t, delivered, selectBlocks(graph, filter))
			}
		})
	}
}

func TestReaderFollowsGrowingStore(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		graph := testgraph.Generate(random, 4, 2, 200)
		node := openNode(t, graph.Network.ID)
		filters := make([]Filter, 8)
		readers, delivered := make([]*Reader, len(filters)), make([][]Block, len(filters))
		for i := range filters {
			filters[i] = drawFilter(random, graph)
			readers[i] = node.newReader(Cursor{}, filters[i])
		}
		read := func(i int) bool {
			blocks, hasMore, err := readers[i].Read(t.Context(), 3)
			if err != nil {
				t.Fatal(err)
			}
			delivered[i] = append(delivered[i], blocks...)
			return hasMore
		}
		for groups := range slices.Chunk(graph.DrawLog(random, 10), 2) {
			node.appendGroups(t, groups)
			for i := range readers {
				read(i)
			}
		}
		for i, filter := range filters {
			for hasMore := true; hasMore; {
				hasMore = read(i)
			}
			checkDelivery(t, delivered[i], selectBlocks(graph, filter))
		}
		if !slices.Equal(readAll(t, node, Filter{}).Cursor().Heads, node.store.Durable().ListAllHeads()) {
			t.Errorf("seed %d: the final cursor is not the frontier", seed)
		}
	}
}

func readAll(t *testing.T, node *testNode, filter Filter) *Reader {
	t.Helper()
	reader := node.newReader(Cursor{}, filter)
	if _, hasMore, err := reader.Read(t.Context(), 1<<20); hasMore || err != nil {
		t.Fatalf("Read = %t, %v", hasMore, err)
	}
	return reader
}

func TestCreatorFilterKeepsTheOrderThroughAnUnselectedCreator(t *testing.T) {
	network := testnetwork.New(1, 3)
	var chains []*testnetwork.Chain
	for _, member := range network.Members {
		chains = append(chains, member.NewChain())
	}
	// Each block points to the one before it, so that they are totally ordered, and their three ranges form a cycle.
	var ordered []block.ID
	for step := range 12 {
		ordered = append(ordered, chains[step%3].Append(ordered[max(step-1, 0):]...))
	}
	node := openNode(t, network.ID)
	node.appendGroups(t, [][]*block.HashedRange{{chains[0].Publish(), chains[1].Publish(), chains[2].Publish()}})
	for omitted, limit := range []int{1, 3, 100} {
		filter := Filter{Creators: []block.MemberID{network.Members[(omitted+1)%3].ID, network.Members[(omitted+2)%3].ID}}
		var actual []block.ID
		for current := (page{hasMore: true}); current.hasMore; {
			current = testnetwork.Must(node.readPage(t, current.cursor.Encode(), filter, maxCursorHeads, limit))
			for _, listed := range current.blocks {
				actual = append(actual, listed.ID)
			}
		}
		expected := slices.DeleteFunc(
			slices.Clone(ordered),
			func(id block.ID) bool { return !filter.selectsCreator(id.Creator) },
		)
		if !slices.Equal(actual, expected) {
			t.Errorf("without member %d the order is %v, expected %v", omitted, actual, expected)
		}
	}
}
