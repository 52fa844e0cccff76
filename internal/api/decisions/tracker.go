package decisions

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const (
	// stepInterval is the least time between two steps, and so the most that tracking adds to a change's latency.
	stepInterval = 20 * time.Millisecond
	// idleInterval separates the steps of a node that no client follows, and notices sanctions in a quiet network.
	idleInterval = time.Second
	// loadStepRecords takes about as long as stepInterval.
	loadStepRecords = 4096
	// idleIndexingTime covers what the index lags at peak, and is a small part of idleInterval.
	idleIndexingTime = 20 * time.Millisecond
	// retryInterval follows a step that failed, as while the node recovers.
	retryInterval = 100 * time.Millisecond
	// warningInterval keeps a lasting failure from filling the log.
	warningInterval = time.Minute
)

// tracker follows the open decisions, and tells the journal which of them may have changed.
type tracker struct {
	*Service
	store       *blockstore.Store
	matcher     *Matcher
	logger      *slog.Logger
	checkpoints checkpointStore
	journal     journal
	// followerCount counts the calls that wait for steps. wakeup announces a new one.
	followerCount atomic.Int64
	wakeup        chan struct{}

	// open has the proposals without their terms, by the own sequence that keeps them. Only run
	// changes it, and so reads it without the mutex.
	open      map[uint64]*decision.Proposal
	openMutex sync.Mutex

	// The remaining fields belong to run.
	position *Position
	version  blockstore.Version
	// changed outlives a step that fails.
	changed map[uint64]bool
	// isLoaded is set once the matcher has seen every block after position.
	isLoaded          bool
	warnedAt, floorAt time.Time
}

func newTracker(service *Service, options Options) *tracker {
	return &tracker{
		Service:     service,
		store:       options.Store,
		matcher:     options.Matcher,
		logger:      options.Logger,
		checkpoints: checkpointStore{fs: options.FS, directory: options.Directory},
		journal:     journal{advanced: make(chan struct{})},
		wakeup:      make(chan struct{}, 1),
		open:        map[uint64]*decision.Proposal{},
		changed:     map[uint64]bool{},
	}
}

// follow keeps the steps prompt until its result is called.
func (t *tracker) follow() (stop func()) {
	t.followerCount.Add(1)
	select {
	case t.wakeup <- struct{}{}:
	default:
	}
	return func() { t.followerCount.Add(-1) }
}

