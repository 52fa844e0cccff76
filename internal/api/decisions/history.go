package decisions

import (
	"context"

	"github.com/salvora/blocklace/internal/own/sequencer"
)

// A restore keeps the IDs of the own blocks, and changes which of them have records and which records are erased.
// The stored states can outlive it, as in a volume snapshot or at a bootstrap, and are then rebuilt.

// checkHistory discards the file unless the own chain has the records that saved has read. A restore keeps a start of
// some log, so two chains that both have the record at keptSequence have the same records before it.
func (s *Service) checkHistory(ctx context.Context, saved checkpoint) error {
	if isHeld, err := s.chain.contains(ctx, saved.recorded); err != nil {
		return err
	} else if !isHeld {
		return s.database.discard("names an own block that the chain lacks")
	}
	for unchecked := (selection{first: max(saved.keptSequence, 1), last: saved.recorded.Sequence}); !unchecked.isEmpty(); {
		records, next, err := s.chain.readNext(ctx, &unchecked, false)
		if err != nil {
			return err
		}
		for _, current := range records {
			wasLost := current.ID.Sequence != saved.keptSequence
			if current.State != sequencer.ContentEmpty && current.isLostByRestore() != wasLost {
				return s.database.discard("precedes a restore of the own chain")
			}
		}
		unchecked.removeBefore(next)
	}
	return nil
}

// checkErasure discards a file that may have read its rows before a restore has repeated the erasures of source.
func (s *Service) checkErasure(source *record, initialSequence uint64) error {
	if source.isAdoptedErasure() && source.ID.Sequence > initialSequence {
		return s.database.discard("precedes the erasures that a restore has repeated")
	}
	return nil
}
