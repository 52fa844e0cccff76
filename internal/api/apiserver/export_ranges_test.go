package apiserver

import (
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// A node that has merged ranges reads the archive's shorter ones once its floor rises, which can be during an export.
func TestBundleCoversItsBlocksAfterTheirRangeIsSplit(t *testing.T) {
	f := newFixture(t)
	chain := f.chains[1]
	for range 4 {
		f.expose(chain.Extend(5))
	}
	ranges, loader := newRangeSet(f.store.Durable()), feed.Loader{View: f.store.Durable()}
	for _, sequence := range []uint64{17, 7} {
		testnetwork.Must(ranges.add(feed.Block{ID: chain.IDAt(sequence), Range: chain.SignRange(1, 20)}))
	}
	var firstSequences []uint64
	f.check(ranges.visitRanges(func(id block.ID) (*block.HashedRange, error) {
		stored := testnetwork.Must(loader.Load(id))
		firstSequences = append(firstSequences, stored.Range.First)
		return stored.Range, nil
	}))
	if expected := []uint64{16, 11, 6}; !slices.Equal(firstSequences, expected) {
		t.Errorf("the ranges start at %v, expected %v", firstSequences, expected)
	}
}
