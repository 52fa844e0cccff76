package decisions

import (
	"context"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

// ChangeKind says what has happened to a decision.
type ChangeKind uint8

// Kinds of changes.
const (
	// Added means that the member has proposed, answered or imported the decision.
	Added ChangeKind = iota + 1
	// Answered means that a verdict has arrived.
	Answered
	// Reevaluated means that a sanction, or a barred member's block, has changed the state, or that another
	// record keeps the decision after a restore.
	Reevaluated
	// Erased means that an own record of a decision is erased.
	Erased
	// Lost means that a restore has lost an own record of a decision, which may have been erased before.
	Lost
	// Voted means that the votes of notaries have changed the state.
	Voted
)

// Change is one event in the life of a decision.
type Change struct {
	Kind ChangeKind
	// Decision is as of the change. If Kind is Erased or Lost, only its Record and its Kind can be set.
	Decision Decision
	// PreviousState is 0 if Kind is Added, Erased or Lost.
	PreviousState decision.State
	// Answer is set if Kind is Answered.
	Answer *Answer
	// MayRepeat is set if the cursor does not prove what the stream has delivered of the decision. A restore can then
	// have made the change repeat, and an erasure can have hidden earlier changes.
	MayRepeat bool
}

// listChanges returns the changes that a row has between the positions of c.
func (s *Service) listChanges(ctx context.Context, visited *row, c *cursor) (changes []Change, err error) {
	if visited.proposal == nil {
		return s.listErasures(visited, c), nil
	}
	if !c.to.follows(s.self, visited.record.Sequence) || s.omitsMemberOf(c.to, visited) {
		return nil, nil // the interval began before a restore returned the record, or lost a head
	}
	from, mayRepeat, previous := c.from, false, new(Decision)
	if !from.follows(s.self, visited.record.Sequence) {
		if from, mayRepeat, err = s.findDelivered(visited, c.beforeRestore); err != nil {
			return nil, err
		}
	}
	if from != nil && s.omitsMemberOf(from, visited) {
		from, mayRepeat = nil, true
	}
	if from != nil {
		if previous, err = s.decideForStream(ctx, visited, from); err != nil {
			return nil, err
		}
	}
	current, err := s.decideForStream(ctx, visited, c.to)
	if err != nil {
		return nil, err
	}
	changes = compareDecisions(previous, current, visited.record, c.to.standing)
	// The reader erases a decision by its record, so it must learn of one that has replaced a lost record.
	if len(changes) == 0 && from != nil && !from.follows(s.self, visited.record.Sequence) {
		current.Record = visited.record
		changes = []Change{{Kind: Reevaluated, Decision: *current, PreviousState: current.State}}
	}
	mayRepeat = mayRepeat || s.mayRepeatLostChanges(visited, c)
	for i := range changes {
		changes[i].MayRepeat = mayRepeat
	}
	return changes, nil
}

// decideForStream is decide at any position that the tracker has passed. The stored votes of an open decision are all that
// it has, unless a notary's standing has differed.
func (s *Service) decideForStream(ctx context.Context, visited *row, position *Position) (*Decision, error) {
	isIrregular := func(notary block.MemberID) bool {
		return visited.mayLackVotes || s.view.HasForks(notary) || position.standing.isBarred(notary) ||
			s.getStanding().isBarred(notary)
	}
	if visited.isFinal() || slices.ContainsFunc(visited.proposal.GetNotaries(), isIrregular) {
		if err := s.completeVotes(ctx, visited, position, nil); err != nil {
			return nil, err
		}
	}
	return s.decide(visited, position)
}

// listErasures is listChanges for the row of an erasure, which the stream cannot name while its record is lost.
func (s *Service) listErasures(visited *row, c *cursor) (changes []Change) {
	sequence := visited.record.Sequence
	for _, id := range visited.erased {
		wasLost := c.from.loss.contains(id.Sequence)
		if !c.to.loss.contains(id.Sequence) && (wasLost || sequence > c.from.getLastRecord(s.self)) {
			mayRepeat := wasLost || sequence <= c.unprovenErasure
			changes = append(changes, Change{Kind: Erased, Decision: Decision{Record: id}, MayRepeat: mayRepeat})
		}
	}
	return changes
}

// compareDecisions returns the changes that lead from previous to current, with the proposer's verdict and
// the notaries' votes last.
// previous is zero for a decision that is new.
func compareDecisions(previous, current *Decision, recordID block.ID, barred standing) []Change {
	var answers, closings []Answer
	known := make([]Answer, 0, len(current.Answers))
	for _, answer := range current.Answers {
		switch {
		case slices.ContainsFunc(previous.Answers, func(a Answer) bool { return a.Block == answer.Block }):
			known = append(known, answer)
		case answer.Block.Creator == current.ID.Creator:
			closings = append(closings, answer)
		default:
			answers = append(answers, answer)
		}
	}
	changes := make([]Change, 0, 1+len(answers)+len(closings))
	state, isFinal, tally := previous.State, previous.IsFinal(), previous.Tally
	addChange := func(kind ChangeKind, answer *Answer) {
		after := newDecision(current.Proposal, known, tally, barred)
		// Nodes do not await the verdicts on a final decision, so only a change of state is the same on all.
		if isFinal {
			kind, answer = Reevaluated, nil
		}
		if after.Record = recordID; kind == Added || kind == Answered || after.State != state {
			changes = append(changes, Change{Kind: kind, Decision: *after, PreviousState: state, Answer: answer})
		}
		state, isFinal = after.State, after.IsFinal()
	}
	if state == 0 {
		addChange(Added, nil)
	} else {
		addChange(Reevaluated, nil)
	}
	for i := range answers {
		known = append(known, answers[i])
		addChange(Answered, &answers[i])
	}
	// Conflicting closings make one change, so that no reader acts on a commit that is known to be disputed.
	if known = append(known, closings...); len(closings) > 0 {
		addChange(Answered, &closings[0])
	}
	if tally = current.Tally; current.HasNotaries() {
		addChange(Voted, nil)
	}
	return changes
}
