package decisions

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// positionWait is how long a call waits for the node to reach a position, before the client should try another node.
const positionWait = 2 * time.Second

var errNotCaughtUp = connect.NewError(connect.CodeUnavailable, "node has not yet caught up with the member's decisions")

// ChangeKind says what has happened to a decision.
type ChangeKind uint8

// Kinds of changes.
const (
	// Added means that the member has proposed, answered or imported the decision.
	Added ChangeKind = iota + 1
	// Answered means that a verdict has arrived.
	Answered
	// Reevaluated means that a conviction or a revocation has changed the state.
	Reevaluated
	// Erased means that an own record of a decision is erased.
	Erased
)

// Change is one event in the life of a decision.
type Change struct {
	Kind ChangeKind
	// Decision is as of the change, without its Answers. In an erasure only its Record is set.
	Decision Decision
	// PreviousState is 0 if Kind is Added or Erased.
	PreviousState decision.State
	// Answer is set if Kind is Answered.
	Answer *Answer
}

// Stream returns each change once. It is not safe for concurrent use.
type Stream struct {
	service *Service
	// Close must be called once.
	Close  func()
	cursor cursor
	// offset is the journal's offset at cursor.from, and targetOffset at cursor.to.
	offset, targetOffset int64
	// remaining has the sequences that are left to visit on the way to cursor.to.
	remaining selection
	advanced  <-chan struct{}
}

// Watch returns the stream of the changes after a cursor from any node of the member. Without a
// cursor it starts at the beginning or, with isFromNow, at the current state.
func (s *Service) Watch(ctx context.Context, text string, isFromNow bool) (*Stream, error) {
	start, err := decodeCursor(text)
	if err != nil {
		return nil, err
	}
	stream := &Stream{service: s, cursor: start, offset: noOffset, targetOffset: noOffset}
	required := start.from
	if start.to != nil {
		required = start.to
	}
	isFromNow = isFromNow && text == ""
	if isFromNow {
		required = &Position{heads: map[block.MemberID]uint64{s.self: s.view.Head(s.self).Sequence}}
	}
	stream.Close = s.tracker.follow()
	head, err := s.waitForPosition(ctx, required)
	if !isFromNow && ctx.Err() == nil {
		err = s.checkOwnHead(ctx, required, err)
	}
	switch {
	case err != nil:
		stream.Close()
		return nil, err
	case isFromNow:
		stream.cursor.from, stream.offset = head.position, head.offset
	case start.to != nil:
		stream.remaining = s.tracker.selectChanged(start.from, noOffset, head)
		stream.remaining.removeBefore(start.nextSequence)
	}
	return stream, nil
}

// checkOwnHead returns waitError, unless the own head of position is lost for good.
func (s *Service) checkOwnHead(ctx context.Context, position *Position, waitError error) error {
	if s.hasOwnHead(position) {
		return waitError
	}
	sequence := position.heads[s.self]
	page, err := s.chain.readPage(ctx, sequencer.RecordFilter{FirstSequence: sequence, LastSequence: sequence})
	if err != nil {
		return err
	}
	if len(page.Records) > 0 && page.Records[0].ID.Hash == position.ownHash {
		return waitError
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"cursor names own block %d, which a restore has lost or which is another member's; start without a cursor", sequence)
}

// waitForPosition returns the journal's head once it has the blocks of required. The caller follows the tracker.
func (s *Service) waitForPosition(ctx context.Context, required *Position) (journalHead, error) {
	timeout := time.After(positionWait)
	for {
		head, advanced := s.tracker.journal.getHead()
		if head.position != nil && head.position.hasBlocksOf(required) {
			return head, nil
		}
		select {
		case <-advanced:
		case <-timeout:
			return head, errNotCaughtUp
		case <-ctx.Done():
			return head, ctx.Err()
		}
	}
}

// Cursor resumes after the changes that Read has delivered.
func (w *Stream) Cursor() string { return w.cursor.encode() }

