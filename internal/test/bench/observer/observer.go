// Package observer follows one node through its public API and records when it
// exposes blocks and equivocation proofs.
package observer

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	reconnectInterval = 20 * time.Millisecond
	// headsPerSnapshot is the number of creators, in rotation, whose head hash a snapshot keeps.
	headsPerSnapshot = 4
	stillOpen        = time.Duration(math.MaxInt64 / 2)
)

// Observer records one node. Its methods are safe for concurrent use.
type Observer struct {
	trial   *trial.Trial
	service lacev1.LaceServiceClient
	// onHead is called for each head beyond all that the node exposed before.
	onHead func(creator int, head block.ID, at time.Duration)

	// streamChanged signals the start and the end of each frontier stream, since the node may have restarted.
	streamChanged chan struct{}

	mutex    sync.Mutex
	record   *result.Node
	creators []creatorState
	// behindCount is the number of honest creators whose current head is below the required one.
	behindCount   int
	isComplete    bool
	snapshotCount int
}

type creatorState struct {
	isHonest bool
	// highest is the highest head that the node has ever exposed.
	highest block.ID
	// current is the head's sequence on the current stream; a restart can lower it.
	current    uint64
	nextSample uint64
}

// New returns an observer of the node that service calls.
func New(
	t *trial.Trial,
	id workload.NodeID,
	service lacev1.LaceServiceClient,
	onHead func(creator int, head block.ID, at time.Duration),
) *Observer {
	creatorCount := t.Workload.OrganizationCount
	o := &Observer{trial: t, service: service, onHead: onHead, creators: make([]creatorState, creatorCount)}
	o.streamChanged = make(chan struct{}, 1)
	o.record = &result.Node{
		ID: id, ExposureMS: make([]result.Series, creatorCount), Snapshots: make([]result.Series, creatorCount),
		ProofTimes: map[int]time.Duration{},
	}
	for creator := range o.creators {
		o.creators[creator] = creatorState{
			isHonest:   t.Workload.IsHonest(creator),
			nextSample: t.Sampling.GetSampleSequence(creator, 0),
		}
	}
	return o
}

// Run follows the node, across its restarts, until ctx ends. The node sends at
// most one frontier change per interval, and is asked for one of the new heads per readInterval.
func (o *Observer) Run(ctx context.Context, interval, readInterval time.Duration) {
	var group sync.WaitGroup
	group.Go(func() { o.watchProofs(ctx) })
	for {
		o.followStream(ctx, interval, readInterval)
		if !ctxtime.Sleep(ctx, reconnectInterval) {
			break
		}
		o.handleDisconnect(o.trial.Clock.Now())
		o.signalStreamChange() // A restarted node can serve its proofs before its frontier.
	}
	group.Wait()
}

func (o *Observer) signalStreamChange() {
	select {
	case o.streamChanged <- struct{}{}:
	default:
	}
}

// followStream returns when the stream fails, which is normal while the node is down.
func (o *Observer) followStream(ctx context.Context, interval, readInterval time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := o.service.WatchFrontier(
		ctx,
		&lacev1.WatchFrontierRequest{Interval: durationpb.New(interval), Packed: true},
	)
	if err != nil {
		return
	}
	defer stream.Close() //nolint:errcheck // The stream has already failed.
	nextRead := o.trial.Clock.Now()
	for isFirst := true; ; isFirst = false {
		response, err := stream.Receive()
		if err != nil {
			return
		}
		var heads block.Frontier
		if packed := response.GetPackedHeads(); len(packed) > 0 {
			if heads, _, err = block.DecodeFrontier(packed); err != nil {
				o.trial.Findings.AddViolation("node %v sent a malformed frontier: %v", o.record.ID, err)
				return
			}
		}
		now := o.trial.Clock.Now()
		o.handleHeads(heads, isFirst, now)
		if isFirst {
			o.signalStreamChange()
		}
		if len(heads) > 0 && now >= nextRead {
			nextRead = now + readInterval
			go o.checkReadable(ctx, heads[rand.N(len(heads))])
		}
	}
}

// checkReadable checks that the node serves a head of its frontier. Otherwise all times would be too early.
func (o *Observer) checkReadable(ctx context.Context, head block.ID) {
	if head.Sequence == 0 {
		return
	}
	_, err := o.service.GetBlock(ctx, &lacev1.GetBlockRequest{Id: head.String()})
	if connect.CodeOf(err) == connect.CodeNotFound {
		o.trial.Findings.AddViolation("node %v has %v in its frontier, but does not serve it: %v", o.record.ID, head, err)
	}
}

