// Package load runs one machine's share of one organization's open-loop
// clients through the public Go client, and checks every answer.
package load

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	retryInterval = 20 * time.Millisecond
	slowestCount  = 2
)

// Options configures a Generator.
type Options struct {
	Trial        *trial.Trial
	Organization int
	// NodeIndexes selects the share: node i issues every third arrival, from the i-th.
	NodeIndexes []int
	// Client must retry until its context ends.
	Client lacev1.LaceServiceClient
	// Nodes call one node of the organization each.
	Nodes []lacev1.LaceServiceClient
	// OnPayload, if not nil, receives each payload before it is sent.
	OnPayload func(payload []byte)
}

// Generator issues operations and records their outcomes.
type Generator struct {
	options Options
	trial   *trial.Trial
	// pendingCount counts the streams that are still issuing, and the operations without an answer.
	pendingCount atomic.Int64

	mutex  sync.Mutex
	record *result.Client
	// receipts are in the order of their acknowledgement.
	receipts           []*receipt
	receiptsBySequence map[uint64]*receipt
	erasures           map[uint64]*erasure
	// exposedHeads holds each creator's highest sequence at any local node.
	exposedHeads []uint64
	// targetLogs is indexed by stream; an entry is nil if the stream needs no other creator's blocks.
	targetLogs []*targetLog
	// awaitedExposures is indexed by creator.
	awaitedExposures [][]*awaitedExposure
	// committed has the decisions in which the organization has taken part, which decisionWatchers must deliver.
	committed        []block.ID
	decisionWatchers []*watcher
}

// receipt is an acknowledged append.
type receipt struct {
	id                      block.ID
	signature               block.Signature
	payload                 workload.Payload
	reference               *block.ID
	scheduled, acknowledged time.Duration
	// isLost is set by the audit if the chain lacks the block.
	isLost bool
	// isOpen is set while the block belongs to a decision that is not committed, and so cannot be erased.
	isOpen bool
	// decisionID is set once the block's decision is committed.
	decisionID string
}

// erasure is an erase operation that was issued.
type erasure struct {
	isAcknowledged bool
	acknowledged   time.Duration
}

// New returns a generator that has not started.
func New(options Options) *Generator {
	w := options.Trial.Workload
	g := &Generator{
		options: options, trial: options.Trial,
		record:             options.Trial.NewClientRecord(options.Organization),
		receiptsBySequence: map[uint64]*receipt{}, erasures: map[uint64]*erasure{},
		exposedHeads: make([]uint64, w.OrganizationCount), targetLogs: make([]*targetLog, len(w.Streams)),
	}
	g.awaitedExposures = make([][]*awaitedExposure, w.OrganizationCount)
	g.record.ChainRecordCount = -1
	for i := range w.Streams {
		g.targetLogs[i] = newTargetLog(w, &w.Streams[i], options.Organization)
	}
	g.pendingCount.Store(int64(len(w.Streams)))
	return g
}

// Run issues the operations at their scheduled times, and returns when all have
// an answer or ctx has ended; with watchers, only then. An operation without an answer is infinitely late.
func (g *Generator) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { g.runWatchers(ctx) })
	for streamIndex := range g.trial.Workload.Streams {
		group.Go(func() {
			defer g.pendingCount.Add(-1)
			stream := &g.trial.Workload.Streams[streamIndex]
			if stream.Operation == workload.Decide {
				return // RunDecisions issues it.
			}
			for arrival := range g.trial.Workload.GenerateArrivals(streamIndex, g.options.Organization) {
				if !g.isInShare(uint64(arrival.Index)) {
					continue
				}
				g.trial.Clock.SleepUntil(ctx, arrival.Time)
				for requests := range slices.Chunk(arrival.Requests, countRequestsPerCall(stream)) {
					g.pendingCount.Add(1)
					group.Go(func() {
						defer g.pendingCount.Add(-1)
						if len(requests) > 1 {
							g.appendBatch(ctx, arrival.Time, requests)
						} else {
							g.execute(ctx, streamIndex, arrival.Time, requests[0])
						}
					})
				}
			}
		})
	}
	group.Wait()
}

// countRequestsPerCall lets the appends of an arrival share calls, unless they are large or have references. With a call
// each, a stall of seconds leaves 100,000 goroutines in this process, which then delay its link proxy until the links
// time out. See journal/parallel-fetch.md.
func countRequestsPerCall(stream *workload.Stream) int {
	const maxRecordCount, maxPayloadBytes = 100, 2000
	isLarge := func(sizes workload.SizeRange) bool { return sizes.Max > maxPayloadBytes }
	if stream.Operation != workload.Append || stream.ReferenceFraction > 0 ||
		slices.ContainsFunc(stream.PayloadBytes, isLarge) {
		return 1
	}
	return maxRecordCount
}

