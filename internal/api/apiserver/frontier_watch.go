package apiserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/quorum"
)

const (
	defaultFrontierInterval = 20 * time.Millisecond
	// maxSiblingLag bounds a returning caller's wait for the second holder of its first response.
	maxSiblingLag = 15 * time.Second
)

// frontierWatch is the state of one WatchFrontier call. After its first response it follows the frontier that the node
// shares with its siblings, so no block waits for the second holder of another.
type frontierWatch struct {
	*blockService
	stream   lacev1.LaceServiceWatchFrontierServerStream
	isPacked bool
	interval time.Duration
	heartbeat
	response lacev1.WatchFrontierResponse
	shared   quorum.SharedChanges
	// firstSequences has the heads of the first response that the shared frontier has not passed.
	firstSequences map[block.MemberID]uint64
	forks          forkHeads
}

// forkHeads has the changed heads of forked creators, which the shared frontier omits.
type forkHeads struct {
	// unsent were durable at version, and have waited for a second holder since readAt. unconfirmed still do.
	unsent, unconfirmed block.Frontier
	isTruncated         bool
	version             blockstore.Version
	readAt              time.Time
	// isRereadDue is set once they are sent, since their creators may have changed meanwhile.
	isRereadDue bool
}

func (s *blockService) WatchFrontier(
	ctx context.Context,
	request *lacev1.WatchFrontierRequest,
	stream lacev1.LaceServiceWatchFrontierServerStream,
) error {
	w := &frontierWatch{blockService: s, stream: stream, isPacked: request.GetPacked(), interval: defaultFrontierInterval}
	if request.GetInterval() != nil {
		w.interval = request.GetInterval().AsDuration()
		if w.interval < 0 || w.interval > lacev1.MaxWait {
			return newInvalidArgument("interval is %v, expected 0 to %v", w.interval, lacev1.MaxWait)
		}
	}
	if err := w.sendAllHeads(ctx); err != nil {
		return err
	}
	poll := time.NewTicker(maxStaleSilence / 2)
	defer poll.Stop()
	for {
		if remaining := w.interval - time.Since(w.sentAt); remaining > 0 && !ctxtime.Sleep(ctx, remaining) {
			return ctx.Err()
		}
		if err := w.sendChanges(ctx); err != nil {
			return err
		}
		if w.forks.isRereadDue {
			continue
		}
		select {
		case <-w.shared.Changed:
		case <-poll.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendAllHeads sends the node's own frontier, which the barrier of the request has made complete.
func (w *frontierWatch) sendAllHeads(ctx context.Context) error {
	var heads block.Frontier
	heads, w.forks.version = w.view.AppendChangedHeads(nil, 0)
	observedAt := time.Now()
	heads, isTruncated := limitHeads(heads)
	for err := w.awaitSecondHolder(ctx, heads...); err != nil; err = w.awaitSecondHolder(ctx, heads...) {
		// A node with a constant lead over its siblings would never serve a caller that has no other.
		if !isReturningCaller(ctx) || w.Replica.CheckSharing() != nil || time.Since(observedAt) > maxSiblingLag ||
			!ctxtime.Sleep(ctx, statePollInterval) {
			return err
		}
	}
	w.firstSequences = make(map[block.MemberID]uint64, len(heads))
	for _, head := range heads {
		w.firstSequences[head.Creator] = head.Sequence
	}
	return w.sendHeads(heads, isTruncated, observedAt)
}

// sendChanges sends the heads that have gained a second holder, or a heartbeat if that is due.
func (w *frontierWatch) sendChanges(ctx context.Context) error {
	staleness := w.checkCurrent()
	w.shared = w.Replica.GetSharedChanges(w.shared)
	observedAt := time.Now()
	heads := slices.DeleteFunc(w.shared.Heads, w.isInFirstResponse)
	forks, isTruncated, forkErr := w.takeConfirmedForks()
	if len(forks) > 0 {
		// A creator that has forked just now can be among the shared heads too.
		heads = slices.DeleteFunc(heads, func(head block.ID) bool { return len(forks.HeadsOf(head.Creator)) > 0 })
		heads = append(heads, forks...)
	}
	if len(heads) == 0 {
		if err := cmp.Or(forkErr, w.Replica.CheckSharing()); err != nil {
			return connect.NewError(connect.CodeUnavailable, err.Error())
		}
		if isDue, err := w.isDue(staleness); !isDue {
			return err
		}
	}
	if err := w.awaitBarHolder(ctx, heads); err != nil {
		return err
	}
	slices.SortFunc(heads, block.ID.Compare)
	return w.sendHeads(heads, isTruncated, observedAt)
}

func (w *frontierWatch) isInFirstResponse(head block.ID) bool {
	if len(w.firstSequences) == 0 {
		return false
	}
	if head.Sequence <= w.firstSequences[head.Creator] {
		return true
	}
	delete(w.firstSequences, head.Creator)
	return false
}

// takeConfirmedForks returns all heads of the forked creators that have changed, once they have a second holder.
func (w *frontierWatch) takeConfirmedForks() (heads block.Frontier, isTruncated bool, _ error) {
	forks := &w.forks
	forks.isRereadDue = false
	if len(forks.unsent) == 0 && len(w.view.ListForked()) > 0 {
		heads, forks.version = w.view.AppendChangedHeads(nil, forks.version)
		forked := w.view.ListForked()
		heads = slices.DeleteFunc(heads, func(head block.ID) bool { return !slices.Contains(forked, head.Creator) })
		forks.unsent, forks.isTruncated = limitHeads(heads)
		forks.unconfirmed, forks.readAt = forks.unsent, time.Now()
	}
	if len(forks.unsent) == 0 {
		return nil, false, nil
	}
	if forks.unconfirmed = w.Replica.SelectUnconfirmed(forks.unconfirmed); len(forks.unconfirmed) == 0 {
		heads, forks.unsent, forks.isRereadDue = forks.unsent, nil, true
		return heads, forks.isTruncated, nil
	}
	if time.Since(forks.readAt) > quorum.MaxStaleness {
		return nil, false, quorum.ErrNoSecondHolder
	}
	return nil, false, nil
}

func (w *frontierWatch) sendHeads(heads block.Frontier, isTruncated bool, observedAt time.Time) error {
	if w.isPacked {
		w.response.PackedHeads = heads.AppendEncoding(w.response.PackedHeads[:0])
	} else {
		w.response.Heads = formatAll(heads)
	}
	w.response.Truncated, w.response.ObservedAt, w.sentAt = isTruncated, timestamppb.New(observedAt), time.Now()
	return w.stream.Send(&w.response)
}
