package historybench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/pagecache"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/bench/testbed"
	"github.com/salvora/blocklace/internal/test/bench/trial"
)

const (
	pollInterval = 20 * time.Millisecond
	stepTimeout  = 3 * time.Minute
)

// RoundResult holds the figures of one round.
type RoundResult struct {
	BlockCount uint64 `json:"blocks"`
	// The catch-up runs from the end of the partition until all three nodes expose the backlog.
	CatchUpMS int64 `json:"catch_up_ms"`
	// SentMB crossed between the organizations. The others are each organization's reads from
	// disk meanwhile, which include the scrub of its own chain.
	SentMB         int64 `json:"sent_mb"`
	SenderReadMB   int64 `json:"sender_read_mb"`
	ReceiverReadMB int64 `json:"receiver_read_mb"`
	// CatchUpMemoryMiB is the peak of any node, and MemoryMiB that of the restarted one.
	CatchUpMemoryMiB int64 `json:"catch_up_mib"`
	// RestartMS runs from the start of a killed node until it is ready and exposes every block.
	RestartMS int64 `json:"restart_ms"`
	ReadP50US int64 `json:"read_p50_us"`
	ReadP99US int64 `json:"read_p99_us"`
	MemoryMiB int64 `json:"memory_mib"`
}

type benchmark struct {
	options   Options
	trial     *trial.Trial
	network   *testbed.Testbed
	returning []*testbed.Node
	// historyFiles names the files of a returning node's graph before the catch-up.
	historyFiles map[string]bool
	// peakMemoryBytes is the highest sample since it was last cleared.
	peakMemoryBytes int64
}

func newBenchmark(o Options, t *trial.Trial, network *testbed.Testbed) (*benchmark, error) {
	b := &benchmark{
		options:      o,
		trial:        t,
		network:      network,
		returning:    network.NodesByOrganization[0],
		historyFiles: map[string]bool{},
	}
	entries, err := os.ReadDir(filepath.Join(b.returning[0].DataDirectory, datadir.Graph))
	for _, entry := range entries {
		b.historyFiles[entry.Name()] = true
	}
	for _, n := range b.returning {
		err = errors.Join(err, os.CopyFS(getSavedIndexPath(n), os.DirFS(getIndexPath(n))))
	}
	return b, err
}

func getIndexPath(n *testbed.Node) string {
	return filepath.Join(n.DataDirectory, datadir.API, refindex.ReferenceDirectoryName)
}

func getSavedIndexPath(n *testbed.Node) string { return n.DataDirectory + "-references" }

func (b *benchmark) measureRound(ctx context.Context) (measured RoundResult, err error) {
	measured.BlockCount = b.options.BlockCount
	for _, step := range []func(context.Context, *RoundResult) error{
		b.startPartitioned, b.measureCatchUp, b.measureRestart, b.measureReads,
	} {
		if err := step(ctx, &measured); err != nil {
			return measured, err
		}
	}
	if violations := b.trial.Findings.Violations; len(violations) > 0 {
		return measured, errors.New(violations[0])
	}
	return measured, nil
}

// startPartitioned starts all nodes anew, the returning ones without the backlog.
// The organizations are partitioned while the trial's clock is negative.
func (b *benchmark) startPartitioned(ctx context.Context, _ *RoundResult) error {
	b.trial.Clock.SetStart(time.Now().Add(24 * time.Hour))
	err := b.network.RestartNodes(b.network.Nodes, func() (err error) {
		for _, n := range b.returning {
			err = errors.Join(err, b.removeBacklog(n))
		}
		return err
	})
	if err != nil {
		return err
	}
	return b.network.WaitUntilReady(ctx, time.Now().Add(stepTimeout))
}

func (b *benchmark) removeBacklog(n *testbed.Node) error {
	graphPath := filepath.Join(n.DataDirectory, datadir.Graph)
	entries, err := os.ReadDir(graphPath)
	for _, entry := range entries {
		if !b.historyFiles[entry.Name()] {
			err = errors.Join(err, os.Remove(filepath.Join(graphPath, entry.Name())))
		}
	}
	return errors.Join(err, os.RemoveAll(getIndexPath(n)), os.CopyFS(getIndexPath(n), os.DirFS(getSavedIndexPath(n))))
}

