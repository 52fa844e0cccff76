package simulator

import (
	"sync/atomic"
	"testing"
)

func TestSeedsWithContinuousBackup(t *testing.T) {
	var runCount, restoreCount atomic.Int64
	runSeeds(t, max(*seedCount/2, 1), func(t *testing.T, seed uint64) {
		runCount.Add(1)
		restoreCount.Add(int64(RunBackedUpSeed(t, seed, getLog()).FaultCounts["restore from the continuous backup"]))
	})
	t.Logf("%d of %d runs have restored all nodes from the continuous backup", restoreCount.Load(), runCount.Load())
	if runCount.Load() >= 20 && 5*restoreCount.Load() < runCount.Load() {
		t.Error("expected that in at least a fifth of the runs")
	}
}

func TestSeedWithContinuousBackupReproducesRun(t *testing.T) {
	runSeeds(t, max(*seedCount/10, 1), func(t *testing.T, seed uint64) {
		if first, second := RunBackedUpSeed(
			t,
			seed,
			nil,
		), RunBackedUpSeed(
			t,
			seed,
			nil,
		); first.TraceDigest != second.TraceDigest {
			t.Errorf("trace digests are %08x and %08x, expected one value", first.TraceDigest, second.TraceDigest)
		}
	})
}
