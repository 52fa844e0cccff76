package feed

import (
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
)

// SuffixSeparator precedes each suffix in the text of a cursor.
const SuffixSeparator = "~"

// CursorChange leads from one cursor of a reader to a later one. Its size follows the creators whose blocks the reader
// has passed meanwhile.
type CursorChange struct {
	// Cursor is the later one. Unless IsComplete is set, Heads has only the changed ones, of creators without forks.
	Cursor
	IsComplete bool
}

// TakeCursorChange returns the change of Cursor since the last call. The first is complete.
func (r *Reader) TakeCursorChange() CursorChange {
	p := &r.progress
	isAdvanced := func(creator block.MemberID) bool { return p.advanced[creator].Sequence > 0 }
	if p.advanced == nil || slices.ContainsFunc(r.view.ListForked(), isAdvanced) {
		p.advanced = map[block.MemberID]block.ID{}
		return CursorChange{r.Cursor(), true}
	}
	heads := block.NewFrontier(slices.AppendSeq(make([]block.ID, 0, len(p.advanced)), maps.Values(p.advanced)))
	clear(p.advanced)
	return CursorChange{Cursor: r.buildCursor(heads)}
}

// JoinChanges returns the sum of consecutive changes, of which there is at least one. It may modify the heads of the first.
func JoinChanges(changes ...CursorChange) CursorChange {
	first := changes[0]
	var later []block.ID
	for _, next := range changes[1:] {
		if next.IsComplete {
			first, later = next, later[:0]
			first.Heads = slices.Clone(next.Heads)
			continue
		}
		// The heads of first may be another reader's, which has reduced them.
		next.IsReduced = next.IsReduced || first.IsReduced
		later, next.Heads = append(later, next.Heads...), first.Heads
		first.Cursor = next.Cursor
	}
	if first.IsComplete {
		first.Heads = advanceHeads(first.Heads, keepHighestHeads(later))
	} else {
		first.Heads = keepHighestHeads(append(later, first.Heads...))
	}
	return first
}

// EncodeSuffix returns what follows the text of the earlier cursor in a text of the later one. IsComplete must be false.
// Nodes of protocol.V4 refuse such a text.
func (c *CursorChange) EncodeSuffix() string { return SuffixSeparator + c.Encode() }

// advanceHeads puts each of later, which has one head per creator, in place of that creator's lower heads. It modifies
// heads, and takes a pass over them only if their number changes.
func advanceHeads(heads, later block.Frontier) block.Frontier {
	var added block.Frontier
	for _, head := range later {
		switch existing := heads.HeadsOf(head.Creator); {
		case len(existing) == 1 && existing[0].Sequence < head.Sequence:
			existing[0] = head
		case len(existing) == 0 || existing[len(existing)-1].Sequence < head.Sequence:
			added = append(added, head)
		}
	}
	if len(added) == 0 {
		return heads
	}
	heads = slices.DeleteFunc(heads, func(head block.ID) bool { return len(added.HeadsOf(head.Creator)) > 0 })
	return block.NewFrontier(append(heads, added...))
}

// keepHighestHeads returns the highest of each creator's heads, sorted.
func keepHighestHeads(heads []block.ID) block.Frontier {
	sorted := block.NewFrontier(heads)
	slices.Reverse(sorted)
	sorted = slices.CompactFunc(sorted, func(a, b block.ID) bool { return a.Creator == b.Creator })
	slices.Reverse(sorted)
	return sorted
}
