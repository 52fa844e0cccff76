// Package matching is a node's inbox. It keeps the member's inbox keys, finds the proposals that are addressed to them, and
// tells what a trade needs next.
//
// Only the own chain decides whether the member may propose or approve a trade. The table of open proposals is derived from
// the graph. An entry that it lacks costs a second proposal or, after a restore, an import by hand.
// See journal/inbox.md.
package matching

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/api/statecopy"
	"github.com/salvora/blocklace/internal/base/broadcast"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/roster"
)

const (
	// DefaultRotationInterval covers a settlement period of two days with any holidays.
	DefaultRotationInterval = 7 * 24 * time.Hour
	// idleInterval separates the scans of a node without a watch, and watchedInterval those of a node with one.
	idleInterval, watchedInterval = time.Second, 40 * time.Millisecond
	// maxCatchUp is how long a call scans a backlog before its client should try another node.
	maxCatchUp = time.Second
	// backlogIdleFactor leaves a backlog a third of a core, and overloadIdleFactor a twentieth.
	backlogIdleFactor, overloadIdleFactor = 2, 19
	// warningInterval keeps a lasting failure from filling the log.
	warningInterval = time.Minute
)

var (
	errBehind     = connect.NewError(connect.CodeUnavailable, "node has not yet searched all blocks for the inbox")
	errNotEnabled = connect.NewError(connect.CodeFailedPrecondition,
		"this member has no inbox key; call EnableInbox (lace inbox enable)")
	errNotFinalized = connect.NewError(connect.CodeFailedPrecondition,
		"the inbox needs a finalized upgrade, because a node of the previous release would disclose its keys")
)

// OwnChain is the member's log.
type OwnChain interface {
	ListRecords(ctx context.Context, filter sequencer.RecordFilter) (sequencer.RecordPage, error)
	ListLostAround(ctx context.Context, sequence uint64) ([]block.ID, error)
	Append(ctx context.Context, request sequencer.AppendRequest) sequencer.AppendResult
	EraseRecords(ctx context.Context, ids []block.ID) error
	Status() sequencer.Status
}

// Replica is what a Service needs from a *replica.Replica.
type Replica interface {
	Roster() *roster.Roster
	IsBarred(member block.MemberID) bool
	IsRecovered() bool
	IsOverloaded() bool
}

// Options are the dependencies of a Service.
type Options struct {
	Self      block.MemberID
	View      blockstore.View
	Replica   Replica
	Chain     OwnChain
	Index     *refindex.Index
	Decisions *decisions.Service
	Finalized *protocol.Finalized
	FS        vfs.FS
	// Directory holds a snapshot of the open proposals, which is rebuilt if it is lost or corrupt.
	Directory string
	// FetchState, unless it is nil, spares that rebuild.
	FetchState statecopy.Fetcher
	// Space may be nil.
	Space  *diskspace.Budget
	Logger *slog.Logger
	// RotationInterval is how long an inbox key is the newest, and how long it is kept afterwards.
	RotationInterval time.Duration
}

// Service is safe for concurrent use. Its errors for clients are *connect.Error values.
type Service struct {
	options Options
	keyring *keyring
	lost    lostProposals
	recent  recentReferences

	// seedLock serializes the calls of seedFollower.
	seedLock *semaphore.Weighted
	// mutex guards follower.
	mutex    sync.Mutex
	follower follower
	// added announces new entries, and watched the first watch.
	added, watched broadcast.Signal
	watchCount     atomic.Int64
	// hasBacklog is set from a call that has not reached the end of the log until a scan has.
	hasBacklog atomic.Bool
	// searchedAt is when a scan has last reached the end of the log. Both times are in Unix nanoseconds.
	searchedAt, warnedAt atomic.Int64

	stop    context.CancelFunc
	workers sync.WaitGroup
}

// Start returns a Service that follows the graph, and rotates the keys, until Close.
func Start(options Options) *Service {
	s := &Service{options: options, seedLock: semaphore.NewWeighted(1)}
	s.keyring, s.follower.options, s.recent.seed = newKeyring(&s.options), &s.options, maphash.MakeSeed()
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	s.workers.Go(func() { s.followGraph(ctx) })
	s.workers.Go(func() {
		for ctxtime.Sleep(ctx, s.keyring.getPollInterval()) {
			s.logFailure("rotating the inbox keys failed and will be retried", s.keyring.maintain(ctx))
		}
	})
	return s
}

