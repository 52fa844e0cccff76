package decisions

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// maxSearchedAnswers bounds the pairs of a record and a member in one query, and so its memory.
const maxSearchedAnswers = 4 << 10

// abandonSearchTimeout ends the search for other members' answers in an erasure that must not depend on them.
const abandonSearchTimeout = 2 * time.Second

// ErasureRequest is the input of CheckErasable.
type ErasureRequest struct {
	IDs []block.ID
	// AwaitVerdicts returns once the node holds the verdicts that its organization knows of. It runs before the absence of
	// a verdict decides anything.
	AwaitVerdicts func(context.Context) error
	// Abandons gives up the outcomes of other members' proposals, and the answers that the node cannot find.
	Abandons bool
}

// CheckErasable refuses the erasure of own records if one has the only salt of a decision that is still open: the
// proposer could not close it afterwards, and a party could not read its outcome. A barred member may erase all.
// If ctx ends with ErrCheckTimeout, a call with the same IDs continues it, until EndCheck.
func (s *Service) CheckErasable(ctx context.Context, request ErasureRequest) error {
	if s.getStanding().isBarred(s.self) {
		return nil
	}
	sequences, err := s.selectPossiblyOpen(ctx, request.IDs)
	if err != nil || len(sequences) == 0 {
		return err
	}
	check := erasureCheck{Service: s, ErasureRequest: request}
	return s.searches.resume(ctx, request, sequences, func(remaining *selection) error {
		for !remaining.isEmpty() {
			if err := check.checkNextPage(ctx, remaining); err != nil {
				return err
			}
		}
		return nil
	})
}

// selectPossiblyOpen returns the sequences of ids without those that the node's own data clears: records that nobody else
// can answer, and those of final decisions. Nearly all erasures end here, whatever the other members have appended.
func (s *Service) selectPossiblyOpen(ctx context.Context, ids []block.ID) (sequences []uint64, _ error) {
	var candidates []block.ID
	err := s.chain.visitListed(ctx, ids, true, func(candidate *record) {
		if candidate.State == sequencer.ContentAvailable && !candidate.IsUndisclosed {
			candidates = append(candidates, candidate.ID)
		}
	})
	if len(candidates) > 0 {
		// The index answers in place of states that lag or are being rebuilt.
		_ = s.database.read(s.tracker.result.Load().generation, func(stored tables) error {
			candidates = slices.DeleteFunc(candidates, func(id block.ID) bool {
				kept, _, err := stored.getRow(id.Sequence)
				return err == nil && kept != nil && kept.record == id && kept.isFinal()
			})
			return nil
		})
	}
	return listSequences(candidates), err
}

// SelectByState returns those of ids, which are own blocks, whose records have state.
func (s *Service) SelectByState(
	ctx context.Context,
	ids []block.ID,
	state sequencer.ContentState,
) (selected []block.ID, _ error) {
	err := s.chain.visitListed(ctx, ids, false, func(listed *record) {
		if listed.State == state {
			selected = append(selected, listed.ID)
		}
	})
	return selected, err
}

func listSequences(ids []block.ID) []uint64 {
	sequences := make([]uint64, 0, len(ids))
	for _, id := range ids {
		sequences = append(sequences, id.Sequence)
	}
	slices.Sort(sequences)
	return sequences
}

// erasureCheck is the state of one CheckErasable call.
type erasureCheck struct {
	*Service
	ErasureRequest
	// searchDeadline is set by the first search with Abandons.
	searchDeadline     time.Time
	hasAwaitedVerdicts bool
}

// searchAnswers runs search, which reads other members' blocks. With Abandons, what it has found until a failure counts.
func (c *erasureCheck) searchAnswers(ctx context.Context, search func(context.Context) error) error {
	if !c.Abandons {
		return search(ctx)
	}
	if c.searchDeadline.IsZero() {
		c.searchDeadline = time.Now().Add(abandonSearchTimeout)
	}
	bounded, cancel := context.WithDeadline(ctx, c.searchDeadline)
	defer cancel()
	if bounded.Err() == nil {
		_ = search(bounded)
	}
	return ctx.Err()
}

