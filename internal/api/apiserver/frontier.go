package apiserver

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/feed"
)

const (
	defaultFrontierInterval = 20 * time.Millisecond
	// maxFrontierHeads keeps a response below the 4 MiB that clients accept. Only forks can exceed it.
	maxFrontierHeads = 1 << 15
)

// limitHeads drops the lower fork branches of a frontier that exceeds maxFrontierHeads.
func limitHeads(heads block.Frontier) (_ block.Frontier, isTruncated bool) {
	if len(heads) <= maxFrontierHeads {
		return heads, false
	}
	highest := map[block.MemberID]block.ID{}
	for _, head := range heads {
		if head.Compare(highest[head.Creator]) > 0 {
			highest[head.Creator] = head
		}
	}
	return block.NewFrontier(slices.Collect(maps.Values(highest))), true
}

func (s *blockService) GetFrontier(
	ctx context.Context,
	_ *lacev1.GetFrontierRequest,
) (*lacev1.GetFrontierResponse, error) {
	frontier, cursor, err := feed.GetEndCursor(s.view)
	if err != nil {
		return nil, err
	}
	heads, isTruncated := limitHeads(frontier)
	response := &lacev1.GetFrontierResponse{Heads: formatAll(heads), Truncated: isTruncated, Cursor: cursor.Encode()}
	return response, s.awaitSecondHolder(ctx, frontier...)
}

func (s *blockService) WatchFrontier(
	ctx context.Context,
	request *lacev1.WatchFrontierRequest,
	stream lacev1.LaceServiceWatchFrontierServerStream,
) error {
	interval := defaultFrontierInterval
	if request.GetInterval() != nil {
		interval = request.GetInterval().AsDuration()
		if interval < 0 || interval > lacev1.MaxWait {
			return newInvalidArgument("interval is %v, expected 0 to %v", interval, lacev1.MaxWait)
		}
	}
	var delta block.Frontier
	var version blockstore.Version
	var response lacev1.WatchFrontierResponse
	var beat heartbeat
	poll := time.NewTicker(maxStaleSilence)
	defer poll.Stop()
	for {
		changed, staleness := s.Store.Changed(), s.checkCurrent()
		delta, version = s.view.AppendChangedHeads(delta[:0], version)
		now := time.Now()
		isDue, err := beat.isDue(staleness)
		if err != nil && len(delta) == 0 {
			return err
		}
		if len(delta) > 0 || isDue {
			delta, response.Truncated = limitHeads(delta)
			if err := s.awaitSecondHolder(ctx, delta...); err != nil {
				return err
			}
			beat.sentAt = time.Now()
			if request.GetPacked() {
				response.PackedHeads = delta.AppendEncoding(response.PackedHeads[:0])
			} else {
				response.Heads = formatAll(delta)
			}
			response.ObservedAt = timestamppb.New(now)
			if err := stream.Send(&response); err != nil {
				return err
			}
		}
		select {
		case <-changed:
		case <-poll.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		if remaining := interval - time.Since(now); remaining > 0 {
			if !ctxtime.Sleep(ctx, remaining) {
				return ctx.Err()
			}
		}
	}
}
