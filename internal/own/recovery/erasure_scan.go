package recovery

import (
	"errors"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// erasureScan finds the records that adopted blocks have erased. A tag can only
// be recognized from the record's metadata salt, so every record is tried.
type erasureScan struct {
	// tagSequences has the block of each tag that is not yet matched.
	tagSequences map[block.Tag]uint64
	// The scan first collects tags from tagCursor and then tries records from recordCursor.
	tagCursor, recordCursor, lastSequence uint64
	// secrets are those of the erasures of lost records. They include that of FindFirstSalt once hasFirstSalt is set.
	secrets      []*block.Salt
	hasFirstSalt bool
}

// takeErasure returns the item that repeats the erasure of an available record, or nil if no tag names it.
func (s *erasureScan) takeErasure(record *ownchain.Item, sequence uint64) *ownchain.Item {
	erasure := &ownchain.Item{Kind: ownchain.ItemErasure, ErasedSequences: []uint64{sequence}}
	tag, unmatchedCount := block.ErasureTag(record.Metadata.Salt, sequence), len(s.tagSequences)
	erasure.TagSequence = s.tagSequences[tag]
	delete(s.tagSequences, tag)
	// The other tags prove nothing to a verifier, so they leave TagSequence 0.
	for _, secret := range s.secrets {
		delete(s.tagSequences, ComputeLostErasureTag(secret, sequence))
	}
	if len(s.tagSequences) == unmatchedCount {
		return nil
	}
	return erasure
}

func (s *erasureScan) isComplete() bool {
	return s.tagCursor > s.lastSequence && (s.recordCursor > s.lastSequence || len(s.tagSequences) == 0)
}

// startErasureScan waits for the current signing key unless isBarred: a barred member may have disabled that for good.
func (a *adopter) startErasureScan(isBarred bool) {
	if a.scan != nil {
		return
	}
	scan := &erasureScan{
		tagSequences: map[block.Tag]uint64{},
		tagCursor:    a.Chain.UnresolvedSequence(),
		recordCursor: 1,
		lastSequence: a.Chain.Head().Sequence,
	}
	a.scan, a.isAwaitingKey = scan, true
	a.deriveKeySecrets(func(secrets []*block.Salt, err error) error {
		if err != nil && !isBarred && a.scan == scan {
			a.Logger.Warn("the erasures of adopted blocks cannot be repeated yet", "error", err)
			a.scan = nil
		} else if a.scan == scan {
			a.isAwaitingKey = false
		}
		scan.secrets = secrets
		return a.continueErasureScan(scan)
	})
}

func (a *adopter) continueErasureScan(scan *erasureScan) error {
	if a.scan != scan {
		return nil
	}
	if scan.lastSequence != a.Chain.Head().Sequence {
		a.scan = nil
		return nil
	}
	next := func() error { return a.continueErasureScan(scan) }
	var delay time.Duration
	items, err := a.stepErasureScan(scan)
	if err != nil {
		if err := a.Host.RepairDamage(err); err != nil {
			return err
		}
		delay = cluster.TickInterval
	} else if scan.isComplete() {
		items = append(items, (&ownchain.Item{Kind: ownchain.ItemLastErasure}).Encode())
		a.scan = nil
		next = a.onDone
	}
	if len(items) > 0 {
		a.proposeItems(items, next)
	} else {
		a.Executor.Schedule(delay, next)
	}
	return nil
}

func (a *adopter) stepErasureScan(scan *erasureScan) (items [][]byte, err error) {
	if !scan.hasFirstSalt {
		switch firstSalt, err := FindFirstSalt(a.Chain); {
		case errors.Is(err, ownchain.ErrSearchIncomplete):
			return nil, nil
		case err != nil:
			return nil, err
		case firstSalt != nil:
			scan.secrets = append(scan.secrets, firstSalt)
		}
		scan.hasFirstSalt = true
	}
	for range adoptionStepBlocks {
		cursor := &scan.tagCursor
		if scan.tagCursor > scan.lastSequence {
			cursor = &scan.recordCursor
		}
		if *cursor > scan.lastSequence {
			break
		}
		item, state, err := a.Chain.ReadItem(*cursor)
		if err != nil {
			return items, err
		}
		if cursor == &scan.tagCursor && item.Kind == ownchain.ItemAdopted && state == ownchain.ContentEmpty {
			for _, tag := range item.Header.Tags {
				scan.tagSequences[tag] = *cursor
			}
		} else if cursor == &scan.recordCursor && state == ownchain.ContentAvailable {
			if erasure := scan.takeErasure(&item, *cursor); erasure != nil {
				items = append(items, erasure.Encode())
			}
		}
		*cursor++
	}
	return items, nil
}
