package ownchain

import (
	"runtime"
	"testing"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestMemoryOfACheckWithoutIndexesDoesNotGrowWithTheChain(t *testing.T) {
	readHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	for _, recordCount := range []uint64{15_000, 150_000} {
		options := getOptions(vfs.Default)
		options.Directory, options.CreateTemporary = t.TempDir(), vfs.CreateTemporary
		chain := testnetwork.Must(Open(options))
		for first := uint64(1); first <= recordCount; first += 1000 {
			appendKeyedRecords(t, chain, first, first+999)
			requireNoError(t, (&Loader{chain: chain}).writeLog())
		}
		applyItems(t, chain, nil, Item{Kind: ItemErasure, ErasedSequences: []uint64{7}})
		requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
		head := chain.Head()
		requireNoError(t, chain.Close())
		requireNoError(t, discardCheckpoint(&options))
		initialBytes, addedBytes := readHeapBytes(), int64(0)
		report := testnetwork.Must(Check(options, func(doneCount, _ int64) {
			if doneCount == 1 {
				addedBytes = readHeapBytes() - initialBytes
			}
		}))
		if report.Head != head || report.RecordCount != recordCount-1 || report.ErasedCount != 1 || len(report.Problems) > 0 {
			t.Errorf("the report is %+v, expected %d intact records and an erased one", report, recordCount-1)
		}
		t.Logf("%d records take %d bytes", recordCount, addedBytes)
		if addedBytes > 12<<20 {
			t.Errorf("%d records take %d bytes, expected at most 12 MiB", recordCount, addedBytes)
		}
	}
}