func (g *Generator) isInShare(index uint64) bool {
	return slices.Contains(g.options.NodeIndexes, int(index%network.NodeCount))
}

// GetProgress returns the highest acknowledged sequence, and whether every
// operation has been issued and answered.
func (g *Generator) GetProgress() (highestSequence uint64, isDone bool) {
	isDone = g.pendingCount.Load() == 0
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, r := range g.receipts {
		highestSequence = max(highestSequence, r.id.Sequence)
	}
	isBehind := func(w *watcher) bool { return len(w.commits) < len(g.committed) }
	return highestSequence, isDone && !slices.ContainsFunc(g.decisionWatchers, isBehind)
}

func (g *Generator) execute(ctx context.Context, streamIndex int, scheduled time.Duration, request workload.Request) {
	stream := &g.trial.Workload.Streams[streamIndex]
	target, hasTarget := g.selectTarget(streamIndex, request)
	if !hasTarget && stream.Operation != workload.Append {
		return
	}
	var err error
	switch stream.Operation {
	case workload.Append:
		err = g.appendRecord(ctx, scheduled, request, target)
	case workload.ReadBlock:
		_, err = g.readBlock(ctx, target)
	case workload.ReadContent:
		err = g.readContent(ctx, target)
	case workload.Scan:
		err = g.scanChain(ctx, target, stream.ScanLength)
	case workload.Erase:
		err = g.eraseContent(ctx, target)
	default:
	}
	g.recordOutcome(stream.Operation, scheduled, err)
}

func (g *Generator) recordOutcome(operation workload.Operation, scheduled time.Duration, err error) {
	elapsed := g.trial.Clock.Now() - scheduled
	latency := histogram.Value(elapsed.Seconds() * 1000)
	if err != nil {
		latency = histogram.Infinite
		g.trial.Findings.AddNote(
			"%s of organization %d, scheduled at %v, did not succeed: %v",
			operation,
			g.options.Organization,
			scheduled,
			err,
		)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.record.Latencies[operation] == nil {
		g.record.Latencies[operation] = &histogram.Histogram{}
	}
	g.record.Latencies[operation].Add(latency, 1)
	g.record.Slowest = result.KeepLongest(
		append(g.record.Slowest, result.Stall{Kind: string(operation), At: scheduled, Duration: elapsed}),
		slowestCount,
	)
	if operation == workload.Append {
		countAppend(&g.record.Counts.Acknowledged, &g.record.Counts.Unacknowledged, err)
	}
	for i := range g.trial.Workload.Limits {
		limit, share := &g.trial.Workload.Limits[i], g.record.Limits[i]
		if !limit.Covers(g.options.Organization, scheduled) {
			continue
		}
		if limit.Metric == operation.LatencyMetric() {
			share.Latency.Add(latency, 1)
		}
		if operation == workload.Append {
			countAppend(&share.Acknowledged, &share.Unacknowledged, err)
		}
	}
}

func countAppend(acknowledged, unacknowledged *int, err error) {
	if err == nil {
		*acknowledged++
	} else {
		*unacknowledged++
	}
}

// retry repeats attempt until it succeeds or ctx ends, and returns the last error.
// The client fails over by itself; this covers the errors that it does not retry,
// such as a block that the answering node does not expose yet.
func retry(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if err == nil || !ctxtime.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

// ListErasedPayloads returns the payloads whose erasure was acknowledged before the
// given time, except those that a record which is not erased also holds.
func (g *Generator) ListErasedPayloads(before time.Duration) [][]byte {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isErased := func(sequence uint64) bool {
		state := g.erasures[sequence]
		return state != nil && state.isAcknowledged && state.acknowledged < before
	}
	isKept := map[workload.Payload]bool{}
	for _, r := range g.receipts {
		isKept[r.payload] = isKept[r.payload] || !isErased(r.id.Sequence)
	}
	var payloads [][]byte
	for sequence := range g.erasures {
		if r := g.receiptsBySequence[sequence]; isErased(sequence) && (r == nil || !isKept[r.payload]) {
			payload, _ := g.getPayload(r, sequence)
			payloads = append(payloads, payload)
		}
	}
	return payloads
}

// getPayload returns the payload of the own block at sequence, whose receipt is r
// unless it belongs to the history, and whether it was erased before the run.
func (g *Generator) getPayload(r *receipt, sequence uint64) (payload []byte, isErased bool) {
	if r != nil {
		return r.payload.Generate(), false
	}
	return g.trial.GetHistoryPayload(g.options.Organization, sequence)
}
