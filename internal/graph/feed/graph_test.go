package feed

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testgraph"
)

// testNode is one sibling: a store with its reference index.
type testNode struct {
	store           *blockstore.Store
	index           *refindex.Index
	disk, indexDisk *simdisk.Disk
}

func openNode(t testing.TB, networkID block.Hash) *testNode {
	t.Helper()
	disk := simdisk.New(0)
	store, err := blockstore.Open(
		blockstore.Options{FS: disk.FS(), Directory: "graph", NetworkID: networkID, SegmentBytes: 16 << 10},
	)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	node := &testNode{store: store, disk: disk, indexDisk: simdisk.New(0)}
	node.reopenIndex(t)
	t.Cleanup(func() { node.index.Close() })
	return node
}

func (n *testNode) reopenIndex(t testing.TB) {
	if n.index != nil {
		if err := n.index.Close(); err != nil {
			t.Fatal(err)
		}
	}
	n.index = refindex.Open(refindex.Options{
		FS: n.indexDisk.FS(), Directory: "references", View: n.store.Durable(), AppendKeys: refindex.AppendReferenceKeys,
		IsOverloaded: func() bool { return false }, Logger: slog.New(slog.DiscardHandler),
	})
}

func (n *testNode) appendGroups(t testing.TB, groups [][]*block.HashedRange) {
	t.Helper()
	if err := testgraph.Store(n.store, groups, time.Now()); err != nil {
		t.Fatal(err)
	}
}

func (n *testNode) newReader(cursor Cursor, filter Filter) *Reader {
	return NewReader(n.store.Durable(), n.index, cursor, filter)
}

// selectBlocks is the specification of Filter.
func selectBlocks(graph *testgraph.Graph, filter Filter) []block.ID {
	var ids []block.ID
	for _, header := range graph.Headers {
		isReferenced := filter.References == nil ||
			slices.Contains(header.Pointers, block.Pointer{ID: *filter.References, Kind: block.PointerReference})
		isCreatorSelected := len(filter.Creators) == 0 || slices.Contains(filter.Creators, header.Creator)
		if isReferenced && isCreatorSelected && header.Sequence >= filter.FirstSequence &&
			(filter.LastSequence == 0 || header.Sequence <= filter.LastSequence) {
			ids = append(ids, header.ID())
		}
	}
	return ids
}

func drawFilter(random *rand.Rand, graph *testgraph.Graph) Filter {
	drawBlock := func(limit int) block.ID { return graph.Headers[random.IntN(limit)].ID() }
	var filter Filter
	for range random.IntN(3) {
		filter.Creators = append(filter.Creators, drawBlock(len(graph.Headers)).Creator)
	}
	if len(filter.Creators) == 1 && random.IntN(2) == 0 {
		filter.FirstSequence = random.Uint64N(20)
		filter.LastSequence = filter.FirstSequence + random.Uint64N(40)
	}
	if random.IntN(3) == 0 {
		filter.References = new(drawBlock(testgraph.PopularBlockCount))
	}
	return filter
}

// checkDelivery checks that delivered holds each expected block once, after its delivered predecessors.
func checkDelivery(t *testing.T, delivered []Block, expected []block.ID) {
	t.Helper()
	pending := map[block.ID]bool{}
	for _, id := range expected {
		pending[id] = true
	}
	for _, next := range delivered {
		if !pending[next.ID] || next.Header.ID() != next.ID {
			t.Fatalf("block %s is repeated, unselected or has another header", next.ID)
		}
		delete(pending, next.ID)
		for _, predecessor := range testgraph.ListPredecessors(next.Header) {
			if pending[predecessor] {
				t.Fatalf("block %s precedes its predecessor %s", next.ID, predecessor)
			}
		}
	}
	if len(pending) > 0 {
		t.Fatalf("%d of %d blocks were not delivered", len(pending), len(expected))
	}
}
