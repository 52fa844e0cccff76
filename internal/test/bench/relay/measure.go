package relay

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/testbed"
)

const (
	// settlingTime lets the links open and the routes settle; warmUpTime runs the load unmeasured.
	settlingTime = 2 * time.Second
	warmUpTime   = 6 * time.Second
	// completionTimeout is the promised bound on visibility.
	completionTimeout = 10 * time.Second
	payloadBytes      = 1024
	frontierInterval  = 5 * time.Millisecond
)

// NodeReport is the cost of one node.
type NodeReport struct {
	IsLeader  bool    `json:"is_leader"`
	CPUCores  float64 `json:"cpu_cores"`
	MemoryMiB float64 `json:"memory_mib"`
}

// Report is the outcome of a run.
type Report struct {
	Nodes [network.NodeCount]NodeReport `json:"nodes"`
	// ExposureMs runs from a range's delivery to a simulated peer until the last node exposes it.
	ExposureMs histogram.Summary `json:"exposure_ms"`
	AckMs      histogram.Summary `json:"ack_ms"`
	// ReceivedBytesPerBlock includes advertisements and TLS.
	ReceivedBytesPerBlock  float64 `json:"received_bytes_per_block"`
	RelayedBlocksPerSecond float64 `json:"relayed_blocks_per_s"`
	// FetchCount is the number of fetches of packs from the simulated peers, the warm-up included.
	FetchCount uint64 `json:"fetch_count"`
	// RecoverySeconds runs from the end of the burst until the last exposure that took over 1 s.
	RecoverySeconds float64  `json:"recovery_s,omitempty"`
	Samples         []Sample `json:"samples,omitempty"`
}

