package blockstore

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testtool"
)

var offender, importer, bystander = block.MemberID{1}, block.MemberID{2}, block.MemberID{3}

// openStoreWithImportedForks stores forks of offender, to all of which importer points, and then blocks of bystander.
func openStoreWithImportedForks(t testing.TB, forkCount int, segmentBytes int64) (*Store, *observedFS) {
	fileSystem := &observedFS{FS: simdisk.New(0).FS()}
	store := openStore(t, fileSystem, segmentBytes)
	view := store.Committed()
	genesis := view.Head(offender)
	appendRanges(t, store, extendUnsigned(genesis, 1, 0))
	for variant := 1; variant <= forkCount; variant += 50 {
		var forks []*block.HashedRange
		var pointers []block.Pointer
		for i := range 50 {
			forks = append(forks, extendUnsigned(genesis, 1, variant+i))
			pointers = append(pointers, block.Pointer{ID: forks[i].LastID(), Kind: block.PointerReference})
		}
		slices.SortFunc(pointers, func(a, b block.Pointer) int { return a.ID.Compare(b.ID) })
		appendRanges(t, store, forks...)
		appendRanges(t, store, extendUnsigned(view.Head(importer), 1, 0, pointers...))
		requireNoError(t, flushAndSync(store))
	}
	for range 3 {
		group := []*block.HashedRange{extendUnsigned(view.Head(bystander), 5, 0)}
		requireNoError(t, store.AppendAndSeal(group, time.Unix(1, 0)))
	}
	requireNoError(t, store.Close())
	return openStore(t, fileSystem, segmentBytes), fileSystem
}

func TestFrontierAndScanCostsDoNotGrowWithImportedForks(t *testing.T) {
	testtool.SkipIfShort(t)
	var allocationCounts []float64
	var readByteCounts []int64
	for _, forkCount := range []int{100, 20_000} {
		store, fileSystem := openStoreWithImportedForks(t, forkCount, 256<<10)
		view := store.Durable()
		held := view.Frontier()
		if len(held) != 3 || len(view.ListAllHeads()) != forkCount+3 {
			t.Fatalf("the frontier has %d of %d heads, expected one per member", len(held), len(view.ListAllHeads()))
		}
		appendRanges(t, store, extendUnsigned(view.Head(bystander), 5, 0))
		requireNoError(t, flushAndSync(store))
		fileSystem.readBytes.Store(0)
		allocationCounts = append(allocationCounts, testing.AllocsPerRun(3, func() {
			if count := countRanges(t, must(view.Scan(held))); count != 1 {
				t.Fatalf("the scan beside %d forks has %d ranges, expected 1", forkCount, count)
			}
		}))
		readByteCounts = append(readByteCounts, fileSystem.readBytes.Load())
		count := countRanges(t, must(view.ScanMain(nil, map[block.MemberID]uint64{importer: 2, bystander: 0})))
		if count != 3 {
			t.Errorf("ScanMain has %d ranges, expected one of the offender and two of the importer", count)
		}
	}
	if allocationCounts[1] > allocationCounts[0]+5 || readByteCounts[1] > 2*readByteCounts[0] {
		t.Errorf("scans allocate %v times and read %v bytes, expected about the same", allocationCounts, readByteCounts)
	}
}

func TestFrontierOmitsACreatorsFirstForksIfTheirGroupPointsToThem(t *testing.T) {
	fileSystem := simdisk.New(0).FS()
	store := openStore(t, fileSystem, 0)
	genesis := store.Committed().Head(offender)
	main, fork := extendUnsigned(genesis, 1, 0), extendUnsigned(genesis, 1, 1)
	importing := extendUnsigned(store.Committed().Head(importer), 1, 0, block.Pointer{ID: fork.LastID()})
	requireNoError(t, store.AppendAndSeal([]*block.HashedRange{main, fork, importing}, time.Unix(1, 0)))
	requireNoError(t, store.Close())
	actual := openStore(t, fileSystem, 0).Durable().Frontier()
	if expected := (block.Frontier{main.LastID(), importing.LastID()}); !slices.Equal(actual, expected) {
		t.Errorf("the frontier is %v, expected %v", actual, expected)
	}
}

func BenchmarkFrontierAndScanBesideForks(b *testing.B) {
	for _, forkCount := range []int{0, 1_000_000} {
		b.Run(fmt.Sprint(forkCount), func(b *testing.B) {
			store, _ := openStoreWithImportedForks(b, forkCount, 0)
			for view := store.Durable(); b.Loop(); {
				_, _ = must(view.Scan(view.Frontier())).Next()
			}
		})
	}
}

func BenchmarkOpenBesideForks(b *testing.B) {
	const forkCount = 500_000
	store, fileSystem := openStoreWithImportedForks(b, forkCount, 0)
	requireNoError(b, store.Close())
	measureHeap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	before := measureHeap()
	for b.Loop() {
		store = must(Open(Options{FS: fileSystem, Directory: store.files.directory, NetworkID: network.ID}))
		requireNoError(b, store.Close())
	}
	b.ReportMetric((measureHeap()-before)/forkCount, "B/fork")
	runtime.KeepAlive(store)
}
