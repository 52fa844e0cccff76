package relay

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/bench/testbed"
)

// Sample is the state of the three nodes at one time.
type Sample struct {
	Seconds float64 `json:"t_s"`
	// LagSeconds is the age of the oldest delivered block that some node does not expose.
	LagSeconds float64 `json:"lag_s"`
	// CPUCores is the mean since the previous sample.
	CPUCores   [network.NodeCount]float64 `json:"cpu_cores"`
	MemoryMiB  [network.NodeCount]int64   `json:"memory_mib"`
	Goroutines [network.NodeCount]int     `json:"goroutines"`
	OpenFiles  [network.NodeCount]int     `json:"open_files"`
	// Counters are those of GetStatus.
	Counters [network.NodeCount]map[string]uint64 `json:"counters"`
}

// collectSamples samples once per SampleInterval until ctx ends.
func (b *bench) collectSamples(ctx context.Context, exposures *exposures) (samples []Sample) {
	start := time.Now()
	previousAt, previousTimes := start, b.getCPUTimes()
	for b.options.SampleInterval > 0 && ctxtime.Sleep(ctx, b.options.SampleInterval) {
		now, cpuTimes := time.Now(), b.getCPUTimes()
		sample := Sample{Seconds: now.Sub(start).Seconds(), LagSeconds: exposures.getLag(now).Seconds()}
		for nodeIndex, started := range b.processes {
			cpuTime := cpuTimes[nodeIndex] - previousTimes[nodeIndex]
			sample.CPUCores[nodeIndex] = cpuTime.Seconds() / now.Sub(previousAt).Seconds()
			sample.MemoryMiB[nodeIndex] = started.GetAnonymousBytes() >> 20
			// A count that cannot be read stays 0.
			files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", started.GetID()))
			sample.OpenFiles[nodeIndex] = len(files)
			status, _ := b.client.Node(nodeIndex).GetStatus(ctx, &lacev1.GetStatusRequest{})
			sample.Counters[nodeIndex] = status.GetCounters()
			stacks, _ := testbed.Download(
				ctx,
				fmt.Sprintf("http://%s/debug/pprof/goroutine?debug=1", b.pprofAddresses[nodeIndex]),
			)
			_, _ = fmt.Sscanf(string(stacks), "goroutine profile: total %d", &sample.Goroutines[nodeIndex])
		}
		if ctx.Err() == nil {
			samples = append(samples, sample)
		}
		previousAt, previousTimes = now, cpuTimes
	}
	return samples
}

func (b *bench) getCPUTimes() (times [network.NodeCount]time.Duration) {
	for nodeIndex, started := range b.processes {
		times[nodeIndex] = started.GetCPUTime()
	}
	return times
}
