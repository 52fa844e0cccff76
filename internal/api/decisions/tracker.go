package decisions

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const (
	// maxLag is how long a call waits for the stored states, before the client should try another node.
	maxLag = 2 * time.Second
	// stepInterval separates two steps unless a call waits, and so is the most that pacing adds to a change's latency.
	stepInterval = 20 * time.Millisecond
	// idleInterval separates the steps of a node that no client follows, and notices sanctions in a quiet network.
	idleInterval = time.Second
	// maxOverloadPause leaves a call that waits for a step most of maxLag.
	maxOverloadPause = 500 * time.Millisecond
	// retryInterval follows a step that failed, as while the node recovers.
	retryInterval = 100 * time.Millisecond
	// warningInterval keeps a lasting failure from filling the log.
	warningInterval = time.Minute
)

var (
	errNotCaughtUp = connect.NewError(connect.CodeUnavailable, "node has not yet caught up with the member's decisions")
	errRecovering  = errors.New("node is recovering")
)

// stepResult is the end of a step that has left no backlog.
type stepResult struct {
	checkpoint
	// requestCount is that of the tracker at the step's start.
	requestCount uint64
	// generation is that of the database.
	generation uint64
	// advanced is closed by the next such step.
	advanced chan struct{}
	// changed is closed by the next such step that may give a stream a change. The results before that share it.
	changed chan struct{}
	// changeCount is that of the database.
	changeCount uint64
	endedAt     time.Time
}

// mayHaveChanges reports whether a stream that has passed r can have a change in next. Other members' blocks make one
// only through a transaction, but own blocks also by publishing the records of existing rows.
func (r *stepResult) mayHaveChanges(next *stepResult, self block.MemberID) bool {
	if r.position == nil || r.changeCount != next.changeCount {
		return true
	}
	published := r.position.heads[self]
	return published.Sequence < next.recorded.Sequence && published != next.position.heads[self]
}

// tracker schedules the steps that keep the stored states current.
type tracker struct {
	*updater
	store  *blockstore.Store
	logger *slog.Logger
	copier siblingCopier
	// catchUpTimeout is maxLag, except in tests, whose results must not depend on the machine's speed.
	catchUpTimeout time.Duration

	result atomic.Pointer[stepResult]
	// followerCount counts the streams and calls that wait for steps, and requestCount the calls of catchUp so far.
	followerCount atomic.Int64
	requestCount  atomic.Uint64
	wakeup        chan struct{}
	// stepRequestCount is requestCount at the start of the last step. It belongs to the goroutine of run.
	stepRequestCount uint64
	// behindSince is the start of the oldest step whose work is not finished, or nil.
	behindSince atomic.Pointer[time.Time]
	// isRebuilding is set from the start until a step has finished, or has failed although the node has recovered
	// and the file and the index are usable. It is set again while the first steps work off a backlog of own records.
	isRebuilding atomic.Bool
	// isRebuildShared is set once both siblings have been rebuilding too, as after a restore.
	isRebuildShared atomic.Bool
	warnedAt        time.Time
}

func newTracker(service *Service, options Options) *tracker {
	t := &tracker{
		updater: &updater{Service: service, matcher: options.Matcher},
		store:   options.Store, logger: options.Logger, wakeup: make(chan struct{}, 1), catchUpTimeout: maxLag,
	}
	t.copier.fetch = options.FetchState
	t.result.Store(&stepResult{advanced: make(chan struct{}), changed: make(chan struct{})})
	t.isRebuilding.Store(true)
	return t
}

