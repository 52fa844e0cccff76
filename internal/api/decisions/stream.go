package decisions

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/kindset"
)

// maxListedChanges bounds the memory of a stream. One that is further behind visits all rows.
const maxListedChanges = 128 << 10

// headWait is how long a watch waits for the heads of its cursor before it asks whether one is lost.
const headWait = time.Second

// Stream returns each change once. It is not safe for concurrent use.
type Stream struct {
	service *Service
	// Close must be called once.
	Close func()
	// Kinds hides the changes of other kinds, and IncludesTerms permits ReadTerms. Set both before the first Read.
	Kinds         kindset.Set
	IncludesTerms bool
	// records serves the Read in progress.
	records recordLoader
	cursor  cursor
	sent    sentCursor
	// cursor.from covers revision, and cursor.to covers targetRevision, in the database that has generation.
	revision, targetRevision, generation uint64
	// remaining has the sequences that are left to visit on the way to cursor.to.
	remaining selection
	// changed is that of the result which cursor.to, or else cursor.from, covers. It is nil until the stream has reached one.
	changed chan struct{}
}

// Watch returns the stream of the changes after a cursor from any node of the member. Without a
// cursor it starts at the beginning or, with isFromNow, at the current state.
func (s *Service) Watch(ctx context.Context, text string, isFromNow bool) (_ *Stream, err error) {
	w := &Stream{service: s, Close: s.tracker.follow()}
	defer func() {
		if err != nil {
			w.Close()
		}
	}()
	if w.cursor, err = decodeCursor(text, s.self); err != nil {
		return nil, err
	}
	unpublished := w.cursor.getEnd().unpublished
	if unpublished.Creator = s.self; unpublished.Sequence > 0 {
		if err := s.checkOwnHead(ctx, unpublished); err != nil {
			return nil, err
		}
	}
	lostHeads, err := s.waitForBlocks(ctx, w.cursor.getEnd())
	if err != nil {
		return nil, err
	}
	w.cursor.passLostHeads(lostHeads, s.self)
	head, err := s.tracker.catchUp(ctx)
	if err != nil {
		return nil, err
	}
	w.generation = head.generation
	if isFromNow && text == "" {
		w.cursor.from = head.getStreamPosition(s.self)
	}
	w.cursor.convertEarlierFormat(head.checkpoint)
	w.cursor.passRestore(head.position.loss, s.self)
	if err := s.passUndoneErasures(ctx, &w.cursor); err != nil {
		return nil, err
	}
	if err := w.waitForNotices(ctx); err != nil {
		return nil, err
	}
	return w, s.database.read(w.generation, func(stored tables) (err error) {
		if isFromNow && text == "" {
			w.cursor.notices = stored.getNoticeSet(block.MaxSequence)
		}
		w.revision, err = stored.findRevision(s.view, w.cursor.from)
		if w.targetRevision = w.revision; w.cursor.to != nil {
			w.selectChanged(stored)
		}
		return err
	})
}

// listMissing returns the heads of position that the node does not hold.
func (s *evaluator) listMissing(position *Position) (missing []block.ID, err error) {
	heads := position.listHeads()
	if err := s.view.PrefetchHashes(heads); err != nil {
		return nil, err
	}
	for _, head := range heads {
		isHeld := head.Sequence <= s.view.Head(head.Creator).Sequence
		if head.Hash != (block.Hash{}) {
			if isHeld, err = s.view.Contains(head); err != nil {
				return nil, err
			}
		}
		if !isHeld {
			missing = append(missing, head)
		}
	}
	return missing, nil
}

// checkOwnHead refuses a cursor whose own block head is not in the own chain.
func (s *Service) checkOwnHead(ctx context.Context, head block.ID) error {
	if isHeld, err := s.chain.contains(ctx, head); isHeld || err != nil {
		return err
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"cursor names own block %d, which a restore has lost or which is another member's; start without a cursor",
		head.Sequence)
}

