package logbackup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// A scrub reads scrubStepCount objects at a time, and all within scrubPeriod unless that needs over a step per round.
	scrubStepCount   = 4
	scrubPeriod      = 24 * time.Hour
	maxScrubInterval = 10 * time.Minute
)

// countObjects counts the pages of records' keys, the chunks and the membership file. Reading those reads all other pages.
func (h *head) countObjects() uint64 {
	return h.keys.count()/fanOut + h.chunks.count() + uint64(len(h.recent)) + 1
}

// verifyObject reads the object at index in that order, if there is one.
func (h *head) verifyObject(ctx context.Context, all objects, index uint64) (err error) {
	object, pageCount, chunkCount := h.membership, h.keys.count()/fanOut, h.chunks.count()
	switch {
	case index < pageCount:
		_, err = h.keys.get(ctx, all, index*fanOut)
		return err
	case index < pageCount+chunkCount:
		object, err = h.chunks.get(ctx, all, index-pageCount)
	case index < h.countObjects()-1:
		object = h.recent[index-pageCount-chunkCount]
	}
	if err == nil && object != (reference{}) {
		_, err = all.get(ctx, object)
	}
	return err
}

// scrub finds lost and corrupt objects, which otherwise only a restore would.
type scrub struct {
	nextIndex uint64
	dueAt     time.Time
}

func (s *scrub) advance(ctx context.Context, h *head, all objects, now time.Time) error {
	if now.Before(s.dueAt) {
		return nil
	}
	count := h.countObjects()
	if s.dueAt.IsZero() { // Frequent elections must not keep it at the start.
		s.nextIndex = uint64(now.UnixMicro()) % count
	}
	var reads errgroup.Group
	for offset := range min(scrubStepCount, count) {
		reads.Go(func() error { return h.verifyObject(ctx, all, (s.nextIndex+offset)%count) })
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	s.nextIndex = (s.nextIndex + scrubStepCount) % count
	s.dueAt = now.Add(min(scrubPeriod*scrubStepCount/time.Duration(count), maxScrubInterval))
	return nil
}

// Verify reads and authenticates every object of the latest backup, while a leader may extend it.
func Verify(ctx context.Context, location Location) (objectCount uint64, _ error) {
	first, _, err := location.getLatestHead(ctx)
	if err != nil {
		return 0, err
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxRequestCount)
	objectCount = first.countObjects()
	for index := uint64(0); index < objectCount && ctx.Err() == nil; index++ {
		reads.Go(func() error { return location.verifyCurrentObject(ctx, first, index) })
	}
	return objectCount, reads.Wait()
}

// verifyCurrentObject tries a later head if an object is missing, which may only be superseded.
func (l *Location) verifyCurrentObject(ctx context.Context, h *head, index uint64) (err error) {
	if err = h.verifyObject(ctx, l.getObjects(h), index); !errors.Is(err, ErrDamaged) {
		return err
	}
	if h, _, err = l.getLatestHead(ctx); err != nil {
		return err
	}
	if err = h.verifyObject(ctx, l.getObjects(h), index); errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w; delete %s, so that the leader writes it again", err, l.getObjects(h).directory)
	}
	return err
}
