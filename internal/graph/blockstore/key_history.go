package blockstore

import (
	"slices"

	"github.com/salvora/blocklace/block"
)

// ReadKeyHistory returns the signing keys that a creator has used up to a held block, or ErrNotFound.
func (v View) ReadKeyHistory(id block.ID) (block.KeyHistory, error) {
	if id.Sequence == 0 {
		return nil, nil
	}
	number, err := v.findBranch(id)
	if err != nil {
		return nil, err
	}
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	var history block.KeyHistory
	last := id.Sequence
	for current := v.store.graph.chains[id.Creator].branches[number]; current != nil; current = current.parent {
		for _, change := range slices.Backward(current.keyChanges) {
			if change.sequence <= last {
				history = append(history, change.credential.Key)
			}
		}
		last = min(last, current.first-1)
	}
	slices.Reverse(history)
	return slices.Compact(history), nil
}
