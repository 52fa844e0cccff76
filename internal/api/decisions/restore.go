package decisions

import (
	"slices"

	"github.com/salvora/blocklace/block"
)

// loss summarizes the own blocks with tags whose records restores have lost. Each such restore changes it.
type loss struct{ count, lastSequence uint64 }

// unknownLoss is that of a cursor of format 2, which may have been issued before or after any restore.
var unknownLoss = loss{lastSequence: block.MaxSequence}

// passRestore saves the cursor's progress if a restore has since lost records. A stream cannot follow
// their decisions until they are imported again, and then continues each from that progress.
func (c *cursor) passRestore(current loss, self block.MemberID) {
	end := c.getEnd().clone()
	if end.loss != current && current.count > 0 && end.heads[self].Sequence > 0 {
		c.beforeRestores = append(c.beforeRestores, c.progress)
	}
	if end.loss = current; c.to != nil {
		c.to = end
	} else {
		c.from = end
	}
}

// findDelivered returns the position up to which the stream has delivered the decision of a new row
// through a record that is now lost, or nil. mayRepeat is set if it may have delivered more.
func (c *cursor) findDelivered(added *row, self block.MemberID) (delivered *Position, mayRepeat bool) {
	// An own proposal or verdict shows that the member kept the decision by then. An import has no such trace.
	id, keptSequence := added.proposal.ID, added.record.Sequence
	if id.Creator == self {
		keptSequence = id.Sequence
	}
	for _, answer := range added.answers {
		if answer.Block.Creator == self {
			keptSequence = min(keptSequence, answer.Block.Sequence)
		}
	}
	for _, earlier := range slices.Backward(c.beforeRestores) {
		switch end := earlier.getEnd(); {
		case keptSequence > end.heads[self].Sequence || keptSequence <= end.loss.lastSequence:
			mayRepeat = mayRepeat || id.Sequence <= end.heads[id.Creator].Sequence
		case earlier.to == nil || keptSequence < earlier.nextSequence:
			return end, mayRepeat
		case keptSequence <= earlier.from.heads[self].Sequence:
			return earlier.from, true
		default:
			mayRepeat = true
		}
	}
	return nil, mayRepeat
}
