package apiserver

import (
	"cmp"
	"context"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/graph/feed"
)

const (
	// cursorWait is how long a node waits for the heads of a cursor that a sibling issued.
	cursorWait = time.Second
)

// pager reads the blocks that one filter selects.
type pager interface {
	// fillPage adds blocks until target is full. hasMore is false if it reached the current end of the store.
	fillPage(ctx context.Context, target *page) (hasMore bool, err error)
	Cursor() feed.Cursor
	// ReleaseBuffers frees what the pager has read ahead.
	ReleaseBuffers()
}

type headerPager struct{ *feed.Reader }

// fillPage reads only as many blocks at a time as are sure to fit, because a reader takes none back.
func (p headerPager) fillPage(ctx context.Context, target *page) (bool, error) {
	for limit := target.countFreeBlocks(); limit > 0; limit = target.countFreeBlocks() {
		blocks, hasMore, err := p.Read(ctx, limit)
		for _, stored := range blocks {
			target.addBlock(stored, nil)
		}
		if err != nil || !hasMore || len(blocks) < limit {
			return hasMore, err
		}
	}
	return true, nil
}

func (s *blockService) ListBlocks(
	ctx context.Context,
	request *lacev1.ListBlocksRequest,
) (*lacev1.ListBlocksResponse, error) {
	limit, err := parsePageSize(request.GetLimit())
	if err != nil {
		return nil, err
	}
	cursor, err := s.waitForCursor(ctx, request.GetCursor())
	if err != nil {
		return nil, err
	}
	source, err := s.newPager(ctx, request.GetFilter(), cursor)
	if err != nil {
		return nil, err
	}
	response := &lacev1.ListBlocksResponse{}
	fill := func(capacityBytes int) (_ int, err error) {
		next := s.newPage(limit, capacityBytes-len(request.GetCursor()), request.GetIncludeAttestations())
		staleness := s.checkCurrent()
		if response.HasMore, err = source.fillPage(ctx, next); err != nil {
			return 0, err
		}
		if staleness != nil && !response.GetHasMore() {
			if len(next.blocks) == 0 {
				return 0, staleness
			}
			response.HasMore = true
		}
		response.Cursor = source.Cursor().Encode()
		response.Blocks, response.Attestations, err = s.describePage(ctx, next, response)
		return next.usedBytes + len(response.GetCursor()), err
	}
	return response, admission.GetCall(ctx).FillPage(ctx, selectSource(request.GetFilter()), limit*blockBytes, fill)
}

func selectSource(filter *lacev1.Filter) admission.Source {
	if selectsRecords(filter) || filter.GetReferences() != "" {
		return admission.Index
	}
	return admission.Log
}

func selectsRecords(filter *lacev1.Filter) bool {
	return filter.GetOwnRecords() || filter.GetKind() != "" || filter.GetRecordedFrom() != nil ||
		filter.GetRecordedBefore() != nil
}

func parsePageSize(limit uint32) (int, error) {
	return cmp.Or(int(limit), lacev1.DefaultPageSize), lacev1.CheckLimit("limit", int(limit), lacev1.MaxPageSize)
}

// waitForCursor parses a cursor, or the union of several, and waits until the node exposes its heads.
func (s *backend) waitForCursor(ctx context.Context, text string) (union feed.Cursor, err error) {
	parts := strings.SplitN(text, lacev1.CursorSeparator, lacev1.MaxJoinedCursors)
	for _, part := range parts {
		cursor, err := s.waitForSingleCursor(ctx, part)
		if err != nil || len(parts) == 1 {
			return cursor, err
		}
		if union, err = feed.JoinCursors(s.view, union, cursor); err != nil {
			return union, err
		}
	}
	return union, nil
}

func (s *backend) waitForSingleCursor(ctx context.Context, text string) (feed.Cursor, error) {
	cursor, err := feed.DecodeCursor(text)
	if err != nil {
		return cursor, err
	}
	members := s.Replica.Roster()
	missing := cursor.Heads
	isHeld, err := s.waitUntil(ctx, time.Now().Add(cursorWait), func() (bool, error) {
		for ; len(missing) > 0; missing = missing[1:] {
			if isHeld, err := s.view.Contains(missing[0]); !isHeld {
				return false, err
			}
		}
		return true, nil
	})
	if err != nil || isHeld {
		return cursor, err
	}
	if s.isLostOwnBlock(missing[0]) {
		return cursor, connect.Errorf(
			connect.CodeFailedPrecondition,
			"cursor names block %s, which this organization has lost in a restore; start from an earlier cursor",
			missing[0],
		)
	}
	if _, found := members.Member(missing[0].Creator); !found {
		return cursor, connect.Errorf(
			connect.CodeUnavailable,
			"cursor names block %s of an unknown member; it may belong to another network",
			missing[0],
		)
	}
	return cursor, connect.Errorf(connect.CodeUnavailable, "node does not yet expose block %s of the cursor", missing[0])
}

// isLostOwnBlock reports whether a block that a current node lacks can never arrive. Another member's block can, from
// its peers. An own block was committed before any node exposed it, so the own chain would have it by now.
func (s *backend) isLostOwnBlock(id block.ID) bool {
	if id.Creator != s.Self.Member {
		return false
	}
	own := s.Sequencer.Status()
	if id.Sequence > own.Head.Sequence {
		return own.WaitingFor == ""
	}
	hash, err := s.view.HashAt(id.Creator, id.Sequence)
	return err == nil && hash != id.Hash
}

func (s *blockService) newPager(ctx context.Context, request *lacev1.Filter, cursor feed.Cursor) (pager, error) {
	creators, err := s.resolveMembers("filter.creators", request.GetCreators())
	if err != nil {
		return nil, err
	}
	filter := feed.Filter{
		Creators:      creators,
		FirstSequence: request.GetFirstSequence(),
		LastSequence:  request.GetLastSequence(),
	}
	if filter.LastSequence != 0 && filter.LastSequence < filter.FirstSequence {
		return nil, newInvalidArgument(
			"filter.last_sequence %d is below filter.first_sequence %d",
			filter.LastSequence,
			filter.FirstSequence,
		)
	}
	if request.GetReferences() != "" {
		target, err := parseID("filter.references", request.GetReferences())
		if err != nil {
			return nil, err
		}
		filter.References = &target
	}
	if selectsRecords(request) {
		return s.newRecordPager(ctx, request, filter, cursor.Heads)
	}
	if len(creators) != 1 && (filter.FirstSequence != 0 || filter.LastSequence != 0) {
		return nil, newInvalidArgument("a sequence interval needs exactly one of filter.creators, not %d", len(creators))
	}
	return headerPager{feed.NewReader(s.view, s.references, cursor, filter)}, nil
}
