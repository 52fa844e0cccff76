package blockstore

import (
	"bytes"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// appendMinimalFork appends a fork of rangeCount ranges of 256 empty blocks as one group, and returns its encoded size.
func appendMinimalFork(t *testing.T, store *Store, rangeCount int) (byteCount int) {
	t.Helper()
	first := extendUnsigned(store.Committed().Head(offender), 2, 0)
	appendRanges(t, store, first)
	bodies := bytes.Repeat((&block.Header{Empty: true}).AppendBody(nil), 256)
	var group []*block.HashedRange
	for parent := (block.ID{Creator: offender, Sequence: 1, Hash: first.Hashes[0]}); len(group) < rangeCount; {
		next := must(block.HashRange(block.Range{
			Creator: offender, First: parent.Sequence + 1, Count: len(bodies), PreviousHash: parent.Hash, Bodies: bodies,
		}))
		group, parent, byteCount = append(group, next), next.LastID(), byteCount+next.EncodedSize()
	}
	requireNoError(t, store.Append(group, time.Unix(1, 0)))
	return byteCount
}

// UnsyncedBytes is what stops the ingest while segments wait to be sealed.
func TestUnsyncedBytesCoverTheIndexEntriesOfForks(t *testing.T) {
	const rangeCount = 10
	store := openStore(t, simdisk.New(0).FS(), 0)
	appendMinimalFork(t, store, rangeCount)
	if minBytes := int64(rangeCount * 256 * forkBlockCost); store.UnsyncedBytes() < minBytes {
		t.Errorf("UnsyncedBytes is %d, expected at least %d", store.UnsyncedBytes(), minBytes)
	}
	if requireNoError(t, flushAndSync(store)); store.UnsyncedBytes() != 0 {
		t.Errorf("UnsyncedBytes is %d after a sync, expected 0", store.UnsyncedBytes())
	}
}

// Ranges that point to each other in a cycle must be stored as one group.
func TestGroupOfEmptyForkBlocksTakesLittleMemory(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	const rangeCount, maxFactor = 1000, 16
	store := openStore(t, simdisk.New(0).FS(), 0)
	startBytes := testtool.GetLiveHeapBytes()
	byteCount := appendMinimalFork(t, store, rangeCount)
	if keptBytes := testtool.GetLiveHeapBytes() - startBytes; keptBytes > maxFactor*byteCount {
		t.Errorf("a group of %d bytes keeps %d of memory, expected at most %d times as much", byteCount, keptBytes, maxFactor)
	}
}