func (t *tracker) run(ctx context.Context) {
	for ctx.Err() == nil {
		storeChanged := t.store.Changed()
		var err error
		// A step indexes the whole log, which can wait while no client follows the decisions.
		if !t.isLoaded || t.followerCount.Load() > 0 || !t.replica.IsOverloaded() {
			err = t.step(ctx)
		}
		pause := stepInterval
		if err != nil {
			pause = retryInterval
			t.logFailure(err)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
		isFollowed := t.followerCount.Load() > 0
		if err != nil && isFollowed || err == nil && !t.isLoaded {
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

func (t *tracker) logFailure(err error) {
	for _, expected := range []error{context.Canceled, sequencer.ErrUnavailable, refindex.ErrBehind, errRecovering} {
		if errors.Is(err, expected) {
			return
		}
	}
	if time.Since(t.warnedAt) > warningInterval {
		t.warnedAt = time.Now()
		t.logger.Warn("following decisions failed and will be retried", "error", err)
	}
}

var errRecovering = errors.New("node is recovering")

// readPosition returns the node's current position.
func (t *tracker) readPosition() (*Position, blockstore.Version) {
	changedHeads, version := t.view.AppendChangedHeads(nil, t.version)
	position := &Position{maps.Clone(t.position.heads), t.position.ownHash, readStanding(t.replica)}
	for _, changed := range changedHeads {
		head := t.view.Head(changed.Creator)
		position.heads[head.Creator] = head.Sequence
		if head.Creator == t.self {
			position.ownHash = head.Hash
		}
	}
	return position, version
}

func (t *tracker) step(ctx context.Context) error {
	if !t.replica.IsRecovered() {
		return errRecovering
	}
	if t.position == nil {
		if err := t.loadCheckpoint(ctx); err != nil {
			return err
		}
	}
	position, version := t.readPosition()
	isPartial, err := t.limitOwnHead(position)
	if err != nil {
		return err
	}
	indexEnd, err := t.indexLog(ctx)
	if err != nil {
		return err
	}
	lastOwnTagged := t.matcher.takeMatches(position, t.changed)
	if previous := t.position.heads[t.self]; lastOwnTagged > previous || !t.isLoaded {
		if err := t.addRecords(ctx, selection{first: previous + 1, last: position.heads[t.self]}); err != nil {
			return err
		}
		if err := t.addFloorIfDue(ctx, indexEnd, position); err != nil {
			return err
		}
	}
	if !maps.Equal(position.standing, t.position.standing) {
		for sequence := range t.open {
			t.changed[sequence] = true
		}
	}
	for sequence := range t.changed {
		if err := t.closeIfFinal(ctx, sequence, position); err != nil {
			return err
		}
	}
	if !isPartial {
		t.journal.advance(position, slices.Collect(maps.Keys(t.changed)), t.isLoaded)
		t.version, t.isLoaded = version, true
	}
	t.position, t.changed = position, map[uint64]bool{}
	if err := t.checkpoints.saveIfDue(position, maps.Keys(t.open)); err != nil {
		t.logger.Warn("saving the open decisions failed, so the next start reads more records", "error", err)
	}
	return nil
}

// indexLog leaves a backlog to the index's own pace, unless a client waits for the step.
func (t *tracker) indexLog(ctx context.Context) (refindex.Position, error) {
	if t.followerCount.Load() == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, idleIndexingTime)
		defer cancel()
	}
	return t.finder.index.IndexLog(ctx)
}

// addFloorIfDue reads the end of the own chain, which must happen after the index has reached indexEnd.
func (t *tracker) addFloorIfDue(ctx context.Context, indexEnd refindex.Position, position *Position) error {
	if time.Since(t.floorAt) < floorInterval {
		return nil
	}
	t.floorAt = time.Now()
	page, err := t.chain.readPage(ctx, sequencer.RecordFilter{
		FirstSequence: position.heads[t.self] + 1, LastSequence: block.MaxSequence, Limit: MaxReadRecords,
	})
	if err == nil && !page.HasMore && page.NextSequence > 0 {
		t.finder.floors.add(floor{page.NextSequence - 1, indexEnd})
	}
	return err
}

// limitOwnHead divides the first pass over a long own chain into steps, which leave the CPU to other
// work in between, and whose checkpoints survive a restart. It reports whether more steps must follow.
func (t *tracker) limitOwnHead(position *Position) (isPartial bool, err error) {
	limit := t.position.heads[t.self] + loadStepRecords
	if t.isLoaded || position.heads[t.self] <= limit {
		return false, nil
	}
	position.heads[t.self] = limit
	position.ownHash, err = t.view.HashAt(t.self, limit)
	return true, err
}

// loadCheckpoint starts at the newest checkpoint that describes this node's blocks.
func (t *tracker) loadCheckpoint(ctx context.Context) error {
	start := t.checkpoints.find(func(saved *Position) bool {
		for member, sequence := range saved.heads {
			if t.view.Head(member).Sequence < sequence {
				return false
			}
		}
		return t.hasOwnHead(saved)
	})
	if err := t.addRecords(ctx, selection{listed: start.open}); err != nil {
		return err
	}
	t.position = start.position
	return nil
}

// hasOwnHead reports whether the node's chain contains the own head of position.
func (s *Service) hasOwnHead(position *Position) bool {
	sequence := position.heads[s.self]
	hash, err := s.view.HashAt(s.self, sequence)
	return sequence == 0 || err == nil && hash == position.ownHash
}

func (t *tracker) addRecords(ctx context.Context, selected selection) error {
	for !selected.isEmpty() {
		records, next, err := t.chain.readNext(ctx, &selected)
		if err != nil {
			return err
		}
		for _, added := range records {
			t.addRecord(added)
		}
		selected.removeBefore(next)
	}
	return nil
}

func (t *tracker) addRecord(added *record) {
	sequence := added.ID.Sequence
	for _, erased := range added.ErasedSequences {
		t.changed[sequence] = true
		t.close(erased)
	}
	proposal := added.getKeptProposal()
	if proposal == nil {
		return
	}
	// The tags are expected before they are looked up, so that no verdict falls between the two.
	proposal.Terms = nil
	t.openMutex.Lock()
	t.open[sequence] = proposal
	t.openMutex.Unlock()
	t.matcher.addExpected(t.listTagKeys(proposal), sequence)
	t.changed[sequence] = true
}

func (t *tracker) closeIfFinal(ctx context.Context, sequence uint64, position *Position) error {
	proposal := t.open[sequence]
	if proposal == nil {
		return nil
	}
	// A verdict that the index read before its tag was expected has no match. If it lies beyond
	// position, only this lookup can tell a later step about it.
	found, err := t.finder.find(ctx, proposal, t.listMembers(proposal))
	if err != nil {
		return err
	}
	for i := range found {
		if !position.includes(&found[i]) {
			t.matcher.addMatch(sequence, found[i].Block)
		}
	}
	current, err := t.decide(proposal, found, position)
	if err == nil && current.IsFinal() {
		t.close(sequence)
	}
	return err
}

func (t *tracker) close(sequence uint64) {
	if proposal := t.open[sequence]; proposal != nil {
		t.matcher.removeExpected(t.listTagKeys(proposal))
		t.openMutex.Lock()
		delete(t.open, sequence)
		t.openMutex.Unlock()
	}
}

func (t *tracker) listTagKeys(proposal *decision.Proposal) []refindex.Key {
	var keys []refindex.Key
	for _, member := range t.listMembers(proposal) {
		keys = appendTagKeys(keys, proposal, member)
	}
	return keys
}

// selectChanged returns the own sequences that can have a change after from, and up to the journal's end at head.
func (t *tracker) selectChanged(from *Position, fromOffset int64, head journalHead) selection {
	if listed, isKnown := t.journal.list(from, fromOffset, head.offset); isKnown {
		return selection{listed: listed}
	}
	start := t.checkpoints.find(from.covers)
	return selection{listed: start.open, first: start.position.heads[t.self] + 1, last: head.position.heads[t.self]}
}

// listOpen returns the decisions that are open, in ascending order, among the own blocks up to trackedSequence.
func (t *tracker) listOpen() (open []uint64, trackedSequence uint64) {
	head, _ := t.journal.getHead()
	trackedSequence = head.position.heads[t.self]
	t.openMutex.Lock()
	open = slices.Collect(maps.Keys(t.open))
	t.openMutex.Unlock()
	open = slices.DeleteFunc(open, func(sequence uint64) bool { return sequence > trackedSequence })
	slices.Sort(open)
	return open, trackedSequence
}
