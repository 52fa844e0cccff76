package decisions

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/graph/stamps"
)

// A notary's vote is a function of its chain up to the vote's stamp, because a node holds all that this stamp covers. A
// position therefore includes a vote as it does an answer. Nodes stop at the first majority that they find, so a reader
// searches the other votes whenever the stored ones do not decide at its position. See journal/notaries.md.

// findVotingHead returns the last block of notary whose vote counts at position. It has sequence 0 if there is none.
func (s *evaluator) findVotingHead(notary block.MemberID, position *Position) (head block.ID, err error) {
	head, isBarred := position.standing[notary]
	switch {
	case !isBarred && position.heads == nil:
		return s.view.Head(notary), nil
	case !isBarred:
		head = position.heads[notary]
	}
	isIncluded := head.Sequence > 0
	if isIncluded && (isBarred || s.view.HasForks(notary)) {
		isIncluded, err = s.view.Contains(head)
	}
	if isIncluded && isBarred && err == nil {
		isIncluded, err = position.includes(s.view, head)
	}
	if !isIncluded {
		return block.ID{}, err
	}
	return head, err
}

// countVotes returns those of votes, which may be from several branches, that count at position.
func (s *evaluator) countVotes(
	proposal *decision.Proposal,
	votes []decision.Vote,
	position *Position,
) (tally decision.Tally, _ error) {
	for _, notary := range proposal.GetNotaries() {
		head, err := s.findVotingHead(notary, position)
		for i := 0; i < len(votes) && err == nil && !tally.HasVoted(notary); i++ {
			counts := votes[i].Stamp.Creator == notary && votes[i].Stamp.Sequence <= head.Sequence
			if counts && s.view.HasForks(notary) {
				counts, err = isAncestor(s.view, votes[i].Stamp, head)
			}
			if counts {
				tally.Votes = append(tally.Votes, votes[i])
			}
		}
		if err != nil {
			return tally, err
		}
		if position.standing.isBarred(notary) && !tally.HasVoted(notary) {
			tally.BarredCount++
		}
	}
	return tally, nil
}

// completeVotes adds votes to r until they decide at position, or no other exists there. searched has the members whose
// answers r is known to have, up to a time after the position's heads were read.
func (s *evaluator) completeVotes(ctx context.Context, r *row, position *Position, searched []block.MemberID) error {
	var targets []decision.Answer
	// One notary can have stopped long ago or be dishonest, and the others' votes then spare the search of its later blocks.
	for pending, isShort := slices.Clone(r.proposal.GetNotaries()), true; len(pending) > 0; isShort = false {
		var postponed []block.MemberID
		for _, notary := range pending {
			tally, err := s.countVotes(r.proposal, r.votes, position)
			// An expiry can rest on the absence of a barred notary's vote.
			state := r.proposal.EvaluateVotes(nil, tally).State
			if err != nil || state.IsConclusive() && (state != decision.Expired || tally.BarredCount == 0) {
				return err
			}
			head, err := s.findVotingHead(notary, position)
			if err != nil {
				return err
			} else if head.Sequence == 0 || tally.HasVoted(notary) {
				continue
			}
			if targets == nil {
				if targets, err = s.listVoteTargets(ctx, r, searched); err != nil {
					return err
				}
			}
			switch vote, hasVoted, err := s.findVote(ctx, r.proposal, targets, head, isShort); {
			case errors.Is(err, stamps.ErrLongSearch):
				postponed = append(postponed, notary)
			case err != nil:
				return err
			case hasVoted:
				r.votes = append(r.votes, vote)
			}
		}
		pending = postponed
	}
	return nil
}

// listVoteTargets returns the proposal, as an answer without a verdict, and at least all answers that the node holds.
func (s *evaluator) listVoteTargets(
	ctx context.Context,
	r *row,
	searched []block.MemberID,
) (targets []decision.Answer, _ error) {
	targets = []decision.Answer{}
	// An own proposal can be unpublished, and then has no stamp.
	if isHeld, err := s.view.Contains(r.proposal.ID); err != nil {
		return nil, err
	} else if isHeld {
		targets = append(targets, decision.Answer{Block: r.proposal.ID})
	}
	outdated := slices.DeleteFunc(s.listParticipants(r.proposal), func(member block.MemberID) bool {
		return slices.Contains(searched, member) || r.hasLastAnswer(member) && !s.view.HasForks(member)
	})
	found, err := s.finder.find(ctx, r.proposal, outdated)
	if err != nil {
		return nil, err
	}
	answerCounts := map[block.MemberID]int{}
	for _, answer := range slices.Concat(r.answers, found) {
		if !slices.Contains(targets, answer.Answer.Answer) {
			targets = append(targets, answer.Answer.Answer)
			answerCounts[answer.Block.Creator]++
		}
	}
	// Nodes list different ones of so many answers, and a notary can cover any.
	for member, count := range answerCounts {
		if count >= maxForkedAnswers {
			targets = slices.DeleteFunc(
				targets,
				func(a decision.Answer) bool { return a.Verdict != 0 && a.Block.Creator == member },
			)
			if targets, err = s.finder.appendAllVerdicts(ctx, targets, r.proposal, member); err != nil {
				return nil, err
			}
		}
	}
	return targets, nil
}