func (b *benchmark) measureCatchUp(ctx context.Context, measured *RoundResult) error {
	if err := pagecache.EvictFiles(b.options.Testbed.Directory); err != nil {
		return err
	}
	readBefore, err := b.sumDiskReadBytes()
	if err != nil {
		return err
	}
	b.peakMemoryBytes = 0
	b.trial.Clock.SetStart(time.Now())
	for _, n := range b.returning {
		if err := b.waitUntil(ctx, b.network.Nodes, func() error { return b.checkFrontier(ctx, n) }); err != nil {
			return err
		}
	}
	measured.CatchUpMS, measured.CatchUpMemoryMiB = b.trial.Clock.Now().Milliseconds(), b.peakMemoryBytes>>20
	readAfter, err := b.sumDiskReadBytes()
	var sentBytes float64
	for _, n := range b.returning {
		counters, _, counterErr := n.ReadCounters(ctx)
		sentBytes, err = sentBytes+counters[testbed.PeerBytes], errors.Join(err, counterErr)
	}
	measured.SentMB = int64(sentBytes / 1e6)
	measured.ReceiverReadMB, measured.SenderReadMB = (readAfter[0]-readBefore[0])/1e6, (readAfter[1]-readBefore[1])/1e6
	return err
}

// sumDiskReadBytes returns the total of each organization.
func (b *benchmark) sumDiskReadBytes() (totals [2]int64, err error) {
	for _, n := range b.network.Nodes {
		byteCount, readErr := n.GetDiskReadBytes()
		totals[n.ID.Organization] += byteCount
		err = errors.Join(err, readErr)
	}
	return totals, err
}

func (b *benchmark) measureRestart(ctx context.Context, measured *RoundResult) error {
	restarted := b.returning[:1]
	var start time.Time
	err := b.network.RestartNodes(restarted, func() error {
		defer func() { start = time.Now() }()
		return pagecache.EvictFiles(b.options.Testbed.Directory)
	})
	if err != nil {
		return err
	}
	b.peakMemoryBytes = 0
	err = b.waitUntil(ctx, restarted, func() error {
		if status, err := restarted[0].GetStatus(ctx, stepTimeout); !status.GetReady() {
			return errors.Join(fmt.Errorf("node %v waits for %q", restarted[0].ID, status.GetWaitingFor()), err)
		}
		return b.checkFrontier(ctx, restarted[0])
	})
	measured.RestartMS = time.Since(start).Milliseconds()
	return err
}

// measureReads reads blocks of the shared history, uniformly and one at a time, from the restarted node.
func (b *benchmark) measureReads(ctx context.Context, measured *RoundResult) error {
	heads, latencies := b.trial.SegmentHeads[0], make([]time.Duration, b.options.ReadCount)
	for i := range latencies {
		creator, sequence := 0, rand.Uint64N(b.options.BlockCount-b.options.BacklogCount)+1
		for ; sequence > heads[creator]; creator++ {
			sequence -= heads[creator]
		}
		position, start := fmt.Sprintf("%s:%d", b.trial.MemberIDs[creator], sequence), time.Now()
		response, err := b.returning[0].Service.GetBlock(ctx, &lacev1.GetBlockRequest{Id: position})
		latencies[i] = time.Since(start)
		if id := response.GetBlock().GetId(); !strings.HasPrefix(id, position+":") {
			return errors.Join(fmt.Errorf("a read of block %s returned %q", position, id), err)
		}
		b.sampleMemory(b.returning[:1])
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) int64 { return latencies[(len(latencies)*percent+99)/100-1].Microseconds() }
	measured.ReadP50US = getPercentile(50)
	measured.ReadP99US = getPercentile(99)
	measured.MemoryMiB = b.peakMemoryBytes >> 20
	return nil
}

// checkFrontier returns an error unless the node exposes the history and the backlog.
func (b *benchmark) checkFrontier(ctx context.Context, n *testbed.Node) error {
	response, err := n.Service.GetFrontier(ctx, &lacev1.GetFrontierRequest{})
	var exposedCount uint64
	for _, text := range response.GetHeads() {
		head, parseErr := block.ParseID(text)
		exposedCount += min(head.Sequence, b.trial.SegmentHeads[1][b.trial.Organizations[head.Creator]])
		err = errors.Join(err, parseErr)
	}
	if err == nil && exposedCount < b.options.BlockCount {
		return fmt.Errorf("node %v exposes %d of %d blocks", n.ID, exposedCount, b.options.BlockCount)
	}
	return err
}

// waitUntil polls check until it succeeds, and samples the memory of nodes meanwhile.
func (b *benchmark) waitUntil(ctx context.Context, nodes []*testbed.Node, check func() error) error {
	for deadline := time.Now().Add(stepTimeout); ; {
		err := check()
		b.sampleMemory(nodes)
		if err == nil || time.Now().After(deadline) || !ctxtime.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

func (b *benchmark) sampleMemory(nodes []*testbed.Node) {
	for _, n := range nodes {
		b.peakMemoryBytes = max(b.peakMemoryBytes, n.GetAnonymousBytes())
	}
}