func (o *Observer) handleDisconnect(at time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.setComplete(false, at)
}

func (o *Observer) handleHeads(heads block.Frontier, isWholeFrontier bool, at time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.takeSnapshots(at)
	if isWholeFrontier {
		o.behindCount = 0
		for creator := range o.creators {
			o.creators[creator].current = 0
			o.behindCount += o.countIfBehind(creator)
		}
	}
	for _, head := range heads {
		creator, isMember := o.trial.Organizations[head.Creator]
		if !isMember {
			o.trial.Findings.AddViolation("node %v exposed the block %v of an unknown member", o.record.ID, head)
			continue
		}
		o.behindCount -= o.countIfBehind(creator)
		o.handleHead(creator, head, at)
		o.behindCount += o.countIfBehind(creator)
	}
	o.setComplete(o.behindCount == 0, at)
}

func (o *Observer) handleHead(creator int, head block.ID, at time.Duration) {
	state := &o.creators[creator]
	if state.isHonest && head.Sequence > 0 &&
		(head.Sequence < state.current || head.Sequence == state.highest.Sequence && head != state.highest) {
		o.trial.Findings.AddViolation(
			"node %v exposed the head %v of the honest organization %d after %v",
			o.record.ID,
			head,
			creator,
			state.highest,
		)
	}
	state.current = max(state.current, head.Sequence)
	if head.Sequence <= state.highest.Sequence {
		return
	}
	state.highest = head
	for exposures := &o.record.ExposureMS[creator]; state.isHonest && state.nextSample <= head.Sequence; {
		*exposures = append(*exposures, (at + time.Millisecond - 1).Milliseconds())
		state.nextSample = o.trial.Sampling.GetSampleSequence(creator, len(*exposures))
	}
	o.onHead(creator, head, at)
}

func (o *Observer) countIfBehind(creator int) int {
	state := &o.creators[creator]
	if state.isHonest && state.current < max(state.highest.Sequence, o.trial.Sampling.GetHistoryHead(creator)) {
		return 1
	}
	return 0
}

func (o *Observer) setComplete(isComplete bool, at time.Duration) {
	switch intervals := o.record.CompleteIntervals; {
	case isComplete && !o.isComplete:
		o.record.CompleteIntervals = append(intervals, result.Interval{From: at, To: stillOpen})
	case !isComplete && o.isComplete:
		intervals[len(intervals)-1].To = at
	}
	o.isComplete = isComplete
}

// takeSnapshots takes those that were due before the given time. Nothing has changed since they were due.
func (o *Observer) takeSnapshots(before time.Duration) {
	for ; time.Duration(o.snapshotCount)*o.trial.Sampling.SnapshotPeriod < before; o.snapshotCount++ {
		for creator := range o.creators {
			o.record.Snapshots[creator] = append(o.record.Snapshots[creator], int64(o.creators[creator].highest.Sequence))
		}
		for i := range min(headsPerSnapshot, len(o.creators)) {
			o.record.Heads = o.appendHead(o.record.Heads, (o.snapshotCount*headsPerSnapshot+i)%len(o.creators))
		}
	}
}

func (o *Observer) appendHead(heads []result.Head, creator int) []result.Head {
	state := &o.creators[creator]
	if !state.isHonest || state.highest.Sequence == 0 {
		return heads
	}
	hash := state.highest.Hash
	return append(
		heads,
		result.Head{uint64(creator), state.highest.Sequence, uint64(hash[0])<<16 | uint64(hash[1])<<8 | uint64(hash[2])},
	)
}

// GetHeads returns the sequence of each honest creator's current head, and
// whether the node serves the history and all that it exposed before.
func (o *Observer) GetHeads() (sequences []uint64, isComplete bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	sequences = make([]uint64, len(o.creators))
	for creator, state := range o.creators {
		if state.isHonest {
			sequences[creator] = state.current
		}
	}
	return sequences, o.isComplete
}

// ListHighestSequences returns, by creator, the highest sequence that the node has ever exposed.
func (o *Observer) ListHighestSequences() []uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	sequences := make([]uint64, len(o.creators))
	for creator, state := range o.creators {
		sequences[creator] = state.highest.Sequence
	}
	return sequences
}

// Finish returns the record. Call it once, after Run has returned.
func (o *Observer) Finish() *result.Node {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.takeSnapshots(o.trial.Clock.Now() + o.trial.Sampling.SnapshotPeriod)
	for creator := range o.creators {
		o.record.FinalHeads = o.appendHead(o.record.FinalHeads, creator)
	}
	return o.record
}
