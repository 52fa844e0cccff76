package decisions

import (
	"context"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

// maxListReads bounds the reads of the own chain for one page.
const maxListReads = 16

// ListRequest selects the decisions of one page.
type ListRequest struct {
	// FirstSequence is the first own block to look at.
	FirstSequence uint64
	// IsOpenOnly allows skipping the decisions that are closed, whose number grows with the history.
	IsOpenOnly bool
	// IsSelected is asked before a proposal's verdicts are looked up.
	IsSelected func(*decision.Proposal) bool
}

// List passes decisions to deliver in the order in which the member kept them, until that refuses one
// or a bounded amount of work is done. It returns the FirstSequence of the next page.
func (s *Service) List(
	ctx context.Context,
	request ListRequest,
	deliver func(*Decision) bool,
) (next uint64, hasMore bool, err error) {
	next = max(request.FirstSequence, 1)
	selected := selection{first: 1, last: block.MaxSequence}
	if request.IsOpenOnly {
		if selected, err = s.selectOpen(ctx); err != nil {
			return 0, false, err
		}
	}
	selected.removeBefore(next)
	position := &Position{standing: readStanding(s.replica)}
	for readCount := 0; readCount < maxListReads && !selected.isEmpty(); readCount++ {
		var records []*record
		if records, next, err = s.chain.readNext(ctx, &selected); err != nil {
			return 0, false, err
		}
		for _, kept := range records {
			proposal := kept.getKeptProposal()
			if proposal == nil || !request.IsSelected(proposal) {
				continue
			}
			current, err := s.evaluateAt(ctx, proposal, position)
			if err != nil {
				return 0, false, err
			}
			current.Record = kept.ID
			if !deliver(current) {
				return kept.ID.Sequence, true, nil
			}
		}
		selected.removeBefore(next)
	}
	return next, !selected.isEmpty(), nil
}

// selectOpen returns the decisions that the tracker has open, and the own blocks that it has yet to see.
func (s *Service) selectOpen(ctx context.Context) (selection, error) {
	defer s.tracker.follow()()
	if _, err := s.waitForPosition(ctx, &Position{}); err != nil {
		return selection{}, err
	}
	open, trackedSequence := s.tracker.listOpen()
	return selection{listed: open, first: trackedSequence + 1, last: block.MaxSequence}, nil
}
