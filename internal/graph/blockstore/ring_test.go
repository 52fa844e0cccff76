package blockstore

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestHashStoredRangeEqualsHashRange(t *testing.T) {
	m, fileSystem := newModel(3, 150), simdisk.New(0).FS()
	store := openStore(t, fileSystem, 0)
	requireNoError(t, m.appendGroups(store, 0, len(m.groups)))
	countRingHits := func() (hitCount int) {
		for _, hashed := range slices.Concat(m.groups...) {
			actual := must(store.Committed().HashStoredRange(hashed.Range))
			if !reflect.DeepEqual(actual, must(block.HashRange(hashed.Range))) {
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

// makeHashes returns count hashes that encode their sequences, from first on.
func makeHashes(first uint64, count int) []block.Hash {
	hashes := make([]block.Hash, count)
	for index := range hashes {
		binary.LittleEndian.PutUint64(hashes[index][:], first+uint64(index))
	}
	return hashes
}

func TestRingCopiesRunsAcrossChunksAndGapsUntilTheyAreEvicted(t *testing.T) {
	var ring hashRing
	var quiet, busy hashWindow
	const afterGap, count = 5*hashChunkLength - 1, 3 * hashChunkLength
	ring.add(&quiet, 1, makeHashes(1, count), 0)
	ring.add(&quiet, afterGap, makeHashes(afterGap, count), 0)
	if !slices.Equal(quiet.copyRun(afterGap, count), makeHashes(afterGap, count)) || quiet.holds(afterGap-1) {
		t.Error("the window does not hold exactly the hashes after the gap")
	}
	for sequence := uint64(1); quiet.first == afterGap; sequence++ {
		ring.add(&busy, sequence, makeHashes(sequence, 1), 0)
	}
	if quiet.copyRun(afterGap, count) != nil ||
		!slices.Equal(quiet.copyRun(afterGap+1, count-1), makeHashes(afterGap+1, count-1)) {
		t.Errorf("the window starts at %d, expected only hash %d to be evicted", quiet.first, afterGap)
	}
}

func TestRingFollowsTheReachOfPointersWithinItsBounds(t *testing.T) {
	var ring hashRing
	var window hashWindow
	random, next, now := rand.New(rand.NewPCG(1, 2)), uint64(1), time.Duration(0)
	// addBlocks gives one block in 16 a pointer at most reach blocks back, and returns the share that missed.
	addBlocks := func(count int, blocksPerSecond time.Duration, reach uint64) (missShare float64) {
		const rangeLength = 16
		for range count / rangeLength {
			target := next - min(random.Uint64N(reach)+1, next)
			expected, found := &makeHashes(target, 1)[0], window.findFingerprint(target)
			if !window.holds(target) && found == nil && target > 0 {
				ring.recordMiss(&window, target)
				missShare += rangeLength / float64(count)
			} else if window.holds(target) && window.getRest(target)[0] != *expected ||
				found != nil && *found != computeFingerprint(expected) {
				t.Fatalf("the ring has a wrong hash at sequence %d", target)
			}
			ring.add(&window, next, makeHashes(next, rangeLength), int64(now))
			next, now = next+rangeLength, now+rangeLength*time.Second/blocksPerSecond
		}
		return missShare
	}
	addBlocks(2*minHashCount, 1_000_000, minHashCount/2)
	if ring.getCount() != minHashCount {
		t.Errorf("short pointers at a high rate left %d hashes, expected %d", ring.getCount(), minHashCount)
	}
	// A node that lags takes 12 s for these blocks.
	const reach = 5 * minHashCount
	addBlocks(2*reach, 110_000, reach)
	if missShare := addBlocks(reach, 110_000, reach); missShare > 0.03 || ring.getCount() > reach*5/4 {
		t.Errorf("%.3f of the pointers missed %d hashes, expected about %d hashes", missShare, ring.getCount(), reach)
	}
	addBlocks(maxHashCount, 1_000_000, 2*maxHashCount)
	if ring.getCount() > maxHashCount {
		t.Errorf("long pointers left %d hashes, expected at most %d", ring.getCount(), maxHashCount)
	}
	addBlocks(minHashCount, 2_000, 1)
	if ring.getCount() != minHashCount {
		t.Errorf("two minutes without a miss left %d hashes, expected %d", ring.getCount(), minHashCount)
	}
}

func TestContainsGrowsTheRing(t *testing.T) {
	store := openStore(t, simdisk.New(0).FS(), 0)
	heads := []block.ID{store.Committed().Head(block.MemberID{1})}
	const rangeLength, reach = 256, minHashCount * 9 / 8
	for len(heads) < 2*reach/rangeLength {
		added := extendUnsigned(heads[len(heads)-1], rangeLength, 0)
		requireNoError(t, store.Append([]*block.HashedRange{added}, time.Unix(1, 0)))
		heads = append(heads, added.LastID())
		if target := heads[max(len(heads)-reach/rangeLength, 0)]; !must(store.Committed().Contains(target)) {
			t.Fatalf("block %s is not held", target)
		}
	}
	if count := store.hashes.getCount(); count < reach-rangeLength {
		t.Errorf("the ring holds %d hashes, expected at least %d", count, reach-rangeLength)
	}
}

func TestMissesGrowTheRingDuringABacklogUpToItsLimit(t *testing.T) {
	store := openStore(t, simdisk.New(0).FS(), 0)
	parent := store.Committed().Head(block.MemberID{1})
	for range maxHashCount/bulkGroupBlockCount + 2 {
		group := make([]*block.HashedRange, bulkGroupBlockCount/256)
		for i := range group {
			group[i] = extendUnsigned(parent, 256, 0)
			parent = group[i].LastID()
		}
		store.hashes.missCount.Add(bulkGroupBlockCount) // without misses the ring would not grow at all
		requireNoError(t, store.Append(group, time.Unix(1, 0)))
	}
	if count := store.hashes.getCount(); count != maxHashCount {
		t.Errorf("the ring holds %d of %d hashes, expected %d", count, parent.Sequence, maxHashCount)
	}
}
