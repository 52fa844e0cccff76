// Package notary appends a notary's stamps: one at the start of each minute, and others that reference the new records of
// all other members. It knows nothing of any decision. See journal/notaries.md.
package notary

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/stamps"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// Kind is that of a stamp's record, which has no content.
const Kind = "lace-stamp"

const (
	// tickInterval gives each of 300 busy members a stamp in 2 s, for 0.2% of their traffic.
	tickInterval = 400 * time.Millisecond
	// maxHealthyDelay covers an election and a publication.
	maxHealthyDelay = 15 * time.Second
	// warningInterval keeps a lasting failure from filling the log.
	warningInterval = time.Minute
)

var errNotFinalized = errors.New(
	"it needs a finalized upgrade, because a node of the previous release would take stamps for proposals")

// OwnChain is the member's log.
type OwnChain interface {
	ListRecords(ctx context.Context, filter sequencer.RecordFilter) (sequencer.RecordPage, error)
	AppendAll(ctx context.Context, requests []sequencer.AppendRequest) ([]sequencer.AppendResult, error)
	Status() sequencer.Status
}

// Replica is what a Service needs from a *replica.Replica.
type Replica interface {
	ListRecordTips() []block.ID
	IsRecovered() bool
}

// Options are the dependencies of a Service.
type Options struct {
	Self               block.MemberID
	View               blockstore.View
	Stamps             *stamps.Finder
	Replica            Replica
	Chain              OwnChain
	IsUpgradeFinalized func() bool
	Logger             *slog.Logger
}

// Service runs on each node of a notary, and normally stamps only at the leader. It is safe for concurrent use.
type Service struct {
	options Options
	getTime func() time.Time
	// These belong to the goroutine that calls tick.
	minutes  minuteLog
	queue    recordQueue
	warnedAt time.Time

	health atomic.Pointer[health]
	stop   context.CancelFunc
	worker sync.WaitGroup
}

// health is the result of the last tick.
type health struct {
	// dueAt is when the next stamp is due in the graph, or the oldest one that has failed was.
	dueAt time.Time
	// clockLag is how far the node's clock is behind the minutes that the chain has passed.
	clockLag time.Duration
	err      error
}

// Start returns a Service that stamps until Close.
func Start(options Options) *Service {
	s := newService(options, time.Now)
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	s.worker.Go(func() {
		for pause := time.Duration(0); ctxtime.Sleep(ctx, pause); {
			startedAt := time.Now()
			s.tick(ctx)
			pause = tickInterval - time.Since(startedAt)
		}
	})
	return s
}

func newService(options Options, getTime func() time.Time) *Service {
	s := &Service{options: options, getTime: getTime}
	s.minutes.options, s.queue.options, s.queue.members = &s.options, &s.options, map[block.MemberID]*queuedMember{}
	s.health.Store(&health{dueAt: getTime()})
	return s
}

// Close stops the stamps. Call it before closing the store.
func (s *Service) Close() {
	s.stop()
	s.worker.Wait()
}

// GetDelay returns for how long a stamp has been due, or by how much the node's clock is behind the stamps.
func (s *Service) GetDelay() time.Duration {
	current := s.health.Load()
	return max(s.getTime().Sub(current.dueAt), current.clockLag, 0)
}

// DescribeProblem returns what an operator must correct, or "".
func (s *Service) DescribeProblem() string {
	switch current, delay := s.health.Load(), s.GetDelay().Round(time.Second); {
	case delay <= maxHealthyDelay:
		return ""
	case current.clockLag > maxHealthyDelay:
		return fmt.Sprintf("the node's clock is %s behind the notary's stamps", delay)
	case current.err != nil:
		return fmt.Sprintf("the notary's stamps are %s late: %v", delay, current.err)
	default:
		return fmt.Sprintf("the notary's stamps are %s late; check the leader's clock and its notary.enabled", delay)
	}
}

func (s *Service) tick(ctx context.Context) {
	next := health{dueAt: s.health.Load().dueAt, err: s.appendStamps(ctx)}
	now := s.getTime()
	if published := s.minutes.published; published != nil {
		next.dueAt, next.clockLag = published.minute.GetEnd(), published.passed.GetStart().Sub(now)
	}
	if failedAt := s.queue.failedAt; !failedAt.IsZero() && failedAt.Before(next.dueAt) {
		next.dueAt = failedAt
	}
	s.health.Store(&next)
	if problem := s.DescribeProblem(); problem != "" && ctx.Err() == nil && now.Sub(s.warnedAt).Abs() > warningInterval {
		s.warnedAt = now
		s.options.Logger.Warn("the notary has a problem", "problem", problem)
	}
}

func (s *Service) appendStamps(ctx context.Context) error {
	if !s.options.IsUpgradeFinalized() {
		return errNotFinalized
	}
	if err := s.minutes.readGraph(ctx, s.queue.recordStamped); err != nil {
		return err
	}
	// A follower stamps what the leader leaves, as when that stores no blocks on a full disk. Its clock passes no minute.
	delayTickCount := followerDelayTickCount
	if s.options.Chain.Status().Role == sequencer.RoleLeader {
		if err := s.minutes.appendIfDue(ctx, s.getTime()); err != nil {
			return err
		}
		delayTickCount = 0
	} else if s.minutes.latest == nil {
		return nil
	}
	return s.queue.appendNext(ctx, delayTickCount, func() (time.Time, block.Minute) {
		now := s.getTime()
		return now, s.minutes.selectMinute(now)
	})
}

func newRequest(minute block.Minute, references []block.ID) sequencer.AppendRequest {
	return sequencer.AppendRequest{
		Kind:           Kind,
		Tags:           block.NewStampTags(minute),
		References:     references,
		OmitsSignature: true,
	}
}
