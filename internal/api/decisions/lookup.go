package decisions

import (
	"context"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

// lookup is a search of the index for the answers of some members to the decision of row.
type lookup struct {
	row  *row
	keys []refindex.Key
}

func newLookup(searched *row, members ...block.MemberID) lookup {
	result := lookup{row: searched}
	for _, member := range members {
		result.keys = appendTagKeys(result.keys, searched.proposal, member)
	}
	return result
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
	for _, l := range lookups {
		for _, key := range l.keys {
			rows[key] = l.row
		}
		if len(l.keys) > 0 {
			start := f.findStart(l.row.proposal)
			queries[start] = append(queries[start], l.keys...)
		}
	}
	var sources []block.ID
	for start, keys := range queries {
		found, _, err := f.index.FindTags(ctx, keys, start)
		if err != nil {
			return err
		}
		sources = append(sources, found...)
	}
	slices.SortFunc(sources, block.ID.Compare)
	loader := sourceLoader{Loader: feed.Loader{View: f.view}}
	for _, source := range sources {
		stored, err := loader.load(source)
		for i := 0; err == nil && i < len(stored.Header.Tags); i++ {
			if answered := rows[refindex.GetTagKey(source.Creator, &stored.Header.Tags[i])]; answered != nil {
				answered.answers, err = f.addSource(answered.proposal, answered.answers, source, &loader)
			}
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
