package apiserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// publicationTimeout exceeds an election, after which the new leader publishes.
const publicationTimeout = 2 * time.Second

// recordPager selects own blocks by their private metadata.
type recordPager struct {
	backend    *backend
	filter     sequencer.RecordFilter
	hasPeriod  bool
	references *block.ID
	cursor     block.Frontier
}

func (s *blockService) newRecordPager(
	ctx context.Context,
	request *lacev1.Filter,
	filter feed.Filter,
	cursor block.Frontier,
) (pager, error) {
	if err := s.authorize(ctx, auth.ReadContent); err != nil {
		return nil, err
	}
	if _, err := selectKinds(ctx, "filter.kind", request.GetKind()); err != nil {
		return nil, err
	}
	isOtherMember := func(text string) bool {
		return !slices.Contains(s.Replica.Roster().FindMemberIDs(text), s.Self.Member)
	}
	if slices.ContainsFunc(request.GetCreators(), isOtherMember) {
		return nil, newInvalidArgument(
			"kind and time are private to each creator, so filter.creators may name only %s",
			s.Self.Member,
		)
	}
	p := &recordPager{
		backend:    s.backend,
		hasPeriod:  selectsPeriod(request),
		references: filter.References,
		cursor:     cursor.HeadsOf(s.Self.Member),
		filter: sequencer.RecordFilter{
			FirstSequence: max(filter.FirstSequence, 1), LastSequence: filter.LastSequence, Kind: request.GetKind(),
			AllowedKinds: getKinds(ctx),
		},
	}
	for _, head := range p.cursor {
		p.filter.FirstSequence = max(p.filter.FirstSequence, head.Sequence+1)
	}
	if from := request.GetRecordedFrom(); from != nil {
		p.filter.RecordedFrom = from.AsTime()
	}
	if before := request.GetRecordedBefore(); before != nil {
		// The zero time would be no bound. Records have whole microseconds, and none is that old.
		if p.filter.RecordedBefore = before.AsTime(); p.filter.RecordedBefore.IsZero() {
			p.filter.RecordedBefore = time.Time{}.Add(time.Nanosecond)
		}
	}
	return p, s.logAccess(ctx, "list_metadata", fmt.Sprintf("from sequence %d", p.filter.FirstSequence))
}

func (p *recordPager) TakeCursorChange() feed.CursorChange {
	return feed.CursorChange{Cursor: feed.Cursor{Heads: p.cursor}, IsComplete: true}
}

func (p *recordPager) ReleaseBuffers() {}

// waitForPublication returns once the node exposes every acknowledged record of the selected period. A wrong clock
// can put the newest record into a period that looks complete without it.
func (p *recordPager) waitForPublication(ctx context.Context) error {
	if !p.hasPeriod {
		return nil
	}
	s, filter := p.backend, p.filter
	filter.FirstSequence = max(filter.FirstSequence, s.view.Head(s.Self.Member).Sequence+1)
	unpublished, err := s.listRecords(ctx, filter)
	if err != nil || len(unpublished.Records) == 0 && !unpublished.HasMore {
		return err
	}
	last := unpublished.LastSequence
	isExposed, err := s.waitUntil(ctx, time.Now().Add(publicationTimeout), newScope(s.Self.Member), func() (bool, error) {
		return s.view.Head(s.Self.Member).Sequence >= last, nil
	})
	switch {
	case err != nil || isExposed:
		return err
	case !s.Replica.IsBarred(s.Self.Member):
		return connect.Errorf(connect.CodeUnavailable, "own blocks up to sequence %d are not yet published", last)
	}
	filter.FirstSequence = max(filter.FirstSequence, s.view.Head(s.Self.Member).Sequence+1)
	if unpublished, err = s.listRecords(ctx, filter); err != nil || len(unpublished.Records) == 0 && !unpublished.HasMore {
		return err
	}
	subject := "may have acknowledged records"
	if len(unpublished.Records) > 0 {
		subject = fmt.Sprintf("has acknowledged records, from block %s on,", unpublished.Records[0].ID)
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"the period %s that a barred member cannot publish; set filter.last_sequence to %d to list the published ones",
		subject, s.view.Head(s.Self.Member).Sequence)
}

func (p *recordPager) fillPage(ctx context.Context, target *page) (hasMore bool, err error) {
	s, filter := p.backend, p.filter
	if err := s.authorize(ctx, auth.ReadContent); err != nil {
		return false, err
	}
	// The sequencer is ahead of the store by the blocks that are not yet published.
	if exposed := s.view.Head(s.Self.Member).Sequence; filter.LastSequence == 0 || filter.LastSequence > exposed {
		filter.LastSequence = exposed
	}
	if filter.FirstSequence > filter.LastSequence {
		return false, nil
	}
	filter.Limit = min(target.limit, max(target.capacityBytes/blockBytes, 1))
	records, err := s.listRecords(ctx, filter)
	if err != nil {
		return false, err
	}
	loader := feed.Loader{View: s.view}
	for i := range records.Records {
		record := &records.Records[i]
		if target.countFreeBlocks() == 0 {
			records.HasMore, records.NextSequence = true, record.ID.Sequence
			break
		}
		if err := p.addRecord(target, &loader, record); err != nil {
			return false, err
		}
	}
	passed := filter.LastSequence
	if records.HasMore {
		passed = records.NextSequence - 1
	}
	if passed >= filter.FirstSequence {
		hash, err := s.view.HashAt(s.Self.Member, passed)
		if err != nil {
			return false, err
		}
		p.cursor = block.Frontier{{Creator: s.Self.Member, Sequence: passed, Hash: hash}}
		p.filter.FirstSequence = passed + 1
	}
	return records.HasMore, nil
}

func (p *recordPager) addRecord(target *page, loader *feed.Loader, record *sequencer.Content) error {
	if !record.State.HasMetadata() {
		return nil
	}
	stored, err := loader.Load(record.ID)
	if err != nil {
		return err
	}
	if p.references != nil &&
		!slices.Contains(stored.Header.Pointers, block.Pointer{ID: *p.references, Kind: block.PointerReference}) {
		return nil
	}
	target.addBlock(stored, describeMetadata(record.Metadata))
	return nil
}
