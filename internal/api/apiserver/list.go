package apiserver

import (
	"cmp"
	"context"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/graph/feed"
)

// watchSource reads the blocks that one filter selects.
type watchSource interface {
	// fillPage adds blocks until target is full. hasMore is false if it reached the current end of the store.
	fillPage(ctx context.Context, target *page) (hasMore bool, err error)
	TakeCursorChange() feed.CursorChange
	// ReleaseBuffers frees what the source has read ahead.
	ReleaseBuffers()
}

// pager is a watchSource that also serves lists.
type pager interface {
	watchSource
	// waitForPublication returns once the node exposes the acknowledged blocks that a list must include.
	waitForPublication(ctx context.Context) error
}

type headerPager struct {
	*feed.Reader
	repeatedCreators []block.MemberID
}

func (p headerPager) TakeCursorChange() feed.CursorChange {
	change := p.Reader.TakeCursorChange()
	change.RepeatedCreators = p.repeatedCreators
	return change
}

func (headerPager) waitForPublication(context.Context) error { return nil }

// fillPage reads only as many blocks at a time as are sure to fit, because a reader takes none back.
func (p headerPager) fillPage(ctx context.Context, target *page) (bool, error) {
	target.names.repeated = p.repeatedCreators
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
	response, err := s.listBlocks(ctx, request)
	if err == nil {
		return response, nil
	}
	if request.Cursor, err = s.dropLostSummaries(ctx, request.GetCursor(), err); err != nil {
		return nil, err
	}
	return s.listBlocks(ctx, request)
}

func (s *blockService) listBlocks(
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
	creators, err := s.parseCreators(request.GetFilter())
	if err != nil {
		return nil, err
	}
	staleness := s.awaitSiblingFrontier(ctx, s.getFilterScope(request.GetFilter(), creators))
	if creators.addMembers(s.Replica.Roster()) { // The barrier has brought an admission, but not that member's blocks.
		staleness = s.awaitSiblingFrontier(ctx, s.getFilterScope(request.GetFilter(), creators))
	}
	if info, _ := connect.CallInfoForServerContext(ctx); staleness != nil &&
		info.RequestHeader().Get(lacev1.AcceptStaleMarksHeader) != "true" {
		if err := s.awaitCurrentMarks(ctx); err != nil {
			return nil, err
		}
	}
	response, confirmedCount, err := s.readPage(ctx, request, creators, cursor, limit, staleness)
	if confirmedCount > 0 {
		admission.GetCall(ctx).ReleaseResponses()
		response, _, err = s.readPage(ctx, request, creators, cursor, confirmedCount, staleness)
	}
	return response, err
}

// readPage returns a page that does not end the list unless staleness is nil. If only its first blocks have a second
// holder, it returns their count with the error.
func (s *blockService) readPage(
	ctx context.Context,
	request *lacev1.ListBlocksRequest,
	creators *memberFilter,
	cursor feed.Cursor,
	limit int,
	staleness error,
) (_ *lacev1.ListBlocksResponse, confirmedCount int, _ error) {
	source, err := s.newPager(ctx, request.GetFilter(), creators, cursor)
	if err != nil {
		return nil, 0, err
	}
	if err := source.waitForPublication(ctx); err != nil {
		return nil, 0, err
	}
	response := &lacev1.ListBlocksResponse{}
	var next *page
	var shown []block.ID
	fill := func(capacityBytes int) (_ int, err error) {
		next = s.newPage(limit, capacityBytes-len(request.GetCursor()), request.GetIncludeAttestations())
		if response.HasMore, err = source.fillPage(ctx, next); err != nil {
			return 0, err
		}
		if staleness != nil && !response.GetHasMore() {
			if len(next.blocks) == 0 {
				return 0, staleness
			}
			response.HasMore = true
		}
		end := source.TakeCursorChange().Cursor // The first change is complete.
		response.Cursor, shown = end.Encode(), next.listShown(end)
		response.Blocks, response.Attestations, err = s.describePage(ctx, next, response)
		return next.usedBytes + len(response.GetCursor()), err
	}
	err = admission.GetCall(ctx).FillPage(ctx, selectSource(request.GetFilter()), limit*blockBytes, fill)
	if err != nil {
		return nil, 0, err
	}
	if creators.addMembers(s.Replica.Roster()) {
		return nil, 0, errFilterOutdated
	}
	if err := s.awaitSecondHolder(ctx, shown...); err != nil {
		return nil, s.countConfirmedBlocks(next), err
	}
	return response, 0, nil
}

func (s *blockService) parseCreators(filter *lacev1.Filter) (*memberFilter, error) {
	return s.newMemberFilter("filter.creators", filter.GetCreators())
}

// getFilterScope returns the creators whose blocks filter can select.
func (s *blockService) getFilterScope(filter *lacev1.Filter, creators *memberFilter) scope {
	if selectsRecords(filter) {
		return newScope(s.Self.Member)
	}
	return newScope(creators.members...)
}

func selectSource(filter *lacev1.Filter) admission.Source {
	if selectsRecords(filter) || filter.GetReferences() != "" {
		return admission.Index
	}
	return admission.Log
}

func selectsRecords(filter *lacev1.Filter) bool {
	return filter.GetOwnRecords() || filter.GetKind() != "" || selectsPeriod(filter)
}

func selectsPeriod(filter *lacev1.Filter) bool {
	return filter.GetRecordedFrom() != nil || filter.GetRecordedBefore() != nil
}

func parsePageSize(limit uint32) (int, error) {
	return cmp.Or(int(limit), lacev1.DefaultPageSize), lacev1.CheckLimit("limit", int(limit), lacev1.MaxPageSize)
}

func (s *blockService) newPager(
	ctx context.Context,
	request *lacev1.Filter,
	creators *memberFilter,
	cursor feed.Cursor,
) (pager, error) {
	filter := feed.Filter{
		Creators:      creators.members,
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
	if count := len(creators.texts); count != 1 && (filter.FirstSequence != 0 || filter.LastSequence != 0) {
		return nil, newInvalidArgument("a sequence interval needs exactly one of filter.creators, not %d", count)
	}
	return headerPager{feed.NewReader(s.view, s.references, cursor, filter), cursor.RepeatedCreators}, nil
}
