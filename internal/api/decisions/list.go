package decisions

import (
	"context"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/kindset"
)

// ListRequest selects the decisions of one page. Zero fields select all.
type ListRequest struct {
	States []decision.State
	// Parties selects the decisions that have any of them as the proposer or as one of the rule's parties.
	Parties []block.MemberID
	// OverdueAt selects the decisions that are not closed and have an earlier deadline.
	OverdueAt     time.Time
	IsNewestFirst bool
	// Kinds hides the other decisions of a list, also from its page boundaries. Selects ignores it.
	Kinds kindset.Set
	// StartSequence is the first own block to look at.
	StartSequence uint64
}

func (r *ListRequest) selectsState(state decision.State) bool {
	return len(r.States) == 0 || slices.Contains(r.States, state)
}

func (r *ListRequest) getSequenceAfter(listed *row) uint64 {
	if r.IsNewestFirst {
		return listed.record.Sequence - 1
	}
	return listed.record.Sequence + 1
}

// selectFirst returns up to limit distinct sequences, in the order of the request.
func (r *ListRequest) selectFirst(sequences []uint64, limit int) []uint64 {
	slices.Sort(sequences)
	if sequences = slices.Compact(sequences); r.IsNewestFirst {
		slices.Reverse(sequences)
	}
	return sequences[:min(limit, len(sequences))]
}

// Selects reports whether a decision meets the conditions of the request.
func (r *ListRequest) Selects(d *Decision) bool {
	isInvolved := func(member block.MemberID) bool {
		return member == d.ID.Creator || d.Rule != nil && d.Rule.HasParty(member)
	}
	return r.selectsState(d.State) && (r.OverdueAt.IsZero() || d.IsOverdue(r.OverdueAt)) &&
		(len(r.Parties) == 0 || slices.ContainsFunc(r.Parties, isInvolved))
}

// List passes up to limit decisions to deliver, by the own blocks that keep them, until that refuses
// one. It returns the StartSequence of the next page.
func (s *Service) List(
	ctx context.Context,
	request ListRequest,
	limit int,
	deliver func(*Decision) bool,
) (next uint64, hasMore bool, err error) {
	head, err := s.tracker.catchUp(ctx)
	if err != nil {
		return 0, false, err
	}
	var saved checkpoint
	var pending reevaluations
	rows, err := s.collectAllowedRows(
		ctx,
		request,
		limit+1,
		func(request *ListRequest, count int) (rows []*row, err error) {
			err = s.database.read(head.generation, func(stored tables) (err error) {
				if saved, err = stored.getLatestCheckpoint(); err == nil {
					pending = stored.getReevaluations()
					rows, err = stored.getRows(s.listCandidates(stored, request, count))
				}
				return err
			})
			return rows, err
		},
	)
	if err != nil || len(rows) == 0 {
		return request.StartSequence, false, err
	}
	hasMore, rows = len(rows) > limit, rows[:min(limit, len(rows))]
	next = request.getSequenceAfter(rows[len(rows)-1])
	if rows, err = s.refreshRows(ctx, rows, saved.position, pending); err != nil {
		return 0, false, err
	}
	all := &Position{standing: saved.position.standing}
	evaluated := make([]*Decision, len(rows))
	for i, listed := range rows {
		if listed.mayLackVotes {
			err = s.completeVotes(ctx, listed, saved.position, nil)
		}
		if err == nil {
			evaluated[i], err = s.decide(listed, all)
		}
		if err != nil {
			return 0, false, err
		}
		evaluated[i].Record, evaluated[i].Kind = listed.record, listed.kind
	}
	if err := s.nameOwnApprovals(ctx, evaluated...); err != nil {
		return 0, false, err
	}
	for _, current := range evaluated {
		if request.Selects(current) && !deliver(current) {
			return current.Record.Sequence, true, nil
		}
	}
	return next, hasMore, nil
}

// ReadOwnID returns the ID of the own block at sequence, or the zero ID if the chain ends before it.
func (s *Service) ReadOwnID(ctx context.Context, sequence uint64) (block.ID, error) {
	return s.chain.readID(ctx, sequence)
}

// refreshRows adds the verdicts that rows no longer await. Nodes receive verdicts in different orders, and so
// differ in which of them came after a decision was final. It also adds those that pending has yet to find.
func (s *Service) refreshRows(
	ctx context.Context,
	rows []*row,
	position *Position,
	pending reevaluations,
) ([]*row, error) {
	barred := position.standing
	var lookups []lookup
	for _, listed := range rows {
		if listed.mayLackVotes = len(pending) > 0; listed.isFinal() || len(pending) > 0 && listed.proposal != nil {
			members := slices.DeleteFunc(s.listMembers(listed.proposal), func(member block.MemberID) bool {
				return !pending.isOutdated(member, listed.record.Sequence) &&
					(listed.awaits(member, barred) || listed.hasLastAnswer(member) && !barred.isBarred(member))
			})
			lookups = append(lookups, newLookup(listed, members...))
		}
	}
	if err := s.finder.runLookups(ctx, lookups); err != nil || !barred.isBarred(s.self) {
		return rows, err
	}
	return s.omitErased(ctx, rows)
}

// omitErased removes the rows that a barred member has erased, which the tracker notices only later.
func (s *Service) omitErased(ctx context.Context, rows []*row) ([]*row, error) {
	var sequences []uint64
	for _, candidate := range rows {
		sequences = append(sequences, candidate.record.Sequence)
	}
	slices.Sort(sequences)
	erased, err := s.chain.listErased(ctx, sequences)
	return slices.DeleteFunc(rows, func(candidate *row) bool {
		return slices.ContainsFunc(erased, func(r *record) bool { return r.ID == candidate.record })
	}), err
}
