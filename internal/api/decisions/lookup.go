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

// runLookups adds the answers that it finds to the rows. The lookups that start at one position share one query.
func (f *finder) runLookups(ctx context.Context, lookups []lookup) error {
	queries, rows := map[refindex.Position][]refindex.Key{}, map[refindex.Key]*row{}
	lookupsByStart := map[refindex.Position][]lookup{}
	for _, l := range lookups {
		for _, key := range l.keys {
			rows[key] = l.row
		}
		if len(l.keys) > 0 {
			start := f.findStart(l.row.proposal)
			queries[start], lookupsByStart[start] = append(queries[start], l.keys...), append(lookupsByStart[start], l)
		}
	}
	var sources []block.ID
	for start, keys := range queries {
		page, err := f.index.FindTags(ctx, keys, start)
		// An honest member has at most one block for all of its keys.
		if err == nil && (page.HasMore || len(page.Sources) > len(keys)) {
			page.Sources, err = nil, f.runCachedLookups(ctx, lookupsByStart[start])
		}
		if err != nil {
			return err
		}
		sources = append(sources, page.Sources...)
	}
	slices.SortFunc(sources, block.ID.Compare)
	for _, source := range sources {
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
	return ctx.Err()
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
