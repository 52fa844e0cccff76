package decisions

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// CheckErasable refuses the erasure of own records if one keeps an own proposal that its parties await the
// closing of, since only a disclosure could close it afterwards. A barred member can close nothing, and may erase all.
// awaitAnswers runs before a proposal counts as unanswered, and returns once the node holds the known answers.
// If ctx ends with ErrCheckTimeout, a call with the same ids continues it, until EndCheck.
func (s *Service) CheckErasable(ctx context.Context, ids []block.ID, awaitAnswers func() error) error {
	if readStanding(s.replica).isBarred(s.self) {
		return nil
	}
	// Only the records of decisions have tags, so no other content is read.
	var tagged []uint64
	err := s.chain.visitRecords(ctx, listSequences(ids), false, func(candidate *record) error {
		if len(candidate.Tags) > 0 && slices.Contains(ids, candidate.ID) {
			tagged = append(tagged, candidate.ID.Sequence)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.searches.resume(ctx, ids, taggedStage, tagged, func(remaining *selection) error {
		return s.chain.visitRecords(ctx, slices.Clone(remaining.listed), true, func(kept *record) error {
			remaining.removeBefore(kept.ID.Sequence)
			if proposal := kept.getKeptProposal(); proposal != nil && proposal.ID.Creator == s.self {
				return s.checkClosed(ctx, proposal, kept.ID, awaitAnswers)
			}
			return nil
		})
	})
}

// SelectLost returns those of ids, which are own blocks, whose records are lost.
func (s *Service) SelectLost(ctx context.Context, ids []block.ID) (lost []block.ID, _ error) {
	err := s.chain.visitRecords(ctx, listSequences(ids), false, func(listed *record) error {
		if listed.State == sequencer.ContentLost {
			lost = append(lost, listed.ID)
		}
		return nil
	})
	return lost, err
}

func listSequences(ids []block.ID) []uint64 {
	sequences := make([]uint64, 0, len(ids))
	for _, id := range ids {
		sequences = append(sequences, id.Sequence)
	}
	slices.Sort(sequences)
	return sequences
}

func (s *Service) checkClosed(
	ctx context.Context,
	proposal *decision.Proposal,
	keptIn block.ID,
	awaitAnswers func() error,
) error {
	// Most proposals that are erased are closed, which needs no search for every member's answer.
	current, err := s.evaluateAt(ctx, proposal, &Position{standing: readStanding(s.replica)})
	if err == nil && current.Closing == nil {
		if proposal.Rule == nil && len(current.Answers) == 0 {
			if err := awaitAnswers(); err != nil {
				return err
			}
		}
		current, err = s.Evaluate(ctx, proposal)
	}
	if err != nil || current.Closing != nil || proposal.Rule == nil && len(current.Answers) == 0 {
		return err
	}
	// An acknowledged closing need not be published yet.
	call := verdictCall{Service: s, proposal: proposal}
	if err := call.selectKeys(ctx); err != nil {
		return err
	}
	if closing, _, err := call.findOriginal(ctx); closing != nil || err != nil {
		return err
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"proposal %s is %s, and would stay so at the other parties; commit or cancel it before erasing block %s",
		proposal.ID, current.State, keptIn)
}
