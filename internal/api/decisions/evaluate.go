package decisions

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

// Decision is a proposal with its answers and their outcome.
type Decision struct {
	*decision.Proposal
	decision.Outcome
	// Answers is sorted by block ID.
	Answers []Answer
	// Tally can lack votes once it has a majority.
	Tally decision.Tally
	// Record is the own block that keeps the terms. It is zero if that was not looked up, or there is none.
	Record block.ID
	// Kind is that of Record, or nil if it was not looked up.
	Kind *string
}

// FindAnswer returns the answer of member that counts, or nil. An approval that the commit names precedes
// the verdict of another branch, since a fork repudiates nothing. With notaries, so does any approval.
func (d *Decision) FindAnswer(member block.MemberID) *Answer {
	index := slices.IndexFunc(d.Answers, func(a Answer) bool {
		return a.Block.Creator == member && (a.IsNamed || d.HasNotaries() && a.Verdict == block.VerdictApprove && a.Counts())
	})
	if index < 0 {
		index = slices.IndexFunc(d.Answers, func(a Answer) bool { return a.Block.Creator == member && a.Counts() })
	}
	if index < 0 {
		return nil
	}
	return &d.Answers[index]
}

// IsOverdue reports whether the decision is not closed, and has a deadline before now.
func (d *Decision) IsOverdue(now time.Time) bool {
	return d.Closing == nil && !d.IsFinal() && d.Rule != nil && !d.Rule.Deadline.IsZero() && now.After(d.Rule.Deadline)
}

// AwaitsVotes reports whether the decision is not final, and notaries in good standing can still make it so.
func (d *Decision) AwaitsVotes() bool {
	count := len(d.GetNotaries())
	return !d.IsFinal() && d.Tally.BarredCount <= count/2 && len(d.Tally.Votes)+d.Tally.BarredCount < count
}

// ListAwaited returns the parties that have not answered a decision that is not closed, and then the notaries whose
// votes it awaits.
func (d *Decision) ListAwaited() []block.MemberID {
	if d.IsFinal() || d.Rule == nil {
		return nil
	}
	if d.Closing != nil {
		return slices.DeleteFunc(slices.Clone(d.Rule.Notaries), d.Tally.HasVoted)
	}
	return slices.DeleteFunc(slices.Clone(d.Rule.Parties), func(party block.MemberID) bool {
		return slices.ContainsFunc(d.Answers, func(a Answer) bool { return a.Block.Creator == party })
	})
}

// Evaluate returns the decision by all blocks of the node. Without a rule it looks for the verdicts
// of every member, which costs two index lookups each.
func (s *Service) Evaluate(ctx context.Context, proposal *decision.Proposal) (*Decision, error) {
	var others []block.MemberID
	if proposal.Rule == nil {
		others = s.listOtherMembers()
	}
	return s.EvaluateMembers(ctx, proposal, others)
}

func (s *Service) listOtherMembers() (others []block.MemberID) {
	for _, member := range s.replica.Roster().Members() {
		if member.ID != s.self {
			others = append(others, member.ID)
		}
	}
	return others
}

// EvaluateMembers is Evaluate that, without a rule, looks only at the proposer, the own member and others.
func (s *Service) EvaluateMembers(
	ctx context.Context,
	proposal *decision.Proposal,
	others []block.MemberID,
) (*Decision, error) {
	result, err := s.evaluateAt(ctx, proposal, &Position{standing: s.getStanding()}, others...)
	if err != nil {
		return nil, err
	}
	return result, s.nameOwnApprovals(ctx, result)
}

// nameOwnApprovals marks the disputed approvals that the member's own commits name. Only the proposer can read those.
func (s *Service) nameOwnApprovals(ctx context.Context, evaluated ...*Decision) error {
	byClosing := map[uint64]*Decision{}
	for _, d := range evaluated {
		hasDisputedAnswer := slices.ContainsFunc(d.Answers, func(a Answer) bool { return a.IsDisputed })
		if hasDisputedAnswer && d.ID.Creator == s.self && d.Closing != nil {
			byClosing[d.Closing.Block.Sequence] = d
		}
	}
	return s.chain.visitRecords(ctx, slices.Sorted(maps.Keys(byClosing)), true, func(commit *record) error {
		if d := byClosing[commit.ID.Sequence]; commit.ID == d.Closing.Block && commit.envelope != nil {
			d.nameApprovals(commit.envelope.Approvals)
		}
		return nil
	})
}

