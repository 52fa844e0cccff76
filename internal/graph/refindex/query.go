package refindex

import (
	"cmp"
	"context"

	"github.com/salvora/blocklace/block"
)

// Match is a block that has the key of a query.
type Match struct {
	// Source lacks its hash if it is on a main branch. CompleteSource adds it.
	Source block.ID
	// Ordinal numbers the entries of one generation of an index in causal order.
	Ordinal uint64
}

// Page is the result of Find.
type Page struct {
	Matches []Match
	// NextOrdinal continues the query. HasMore is false if the page reaches the end of the log.
	NextOrdinal uint64
	HasMore     bool
	// Generation changes when the index is rebuilt or opened, which invalidates all ordinals. The files may have been
	// rolled back or copied, and their log may since have received the same blocks in another order.
	Generation uint64
	// IsArchived means that the page can repeat matches of earlier pages, and the next one those of this one.
	IsArchived bool
}

// Find returns, in causal order, up to limit blocks that have key and an ordinal of at least firstOrdinal. Its time and
// memory follow limit, not the number of blocks with that key.
func (x *Index) Find(ctx context.Context, key Key, firstOrdinal uint64, limit int) (page Page, err error) {
	isArchived, generation := false, uint64(0)
	for page = (Page{NextOrdinal: firstOrdinal, HasMore: true}); page.HasMore && len(page.Matches) == 0 && err == nil; {
		ordinal := page.NextOrdinal
		var b *boundary
		if page, b, err = x.findLocalReferences(ctx, key, ordinal, limit); b != nil && err == nil {
			page, err = x.findArchivedReferences(ctx, b, key, ordinal, limit)
		}
		if generation = cmp.Or(generation, page.Generation); generation != page.Generation {
			err = cmp.Or(err, ErrBehind)
		}
		isArchived = isArchived || page.IsArchived
	}
	page.IsArchived = isArchived
	return page, err
}

// findLocalReferences returns a boundary instead of a page if the archive comes first.
func (x *Index) findLocalReferences(
	ctx context.Context,
	key Key,
	firstOrdinal uint64,
	limit int,
) (page Page, archived *boundary, err error) {
	err = x.query(ctx, func() error {
		b := x.getBoundary()
		if b.needsArchive(firstOrdinal) {
			archived = new(b)
			return nil
		}
		page = Page{Generation: b.local.generation, NextOrdinal: x.table.active.getEnd()}
		return x.table.visitKeys([]Key{key}, firstOrdinal, func(e *entry) bool {
			count := len(page.Matches)
			switch {
			case page.HasMore:
			case count > 0 && page.Matches[count-1].Source == e.source: // a block with one key twice
				page.Matches[count-1].Ordinal = e.ordinal
			case count == limit:
				page.NextOrdinal, page.HasMore = e.ordinal, true
			default:
				page.Matches = append(page.Matches, Match{e.source, e.ordinal})
			}
			return !page.HasMore
		})
	})
	return page, archived, err
}

// CompleteSource adds the hash that a Match omits for a block on a main branch.
func (x *Index) CompleteSource(source block.ID) (_ block.ID, err error) {
	if source.Hash == (block.Hash{}) {
		source.Hash, err = x.options.View.HashAt(source.Creator, source.Sequence)
	}
	return source, err
}