// awaitVerdictsOnce cannot fail with Abandons, since the answers that the node holds still count.
func (c *erasureCheck) awaitVerdictsOnce(ctx context.Context) error {
	if c.hasAwaitedVerdicts {
		return nil
	}
	if err := c.AwaitVerdicts(ctx); err != nil && !c.Abandons {
		return err
	}
	c.hasAwaitedVerdicts = true
	return nil
}

// checkNextPage removes some first records, which may be erased, from remaining. It fails at any other.
func (c *erasureCheck) checkNextPage(ctx context.Context, remaining *selection) error {
	records, next, err := c.chain.readNext(ctx, remaining, true)
	if err != nil {
		return err
	}
	for part := range slices.Chunk(records, max(maxSearchedAnswers/len(c.replica.Roster().Members()), 1)) {
		var answered map[block.ID]*decision.Proposal
		err := c.searchAnswers(ctx, func(ctx context.Context) (err error) {
			answered, err = c.findAnsweredUntagged(ctx, part)
			return err
		})
		for i := 0; i < len(part) && err == nil; i++ {
			kept, proposal := part[i], answered[part[i].ID]
			if remaining.removeBefore(kept.ID.Sequence); proposal == nil {
				proposal = kept.getKeptProposal()
			}
			switch {
			case proposal == nil:
			case proposal.ID.Creator == c.self:
				if err = c.checkClosed(ctx, proposal, kept.ID); err == nil && proposal.HasNotaries() && !c.Abandons {
					err = c.checkVoted(ctx, proposal, kept.ID)
				}
			case !c.Abandons:
				err = c.checkOutcomeKnown(ctx, proposal, kept.ID)
			}
		}
		if err != nil {
			return err
		}
	}
	remaining.removeBefore(next)
	return nil
}

// findAnsweredUntagged returns the proposals of those records from Append that have an answer and no published closing.
// Whoever holds a disclosure can give one, under a tag that depends on the member, so each record without a closing takes
// two keys for each member. journal/disclosure-marks.md says why no index avoids that.
func (c *erasureCheck) findAnsweredUntagged(
	ctx context.Context,
	records []*record,
) (map[block.ID]*decision.Proposal, error) {
	var lookups []lookup
	for _, candidate := range records {
		if len(candidate.Tags) > 0 || candidate.State != sequencer.ContentAvailable {
			continue
		}
		// Nobody can answer terms that do not open.
		disclosure := &block.Disclosure{Block: candidate.ID, Terms: &candidate.Record.Terms}
		if proposal, err := decision.OpenProposal(disclosure); err == nil {
			lookups = append(lookups, newLookup(&row{proposal: proposal}, c.self))
		}
	}
	// After a failure, awaitVerdictsOnce or the second query names the cause.
	if len(lookups) > 0 && c.finder.runLookups(ctx, lookups) == nil {
		lookups = slices.DeleteFunc(lookups, func(l lookup) bool { return len(l.row.answers) > 0 })
	}
	if len(lookups) == 0 {
		return nil, nil
	}
	if err := c.awaitVerdictsOnce(ctx); err != nil {
		return nil, err
	}
	answered, others := map[block.ID]*decision.Proposal{}, c.listOtherMembers()
	for i := range lookups {
		lookups[i] = newLookup(&row{proposal: lookups[i].row.proposal}, others...)
		yield.ToPoller()
	}
	err := c.finder.runLookups(ctx, lookups)
	for _, l := range lookups {
		if len(l.row.answers) > 0 {
			answered[l.row.proposal.ID] = l.row.proposal
		}
	}
	return answered, err
}

// findOwnVerdict returns the record of the member's verdict on proposal, which need not be published yet, or nil.
func (c *erasureCheck) findOwnVerdict(ctx context.Context, proposal *decision.Proposal) (*record, error) {
	call := verdictCall{Service: c.Service, proposal: proposal}
	if err := call.selectKeys(ctx); err != nil {
		return nil, err
	}
	original, _, err := call.findOriginal(ctx)
	return original, err
}

