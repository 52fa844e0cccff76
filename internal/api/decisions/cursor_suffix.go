package decisions

import (
	"maps"
	"slices"
	"strings"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
)

// A suffix is a cursor with only the heads of the members of the rows that the stream has visited since the last one.
// Any other head may stay behind: its member has no answer in between, so the cursor stands for the same changes. A
// whole cursor follows once the suffixes have cost as much, since a stream that resumes from older heads visits more rows.

const (
	// minSuffixedBytes is the length from which a whole cursor is worth replacing.
	minSuffixedBytes = 1 << 10
	// visitedRowBytes is what each visited row adds to the cost of the suffixes.
	visitedRowBytes = 32
	// A suffix starts with one of these, which says whether the previous cursor is in the same interval.
	sameIntervalMark, laterIntervalMark = "s", "l"
)

// CursorUpdate brings the cursor of a stream's reader up to date.
type CursorUpdate struct {
	// Text replaces that cursor or, with IsSuffix, is appended to it.
	Text     string
	IsSuffix bool
	// Heads are the blocks that Text names.
	Heads []block.ID
}

// sentCursor is what a stream knows of its reader's cursor.
type sentCursor struct {
	// to and beforeRestore are those of the last update.
	to            *Position
	beforeRestore *restoredProgress
	// remainingBytes is what further suffixes may cost.
	remainingBytes int
	// visited maps each member whose head the next suffix needs to the sequence that the head must reach.
	visited map[block.MemberID]uint64
}

func (s *sentCursor) recordVisit(proposal block.ID, members []block.MemberID) {
	if s.remainingBytes -= visitedRowBytes; s.remainingBytes <= 0 {
		return
	}
	for _, member := range members {
		s.visited[member] += 0
	}
	// After a restore, the proposer's head tells whether the stream may have delivered the decision.
	s.visited[proposal.Creator] = max(s.visited[proposal.Creator], proposal.Sequence)
}

// TakeCursorUpdate returns the update since the last call. The first is whole. Nodes of protocol.V4 refuse a suffix.
func (w *Stream) TakeCursorUpdate(acceptsSuffix bool) CursorUpdate {
	sent, current := &w.sent, &w.cursor
	// A suffix cannot remove the head of an omitted member.
	if sent.remainingBytes > 0 && sent.beforeRestore == current.beforeRestore &&
		!slices.ContainsFunc(current.from.forks, isOmission) {
		if update := w.encodeSuffix(); len(update.Text) <= sent.remainingBytes {
			sent.to, sent.remainingBytes = current.to, sent.remainingBytes-len(update.Text)
			maps.DeleteFunc(sent.visited, func(member block.MemberID, sequence uint64) bool {
				return sequence <= current.getEnd().heads[member].Sequence
			})
			return update
		}
	}
	update := CursorUpdate{Text: current.encode(w.service.self), Heads: current.getEnd().listHeads()}
	*sent = sentCursor{to: current.to, beforeRestore: current.beforeRestore}
	if acceptsSuffix && len(update.Text) >= minSuffixedBytes {
		sent.remainingBytes, sent.visited = len(update.Text), map[block.MemberID]uint64{}
	}
	return update
}

func (w *Stream) encodeSuffix() CursorUpdate {
	reduced, self := w.cursor, w.service.self
	members := slices.AppendSeq([]block.MemberID{self}, maps.Keys(w.sent.visited))
	members = slices.AppendSeq(members, maps.Keys(reduced.getEnd().standing))
	reduced.from, reduced.beforeRestore = reduced.from.selectHeads(members), nil
	mark := laterIntervalMark
	if reduced.to != nil {
		if reduced.to == w.sent.to {
			mark = sameIntervalMark
		}
		reduced.to = reduced.to.selectHeads(members)
	}
	return CursorUpdate{feed.SuffixSeparator + mark + reduced.encode(self), true, reduced.getEnd().listHeads()}
}

// selectHeads returns the position with only the heads of members.
func (p *Position) selectHeads(members []block.MemberID) *Position {
	selected := p.withLoss(p.loss)
	selected.heads = make(map[block.MemberID]block.ID, len(members))
	for _, member := range members {
		selected.addMissingHead(p.heads[member])
	}
	return selected
}

// applySuffixes returns the cursor after suffixes, in a time that follows their length. It modifies the heads of whole.
func applySuffixes(whole cursor, suffixes string, self block.MemberID) (cursor, error) {
	latest, fromHeads, toHeads := whole, whole.from.heads, map[block.MemberID]block.ID{}
	if whole.to != nil {
		toHeads = whole.to.heads
	}
	for suffix := range strings.SplitSeq(suffixes, feed.SuffixSeparator) {
		encoded, isSameInterval := strings.CutPrefix(suffix, sameIntervalMark)
		if !isSameInterval {
			maps.Copy(fromHeads, toHeads)
			encoded, toHeads = strings.TrimPrefix(suffix, laterIntervalMark), map[block.MemberID]block.ID{}
		}
		var err error
		if latest, err = decodeWholeCursor(encoded, self); err != nil {
			return cursor{}, err
		}
		if maps.Copy(fromHeads, latest.from.heads); latest.to != nil {
			maps.Copy(toHeads, latest.to.heads)
		}
	}
	if latest.from.heads, latest.beforeRestore = fromHeads, whole.beforeRestore; latest.to != nil {
		latest.to.heads = maps.Clone(fromHeads)
		maps.Copy(latest.to.heads, toHeads)
	}
	return latest, nil
}
