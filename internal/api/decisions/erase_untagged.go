package decisions

import (
	"context"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// maxSearchedAnswers bounds the pairs of a record and a member in one query, which holds the index's mutex.
const maxSearchedAnswers = 32 << 10

// CheckUnanswered is CheckErasable for the records with terms that were made with Append. Nothing marks one as
// disclosed, so it searches for the answers of all members.
func (s *Service) CheckUnanswered(ctx context.Context, ids []block.ID, awaitAnswers func() error) error {
	return s.checkUntagged(ctx, ids, untaggedStage, awaitAnswers)
}

// CheckUnansweredWithoutTerms is CheckUnanswered for the records whose terms are empty, which can be disclosed too.
func (s *Service) CheckUnansweredWithoutTerms(ctx context.Context, ids []block.ID, awaitAnswers func() error) error {
	return s.checkUntagged(ctx, ids, emptyTermsStage, awaitAnswers)
}

func (s *Service) checkUntagged(
	ctx context.Context,
	ids []block.ID,
	stage searchStage,
	awaitAnswers func() error,
) error {
	if readStanding(s.replica).isBarred(s.self) {
		return nil
	}
	var untagged []uint64
	err := s.chain.visitRecords(ctx, listSequences(ids), false, func(candidate *record) error {
		if len(candidate.Tags) == 0 && (candidate.TermsBytes == 0) == (stage == emptyTermsStage) &&
			candidate.State == sequencer.ContentAvailable && slices.Contains(ids, candidate.ID) {
			untagged = append(untagged, candidate.ID.Sequence)
		}
		return nil
	})
	if err != nil || len(untagged) == 0 {
		return err
	}
	if err := awaitAnswers(); err != nil {
		return err
	}
	return s.searches.resume(
		ctx,
		ids,
		stage,
		untagged,
		func(remaining *selection) error { return s.searchAnswers(ctx, remaining) },
	)
}

// searchAnswers removes the records that may be erased from remaining, and fails at any other.
func (s *Service) searchAnswers(ctx context.Context, remaining *selection) error {
	var others []block.MemberID
	for _, member := range s.replica.Roster().Members() {
		if member.ID != s.self {
			others = append(others, member.ID)
		}
	}
	for !remaining.isEmpty() {
		recordCount := min(len(remaining.listed), max(maxSearchedAnswers/(len(others)+1), 1))
		records, next, err := s.chain.readNext(ctx, &selection{listed: remaining.listed[:recordCount]}, true)
		var lookups []lookup
		for _, candidate := range records {
			disclosure := &block.Disclosure{Block: candidate.ID, Terms: &candidate.Record.Terms}
			// Nobody can answer terms that do not open.
			if proposal, err := decision.OpenProposal(disclosure); err == nil && candidate.State == sequencer.ContentAvailable {
				lookups = append(lookups, newLookup(&row{proposal: proposal}, others...))
			}
		}
		if err == nil {
			err = s.finder.runLookups(ctx, lookups)
		}
		for i := 0; i < len(lookups) && err == nil; i++ {
			if searched := lookups[i].row; len(searched.answers) > 0 {
				remaining.removeBefore(searched.proposal.ID.Sequence)
				err = s.checkClosed(ctx, searched.proposal, searched.proposal.ID, func() error { return nil })
			}
		}
		if err != nil {
			return err
		}
		remaining.removeBefore(next)
	}
	return nil
}
