package logbackup

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
)

const (
	// RoundInterval bounds, with the time of two requests, what the loss of all disks takes.
	RoundInterval = 2 * time.Second
	// refreshInterval separates the heads of an idle leader, and a follower's reads of them.
	refreshInterval = 20 * time.Second
)

// Options configures a Service.
type Options struct {
	Location Location
	// TakeSnapshot returns false at a node that does not lead. It passes a barrier, which proves that no later leader
	// existed at the call.
	TakeSnapshot func(context.Context) (_ Snapshot, isLeader bool, _ error)
	// ReadMembership returns the file of roster updates and proofs, or nothing.
	ReadMembership func() ([]byte, error)
	Logger         *slog.Logger
}

// Status is what a node knows of the backup.
type Status struct {
	// Age bounds for how long acknowledged appends and erasures have not reached the backup. A follower learns it from the
	// latest head, and so notices a leader that writes none.
	Age time.Duration
	// Err is that of the last round.
	Err error
}

// Service writes the backup while its node leads, and otherwise watches it.
type Service struct {
	options Options
	// writer is nil unless the node led in the last round.
	writer *writer
	readAt time.Time

	mutex sync.Mutex
	// The age was age at checkedAt, and grows from then on if isGrowing is set.
	age       time.Duration
	checkedAt time.Time
	isGrowing bool
	err       error
}

// NewService returns a Service that makes no request until Run.
func NewService(options Options) *Service {
	return &Service{options: options, checkedAt: time.Now(), isGrowing: true}
}

// Run returns once ctx has ended.
func (s *Service) Run(ctx context.Context) {
	for startedAt := time.Now(); ctxtime.Sleep(ctx, RoundInterval-time.Since(startedAt)); {
		startedAt = time.Now()
		s.RunRound(ctx, startedAt)
	}
}

// RunRound is one step of Run, for a caller with its own clock.
func (s *Service) RunRound(ctx context.Context, startedAt time.Time) {
	err := s.extendBackup(ctx, startedAt)
	if previous := s.GetStatus().Err; err != nil && previous == nil && ctx.Err() == nil {
		s.options.Logger.Warn("the continuous backup fails", "error", err)
	} else if err == nil && previous != nil {
		s.options.Logger.Info("the continuous backup works again")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err, s.isGrowing = err, s.isGrowing || err != nil
}

func (s *Service) extendBackup(ctx context.Context, startedAt time.Time) error {
	snapshot, isLeader, err := s.options.TakeSnapshot(ctx)
	if err != nil || !isLeader {
		// A leader that is not ready says so itself, and its backup ages.
		return s.readAge(ctx, startedAt)
	}
	location := &s.options.Location
	if prefix := location.getWriterPrefix(
		snapshot.ClusterID,
		snapshot.Term,
	); s.writer == nil ||
		s.writer.prefix != prefix {
		s.writer = &writer{Location: location, logger: s.options.Logger, prefix: prefix}
		s.writer.readMembership = s.options.ReadMembership
	}
	s.readAt = time.Time{}
	isComplete, err := s.writer.runRound(ctx, snapshot, startedAt)
	if snapshot.RepairDamage(err); isComplete {
		s.setAge(0, startedAt, true)
	}
	return err
}

func (s *Service) readAge(ctx context.Context, now time.Time) error {
	if now.Sub(s.readAt) < refreshInterval {
		return s.GetStatus().Err
	}
	s.readAt = now
	s.mutex.Lock()
	if !s.isGrowing { // It stays so if the store hangs.
		s.checkedAt, s.isGrowing = now, true
	}
	s.mutex.Unlock()
	latest, _, err := s.options.Location.getLatestHead(ctx)
	if err == nil && latest.completeAt != 0 {
		s.setAge(max(now.Sub(latest.getCompleteTime()), 0), now, false)
	} else if errors.Is(err, ErrNoBackup) {
		return nil
	}
	return err
}

func (s *Service) setAge(age time.Duration, checkedAt time.Time, isGrowing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.age, s.checkedAt, s.isGrowing = age, checkedAt, isGrowing
}

// GetStatus is safe for concurrent use.
func (s *Service) GetStatus() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isGrowing {
		return Status{s.age + time.Since(s.checkedAt), s.err}
	}
	return Status{s.age, s.err}
}
