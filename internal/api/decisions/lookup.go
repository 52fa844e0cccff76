package decisions

import (
	"cmp"
	"context"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

// lookup is a search of the index for the answers of some members to the decision of row.
type lookup struct {
	row     *row
	members []block.MemberID
	keys    []refindex.Key
}

func newLookup(searched *row, members ...block.MemberID) lookup {
	return lookup{row: searched, members: members, keys: listTagKeys(searched.proposal, members)}
}

func (l lookup) listTagBits() []uint64 {
	tags := make([]uint64, len(l.keys))
	for i := range l.keys {
		tags[i], _ = l.keys[i].GetTagBits()
	}
	return tags
}

// findArchivedStarts joins the requests for the archived proposals among lookups, as in a rebuild.
func (f *finder) findArchivedStarts(lookups []lookup) (map[refindex.Search]refindex.Position, error) {
	var searches []refindex.Search
	for _, l := range lookups {
		for i := 0; len(lookups) > 1 && i < len(l.keys) && f.isArchived(l); i++ {
			searches = append(searches, refindex.Search{Origin: l.row.proposal.ID, Creator: l.keys[i].GetMember()})
		}
	}
	return f.index.FindArchivedStarts(slices.Compact(searches))
}

func (f *finder) isArchived(l lookup) bool {
	return len(l.keys) > 0 && f.view.IsBelowFloor(l.row.proposal.ID.Creator, l.row.proposal.ID.Sequence)
}

// The archived tiles of prefetchedSourceCount verdicts fit the cache. A load meets any error of their reads again.
const prefetchedSourceCount = 256

// query is the parts of lookups that start at one position.
type query struct {
	lookups []lookup
	keys    []refindex.Key
}

// runLookups adds the answers that it finds to the rows.
func (f *finder) runLookups(ctx context.Context, lookups []lookup) error {
	archivedStarts, err := f.findArchivedStarts(lookups)
	if err != nil {
		return err
	}
	queries, rows := map[refindex.Position]*query{}, map[refindex.Key]*row{}
	for _, l := range lookups {
		var current *query
		for i, key := range l.keys {
			previous := current
			if i == 0 || key.GetMember() != l.keys[i-1].GetMember() {
				start, isFound := archivedStarts[refindex.Search{Origin: l.row.proposal.ID, Creator: key.GetMember()}]
				if !isFound {
					start = f.findStart(l.row.proposal, key.GetMember(), refindex.Position{})
				}
				if queries[start] == nil {
					queries[start] = &query{}
				}
				current = queries[start]
			}
			if rows[key], current.keys = l.row, append(current.keys, key); current != previous {
				current.lookups = append(current.lookups, l)
			}
		}
	}
	for start, next := range queries {
		if err := f.runQuery(ctx, next, start, rows); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (f *finder) runQuery(
	ctx context.Context,
	q *query,
	start refindex.Position,
	rows map[refindex.Key]*row,
) (err error) {
	// An honest member has at most one block for all of its keys.
	remainingCount := len(q.keys)
	for page := (refindex.TagPage{End: start, HasMore: true}); page.HasMore && len(q.keys) > 0; {
		if page, err = f.findTags(ctx, q.keys, page.End); err != nil {
			return err
		}
		if remainingCount -= len(page.Sources); remainingCount < 0 {
			return f.runCachedLookups(ctx, q.lookups)
		}
		for index, source := range page.Sources {
			if index%prefetchedSourceCount == 0 {
				_ = f.view.PrefetchHashes(page.Sources[index:min(index+prefetchedSourceCount, len(page.Sources))])
			}
			stored, err := f.loader.load(source)
			for i := 0; err == nil && i < len(stored.Header.Tags); i++ {
				if answered := rows[refindex.GetTagKey(source.Creator, &stored.Header.Tags[i])]; answered != nil {
					answered.answers, err = f.addSource(answered.proposal, answered.answers, source)
				}
			}
			if err := cmp.Or(ctx.Err(), err); err != nil {
				return err
			}
		}
		q.keys = slices.DeleteFunc(q.keys, func(key refindex.Key) bool {
			return page.HasMore && rows[key].hasLastAnswer(key.GetMember()) && !f.view.HasForks(key.GetMember())
		})
	}
	return nil
}

// runCachedLookups serves lookups among which a member has repeated a tag. It takes a query for each, but stops at a
// member's verdict, and reads no match a second time.
func (f *finder) runCachedLookups(ctx context.Context, lookups []lookup) error {
	for _, l := range lookups {
		found, err := f.find(ctx, l.row.proposal, l.members)
		if err != nil {
			return err
		}
		answers := slices.Concat(l.row.answers, found)
		slices.SortStableFunc(answers, func(a, b foundAnswer) int { return a.Block.Compare(b.Block) })
		l.row.answers = slices.CompactFunc(answers, func(a, b foundAnswer) bool { return a.Block == b.Block })
	}
	return nil
}
