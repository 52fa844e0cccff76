package decision

import (
	"cmp"
	"slices"

	"github.com/salvora/blocklace/block"
)

// Coverage is a notary's first stamp that covers the proposal or one of its answers.
type Coverage struct {
	Stamp  block.ID
	Minute block.Minute
	// Member has given Verdict, which is 0 for the proposal.
	Member  block.MemberID
	Verdict block.Verdict
}

// Vote is what a notary's chain says of a decision from Stamp on. No later block changes it.
type Vote struct {
	Stamp block.ID
	// State is Committed, Cancelled, Superseded or Expired.
	State State
}

// ComputeVote returns the vote that follows from all coverages of one notary, which it sorts. cutoff is the notary's first
// stamp with the deadline's tag after the first of them, or the zero ID.
func (p *Proposal) ComputeVote(coverages []Coverage, cutoff block.ID) (_ Vote, hasVoted bool) {
	slices.SortFunc(coverages, func(a, b Coverage) int { return cmp.Compare(a.Stamp.Sequence, b.Stamp.Sequence) })
	approvers, isCovered := map[block.MemberID]bool{}, map[block.Verdict]bool{}
	for i, coverage := range coverages {
		if cutoff.Sequence != 0 && coverage.Stamp.Sequence >= cutoff.Sequence {
			break
		}
		if isCovered[coverage.Verdict] = true; coverage.Verdict == block.VerdictApprove {
			approvers[coverage.Member] = true
		}
		switch {
		case i+1 < len(coverages) && coverages[i+1].Stamp == coverage.Stamp:
		case coverage.Minute >= p.Rule.GetDeadlineMinute():
			return Vote{coverage.Stamp, Expired}, true
		case isCovered[block.VerdictCancel]:
			return Vote{coverage.Stamp, Cancelled}, true
		case isCovered[block.VerdictSupersede]:
			return Vote{coverage.Stamp, Superseded}, true
		case isCovered[block.VerdictCommit] && len(approvers) >= p.Rule.RequiredApprovals:
			return Vote{coverage.Stamp, Committed}, true
		}
	}
	return Vote{cutoff, Expired}, cutoff.Sequence != 0
}

// Tally is what the notaries of a rule have voted.
type Tally struct {
	// Votes has at most one of each notary. That of a barred notary counts only up to its last good block.
	Votes []Vote
	// BarredCount is the number of convicted or revoked notaries without a vote that counts.
	BarredCount int
}

// HasVoted reports whether notary has a vote that counts.
func (t Tally) HasVoted(notary block.MemberID) bool {
	return slices.ContainsFunc(t.Votes, func(vote Vote) bool { return vote.Stamp.Creator == notary })
}

// findState returns 0 unless the votes of notaryCount notaries give a state. No further vote changes one other than Disputed.
func (t Tally) findState(notaryCount int) State {
	var counts [Expired + 1]int
	for _, vote := range t.Votes {
		counts[vote.State]++
	}
	majority, missingCount := notaryCount/2+1, notaryCount-len(t.Votes)-t.BarredCount
	for _, state := range []State{Committed, Cancelled, Superseded} {
		if counts[state] >= majority {
			return state
		}
	}
	failureCount := len(t.Votes) - counts[Committed]
	switch {
	case failureCount >= majority && max(counts[Cancelled], counts[Superseded])+missingCount < majority:
		return Expired
	case t.BarredCount > 0 && max(counts[Committed], failureCount)+t.BarredCount >= majority:
		return Disputed // A party may have booked a majority that includes a barred notary.
	}
	return 0
}

// EvaluateVotes derives the state of a proposal whose rule has notaries. Only their votes close it, so the proposer's
// forks and standing have no effect.
func (p *Proposal) EvaluateVotes(answers []Answer, tally Tally) Outcome {
	closings, partyAnswers := p.splitAnswers(answers)
	outcome := Outcome{State: tally.findState(len(p.Rule.Notaries)), hasNotaries: true}
	if outcome.State == 0 {
		outcome.State = p.evaluateOpen(partyAnswers)
	}
	if len(closings) > 0 {
		index := slices.IndexFunc(closings, func(a Answer) bool { return getClosedState(a.Verdict) == outcome.State })
		outcome.Closing = &closings[max(index, 0)]
	}
	return outcome
}
