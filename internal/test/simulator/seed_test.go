package simulator

import (
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "first seed of TestSeeds")
	seedCount       = flag.Uint64("seeds", 40, "number of seeds of TestSeeds")
	isLogging       = flag.Bool("log", false, "print every fault and every node's log")
	runsKnownIssues = flag.Bool("known-issues", false, "also run the scenarios that are expected to fail")
	isFullSize      = flag.Bool("full-size", false, "run the scenarios at the sizes of the requirements")
)

func getLog() io.Writer {
	if *isLogging {
		return os.Stdout
	}
	return nil
}

// runSeeds runs a subtest for each of count seeds, in ascending order and one per processor.
func runSeeds(t *testing.T, count uint64, run func(t *testing.T, seed uint64)) {
	t.Helper()
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		workers.Go(func() error {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				defer func() {
					if cause := recover(); cause != nil {
						t.Fatalf("seed %d: panic: %v\n%s", seed, cause, debug.Stack())
					}
				}()
				run(t, seed)
			})
			return nil
		})
	}
	_ = workers.Wait() // The subtests report their own failures.
}

func TestSeeds(t *testing.T) {
	var mutex sync.Mutex
	total := Result{FaultCounts: map[string]int{}}
	runSeeds(t, *seedCount, func(t *testing.T, seed uint64) {
		result := RunSeed(t, seed, getLog())
		mutex.Lock()
		defer mutex.Unlock()
		total.SimulatedTime += result.SimulatedTime
		total.RecordCount += result.RecordCount
		for name, count := range result.FaultCounts {
			total.FaultCounts[name] += count
		}
	})
	t.Logf(
		"%v simulated, %d records, faults %v",
		total.SimulatedTime.Round(time.Second),
		total.RecordCount,
		total.FaultCounts,
	)
}

func TestSeedReproducesRun(t *testing.T) {
	runSeeds(t, max(*seedCount/8, 1), func(t *testing.T, seed uint64) {
		first, second := RunSeed(t, seed, nil).TraceDigest, RunSeed(t, seed, nil).TraceDigest
		if first != second || first == 0 {
			t.Errorf("trace digests are %08x and %08x, expected one nonzero value", first, second)
		}
	})
}

// Seed 742568 damages a segment with a fork that later blocks point to.
func TestNodeRepairsASegmentThatArrivingBlocksPointInto(t *testing.T) {
	t.Parallel()
	RunSeed(t, 742568, nil)
}

// Seed 5002088 rolls back one of two nodes that have begun the first history without the third.
func TestRecordsSurviveARollbackAfterAnOverrideAtTheFirstStart(t *testing.T) {
	t.Parallel()
	RunSeed(t, 5002088, getLog())
}
