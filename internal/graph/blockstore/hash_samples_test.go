package blockstore

import (
	"errors"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestOldHashesCostOneShortReadEachAndDetectCorruption(t *testing.T) {
	fileSystem := &observedFS{FS: simdisk.New(0).FS()}
	store := openStore(t, fileSystem, 0)
	tip := block.Pointer{ID: block.ID{Creator: block.MemberID{2}, Sequence: 1}}
	hashed := extendUnsigned(store.Committed().Head(block.MemberID{1}), 100*sampleInterval+5, 0, tip)
	appendRanges(t, store, hashed)
	requireNoError(t, flushAndSync(store))
	store.graph.chains[hashed.Creator].hashes = hashWindow{}
	for index, expected := range hashed.Hashes {
		if actual := must(store.Durable().HashAt(hashed.Creator, uint64(index+1))); actual != expected {
			t.Fatalf("hash of block %d is %s, expected %s", index+1, actual, expected)
		}
	}
	// One read of the record, and then each body once per block of its interval.
	if actual, limit := fileSystem.readBytes.Load(), int64((sampleInterval+2)*len(hashed.Bodies)); actual > limit {
		t.Errorf("%d bytes were read, expected at most %d", actual, limit)
	}

	const sequence = 50*sampleInterval + 1
	offset := store.samples.find(hashed.Creator, sequence).samples[50].offset
	flipBit(t, fileSystem, "00000001.log", 8*(int(offset)+5))
	if _, err := store.Durable().HashAt(hashed.Creator, sequence); !errors.Is(err, ErrCorrupt) {
		t.Errorf("HashAt of a corrupt body gave error %v, expected ErrCorrupt", err)
	}
}

func TestSampleCacheEvictsTheOldestRanges(t *testing.T) {
	var cache sampleCache
	for _, first := range []uint64{201, 1, 301, 1, 101} {
		cache.add(&sampledRange{first: first, last: first + 99}, 3*sampledRangeOverheadBytes)
	}
	for sequence, expectedFirst := range map[uint64]uint64{1: 1, 100: 1, 101: 101, 250: 0, 400: 301, 401: 0} {
		found := cache.find(block.MemberID{}, sequence)
		if (found == nil) != (expectedFirst == 0) || found != nil && found.first != expectedFirst {
			t.Errorf("find(%d) is %v, expected the range from %d (0 for none)", sequence, found, expectedFirst)
		}
	}
}
