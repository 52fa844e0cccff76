package simulator

import (
	"flag"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"sync"
	"testing"
	"time"
)

var (
	firstSeed  = flag.Uint64("seed", 1, "first seed of TestSeeds")
	seedCount  = flag.Uint64("seeds", 40, "number of seeds of TestSeeds")
	isLogging  = flag.Bool("log", false, "print every fault and every node's log")
	isFullSize = flag.Bool("full-size", false, "run the scenarios at the sizes of the requirements")
)

func getLog() io.Writer {
	if *isLogging {
		return os.Stdout
	}
	return nil
}

func TestSeeds(t *testing.T) {
	var mutex sync.Mutex
	total := Result{FaultCounts: map[string]int{}}
	t.Cleanup(func() {
		t.Logf("%v simulated, %d records, faults %v", total.SimulatedTime.Round(time.Second), total.RecordCount, total.FaultCounts)
	})
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			defer func() {
				if cause := recover(); cause != nil {
					t.Fatalf("seed %d: panic: %v\n%s", seed, cause, debug.Stack())
				}
			}()
			result := RunSeed(t, seed, getLog())
			mutex.Lock()
			defer mutex.Unlock()
			total.SimulatedTime += result.SimulatedTime
			total.RecordCount += result.RecordCount
			for name, count := range result.FaultCounts {
				total.FaultCounts[name] += count
			}
		})
	}
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/8, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if first, second := RunSeed(t, seed, nil).TraceDigest, RunSeed(t, seed, nil).TraceDigest; first != second || first == 0 {
				t.Errorf("trace digests are %08x and %08x, expected one nonzero value", first, second)
			}
		})
	}
}
