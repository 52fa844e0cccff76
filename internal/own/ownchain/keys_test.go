package ownchain

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestFiltersPassEveryStoredKeyAndFewOthers(t *testing.T) {
	const keyCount = 33_000 // The second hash table is then half full, so many runs overflow.
	disk := simdisk.New(1)
	keys, random := &testnetwork.Must(Open(getOptions(disk.FS()))).keys, rand.NewChaCha8([32]byte{})
	digests := make([]KeyDigest, 2*keyCount)
	for index := range digests {
		_, _ = random.Read(digests[index][:])
	}
	for index, digest := range digests[:keyCount] {
		sequence := uint64(index + 1)
		if keys.add(digest, sequence); sequence%1000 == 0 {
			flush := keys.beginFlush(sequence, sequence, false)
			requireNoError(t, flush.run())
			keys.endFlush(flush)
		}
	}
	for index, digest := range digests[:keyCount] {
		if sequence := testnetwork.Must(keys.find(digest, 0, keyCount)); sequence != uint64(index+1) {
			t.Fatalf("key %d has sequence %d", index+1, sequence)
		}
	}
	earlierBytes := disk.GetReadBytes()
	for _, digest := range digests[keyCount:] {
		testnetwork.Must(keys.find(digest, 0, keyCount))
	}
	if pageCount := (disk.GetReadBytes() - earlierBytes) / (keyPageSlots * keySlotBytes); pageCount > keyCount/20 {
		t.Errorf("%d unused keys have read %d pages, expected at most 5%%", keyCount, pageCount)
	}
}

// BenchmarkNewKey reports what an unused idempotency key costs beside storedCount others: its lookup, and its share of
// a checkpoint.
func BenchmarkNewKey(b *testing.B) {
	const keysPerCheckpoint = checkpointSlots
	options := getOptions(vfs.Default)
	options.Directory = b.TempDir()
	chain := testnetwork.Must(Open(options))
	defer chain.Close()
	keys, random := &chain.keys, rand.NewChaCha8([32]byte{})
	var sequence uint64
	addKeys := func(count uint64, isLookedUp bool) (flushTime time.Duration) {
		for range count {
			var digest KeyDigest
			_, _ = random.Read(digest[:])
			if sequence++; isLookedUp && testnetwork.Must(keys.find(digest, 0, sequence)) != 0 {
				b.Fatal("a random key is used")
			}
			keys.add(digest, sequence)
		}
		start, flush := time.Now(), keys.beginFlush(sequence, sequence, sequence > keysPerCheckpoint)
		requireNoError(b, flush.run())
		keys.endFlush(flush)
		return time.Since(start)
	}
	for _, storedCount := range []uint64{1e6, 4e6, 16e6, 64e6} {
		for sequence < storedCount {
			addKeys(keysPerCheckpoint, false)
		}
		b.Run(fmt.Sprint(storedCount), func(b *testing.B) {
			var flushTime time.Duration
			for b.Loop() {
				flushTime += addKeys(keysPerCheckpoint, true)
			}
			keyCount := float64(b.N * keysPerCheckpoint)
			b.ReportMetric(float64(b.Elapsed()-flushTime)/keyCount, "lookup-ns/key")
			b.ReportMetric(float64(flushTime)/keyCount, "flush-ns/key")
		})
	}
}
