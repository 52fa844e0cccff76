package decisions

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const (
	erasureCheckInterval = 5 * time.Second
	// A barred member's watches learn of erasures from the check, so it is repeated after sweepPauseFactor times its
	// duration, and at least each idleInterval.
	minSweepInterval, sweepPauseFactor = 200 * time.Millisecond, 10
	scrubInterval                      = 2 * time.Second
	// verifyInterval separates two steps of a pass over the file, and passInterval two passes.
	verifyInterval = time.Second
	passInterval   = 10 * time.Second
	// maxSweepPages lets a sweep check a million rows in 40 s. A barred member's node still serves its decisions, so
	// it checks more often, in fewer pages.
	maxSweepPages, barredSweepPages, taggedSweepPages = 256, 64, 16
)

// eraser removes erased decisions from the file. It reads only the own chain, so it keeps working while steps
// are deferred or wait for the graph. It belongs to the tracker's goroutine.
type eraser struct {
	*Service
	matcher *Matcher

	needsScrub bool
	// checkedSequence is the last own block whose erasures are applied, and sweptSequence the last row that is swept.
	checkedSequence, sweptSequence uint64
	scrubbedAt                     time.Time
	nextCheck, nextVerification    time.Time

	// isSweepDue is set until a pass over the tagged records, which has reached sweptTaggedSequence, has followed the last
	// change of barring.
	isSweepDue          bool
	barring             barring
	sweptTaggedSequence uint64
}

// barring is what shows that the member may have erased records without a block. Its revocation can have become void
// before this node has learned of it.
type barring struct {
	isBarred           bool
	voidAmendmentCount int
}

// removeErased deletes the rows that own blocks after those of current, which no step has read, have erased.
func (e *eraser) removeErased(ctx context.Context, current checkpoint) error {
	latest := barring{e.getStanding().isBarred(e.self), len(e.replica.Roster().ListVoidAmendments())}
	if latest != e.barring {
		e.barring, e.isSweepDue, e.sweptTaggedSequence, e.nextCheck = latest, true, 0, time.Time{}
	}
	if current.recorded.Sequence == 0 || time.Now().Before(e.nextCheck) {
		return nil
	}
	start := time.Now()
	e.nextCheck = start.Add(erasureCheckInterval)
	var candidates []uint64
	var err error
	// The rows were read after the erasures up to initialSequence.
	checkedSequence := max(current.recorded.Sequence, current.initialSequence, e.checkedSequence)
	unread := selection{first: checkedSequence + 1, last: block.MaxSequence}
	for err == nil && !unread.isEmpty() {
		var records []*record
		var next uint64
		records, next, err = e.chain.readNext(ctx, &unread, false)
		for _, erasure := range records {
			candidates = append(candidates, erasure.ErasedSequences...)
			err = cmp.Or(err, e.checkErasure(erasure, current.initialSequence))
		}
		unread.removeBefore(next)
	}
	if err == nil {
		err = e.deleteRows(ctx, candidates)
	}
	if err == nil {
		e.checkedSequence = unread.first - 1
	}
	// A node with a full disk can read only the records that it holds.
	if errors.Is(err, sequencer.ErrUnavailable) {
		return e.sweepRows(ctx, current.recorded.Sequence, maxSweepPages)
	}
	if err == nil {
		err = e.removeBlocklessErasures(ctx, current.recorded.Sequence)
	}
	if err == nil && e.isSweepDue {
		e.nextCheck = start.Add(min(minSweepInterval+sweepPauseFactor*time.Since(start), idleInterval))
		if e.tracker.isCallWaiting() {
			e.nextCheck = start // The sweep continues after that call's step.
		}
	}
	return err
}

// removeBlocklessErasures continues the search for the records up to lastSequence that the member has erased while barred.
// Once a call waits, it reads only one page of each kind.
func (e *eraser) removeBlocklessErasures(ctx context.Context, lastSequence uint64) error {
	if !e.isSweepDue {
		return nil
	}
	// The rows hold salts, and a pass over them does not slow down with the blocks in between.
	for range barredSweepPages {
		if err := e.sweepRows(ctx, lastSequence, 1); err != nil {
			return err
		}
		if e.sweptSequence == 0 || e.tracker.isCallWaiting() {
			break
		}
	}
	isPassComplete, err := e.sweepTagged(ctx, lastSequence)
	e.isSweepDue = e.barring.isBarred || !isPassComplete
	return err
}

