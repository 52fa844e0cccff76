package decisions

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const (
	erasureCheckInterval = 5 * time.Second
	scrubInterval        = 2 * time.Second
	// verifyInterval separates two steps of a pass over the file, and passInterval two passes.
	verifyInterval = time.Second
	passInterval   = 10 * time.Second
	// maxSweepPages lets a sweep check a million rows in 40 s.
	maxSweepPages = 256
)

// eraser removes erased decisions from the file. It reads only the own chain, so it keeps working while steps
// are deferred or wait for the graph. It belongs to the tracker's goroutine.
type eraser struct {
	*Service
	matcher *Matcher

	needsScrub bool
	// checkedSequence is the last own block whose erasures are applied, and sweptSequence the last row that is swept.
	checkedSequence, sweptSequence uint64
	checkedAt, scrubbedAt          time.Time
	nextVerification               time.Time
}

// removeErased deletes the rows that own blocks after those of current, which no step has read, have erased.
func (e *eraser) removeErased(ctx context.Context, current checkpoint) error {
	if current.recorded.Sequence == 0 || time.Since(e.checkedAt) < erasureCheckInterval {
		return nil
	}
	e.checkedAt = time.Now()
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
	// A barred member erases without a block, and a node with a full disk can read only the records that it holds.
	if errors.Is(err, sequencer.ErrUnavailable) || err == nil && readStanding(e.replica).isBarred(e.self) {
		return e.sweepRows(ctx, current.recorded.Sequence)
	}
	return err
}

// sweepRows deletes those of the next rows whose records are erased. The rows after lastSequence stand for
// erasures, whose blocks a node with a full disk cannot read.
func (e *eraser) sweepRows(ctx context.Context, lastSequence uint64) error {
	var sequences []uint64
	remaining := selection{first: e.sweptSequence + 1, last: lastSequence}
	err := e.database.view(func(stored tables) error {
		sequences = remaining.take(stored, maxSweepPages*MaxReadRecords)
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