// GetLag returns for how long the stored states have been behind the node's blocks.
func (s *Service) GetLag() time.Duration {
	if since := s.tracker.behindSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// CountLostRecords returns how many own records with a tag restores have lost, as of the last step.
func (s *Service) CountLostRecords() uint64 {
	if result := s.tracker.result.Load(); result != nil {
		return result.lostCount
	}
	return 0
}

// DescribeWait returns what the node's readiness waits for, or "". A later lag and a shared rebuild do not count:
// they affect all three nodes at once, and would then stop the appends too.
func (s *Service) DescribeWait() string {
	if s.tracker.isRebuilding.Load() && !s.tracker.isRebuildShared.Load() {
		return "the decision states and their index, which lag by " + s.GetLag().Round(time.Second).String()
	}
	return ""
}

// follow keeps the steps prompt until its result is called.
func (t *tracker) follow() (stop func()) {
	t.followerCount.Add(1)
	return func() { t.followerCount.Add(-1) }
}

// isCallWaiting reports whether a call of catchUp has arrived since the last step began.
func (t *tracker) isCallWaiting() bool { return t.requestCount.Load() > t.stepRequestCount }

func (t *tracker) wake() {
	select {
	case t.wakeup <- struct{}{}:
	default:
	}
}

// catchUp waits until the stored states reflect the node's blocks, and every acknowledged append and erasure.
func (t *tracker) catchUp(ctx context.Context) (*stepResult, error) {
	defer t.follow()()
	requestCount, timeout := t.requestCount.Add(1), time.After(t.catchUpTimeout)
	t.wake()
	for {
		result := t.result.Load()
		if result.requestCount >= requestCount {
			return result, nil
		}
		select {
		case <-result.advanced:
		case <-timeout:
			return nil, errNotCaughtUp
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (t *tracker) run(ctx context.Context) {
	for ctx.Err() == nil {
		storeChanged, wasCorrupt := t.store.Changed(), t.database.isCorrupt.Load()
		start := time.Now()
		hasBacklog, err := t.runStep(ctx)
		isDiscarded := !wasCorrupt && t.database.isCorrupt.Load()
		// A full disk ends the wait for the index, as it does that for the states.
		isIndexing := errors.Is(err, refindex.ErrBehind) && !errors.Is(err, diskspace.ErrExhausted)
		if !isDiscarded && !isIndexing && !errors.Is(err, errRecovering) && !errors.Is(err, sequencer.ErrUnavailable) {
			t.isRebuilding.Store(hasBacklog && t.result.Load().position == nil)
		}
		t.logFailure(err)
		isSweeping := false
		if t.isOpen {
			var sweepError error
			isSweeping, sweepError = t.eraser.sweepIfRequested(ctx, t.current.recorded.Sequence)
			t.logFailure(sweepError)
			t.logFailure(t.eraser.removeErased(ctx, t.current))
			t.logFailure(t.eraser.scrubIfDue())
			t.logFailure(t.eraser.verifyIfDue())
		}
		if t.replica.IsOverloaded() { // The steps then get half of the time at most, whoever waits for them.
			ctxtime.Sleep(ctx, min(time.Since(start), maxOverloadPause))
		}
		pause, wakeup := stepInterval, t.wakeup
		if err != nil {
			pause, wakeup = retryInterval, nil
		}
		select {
		case <-time.After(pause):
		case <-wakeup:
			continue
		case <-ctx.Done():
		}
		isFollowed := t.followerCount.Load() > 0
		hasRowsLeft := isSweeping || t.isReevaluating && err == nil && !t.replica.IsOverloaded()
		if hasBacklog || hasRowsLeft || t.database.isCorrupt.Load() ||
			err != nil && (isFollowed || !t.isMatching || isIndexing && t.isRebuilding.Load()) {
			continue
		}
		if !isFollowed {
			storeChanged = nil
		}
		select {
		case <-storeChanged:
		case <-t.wakeup:
		case <-time.After(idleInterval):
		case <-ctx.Done():
		}
	}
}

func (t *tracker) runStep(ctx context.Context) (hasBacklog bool, err error) {
	previous, requestCount := t.result.Load(), t.requestCount.Load()
	isFollowed := t.followerCount.Load() > 0
	t.stepRequestCount = requestCount
	if t.replica.IsRecovered() {
		t.behindSince.CompareAndSwap(nil, new(time.Now()))
	}
	// The eraser needs the file also while the graph cannot recover.
	if err := t.open(ctx); err != nil {
		return false, err
	}
	if err := t.copyIfBehind(ctx); err != nil {
		return false, err
	}
	if !t.replica.IsRecovered() {
		return false, errRecovering
	}
	// A step indexes the whole log, which can wait on an overloaded node while no client follows the decisions.
	// The node is not ready until the first step has reached the end of the index.
	isUrgent := isFollowed || t.isRebuilding.Load()
	if err := t.load(t.awaitsCopiedHeads); err != nil || !isUrgent && t.replica.IsOverloaded() {
		return false, err
	}
	hasBacklog, err = t.step(ctx, requestCount > previous.requestCount, isUrgent)
	if err == nil && !hasBacklog {
		t.behindSince.Store(nil)
		t.publishResult(previous, requestCount)
	}
	return hasBacklog, err
}

func (t *tracker) publishResult(previous *stepResult, requestCount uint64) {
	next := &stepResult{
		checkpoint: t.current, requestCount: requestCount, generation: t.database.generation,
		advanced: make(chan struct{}), changed: previous.changed, changeCount: t.database.changeCount, endedAt: time.Now(),
	}
	if previous.mayHaveChanges(next, t.self) {
		next.changed = make(chan struct{})
		defer close(previous.changed)
	}
	next.position.share(previous.position)
	t.result.Store(next)
	close(previous.advanced)
}

func isTransient(err error) bool {
	return errors.Is(err, context.Canceled) || errors.Is(err, sequencer.ErrUnavailable) ||
		errors.Is(err, refindex.ErrBehind) || errors.Is(err, errRecovering)
}

func (t *tracker) logFailure(err error) {
	if err != nil && !isTransient(err) && time.Since(t.warnedAt) > warningInterval {
		t.warnedAt = time.Now()
		t.logger.Warn("updating the decision states failed and will be retried", "error", err)
	}
}