// listMembers returns the members whose blocks can change the decision.
func (s *evaluator) listMembers(proposal *decision.Proposal) []block.MemberID {
	return append(s.listParticipants(proposal), proposal.GetNotaries()...)
}

// listParticipants returns the members whose verdicts are followed.
func (s *evaluator) listParticipants(proposal *decision.Proposal, others ...block.MemberID) []block.MemberID {
	if proposal.Rule != nil {
		return append([]block.MemberID{proposal.ID.Creator}, proposal.Rule.Parties...)
	}
	members := append([]block.MemberID{proposal.ID.Creator, s.self}, others...)
	slices.SortFunc(members, block.MemberID.Compare)
	return slices.Compact(members)
}

func (s *evaluator) evaluateAt(
	ctx context.Context,
	proposal *decision.Proposal,
	position *Position,
	others ...block.MemberID,
) (*Decision, error) {
	if proposal.HasNotaries() {
		return s.evaluateNotarized(ctx, proposal, position.standing)
	}
	found, err := s.finder.find(ctx, proposal, s.listParticipants(proposal, others...))
	if err != nil {
		return nil, err
	}
	return s.decide(&row{proposal: proposal, answers: found}, position)
}

// decide returns the decision by those of the answers and votes of r that position includes.
func (s *evaluator) decide(r *row, position *Position) (*Decision, error) {
	proposal, found := r.proposal, r.answers
	tally, err := s.countVotes(proposal, r.votes, position)
	if err != nil {
		return nil, err
	}
	answers := make([]Answer, 0, len(found))
	var named []block.ID
	for i := range found {
		if isIncluded, err := position.includes(s.view, found[i].Block); err != nil {
			return nil, err
		} else if !isIncluded {
			continue
		}
		answer := found[i].Answer
		if answer.IsDisputed, err = s.isDisputed(answer.Block, position); err != nil {
			return nil, err
		}
		answers = append(answers, answer)
		if answer.Verdict == block.VerdictCommit {
			named = append(named, found[i].references...)
		}
	}
	result := newDecision(proposal, answers, tally, position.standing)
	result.nameApprovals(named)
	return result, nil
}

func newDecision(proposal *decision.Proposal, answers []Answer, tally decision.Tally, barred standing) *Decision {
	verdicts := make([]decision.Answer, len(answers))
	for i := range answers {
		verdicts[i] = answers[i].Answer
	}
	result := &Decision{Proposal: proposal, Answers: answers, Tally: tally}
	if proposal.HasNotaries() {
		result.Outcome = proposal.EvaluateVotes(verdicts, tally)
	} else {
		result.Outcome = proposal.Evaluate(verdicts, barred.isBarred(proposal.ID.Creator))
	}
	return result
}

func (d *Decision) nameApprovals(named []block.ID) {
	for i := range d.Answers {
		d.Answers[i].MarkIfNamed(named)
	}
}

// isDisputed compares hashes, since a leaked key can sign another block at any sequence.
// A last good block vouches for its ancestors only once position includes it.
func (s *evaluator) isDisputed(id block.ID, position *Position) (bool, error) {
	lastGood, isBarred := position.standing[id.Creator]
	if !isBarred {
		return false, nil
	}
	isVouched, err := isAncestor(s.view, id, lastGood)
	if isVouched {
		isVouched, err = position.includes(s.view, lastGood)
	}
	return !isVouched, err
}

// IsErased reports whether the creator of block id has signed that it erased the block's record.
func (s *Service) IsErased(ctx context.Context, id block.ID, metadataSalt block.Salt) (bool, error) {
	tag := block.ErasureTag(metadataSalt, id.Sequence)
	// A creator that matches only the key's 63 bits has still stated the erasure to nodes, if not provably.
	keys := []refindex.Key{refindex.GetTagKey(id.Creator, &tag)}
	start := s.finder.index.FindStart(id, id.Creator, refindex.Position{})
	for page := (refindex.TagPage{End: start, HasMore: true}); page.HasMore; {
		var err error
		if page, err = s.finder.index.FindTags(ctx, keys, page.End); err != nil {
			return false, err
		}
		if slices.ContainsFunc(page.Sources, func(source block.ID) bool { return source.Sequence > id.Sequence }) {
			return true, nil
		}
	}
	return false, nil
}
