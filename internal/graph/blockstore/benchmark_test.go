package blockstore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

const peakCreatorCount = 300

// generatePeakRanges returns ranges of 15 blocks, 3,000 for each second of peak traffic.
func generatePeakRanges(seconds int) []*block.HashedRange {
	ranges := make([]*block.HashedRange, 3000*seconds)
	for i := range ranges {
		parent := block.ID{Creator: block.MemberID{byte(i), byte(i >> 8)}, Hash: network.ID}
		if i >= peakCreatorCount {
			parent = ranges[i-peakCreatorCount].LastID()
		}
		ranges[i] = extendUnsigned(parent, 15, 0)
	}
	return ranges
}

// BenchmarkAppendAtPeak reports the writer's time per range, with a Flush every
// 30 ranges, and the time of the Sync calls apart.
func BenchmarkAppendAtPeak(b *testing.B) {
	ranges := generatePeakRanges(30)
	var writerTime, syncTime time.Duration
	for b.Loop() {
		store := must(Open(Options{FS: vfs.Default, Directory: b.TempDir(), NetworkID: network.ID}))
		for i := 0; i < len(ranges); i += 30 {
			start := time.Now()
			for j := i; j < i+30; j++ {
				if err := store.Append(ranges[j:j+1], start); err != nil {
					b.Fatal(err)
				}
			}
			requireNoError(b, store.Flush())
			flushed := time.Now()
			requireNoError(b, store.Sync())
			writerTime, syncTime = writerTime+flushed.Sub(start), syncTime+time.Since(flushed)
		}
		requireNoError(b, store.Close())
	}
	b.ReportMetric(float64(writerTime)/float64(b.N*len(ranges)), "writer-ns/range")
	b.ReportMetric(float64(syncTime)/float64(b.N*len(ranges)/30), "ns/sync")
}

func BenchmarkView(b *testing.B) {
	store, ranges := openStore(b, simdisk.New(0).FS(), 0), generatePeakRanges(12)
	for _, hashed := range ranges {
		appendRanges(b, store, hashed)
	}
	requireNoError(b, flushAndSync(store))
	view, ids := store.Durable(), make([]block.ID, 1<<14)
	for i := range ids {
		hashed, index := ranges[len(ranges)-1-rand.IntN(3000*5)], rand.IntN(15)
		ids[i] = block.ID{Creator: hashed.Creator, Sequence: hashed.First + uint64(index), Hash: hashed.Hashes[index]}
	}
	b.Run("ContainsRecent", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			must(view.Contains(ids[i%len(ids)]))
		}
	})
	b.Run("Frontier", func(b *testing.B) {
		for b.Loop() {
			view.Frontier()
		}
	})
}