// Close stops the background work. Call it before closing the index and the decisions.
func (s *Service) Close() {
	s.stop()
	s.workers.Wait()
	s.logFailure("saving the inbox failed", s.saveSnapshot(true))
}

// EnableInbox returns the record of the newest key, which it appends if the member has none or replacesKey is set.
func (s *Service) EnableInbox(ctx context.Context, replacesKey bool) (block.ID, error) {
	keys, err := s.keyring.ensureKey(ctx, replacesKey)
	if err != nil {
		return block.ID{}, err
	}
	return keys.getNewest().record, nil
}

// GetKeyOverdueTime returns for how long a key should have been replaced or erased, by the keys that the node has last read.
func (s *Service) GetKeyOverdueTime() time.Duration {
	return s.keyring.getKeys().getOverdueTime(time.Now(), s.options.RotationInterval)
}

// scan searches the next part of the log.
func (s *Service) scan(ctx context.Context) (isAtEnd bool, err error) {
	s.mutex.Lock()
	addedCount := s.follower.addedCount
	if isAtEnd, err = s.follower.step(s.keyring.getKeys()); s.follower.addedCount != addedCount {
		s.added.Notify()
	}
	s.mutex.Unlock()
	if errors.Is(err, errNoSeed) {
		return false, s.seedFollower(ctx)
	}
	if isAtEnd {
		s.hasBacklog.Store(false)
		s.searchedAt.Store(time.Now().UnixNano())
	}
	return isAtEnd, err
}

func (s *Service) getAddedCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.follower.addedCount
}

// catchUp returns once the table has the proposals among the node's blocks.
func (s *Service) catchUp(ctx context.Context) error {
	if err := s.keyring.requireKeys(ctx); err != nil {
		return err
	}
	bounded, cancel := context.WithTimeout(ctx, maxCatchUp)
	defer cancel()
	// A call does not sweep, so it would fill the table with resolved entries.
	for maxAddedCount := s.getAddedCount() + maxEntryCount/4; !s.hasBacklog.Load(); yield.ToPoller() {
		isAtEnd, err := s.scan(bounded)
		if !isAtEnd && (bounded.Err() != nil && ctx.Err() == nil || s.getAddedCount() > maxAddedCount) {
			s.hasBacklog.Store(true)
			break
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		} else if !isAtEnd {
			continue
		}
		// A sibling may have appended a key, under which the blocks that follow it must be searched again.
		s.mutex.Lock()
		published := s.follower.directory.getNewestSequence(s.options.Self)
		s.mutex.Unlock()
		if known := s.keyring.getKeys(); published <= max(known.lastKeySequence, known.lastLostSequence) {
			return nil
		} else if current, err := s.keyring.refresh(ctx); err != nil || current == known {
			return err
		}
	}
	return errBehind
}

func (s *Service) followGraph(ctx context.Context) {
	var cleaner sweeper
	var copies statecopy.Schedule
	for pause, watched := idleInterval, s.watched.GetChannel(); ; {
		select {
		case <-time.After(pause):
		case <-watched:
		case <-ctx.Done():
			return
		}
		pause, watched = ctxtime.Coalesce(idleInterval), s.watched.GetChannel()
		if s.keyring.getKeys().keyCount == 0 || !s.options.Replica.IsRecovered() {
			continue
		}
		s.logFailure("the inbox searches the blocks itself", s.copyIfBehind(ctx, &copies))
		start := time.Now()
		isAtEnd, err := s.scan(ctx)
		if err == nil {
			err = s.sweep(ctx, &cleaner)
		}
		s.logFailure("updating the inbox failed and will be retried", errors.Join(err, s.saveSnapshot(false)))
		switch isWatched := s.watchCount.Load() > 0; {
		case err != nil:
		case isAtEnd && isWatched:
			pause = watchedInterval
		case isAtEnd:
		case s.options.Replica.IsOverloaded() && !isWatched:
			pause = min(overloadIdleFactor*time.Since(start), idleInterval)
		default:
			pause = min(backlogIdleFactor*time.Since(start), idleInterval)
		}
	}
}

func (s *Service) logFailure(message string, err error) {
	isTransient := errors.Is(err, context.Canceled) || errors.Is(err, sequencer.ErrUnavailable) ||
		errors.Is(err, refindex.ErrBehind)
	if now := time.Now().UnixNano(); err != nil && !isTransient && now-s.warnedAt.Load() > int64(warningInterval) {
		s.warnedAt.Store(now)
		s.options.Logger.Warn(message, "error", err)
	}
}