// waitForBlocks waits up to headWait for the heads of position. After that it returns those of other members that may
// never arrive: their creator is barred, the node holds another block of that sequence, or no neighbor holds them.
func (s *Service) waitForBlocks(ctx context.Context, position *Position) (lost []block.ID, _ error) {
	var missing []block.ID
	for timeout := time.After(headWait); timeout != nil; {
		storeChanged := s.tracker.store.Changed()
		var err error
		if missing, err = s.listMissing(position); len(missing) == 0 {
			return nil, err
		}
		if own := position.heads[s.self]; slices.Contains(missing, own) {
			if err := s.checkOwnHead(ctx, own); err != nil {
				return nil, err
			}
		}
		select {
		case <-storeChanged:
		case <-timeout:
			timeout = nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	barred := s.getStanding()
	var awaited []block.ID
	for _, head := range missing {
		isReplaced := head.Creator != s.self && head.Sequence <= s.view.Head(head.Creator).Sequence
		if !isReplaced && !barred.isBarred(head.Creator) {
			awaited = append(awaited, head)
		}
		if head.Creator != s.self {
			lost = append(lost, head)
		}
	}
	if len(awaited) > 0 {
		if areLost, err := s.areBlocksLost(ctx, awaited...); !areLost || err != nil {
			return nil, cmp.Or[error](err, errNotCaughtUp)
		}
	}
	return lost, nil
}

// Wait returns when Read may have more changes, after it has reported that it has none, or after idleInterval. It fails
// if the node cannot follow the decisions, since silence would then mislead.
func (w *Stream) Wait(ctx context.Context) error {
	select {
	case <-w.changed:
	case <-time.After(ctxtime.Coalesce(idleInterval)):
		if tracker := w.service.tracker; time.Since(tracker.result.Load().endedAt) > idleInterval+tracker.catchUpTimeout {
			return errNotCaughtUp
		}
	case <-ctx.Done():
	}
	return ctx.Err()
}

// selectChanged selects the rows that can have a change between the cursor's positions.
func (w *Stream) selectChanged(stored tables) {
	self := w.service.self
	w.remaining = selection{first: 1, last: w.cursor.to.getLastRecord(self)}
	if known := w.cursor.from.getLastRecord(self); known > 0 && !w.cursor.hasReturnedRecords() {
		sanctioned := w.service.listSanctioned(stored, w.cursor.from, w.cursor.to)
		if changed, isComplete := stored.listChanged(w.revision, sanctioned, maxListedChanges); isComplete {
			knownCount, _ := slices.BinarySearch(changed, known+1)
			w.remaining.listed, w.remaining.first = changed[:knownCount], known+1
		}
	}
	w.remaining.removeBefore(w.cursor.nextSequence)
}

// IsCurrent reports that Read has no change, at little cost. The cursor then means the same without the blocks since.
func (w *Stream) IsCurrent() bool {
	return w.cursor.to == nil && w.service.tracker.result.Load().changed == w.changed
}

// Read passes the next changes to deliver, until that refuses one or a bounded amount of work is done.
// After an error the stream must not be used.
func (w *Stream) Read(ctx context.Context, deliver func(*Change) bool) (hasMore bool, err error) {
	if w.IsCurrent() {
		return false, nil
	}
	s, isNewInterval := w.service, w.cursor.to == nil
	if isNewInterval {
		head := s.tracker.result.Load()
		w.targetRevision, w.changed = head.revision, head.changed
		w.cursor.passRestore(head.position.loss, s.self)
		if w.cursor.to, err = head.getStreamPosition(s.self).merge(s.view, w.cursor.from); err != nil {
			return false, err
		}
	}
	var rows []*row
	var rest selection
	var notices []notice
	var pending reevaluations
	err = s.database.read(w.generation, func(stored tables) (err error) {
		if isNewInterval {
			w.selectChanged(stored)
		}
		w.cursor.recordErasures(stored.getErasures(), w.revision, s.self)
		// The notices come first, since one of a lost record is omitted once the stream has passed the erasure's block.
		if notices = w.listNotices(stored); len(notices) > 0 {
			return nil
		}
		rest, pending = w.remaining, stored.getReevaluations()
		rows, err = stored.getRows(rest.take(stored, MaxReadRecords))
		return err
	})
	defer func() { w.records = recordLoader{} }()
	if err == nil && len(notices) > 0 {
		return true, w.deliverNotices(ctx, notices, deliver)
	}
	if err == nil {
		rows, err = s.selectAllowedRows(ctx, rows, w.Kinds)
	}
	if err == nil {
		rows, err = s.refreshRows(ctx, rows, s.tracker.result.Load().position, pending)
	}
	if err != nil {
		return false, err
	}
	w.planRecords(rows)
	for _, visited := range rows {
		if isDelivered, err := w.deliverRow(ctx, visited, deliver); !isDelivered || err != nil {
			return true, err
		}
	}
	if w.remaining = rest; !rest.isEmpty() {
		return true, nil
	}
	w.cursor.progress, w.revision = progress{from: w.cursor.to}, w.targetRevision
	// A stream that resumed between two positions has yet to look at the tracker's position.
	return w.changed == nil, nil
}

func (w *Stream) deliverRow(ctx context.Context, visited *row, deliver func(*Change) bool) (isDelivered bool, _ error) {
	if w.moveTo(visited.record.Sequence); visited.proposal != nil {
		w.sent.recordVisit(visited.proposal.ID, w.service.listMembers(visited.proposal))
	}
	changes, err := w.service.listChanges(ctx, visited, &w.cursor)
	if err != nil {
		return false, err
	}
	for ; w.cursor.deliveredCount < len(changes); w.cursor.deliveredCount++ {
		change := &changes[w.cursor.deliveredCount]
		change.Decision.Kind = visited.kind
		if isPassed, err := w.deliverIfAllowed(ctx, change, deliver); !isPassed {
			return false, err
		}
	}
	w.moveTo(visited.record.Sequence + 1)
	return true, nil
}

func (w *Stream) moveTo(sequence uint64) {
	if sequence != w.cursor.nextSequence {
		w.cursor.nextSequence, w.cursor.deliveredCount = sequence, 0
	}
	w.remaining.removeBefore(sequence)
}
