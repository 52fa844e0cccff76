package apiserver

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/graph/feed"
)

// parseWait returns the deadline of a request's wait field.
func parseWait(wait *durationpb.Duration) (time.Time, error) {
	if duration := wait.AsDuration(); duration < 0 || duration > lacev1.MaxWait {
		return time.Time{}, newInvalidArgument("wait is %v, expected 0 to %v", duration, lacev1.MaxWait)
	}
	return time.Now().Add(wait.AsDuration()), nil
}

// waitUntil calls condition now, after each durable block of a selected creator, and every maxStaleSilence, until it
// is met or deadline passes. It reports whether the condition was met. That it was not follows awaitSiblingFrontier
// for selected.
func (s *backend) waitUntil(
	ctx context.Context,
	deadline time.Time,
	selected scope,
	condition func() (bool, error),
) (bool, error) {
	var timer *time.Timer
	// A call that need not wait subscribes to nothing.
	getChanged := s.Store.Changed
	for currentAt := time.Now(); ; {
		changed, staleness := getChanged(), s.checkCurrent()
		isMet, err := condition()
		if isMet || err != nil {
			return isMet, err
		}
		now := time.Now()
		if staleness == nil {
			currentAt = now
		}
		if !now.Before(deadline) {
			if err := s.awaitSiblingFrontier(ctx, selected); err != nil {
				return false, err
			}
			return condition()
		}
		if now.Sub(currentAt) >= maxStaleSilence {
			return false, staleness
		}
		timeout := min(deadline.Sub(now), maxStaleSilence)
		if timer != nil {
			timer.Reset(timeout)
		} else {
			if err := admission.GetCall(ctx).BeginWait(); err != nil {
				return false, err
			}
			timer = time.NewTimer(timeout)
			subscription := s.Store.Subscribe(selected.creators)
			defer subscription.Close() // This branch runs once.
			getChanged = subscription.GetChanged
			if next := getChanged(); changed == s.Store.Changed() {
				changed = next
			}
		}
		select {
		case <-changed:
		case <-timer.C:
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// waitForBlock returns a block once the node and a sibling hold it, or "not_found" at deadline.
func (s *backend) waitForBlock(ctx context.Context, id block.ID, deadline time.Time) (feed.Block, error) {
	return s.waitAndLoad(ctx, id, deadline, (&feed.Loader{View: s.view}).Load)
}

func (s *backend) waitAndLoad(
	ctx context.Context,
	id block.ID,
	deadline time.Time,
	load func(block.ID) (feed.Block, error),
) (feed.Block, error) {
	isHeld, err := s.waitUntil(ctx, deadline, newScope(id.Creator), func() (bool, error) { return s.view.Contains(id) })
	if err != nil {
		return feed.Block{}, err
	}
	if !isHeld {
		return feed.Block{}, connect.Errorf(connect.CodeNotFound, "node does not expose block %s", id)
	}
	stored, err := load(id)
	if err != nil {
		return feed.Block{}, err
	}
	// An attestation shows the whole range.
	return stored, s.awaitSecondHolder(ctx, stored.Range.LastID())
}

// await starts an operation that calls done exactly once, and returns its result.
func await[T any](ctx context.Context, start func(done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, 1)
	start(func(value T, err error) { outcomes <- outcome{value, err} })
	select {
	case result := <-outcomes:
		return result.value, result.err
	case <-ctx.Done():
		var zero T
		return zero, ctx.Err()
	}
}

// awaitError is await for an operation without a result.
func awaitError(ctx context.Context, start func(done func(error))) error {
	_, err := await(ctx, func(done func(struct{}, error)) {
		start(func(err error) { done(struct{}{}, err) })
	})
	return err
}