// sweepIfRequested continues the pass that a watch waits for, and reports whether it should go on without a pause.
func (e *eraser) sweepIfRequested(ctx context.Context, lastSequence uint64) (hasMore bool, err error) {
	if !e.sweeps.isRequested() {
		return false, nil
	}
	_, err = e.sweepTagged(ctx, lastSequence)
	return err == nil, err
}

// sweepTagged adds the missing notices of the next records with tags, among which verdicts have no rows.
func (e *eraser) sweepTagged(ctx context.Context, lastSequence uint64) (isPassComplete bool, err error) {
	var candidates []uint64
	page := sequencer.RecordPage{NextSequence: e.sweptTaggedSequence + 1, HasMore: true}
	for pageCount := 0; page.HasMore && pageCount < taggedSweepPages; pageCount++ {
		page, err = e.chain.readPage(ctx, sequencer.RecordFilter{
			FirstSequence: page.NextSequence, LastSequence: lastSequence, IsTagged: true, Limit: MaxReadRecords,
		})
		if err != nil {
			return false, err
		}
		for i := range page.Records {
			if swept := &page.Records[i]; swept.State == sequencer.ContentErased && swept.ErasureSequence == 0 {
				candidates = append(candidates, swept.ID.Sequence)
			}
		}
		if e.tracker.isCallWaiting() {
			break
		}
	}
	err = e.database.view(func(stored tables) error {
		candidates = slices.DeleteFunc(candidates, func(sequence uint64) bool { return stored.hasNotice(Erased, sequence) })
		return nil
	})
	if err == nil {
		err = e.deleteRows(ctx, candidates)
	}
	if err != nil {
		return false, err
	}
	if e.sweptTaggedSequence = 0; page.HasMore {
		e.sweptTaggedSequence = page.NextSequence - 1
	} else {
		e.sweeps.completePass()
	}
	return !page.HasMore, nil
}

// sweepRows deletes those of the next rows whose records are erased. The rows after lastSequence stand for
// erasures, whose blocks a node with a full disk cannot read.
func (e *eraser) sweepRows(ctx context.Context, lastSequence uint64, pageCount int) error {
	var sequences []uint64
	remaining := selection{first: e.sweptSequence + 1, last: lastSequence}
	err := e.database.view(func(stored tables) error {
		sequences = remaining.take(stored, pageCount*MaxReadRecords)
		return nil
	})
	if err == nil {
		err = e.deleteRows(ctx, sequences)
	}
	if err != nil {
		return err
	}
	if e.sweptSequence = remaining.first - 1; remaining.isEmpty() {
		e.sweptSequence = 0
	}
	return nil
}

// deleteRows deletes the rows of those candidates whose records are erased.
func (e *eraser) deleteRows(ctx context.Context, candidates []uint64) error {
	removal := batch{Service: e.Service, matcher: e.matcher}
	if err := removal.addErased(ctx, candidates); err != nil {
		return err
	}
	if len(removal.erased) == 0 {
		return nil
	}
	e.needsScrub = true
	if err := removal.write(removal.deleteErased); err != nil {
		// Overwriting the whole file needs no free space.
		return errors.Join(err, e.database.discard("holds erased decisions that cannot be deleted"))
	}
	return nil
}

func (e *eraser) scrubIfDue() error {
	if !e.needsScrub || time.Since(e.scrubbedAt) < scrubInterval {
		return nil
	}
	err := e.database.tree.ZeroFreePages()
	e.needsScrub, e.scrubbedAt = err != nil, time.Now()
	return err
}

// verifyIfDue continues the pass over the file. A sector that reverts can bring back the salt of an erased decision.
func (e *eraser) verifyIfDue() error {
	if time.Now().Before(e.nextVerification) {
		return nil
	}
	isPassComplete, err := e.database.tree.Scrub()
	if e.nextVerification = time.Now().Add(verifyInterval); isPassComplete {
		e.nextVerification = time.Now().Add(passInterval)
	}
	return e.database.recordCorruption(err)
}
