package equivocation

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// ImportTracker finds the members that import forks: those whose blocks point to conflicting
// blocks of one offender. An honest member points along one branch until it sees a second, and
// then to none. Which branch this store held first does not matter, and neither does the neighbor
// that relayed a block, so nobody can raise an honest member's count. The zero value is ready.
type ImportTracker struct {
	// targets holds the end of the branch to which a member last pointed.
	targets map[memberPair]block.ID
}

type memberPair struct{ source, offender block.MemberID }

// FindImporters returns the creator of each pointer in group that conflicts with the same creator's
// previous pointer to that offender. view must hold group. Blocks that cannot be read count as no conflict.
func (t *ImportTracker) FindImporters(view blockstore.View, group []*block.HashedRange) (importers []block.MemberID) {
	offenders := view.ListForked()
	if len(offenders) == 0 {
		return nil
	}
	if t.targets == nil {
		t.targets = map[memberPair]block.ID{}
	}
	for _, signed := range group {
		for _, pointer := range signed.Pointers() {
			if slices.Contains(offenders, pointer.ID.Creator) && t.recordPointer(view, signed.Creator, pointer.ID) {
				importers = append(importers, signed.Creator)
			}
		}
	}
	return importers
}

func (t *ImportTracker) recordPointer(view blockstore.View, source block.MemberID, target block.ID) (isConflict bool) {
	pair := memberPair{source, target.Creator}
	if previous, found := t.targets[pair]; found {
		lower, higher := previous, target
		if target.Sequence < previous.Sequence {
			lower, higher = target, previous
		}
		isAncestor, err := view.IsChainAncestor(lower, higher)
		if isConflict = !isAncestor && err == nil; !isConflict {
			target = higher
		}
	}
	t.targets[pair] = target
	return isConflict
}