// Wait returns when Read may have more changes, after it has reported that it has none. That takes
// about a second at most. It fails if the node cannot follow the decisions, since silence would then mislead.
func (w *Stream) Wait(ctx context.Context) error {
	select {
	case <-w.advanced:
		return nil
	case <-time.After(idleInterval + positionWait):
		return errNotCaughtUp
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Read passes the next changes to deliver, until that refuses one or a bounded amount of work is done.
// After an error the stream must not be used.
func (w *Stream) Read(ctx context.Context, deliver func(*Change) bool) (hasMore bool, err error) {
	if w.cursor.to == nil {
		var head journalHead
		head, w.advanced = w.service.tracker.journal.getHead()
		w.remaining = w.service.tracker.selectChanged(w.cursor.from, w.offset, head)
		w.cursor.to = head.position.merge(w.cursor.from)
		w.targetOffset = head.offset
	}
	if !w.remaining.isEmpty() {
		if err := w.readRecords(ctx, deliver); err != nil || !w.remaining.isEmpty() {
			return true, err
		}
	}
	w.cursor, w.offset = cursor{from: w.cursor.to}, w.targetOffset
	// A stream that resumed between two positions has yet to look at the journal's head.
	return w.advanced == nil, nil
}

func (w *Stream) readRecords(ctx context.Context, deliver func(*Change) bool) error {
	records, next, err := w.service.chain.readNext(ctx, &w.remaining)
	if err != nil {
		return err
	}
	for _, visited := range records {
		w.moveTo(visited.ID.Sequence)
		changes, err := w.listChanges(ctx, visited)
		if err != nil {
			return err
		}
		for ; w.cursor.deliveredCount < len(changes); w.cursor.deliveredCount++ {
			if !deliver(&changes[w.cursor.deliveredCount]) {
				return nil
			}
		}
	}
	w.moveTo(next)
	return nil
}

func (w *Stream) moveTo(sequence uint64) {
	if sequence != w.cursor.nextSequence {
		w.cursor.nextSequence, w.cursor.deliveredCount = sequence, 0
	}
	w.remaining.removeBefore(sequence)
}

// listChanges returns the changes that an own block and the decision that it keeps have between the cursor's positions.
func (w *Stream) listChanges(ctx context.Context, visited *record) ([]Change, error) {
	s, from, to := w.service, w.cursor.from, w.cursor.to
	isNew := visited.ID.Sequence > from.heads[s.self]
	proposal := visited.getKeptProposal()
	switch {
	case visited.ID.Sequence > to.heads[s.self]:
		return nil, nil
	case proposal == nil && isNew:
		return w.listErasures(ctx, visited)
	case proposal == nil:
		return nil, nil
	}
	found, err := s.finder.find(ctx, proposal, s.listMembers(proposal))
	if err != nil {
		return nil, err
	}
	previous := new(Decision)
	if !isNew {
		if previous, err = s.decide(proposal, found, from); err != nil || previous.IsFinal() {
			return nil, err
		}
	}
	current, err := s.decide(proposal, found, to)
	if err != nil {
		return nil, err
	}
	return compareDecisions(previous, current, visited.ID, to.standing), nil
}

// compareDecisions returns the changes that lead from previous to current, with the proposer's verdict last.
// previous is zero for a decision that is new.
func compareDecisions(previous, current *Decision, recordID block.ID, barred standing) []Change {
	var known, answers, closings []Answer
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
	var changes []Change
	state, isFinal := previous.State, false
	addChange := func(kind ChangeKind, answer *Answer) {
		outcome := newDecision(current.Proposal, known, barred).Outcome
		// A reader that had come earlier would have stopped following the decision by now.
		if isFinal {
			kind, answer = Reevaluated, nil
		}
		if kind != Reevaluated || outcome.State != state {
			after := Decision{Proposal: current.Proposal, Outcome: outcome, Record: recordID}
			changes = append(changes, Change{kind, after, state, answer})
		}
		state, isFinal = outcome.State, outcome.IsFinal()
	}
	if state == 0 {
		addChange(Added, nil)
	} else {
		addChange(Reevaluated, nil)
	}
	for _, answer := range append(answers, closings...) {
		known = append(known, answer)
		addChange(Answered, &answer)
	}
	return changes
}

// listErasures reports the records that erasure has erased and that have a tag, which only those of decisions do.
// Overlapping calls can name one record in two blocks, of which the first has erased it.
func (w *Stream) listErasures(ctx context.Context, erasure *record) ([]Change, error) {
	var changes []Change
	for erased := (selection{listed: slices.Sorted(slices.Values(erasure.ErasedSequences))}); !erased.isEmpty(); {
		records, next, err := w.service.chain.readNext(ctx, &erased)
		if err != nil {
			return nil, err
		}
		for _, candidate := range records {
			if len(candidate.Tags) > 0 && candidate.ErasureSequence == erasure.ID.Sequence {
				changes = append(changes, Change{Kind: Erased, Decision: Decision{Record: candidate.ID}})
			}
		}
		erased.removeBefore(next)
	}
	return changes, nil
}
