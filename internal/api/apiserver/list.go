package apiserver

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/graph/feed"
)

const (
	// cursorWait is how long a node waits for the heads of a cursor that a sibling issued.
	cursorWait = time.Second
)

// page is a run of blocks in causal order.
type page struct {
	blocks []feed.Block
	// metadata is empty, or has one element per block.
	metadata []*lacev1.Metadata
	hasMore  bool
}

// pager reads the blocks that one filter selects.
type pager interface {
	readPage(ctx context.Context, limit int) (page, error)
	Cursor() feed.Cursor
	// ReleaseBuffers frees what the pager has read ahead.
	ReleaseBuffers()
}

type headerPager struct{ *feed.Reader }

func (p headerPager) readPage(ctx context.Context, limit int) (page, error) {
	blocks, hasMore, err := p.Read(ctx, limit)
	return page{blocks: blocks, hasMore: hasMore}, err
}

func (s *service) ListBlocks(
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
	return buildReserved(ctx, s.selectSlots(request.GetFilter()), nil, func() (*lacev1.ListBlocksResponse, int64, error) {
		source, err := s.newPager(ctx, request.GetFilter(), cursor)
		if err != nil {
			return nil, 0, err
		}
		size := selectPageSize(ctx, limit)
		next, err := source.readPage(ctx, size.limit)
		if err != nil {
			return nil, 0, err
		}
		response := &lacev1.ListBlocksResponse{Cursor: s.cursors.Encode(source.Cursor()), HasMore: next.hasMore}
		response.Blocks, response.Attestations, err = s.describePage(next, request.GetIncludeAttestations())
		return response, size.estimateBytes(response, len(next.blocks)), err
	})
}

func (s *service) selectSlots(filter *lacev1.Filter) *semaphore.Weighted {
	if selectsRecords(filter) || filter.GetReferences() != "" {
		return s.limits.querySlots
	}
	return s.limits.logSlots
}

func selectsRecords(filter *lacev1.Filter) bool {
	return filter.GetOwnRecords() || filter.GetKind() != "" || filter.GetRecordedFrom() != nil ||
		filter.GetRecordedBefore() != nil
}

func (s *service) describePage(
	p page,
	includeAttestations bool,
) (blocks []*lacev1.Block, attestations []*lacev1.Attestation, err error) {
	blocks = s.getStanding().describeBlocks(p.blocks)
	for i, metadata := range p.metadata {
		blocks[i].Metadata = metadata
	}
	if includeAttestations {
		attestations, err = s.describeAttestations(p.blocks)
	}
	return blocks, attestations, err
}

func parsePageSize(limit uint32) (int, error) {
	return cmp.Or(int(limit), lacev1.DefaultPageSize), lacev1.CheckLimit("limit", int(limit), lacev1.MaxPageSize)
}

// waitForCursor parses a cursor and waits until the node exposes its heads.
func (s *service) waitForCursor(ctx context.Context, text string) (feed.Cursor, error) {
	cursor, err := s.cursors.Decode(text)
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
	if _, found := members.Member(missing[0].Creator); !found {
		return cursor, connect.Errorf(
			connect.CodeUnavailable,
			"cursor names block %s of an unknown member; it may belong to another network",
			missing[0],
		)
	}
	return cursor, connect.Errorf(connect.CodeUnavailable, "node does not yet expose block %s of the cursor", missing[0])
}

func (s *service) newPager(ctx context.Context, request *lacev1.Filter, cursor feed.Cursor) (pager, error) {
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