// checkClosed refuses the erasure of an own proposal whose closing a party awaits.
func (c *erasureCheck) checkClosed(ctx context.Context, proposal *decision.Proposal, keptIn block.ID) error {
	// Most proposals that are erased are closed, which needs no search for every member's answer.
	var current *Decision
	evaluate := func(ctx context.Context) (err error) {
		current, err = c.evaluateAt(ctx, proposal, &Position{standing: c.getStanding()})
		return err
	}
	if err := c.searchAnswers(ctx, evaluate); err != nil {
		return err
	} else if current != nil && (current.Closing != nil || current.IsFinal()) {
		return nil
	}
	if closing, err := c.findOwnVerdict(ctx, proposal); closing != nil || err != nil {
		return err
	}
	if proposal.Rule == nil {
		err := c.searchAnswers(ctx, func(ctx context.Context) (err error) {
			current, err = c.evaluateAllAnswers(ctx, proposal)
			return err
		})
		if err != nil || current == nil || len(current.Answers) == 0 || current.Closing != nil {
			return err
		}
	} else if current == nil { // The parties await the closing whatever they have answered, so Abandons ignores no failure.
		if err := evaluate(ctx); err != nil || current.Closing != nil || current.IsFinal() {
			return err
		}
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"proposal %s is %s, and would stay so at the other parties; commit or cancel it before erasing block %s",
		proposal.ID, current.State, keptIn)
}

// checkVoted refuses the erasure of an own proposal whose commit may still fail or take effect.
func (c *erasureCheck) checkVoted(ctx context.Context, proposal *decision.Proposal, keptIn block.ID) error {
	current, err := c.Evaluate(ctx, proposal)
	if err != nil || current.IsFinal() {
		return err
	}
	closing, err := c.findOwnVerdict(ctx, proposal)
	verdict := current.GetVerdict(c.self)
	if closing != nil {
		verdict, _ = proposal.FindVerdict(&block.Header{Creator: c.self, Tags: closing.Tags})
	}
	if err != nil || verdict != block.VerdictCommit {
		return err
	}
	if err := c.awaitVerdictsOnce(ctx); err != nil {
		return err
	}
	if current, err = c.Evaluate(ctx, proposal); err != nil || current.IsFinal() {
		return err
	}
	return newUnknownOutcomeError(current, keptIn)
}

// evaluateAllAnswers evaluates proposal, and again after AwaitVerdicts if it has no answer.
func (c *erasureCheck) evaluateAllAnswers(ctx context.Context, proposal *decision.Proposal) (*Decision, error) {
	if current, err := c.Evaluate(ctx, proposal); err != nil || len(current.Answers) > 0 {
		return current, err
	}
	if err := c.awaitVerdictsOnce(ctx); err != nil {
		return nil, err
	}
	return c.Evaluate(ctx, proposal)
}

// checkOutcomeKnown refuses the erasure of the copy of another member's proposal while that can still be committed, if
// this member has approved it or, as a party, still may.
func (c *erasureCheck) checkOutcomeKnown(ctx context.Context, proposal *decision.Proposal, keptIn block.ID) error {
	evaluate := func() (current *Decision, isOpen bool, err error) {
		current, err = c.EvaluateMembers(ctx, proposal, nil)
		// The votes of notaries can still commit a disputed or rejected decision.
		return current, err == nil && (current.State == decision.Pending || current.State == decision.Approved ||
			current.AwaitsVotes()), err
	}
	current, isOpen, err := evaluate()
	if !isOpen {
		return err
	}
	var verdict block.Verdict
	if answer := current.FindAnswer(c.self); answer != nil {
		verdict = answer.Verdict
	} else if own, err := c.findOwnVerdict(ctx, proposal); err != nil {
		return err
	} else if own != nil {
		verdict, _ = proposal.FindVerdict(&block.Header{Creator: c.self, Tags: own.Tags})
	}
	isParty := proposal.Rule != nil && proposal.Rule.HasParty(c.self)
	if verdict == block.VerdictReject || !isParty && verdict != block.VerdictApprove {
		return nil
	}
	if err := c.awaitVerdictsOnce(ctx); err != nil {
		return err
	}
	if current, isOpen, err = evaluate(); !isOpen {
		return err
	}
	return newUnknownOutcomeError(current, keptIn)
}

func newUnknownOutcomeError(current *Decision, keptIn block.ID) error {
	return connect.Errorf(connect.CodeFailedPrecondition,
		"proposal %s is %s, and only block %s lets this member read its outcome; "+
			"erase it once the proposal is closed, or give up the outcome with abandon (lace erase --abandon)",
		current.ID, current.State, keptIn)
}