func (b *bench) measure(ctx context.Context, exposures *exposures) (*Report, error) {
	// The first append waits until the organization is ready.
	if _, err := b.client.Append(ctx, &lacev1.AppendRequest{}); err != nil {
		return nil, fmt.Errorf("first append: %w", err)
	}
	ctxtime.Sleep(ctx, settlingTime)
	ctx, stopObservers := context.WithCancel(ctx)
	defer stopObservers()
	for nodeIndex := range network.NodeCount {
		go b.observe(ctx, nodeIndex, exposures)
	}

	loadContext, stopLoad := context.WithTimeout(ctx, warmUpTime+b.options.Duration)
	defer stopLoad()
	burstStart := time.Now().Add(warmUpTime)
	burstEnd := burstStart.Add(b.options.BurstDuration)
	getTotalRate := func(at time.Time) float64 {
		if b.options.BurstRate > 0 && !at.Before(burstStart) && at.Before(burstEnd) {
			return b.options.BurstRate
		}
		return b.options.Rate
	}
	b.peers.loop.Post(func() { b.peers.getTotalRate = getTotalRate })
	var load errgroup.Group
	for _, each := range b.peers.creators[realIndex+1:] {
		load.Go(func() error {
			return each.run(
				loadContext,
				b.peers.creators,
				b.network.Roster,
				b.options.PublishInterval,
				getTotalRate,
				b.peers.deliver,
			)
		})
	}
	report := &Report{}
	load.Go(func() (err error) {
		report.AckMs, err = b.appendRecords(ctx)
		return err
	})
	ctxtime.Sleep(ctx, warmUpTime)
	exposures.setTimed(true)
	load.Go(func() error {
		report.Samples = b.collectSamples(loadContext, exposures)
		return nil
	})
	if err := errors.Join(b.measureCosts(ctx, report), load.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(completionTimeout)
	for ctxtime.Sleep(ctx, 100*time.Millisecond) {
		if exposures.check() == nil || !time.Now().Before(deadline) {
			break
		}
	}
	if failure := b.peers.failure.Load(); failure != nil {
		return nil, fmt.Errorf("store of the simulated peers: %w", *failure)
	}
	var lastLateAt time.Time
	report.FetchCount = b.peers.fetchCount.Load()
	report.ExposureMs, lastLateAt = exposures.summarize()
	if b.options.BurstRate > 0 && lastLateAt.After(burstEnd) {
		report.RecoverySeconds = lastLateAt.Sub(burstEnd).Seconds()
	}
	return report, exposures.check()
}

func (b *bench) measureCosts(ctx context.Context, report *Report) error {
	var profiler errgroup.Group
	for nodeIndex := range b.processes {
		status, err := b.client.Node(nodeIndex).GetStatus(ctx, &lacev1.GetStatusRequest{})
		if err != nil {
			return err
		}
		report.Nodes[nodeIndex].IsLeader = status.GetCluster().GetRole() == "leader"
		if report.Nodes[nodeIndex].IsLeader && b.options.ProfilePath != "" {
			profiler.Go(func() error { return b.saveProfile(ctx, nodeIndex) })
		}
	}
	startCPUTimes, startBlockCount := b.getCPUTimes(), b.peers.deliveredBlockCount.Load()
	start, startBytes, startRelayed := time.Now(), b.counters.External.SentBytes.Load(), b.peers.relayedBlockCount.Load()
	for time.Since(start) < b.options.Duration && ctxtime.Sleep(ctx, 100*time.Millisecond) {
		for nodeIndex, started := range b.processes {
			report.Nodes[nodeIndex].MemoryMiB = max(report.Nodes[nodeIndex].MemoryMiB, float64(started.GetAnonymousBytes()>>20))
		}
	}
	seconds := time.Since(start).Seconds()
	for nodeIndex, started := range b.processes {
		report.Nodes[nodeIndex].CPUCores = (started.GetCPUTime() - startCPUTimes[nodeIndex]).Seconds() / seconds
	}
	if blockCount := b.peers.deliveredBlockCount.Load() - startBlockCount; blockCount > 0 {
		report.ReceivedBytesPerBlock = float64(b.counters.External.SentBytes.Load()-startBytes) / float64(blockCount)
	}
	report.RelayedBlocksPerSecond = float64(b.peers.relayedBlockCount.Load()-startRelayed) / seconds
	return profiler.Wait()
}

func (b *bench) saveProfile(ctx context.Context, nodeIndex int) error {
	profile, err := testbed.Download(
		ctx,
		fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", b.pprofAddresses[nodeIndex], b.options.Duration.Seconds()),
	)
	if err != nil {
		return err
	}
	return os.WriteFile(b.options.ProfilePath, profile, 0o600)
}

// observe follows a node's frontier. If the stream fails, the final check does.
func (b *bench) observe(ctx context.Context, nodeIndex int, exposures *exposures) {
	request := &lacev1.WatchFrontierRequest{Interval: durationpb.New(frontierInterval), Packed: true}
	stream, err := b.client.Node(nodeIndex).WatchFrontier(ctx, request)
	for err == nil {
		var response *lacev1.WatchFrontierResponse
		if response, err = stream.Receive(); err == nil {
			heads, _, _ := block.DecodeFrontier(response.GetPackedHeads())
			exposures.recordHeads(nodeIndex, heads, time.Now())
		}
	}
}

// appendRecords appends at a uniform rate, open loop, and times the acknowledgements after the warm-up.
func (b *bench) appendRecords(ctx context.Context) (histogram.Summary, error) {
	var mutex sync.Mutex
	var latencies histogram.Histogram
	var appends errgroup.Group
	start := time.Now()
	for index := range int(b.options.AppendRate * (warmUpTime + b.options.Duration).Seconds()) {
		scheduled := start.Add(time.Duration(float64(index) / b.options.AppendRate * float64(time.Second)))
		if !ctxtime.Sleep(ctx, time.Until(scheduled)) {
			break
		}
		appends.Go(func() error {
			payload := make([]byte, payloadBytes)
			_, _ = rand.Read(payload) // It never fails.
			_, err := b.client.Append(ctx, &lacev1.AppendRequest{Payload: payload})
			mutex.Lock()
			defer mutex.Unlock()
			if scheduled.Sub(start) >= warmUpTime {
				latencies.Add(toMilliseconds(time.Since(scheduled)), 1)
			}
			return err
		})
	}
	err := appends.Wait()
	return latencies.Summarize(), err
}
