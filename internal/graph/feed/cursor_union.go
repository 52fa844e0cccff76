package feed

import (
	"cmp"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// JoinCursors returns the cursor that stands for the blocks of both a and b. view must contain their heads.
func JoinCursors(view blockstore.View, a, b Cursor) (Cursor, error) {
	heads := block.NewFrontier(slices.Concat(a.Heads, b.Heads))
	if err := cmp.Or(a.Forks.translate(view), b.Forks.translate(view)); err != nil {
		return Cursor{}, err
	}
	if a.Forks.Position < b.Forks.Position {
		a, b = b, a
	}
	if len(a.Forks.Creators) < len(b.Forks.Creators) {
		return Cursor{}, ErrForeignCursor
	}
	union := Cursor{IsReduced: a.IsReduced || b.IsReduced, Forks: a.Forks, Hint: cmp.Or(a.Hint, b.Hint)}
	union.RepeatedCreators = uniteCreators(a.RepeatedCreators, b.RepeatedCreators)
	for index, head := range heads {
		// Comparing neighbors only keeps the cost linear. On a forked chain that can keep a redundant head.
		if index+1 < len(heads) && heads[index+1].Creator == head.Creator {
			isCovered, err := view.IsChainAncestor(head, heads[index+1])
			if err != nil {
				return Cursor{}, err
			}
			if isCovered {
				continue
			}
		}
		union.Heads = append(union.Heads, head)
	}
	return union, nil
}
