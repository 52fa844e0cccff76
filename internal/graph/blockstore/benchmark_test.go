package blockstore

import (
	"math/rand/v2"
	"slices"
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

// BenchmarkTickWithColdCaches reports the time per range of what the gate asks of the store at peak: a head, a
// credential, two tips, one and a half references up to 5 s old, and the Append. It evicts the CPU's private caches and
// TLB before each tick of 60 ranges, as other work does on a small machine.
func BenchmarkTickWithColdCaches(b *testing.B) {
	const tickRangeCount, warmUpRangeCount = 60, 6 * 3000
	ranges, random := generatePeakRanges(16), rand.New(rand.NewPCG(1, 2))
	for start := 0; start < len(ranges); start += peakCreatorCount {
		round := ranges[start:][:peakCreatorCount]
		random.Shuffle(len(round), func(i, j int) { round[i], round[j] = round[j], round[i] })
	}
	drawTarget := func(end, reach int) block.ID {
		hashed, index := ranges[end-1-random.IntN(reach)], random.IntN(15)
		return block.ID{Creator: hashed.Creator, Sequence: hashed.First + uint64(index), Hash: hashed.Hashes[index]}
	}
	var lookupTimes, appendTimes []time.Duration
	evictor := make([]byte, 32<<20)
	for b.Loop() {
		store := must(Open(Options{FS: vfs.Default, Directory: b.TempDir(), NetworkID: network.ID}))
		view := store.Committed()
		for i := range warmUpRangeCount {
			appendRanges(b, store, ranges[i])
		}
		for start := warmUpRangeCount; start < len(ranges); start += tickRangeCount {
			requireNoError(b, flushAndSync(store))
			for i := 0; i < len(evictor); i += 64 {
				evictor[i]++
			}
			var lookupTime, appendTime time.Duration
			for i := start; i < start+tickRangeCount; i++ {
				arrived := must(block.HashRange(ranges[i].Range))
				var targets []block.ID
				for _, reach := range []int{600, 600, 15_000, 15_000}[:3+i%2] {
					targets = append(targets, drawTarget(i, reach))
				}
				startedAt := time.Now()
				_, _ = view.CredentialAt(view.Head(arrived.Creator))
				for _, target := range view.RemoveRecentBlocks(targets) {
					if !must(view.Contains(target)) {
						b.Fatalf("the target %s is not held", target)
					}
				}
				lookedUpAt := time.Now()
				err := store.Append([]*block.HashedRange{arrived}, startedAt)
				lookupTime, appendTime = lookupTime+lookedUpAt.Sub(startedAt), appendTime+time.Since(lookedUpAt)
				requireNoError(b, err)
			}
			lookupTimes, appendTimes = append(lookupTimes, lookupTime), append(appendTimes, appendTime)
		}
		requireNoError(b, store.Close())
	}
	for unit, times := range map[string][]time.Duration{"lookup-ns/range": lookupTimes, "append-ns/range": appendTimes} {
		slices.Sort(times)
		b.ReportMetric(float64(times[len(times)/2])/tickRangeCount, unit)
	}
}
