package decisions

import (
	"context"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// One rule covers restores: a stream omits only the changes that its cursor proves to be delivered. Without that proof
// it sends all changes of the decision with MayRepeat, so it ends in the current state.

// restoredProgress is the progress of a stream when a restore lost records that it had followed.
type restoredProgress struct {
	progress
	// hasErasure is set if one of those records may have been erased before, so that the stream no longer followed it.
	hasErasure bool
}

// mayHaveSeen reports whether the stream can have delivered the decision on proposal. A position omits a proposer whose
// decisions were all erased or lost.
func (p *restoredProgress) mayHaveSeen(proposal block.ID) bool {
	end := p.getEnd()
	if head, isFollowed := end.heads[proposal.Creator]; isFollowed {
		return proposal.Sequence <= head.Sequence
	}
	return p.hasErasure || len(end.loss) > 0
}

// passRestore saves the cursor's progress if a restore has since lost records. A stream cannot follow their
// decisions until they are imported again or a newer backup returns them, and then continues each from that progress.
func (c *cursor) passRestore(current loss, self block.MemberID) {
	end := c.getEnd()
	firstLost := current.findFirstOutside(end.loss)
	if firstLost == 0 {
		return
	}
	if firstLost <= end.getLastRecord(self) {
		c.beforeRestore = &restoredProgress{c.progress, c.lastErasedRecord >= firstLost}
	}
	if end = end.withLoss(end.loss.unite(current)); c.to != nil {
		c.to = end
	} else {
		c.from = end
	}
}

// passUndoneErasures makes the stream send the decisions again that it may have skipped for an erasure which no peer
// held, and which a restore has therefore undone.
func (s *Service) passUndoneErasures(ctx context.Context, c *cursor) error {
	sequence := c.unprovenErasure
	if sequence <= c.getEnd().getLastRecord(s.self) {
		return nil
	}
	filter := sequencer.RecordFilter{FirstSequence: sequence, LastSequence: sequence, IsTagged: true}
	page, err := s.chain.readPage(ctx, filter)
	if err == nil && (len(page.Records) == 0 || page.Records[0].State != sequencer.ContentEmpty) {
		c.passRestore(newLossUpTo(c.lastErasedRecord), s.self)
		c.unprovenErasure = 0
	}
	return err
}

// convertEarlierFormat replaces the summary of the lost records in a cursor of format 2 or 3 by a loss.
func (c *cursor) convertEarlierFormat(head checkpoint) {
	summary, current := c.earlierLoss, head.position.loss
	if summary == nil {
		return
	}
	// Those formats do not say whether the stream has passed an erasure.
	uncertain := &restoredProgress{c.progress, true}
	switch *summary {
	case lossSummary{head.lostCount, current.getLastSequence()}:
	case unknownLoss:
		if len(current) > 0 {
			c.beforeRestore = uncertain
		}
	default:
		c.beforeRestore, current = uncertain, current.unite(c.getEnd().loss)
	}
	if c.earlierLoss, c.from = nil, c.from.withLoss(current); c.to != nil {
		c.to = c.to.withLoss(current)
	}
}

// listKeepingSequences returns own blocks that each show that the member kept the decision of a row by then. An
// earlier import leaves no such trace.
func (s *evaluator) listKeepingSequences(added *row) ([]uint64, error) {
	id, sequences := added.proposal.ID, []uint64{added.record.Sequence}
	if id == added.record { // The graph may lack it.
		return sequences, nil
	}
	if id.Creator == s.self {
		stored, err := (&feed.Loader{View: s.view}).Load(id)
		if err == nil && len(stored.Header.Tags) > 0 {
			sequences = append(sequences, id.Sequence)
		}
		return sequences, err
	}
	for _, answer := range added.answers {
		// A verdict from before envelopes references its proposal, and keeps nothing.
		if answer.Block.Creator == s.self && !slices.Contains(answer.references, id) {
			sequences = append(sequences, answer.Block.Sequence)
		}
	}
	return sequences, nil
}

// findDelivered returns the position up to which the stream has delivered the decision of a row that it begins to
// follow. It is nil if the stream has delivered nothing or, with mayRepeat, if the cursor does not say how much.
func (s *evaluator) findDelivered(
	added *row,
	earlier *restoredProgress,
) (delivered *Position, mayRepeat bool, _ error) {
	if earlier == nil || added.isKeptAgain {
		return nil, added.isKeptAgain, nil
	}
	keeping, err := s.listKeepingSequences(added)
	id, end := added.proposal.ID, earlier.getEnd()
	if !earlier.hasErasure && slices.ContainsFunc(keeping, func(sequence uint64) bool {
		return end.follows(s.self, sequence) && (earlier.to == nil || sequence < earlier.nextSequence)
	}) {
		return end, false, err
	}
	return nil, earlier.mayHaveSeen(id) || slices.Min(keeping) <= end.getLastRecord(s.self), err
}
