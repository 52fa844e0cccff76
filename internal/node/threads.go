package node

import (
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/base/yield"
)

// maxSpareProcs bounds the Ps beyond coreCount. While packs occupy every P, each step of an append
// waits for a time slice of 10 ms. With spare Ps the kernel schedules those steps, and it prefers a
// thread that has just woken. See journal/catch-up-pipeline.md.
const maxSpareProcs = 3

// On one core, a second P costs a fifth of the CPU time in wake-ups of threads. So a node has it only while its share
// of the core shows work that takes whole time slices. See journal/one-thread.md.
const (
	sparePCPUShare  = 0.7
	singlePCPUShare = 0.6
)

// Many short calls fill the core without taking whole time slices, and make the most wake-ups. So a node keeps one P
// from this many goroutine switches per second. See journal/decision-load.md.
const minSinglePSwitchRate = 20_000

// coreCount is the number of cores that the process may use.
var coreCount = runtime.GOMAXPROCS(0)

// tuneProcs sets GOMAXPROCS. The result adjusts it to the CPU time that the process has used since its last call. A
// node that catches up has the second P at any share, since with a fraction of its core it never reaches sparePCPUShare.
func tuneProcs() (adjust func(isCatchingUp bool)) {
	if coreCount > 1 {
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(coreCount + min(coreCount, maxSpareProcs))
		}
		return func(bool) {}
	}
	// The start replays logs and rebuilds indexes.
	setProcCount(2)
	previousAt, previousCPUTime, previousSwitchCount := time.Now(), readCPUTime(), estimateSwitchCount()
	return func(isCatchingUp bool) {
		now, cpuTime, switchCount := time.Now(), readCPUTime(), estimateSwitchCount()
		seconds := now.Sub(previousAt).Seconds()
		share, switchRate := (cpuTime-previousCPUTime).Seconds()/seconds, float64(switchCount-previousSwitchCount)/seconds
		switch {
		case share < singlePCPUShare && !isCatchingUp || switchRate >= minSinglePSwitchRate:
			setProcCount(1)
		case share > sparePCPUShare || isCatchingUp:
			setProcCount(2)
		}
		previousAt, previousCPUTime, previousSwitchCount = now, cpuTime, switchCount
	}
}

func setProcCount(count int) {
	runtime.GOMAXPROCS(count)
	yield.SetEnabled(count == 1)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// estimateSwitchCount returns how often the runtime has resumed a goroutine. It records the latency of one in eight.
func estimateSwitchCount() (count uint64) {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	for _, bucketCount := range samples[0].Value.Float64Histogram().Counts {
		count += 8 * bucketCount
	}
	return count
}