// appendAllVerdicts appends the verdicts of member on all branches. It omits those that repeat the last one appended.
func (f *finder) appendAllVerdicts(
	ctx context.Context,
	dst []decision.Answer,
	proposal *decision.Proposal,
	member block.MemberID,
) (_ []decision.Answer, err error) {
	keys, last := listTagKeys(proposal, []block.MemberID{member}), decision.Answer{}
	for page := (refindex.TagPage{End: f.findStart(proposal, member, refindex.Position{}), HasMore: true}); page.HasMore; {
		if page, err = f.findTags(ctx, keys, page.End); err != nil {
			return nil, err
		}
		for _, source := range page.Sources {
			stored, err := f.loader.load(source)
			isLater := false
			if err == nil {
				isLater, err = isAncestor(f.view, last.Block, stored.ID)
			}
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			}
			verdict, isFound := proposal.FindVerdict(stored.Header)
			if isFound && (!isLater || proposal.IsReversal(last.Verdict, verdict)) {
				last = decision.Answer{Block: stored.ID, Verdict: verdict}
				dst = append(dst, last)
			}
		}
	}
	return dst, nil
}

// findVote returns the vote of the branch that head ends.
func (s *evaluator) findVote(
	ctx context.Context,
	proposal *decision.Proposal,
	targets []decision.Answer,
	head block.ID,
	isShort bool,
) (_ decision.Vote, hasVoted bool, _ error) {
	var coverages []decision.Coverage
	var coveredAnswers []decision.Answer
	var first, cutoff block.ID
	deadline := proposal.Rule.GetDeadlineMinute()
	// By sequence, a verdict follows the answer that it repeats.
	slices.SortFunc(targets, func(a, b decision.Answer) int { return a.Block.Compare(b.Block) })
	for _, target := range targets {
		stamp, err := s.stamps.FindFirstCover(ctx, stamps.CoverQuery{Target: target.Block, Head: head, IsShort: isShort})
		isRepeated := false
		for i := 0; i < len(coveredAnswers) && stamp.ID.Sequence != 0 && !isRepeated && err == nil; i++ {
			if !proposal.IsReversal(coveredAnswers[i].Verdict, target.Verdict) {
				isRepeated, err = isAncestor(s.view, coveredAnswers[i].Block, target.Block)
			}
		}
		if err != nil {
			return decision.Vote{}, false, err
		} else if stamp.ID.Sequence == 0 || isRepeated && target.Verdict != 0 {
			continue
		}
		if target.Verdict != 0 {
			coveredAnswers = append(coveredAnswers, target)
		}
		coverages = append(coverages,
			decision.Coverage{Stamp: stamp.ID, Minute: stamp.Minute, Member: target.Block.Creator, Verdict: target.Verdict})
		// No block after a late stamp or a cutoff can change the vote, so the remaining searches end there.
		if stamp.Minute >= deadline {
			head = stamp.ID
		} else if first.Sequence == 0 || stamp.ID.Sequence < first.Sequence {
			query := stamps.CutoffQuery{Origin: stamp.ID, Head: head, Minute: deadline, IsShort: isShort}
			if cutoff, err = s.stamps.FindCutoff(ctx, query); err != nil {
				return decision.Vote{}, false, err
			}
			first, head = stamp.ID, cmp.Or(cutoff, head)
		}
	}
	vote, hasVoted := proposal.ComputeVote(coverages, cutoff)
	return vote, hasVoted, nil
}

// evaluateNotarized is evaluateAt for a rule with notaries, and all blocks of the node.
func (s *evaluator) evaluateNotarized(
	ctx context.Context,
	proposal *decision.Proposal,
	barred standing,
) (*Decision, error) {
	voting := &Position{heads: map[block.MemberID]block.ID{}, standing: barred}
	for _, notary := range proposal.Rule.Notaries {
		voting.heads[notary] = s.view.Head(notary)
		if lastGood := barred[notary]; lastGood.Sequence > 0 {
			voting.forks = append(voting.forks, lastGood)
		}
	}
	participants := s.listParticipants(proposal)
	found, err := s.finder.find(ctx, proposal, participants)
	if err != nil {
		return nil, err
	}
	evaluated := &row{proposal: proposal, answers: found}
	if err := s.completeVotes(ctx, evaluated, voting, participants); err != nil {
		return nil, err
	}
	return s.decide(evaluated, &Position{standing: barred})
}
