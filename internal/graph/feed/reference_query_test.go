package feed

import (
	"errors"
	"runtime"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// Each page uses a new Reader, as each ListBlocks call does.
func TestPageMemoryIsIndependentOfReferenceCount(t *testing.T) {
	measurePageBytes := func(referenceCount int) uint64 {
		network := testnetwork.New(1, 2)
		first, second := network.Members[0].NewChain(), network.Members[1].NewChain()
		groups := [][]*block.HashedRange{{first.Extend(1)}}
		filter := Filter{References: new(first.Head())}
		pointers := []block.Pointer{{ID: first.Head(), Kind: block.PointerReference}}
		for range referenceCount / 256 {
			for range 256 {
				second.AppendHeader(block.Header{Commitment: block.Hash{1}, Pointers: pointers})
			}
			groups = append(groups, []*block.HashedRange{second.Publish()})
		}
		node := openNode(t, network.ID)
		node.appendGroups(t, groups)
		_, _, err := node.newReader(Cursor{}, filter).Read(t.Context(), 1)
		for errors.Is(err, refindex.ErrBehind) {
			_, _, err = node.newReader(Cursor{}, filter).Read(t.Context(), 1)
		}
		// The background merges allocate too, so take the cheapest page.
		pageBytes, cursor := ^uint64(0), Cursor{}
		for range 8 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			reader := node.newReader(cursor, filter)
			blocks, _, err := reader.Read(t.Context(), 1000)
			if err != nil || len(blocks) != 1000 {
				t.Fatalf("Read = %d blocks, %v, expected 1000", len(blocks), err)
			}
			runtime.ReadMemStats(&after)
			pageBytes, cursor = min(pageBytes, after.TotalAlloc-before.TotalAlloc), reader.Cursor()
		}
		return pageBytes
	}
	small, large := measurePageBytes(10_240), measurePageBytes(102_400)
	t.Logf("%d and %d bytes per page", small, large)
	if large > 2*small {
		t.Errorf("a page allocates %d bytes, and %d among ten times as many references", small, large)
	}
}
