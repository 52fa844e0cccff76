package apiserver

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

const (
	defaultFrontierInterval = 20 * time.Millisecond
	// sharedHeadsDelay is how long a response waits for a second holder before the shared heads overtake it.
	// A sibling that keeps up confirms a block within one tick and an fsync.
	sharedHeadsDelay = 40 * time.Millisecond
)

// frontierWatch is the state of one WatchFrontier call.
type frontierWatch struct {
	*blockService
	stream   lacev1.LaceServiceWatchFrontierServerStream
	isPacked bool
	interval time.Duration
	heartbeat
	response lacev1.WatchFrontierResponse
	// sentSequences has the highest head of each creator in the responses so far.
	sentSequences map[block.MemberID]uint64
}

func (s *blockService) WatchFrontier(
	ctx context.Context,
	request *lacev1.WatchFrontierRequest,
	stream lacev1.LaceServiceWatchFrontierServerStream,
) error {
	w := &frontierWatch{
		blockService: s, stream: stream, isPacked: request.GetPacked(), interval: defaultFrontierInterval,
		sentSequences: map[block.MemberID]uint64{},
	}
	if request.GetInterval() != nil {
		w.interval = request.GetInterval().AsDuration()
		if w.interval < 0 || w.interval > lacev1.MaxWait {
			return newInvalidArgument("interval is %v, expected 0 to %v", w.interval, lacev1.MaxWait)
		}
	}
	var delta block.Frontier
	var version blockstore.Version
	poll := time.NewTicker(maxStaleSilence)
	defer poll.Stop()
	for {
		changed, staleness := s.Store.Changed(), s.checkCurrent()
		delta, version = s.view.AppendChangedHeads(delta[:0], version)
		now := time.Now()
		isDue, err := w.isDue(staleness)
		if err != nil && len(delta) == 0 {
			return err
		}
		if len(delta) > 0 || isDue {
			if now, err = w.sendDelta(ctx, delta, now); err != nil {
				return err
			}
		}
		select {
		case <-changed:
		case <-poll.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		if remaining := w.interval - time.Since(now); remaining > 0 && !ctxtime.Sleep(ctx, remaining) {
			return ctx.Err()
		}
	}
}

// sendDelta sends the changed heads once they have a second holder, and returns the start of the next interval.
// A node can be ahead of both siblings with one creator, such as a flooder. So that this delays no other creator, the
// watch meanwhile sends the heads that a sibling shares.
func (w *frontierWatch) sendDelta(ctx context.Context, delta block.Frontier, observedAt time.Time) (time.Time, error) {
	delta, isTruncated := limitHeads(delta)
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	result := make(chan error, 1)
	go func() {
		result <- w.awaitSecondHolder(waiting, delta...)
		stopWaiting()
	}()
	overtaken := map[block.MemberID]bool{}
	// The first response holds every head.
	for !w.sentAt.IsZero() && ctxtime.Sleep(waiting, max(w.interval, sharedHeadsDelay)) {
		now := time.Now()
		heads := slices.DeleteFunc(w.Replica.ListSharedHeads(waiting), func(head block.ID) bool {
			return head.Sequence <= w.sentSequences[head.Creator]
		})
		if len(heads) == 0 || w.awaitSecondHolder(waiting, heads...) != nil {
			continue
		}
		if err := w.sendHeads(heads, false, now); err != nil {
			return now, err
		}
		for _, head := range heads {
			overtaken[head.Creator] = true
		}
	}
	if err := <-result; err != nil {
		return observedAt, err
	}
	if len(overtaken) == 0 {
		return observedAt, w.sendHeads(delta, isTruncated, observedAt)
	}
	// A creator that was sent beyond delta has changed since, so the next delta has all its heads.
	delta = slices.DeleteFunc(delta, func(head block.ID) bool {
		return overtaken[head.Creator] && head.Sequence <= w.sentSequences[head.Creator]
	})
	if len(delta) == 0 {
		return w.sentAt, nil
	}
	if !ctxtime.Sleep(ctx, w.interval-time.Since(w.sentAt)) {
		return observedAt, ctx.Err()
	}
	now := time.Now()
	return now, w.sendHeads(delta, isTruncated, now)
}

func (w *frontierWatch) sendHeads(heads block.Frontier, isTruncated bool, observedAt time.Time) error {
	for _, head := range heads {
		w.sentSequences[head.Creator] = max(w.sentSequences[head.Creator], head.Sequence)
	}
	if w.isPacked {
		w.response.PackedHeads = heads.AppendEncoding(w.response.PackedHeads[:0])
	} else {
		w.response.Heads = formatAll(heads)
	}
	w.response.Truncated, w.response.ObservedAt, w.sentAt = isTruncated, timestamppb.New(observedAt), time.Now()
	return w.stream.Send(&w.response)
}
