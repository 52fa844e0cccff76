package blockstore

import (
	"reflect"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestHashStoredRangeEqualsHashRange(t *testing.T) {
	m, fileSystem := newModel(3, 150), simdisk.New(0).FS()
	store := openStore(t, fileSystem, 0)
	requireNoError(t, m.appendGroups(store, 0, len(m.groups)))
	countRingHits := func() (hitCount int) {
		for _, hashed := range slices.Concat(m.groups...) {
			if actual := must(
				store.Committed().HashStoredRange(hashed.Range),
			); !reflect.DeepEqual(
				actual,
				must(block.HashRange(hashed.Range)),
			) {
				t.Fatalf("HashStoredRange differs from HashRange for %s", hashed.LastID())
			}
			if store.copyRecentHashes(&hashed.Range) != nil {
				hitCount++
			}
		}
		return hitCount
	}
	if countRingHits() == 0 {
		t.Error("no range was found in the ring")
	}
	requireNoError(t, store.Close())
	store = openStore(t, fileSystem, 0)
	countRingHits()
}

func TestRingCopiesRunsAcrossChunksUntilTheyAreEvicted(t *testing.T) {
	var ring hashRing
	hashes := make([]block.Hash, 3*hashChunkLength)
	for index := range hashes {
		hashes[index] = block.Hash{byte(index), byte(index >> 8)}
	}
	ring.add(make([]block.Hash, hashChunkLength-1), 0)
	last := ring.add(hashes, 0)
	if !slices.Equal(ring.copyRun(last, len(hashes)), hashes) {
		t.Error("copyRun returned other hashes than were added")
	}
	for ring.evictedCount == 0 {
		ring.add(hashes[:1], 2*int64(hashRetention))
	}
	if ring.copyRun(last, len(hashes)) != nil || !slices.Equal(ring.copyRun(last, len(hashes)-1), hashes[1:]) {
		t.Errorf("with %d hashes evicted, only the run's first hash should be missing", ring.evictedCount)
	}
}
