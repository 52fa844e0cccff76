package blockstore

import (
	"flag"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestFingerprintIsTheUpperHalfOfTheDotProduct(t *testing.T) {
	parseLittleEndian := func(data []byte) *big.Int {
		data = slices.Clone(data)
		slices.Reverse(data)
		return new(big.Int).SetBytes(data)
	}
	random := rand.NewChaCha8([32]byte{})
	for range 1000 {
		var hash block.Hash
		must(random.Read(hash[:]))
		var sum, product big.Int
		for i := range len(hash) / 8 {
			sum.Add(&sum, product.Mul(parseLittleEndian(hash[8*i:][:8]), parseLittleEndian(fingerprintKey[16*i:][:16])))
		}
		expected := sum.And(sum.Rsh(&sum, 64), new(big.Int).SetUint64(1<<64-1)).Uint64()
		if actual := computeFingerprint(&hash); uint64(actual) != expected {
			t.Fatalf("the fingerprint of %s is %#x, expected %#x", hash, actual, expected)
		}
	}
	if generateFingerprintKey() == fingerprintKey {
		t.Error("generateFingerprintKey returned the same key twice")
	}
}

var runsKnownIssues = flag.Bool("known-issues", false, "also run the tests that are expected to fail")

// A key that ignores the last word of a hash stands for a collision, whose probability is 2^-63.
func TestOldPointerIsComparedWithTheWholeHash(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	key := fingerprintKey
	defer func() { fingerprintKey = key }()
	clear(fingerprintKey[len(key)-16:])
	store := openStore(t, simdisk.New(0).FS(), 0)
	oldest := extendUnsigned(store.Committed().Head(block.MemberID{1}), 256, 0)
	appendRanges(t, store, oldest)
	for head := oldest.LastID(); head.Sequence < 1_000_000; {
		added := extendUnsigned(head, 256, 0)
		store.hashes.missCount.Add(1)
		appendRanges(t, store, added)
		head = added.LastID()
	}
	absent := oldest.LastID()
	absent.Hash[len(absent.Hash)-1] ^= 1
	if must(store.Committed().Contains(absent)) {
		t.Errorf("the store takes %s for a held block", absent)
	}
}

// The reach is that of references of up to 5 s at 900,000 blocks/s.
func TestPointersThatReachMillionsOfBlocksBackAreCheckedWithoutReading(t *testing.T) {
	const rangeLength, reach = 256, 4_500_000
	fileSystem := &observedFS{FS: simdisk.New(0).FS()}
	store := openStore(t, fileSystem, 0)
	view := store.Committed()
	oldest := extendUnsigned(view.Head(block.MemberID{1}), rangeLength, 0)
	appendRanges(t, store, oldest)
	for head := oldest.LastID(); head.Sequence < reach; {
		added := extendUnsigned(head, rangeLength, 0)
		store.hashes.missCount.Add(1)
		requireNoError(t, store.Append([]*block.HashedRange{added}, time.Unix(1, 0)))
		head = added.LastID()
	}
	requireNoError(t, store.Flush())
	fileSystem.readCount.Store(0)
	for index, hash := range oldest.Hashes {
		held := block.ID{Creator: oldest.Creator, Sequence: uint64(index + 1), Hash: hash}
		// Over the whole range, each bit of a hash is flipped once.
		absent := held
		absent.Hash[index/8] ^= 1 << (index % 8)
		if !must(view.Contains(held)) || must(view.Contains(absent)) || must(store.Durable().Contains(held)) {
			t.Fatalf("expected only the committed view to contain %s, and no view to contain %s", held, absent)
		}
		if kept := view.RemoveRecentBlocks([]block.ID{held, absent}); !slices.Equal(kept, []block.ID{absent}) {
			t.Fatalf("RemoveRecentBlocks = %v, expected only %s", kept, absent)
		}
	}
	if readCount := fileSystem.readCount.Load(); readCount != 0 {
		t.Errorf("the checks made %d reads, expected none", readCount)
	}
	if actual := must(view.HashAt(oldest.Creator, 1)); actual != oldest.Hashes[0] {
		t.Errorf("HashAt = %s, expected %s", actual, oldest.Hashes[0])
	}
}

func TestRingDropsTheFingerprintsBeforeAGap(t *testing.T) {
	const extraCapacity, afterGap = 4 * hashChunkLength, 10*minHashCount + 7
	ring := hashRing{extraCapacity: extraCapacity}
	var window hashWindow
	ring.add(&window, 1, makeHashes(1, 2*minHashCount), 0)
	for next := uint64(afterGap); next < afterGap+2*minHashCount; next++ {
		ring.add(&window, next, makeHashes(next, 1), 0)
		if window.oldest < afterGap || window.findFingerprint(window.oldest-1) != nil {
			t.Fatalf("the window starts at %d, expected at least %d", window.oldest, afterGap)
		}
		for _, sequence := range []uint64{window.oldest, window.first - 1} {
			found := window.findFingerprint(sequence)
			if found != nil && *found != computeFingerprint(&makeHashes(sequence, 1)[0]) {
				t.Fatalf("the ring has a wrong fingerprint at sequence %d", sequence)
			}
		}
	}
	if count := window.first - window.oldest; count != extraCapacity {
		t.Errorf("the window holds %d fingerprints, expected %d", count, extraCapacity)
	}
}
