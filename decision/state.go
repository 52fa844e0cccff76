package decision

import (
	"slices"

	"github.com/salvora/blocklace/block"
)

// State is the stage of a decision.
type State uint8

// States. A proposal without a rule is never approved or rejected.
const (
	// Pending means that the rule is not yet met, and can be.
	Pending State = iota + 1
	// Approved means that the rule is met, so the proposer may commit.
	Approved
	// Rejected means that too many parties have rejected for the rule to be met. With notaries it is not final.
	Rejected
	// Committed means that the proposer has committed, and that the approvals exist.
	Committed
	// Cancelled means that the proposer has withdrawn the proposal.
	Cancelled
	// Superseded means that the proposer has replaced the proposal.
	Superseded
	// Disputed means that the outcome depends on a convicted or revoked member, or that the
	// proposer has committed against the rule.
	Disputed
	// Expired means that the notaries have not stamped a commit with its approvals before the deadline.
	Expired
)

// IsConclusive reports whether the decision has taken effect, or never will.
func (s State) IsConclusive() bool { return s >= Committed && s != Disputed }

func getClosedState(closing block.Verdict) State {
	return Committed + State(closing-block.VerdictCommit)
}

func (s State) String() string {
	names := [...]string{
		"",
		"pending",
		"approved",
		"rejected",
		"committed",
		"cancelled",
		"superseded",
		"disputed",
		"expired",
	}
	return names[s]
}

// MarshalText returns the state's name.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Answer is a verdict that is its member's first on one branch of the member's chain, or the first reversal of that.
type Answer struct {
	Block   block.ID
	Verdict block.Verdict
	// IsDisputed reports that the member is convicted or revoked, and that the block is neither its
	// last good block nor an ancestor of that block.
	IsDisputed bool
	// IsNamed reports that the proposer's commit names this approval.
	IsNamed bool
}

// Counts reports whether a reader may act on the answer. An approval that a commit names keeps
// counting, since its member could otherwise repudiate it by forking its chain.
func (a *Answer) Counts() bool { return !a.IsDisputed || a.IsNamed }

// MarkIfNamed sets IsNamed if the answer is an approval whose block is among those that a commit names.
func (a *Answer) MarkIfNamed(named []block.ID) {
	a.IsNamed = a.IsNamed || isApproval(*a) && slices.Contains(named, a.Block)
}

// Outcome is the result of Evaluate.
type Outcome struct {
	State State
	// Closing is the proposer's commit, cancellation or supersession, if it has signed one. From
	// then on the state is never approved or rejected, unless it awaits the votes of notaries.
	Closing *Answer

	hasNotaries bool
}

// IsFinal reports that the decision is closed and awaits no approval and no vote.
func (o Outcome) IsFinal() bool {
	if o.hasNotaries {
		return o.State.IsConclusive()
	}
	return o.Closing != nil && o.State != Pending
}

// splitAnswers returns the proposer's answers, sorted by block, and those of the others.
func (p *Proposal) splitAnswers(answers []Answer) (closings, partyAnswers []Answer) {
	for _, answer := range answers {
		if answer.Block.Creator == p.ID.Creator {
			closings = append(closings, answer)
		} else {
			partyAnswers = append(partyAnswers, answer)
		}
	}
	slices.SortFunc(closings, func(a, b Answer) int { return a.Block.Compare(b.Block) })
	return closings, partyAnswers
}

// Evaluate derives the state of the proposal from its answers. The result does not depend on their order. With
// notaries it is the state before any vote; see EvaluateVotes.
func (p *Proposal) Evaluate(answers []Answer, isProposerBarred bool) Outcome {
	if p.HasNotaries() {
		return p.EvaluateVotes(answers, Tally{})
	}
	closings, partyAnswers := p.splitAnswers(answers)
	switch {
	case len(closings) > 0:
		closing := closings[0]
		if slices.ContainsFunc(closings, func(a Answer) bool { return a.Verdict != closing.Verdict }) {
			return Outcome{State: Disputed, Closing: &closing}
		}
		return Outcome{State: p.evaluateClosed(closing.Verdict, partyAnswers), Closing: &closing}
	case isProposerBarred:
		return Outcome{State: Disputed}
	}
	return Outcome{State: p.evaluateOpen(partyAnswers)}
}

func (p *Proposal) evaluateOpen(answers []Answer) State {
	if p.Rule == nil {
		return Pending
	}
	approvalCount := countMembers(answers, func(a Answer) bool { return !a.IsDisputed && isApproval(a) })
	rejectionCount := countMembers(answers, func(a Answer) bool { return !a.IsDisputed && !isApproval(a) })
	switch required := p.Rule.RequiredApprovals; {
	case approvalCount >= required:
		return Approved
	case len(p.Rule.Parties)-rejectionCount < required:
		return Rejected
	case approvalCount+p.countUnanswered(answers) < required:
		return Disputed
	}
	return Pending
}

// evaluateClosed counts disputed approvals too, so that no later fork or revocation undoes a commit.
// A commit does not point to its approvals and can arrive before them; it is pending until they do.
func (p *Proposal) evaluateClosed(closing block.Verdict, answers []Answer) State {
	if closing != block.VerdictCommit || p.Rule == nil {
		return getClosedState(closing)
	}
	switch approvalCount := countMembers(answers, isApproval); {
	case approvalCount >= p.Rule.RequiredApprovals:
		return Committed
	case approvalCount+p.countUnanswered(answers) >= p.Rule.RequiredApprovals:
		return Pending
	}
	return Disputed
}

func (p *Proposal) countUnanswered(answers []Answer) int {
	return len(p.Rule.Parties) - countMembers(answers, func(Answer) bool { return true })
}

func isApproval(answer Answer) bool { return answer.Verdict == block.VerdictApprove }

// countMembers returns the number of members that have a selected answer.
func countMembers(answers []Answer, isSelected func(Answer) bool) int {
	members := map[block.MemberID]struct{}{}
	for _, answer := range answers {
		if isSelected(answer) {
			members[answer.Block.Creator] = struct{}{}
		}
	}
	return len(members)
}
