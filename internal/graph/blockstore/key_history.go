package blockstore

import (
	"fmt"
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

// RangePrefix is the blocks of a range up to the sequence End.
type RangePrefix struct {
	*block.HashedRange
	End uint64
}

// CheckKeys returns block.ErrRetiredKey if the blocks of path that follow the held block parent put a key into effect
// that their chain has replaced. path is in order, and may overlap. The time is linear in the chain's keys.
func (v View) CheckKeys(parent block.ID, path []RangePrefix) error {
	history, err := v.ReadKeyHistory(parent)
	if err != nil {
		return err
	}
	isUsed := make(map[block.PublicKey]bool, len(history))
	var current block.PublicKey
	for _, current = range history {
		isUsed[current] = true
	}
	checkedSequence := parent.Sequence
	for _, prefix := range path {
		for index, sequence := range prefix.CredentialSequences {
			if sequence <= checkedSequence || sequence > prefix.End {
				continue
			}
			key := prefix.Credentials[index].Key
			if isUsed[key] && key != current {
				return fmt.Errorf("block %s:%d: %w: %s", prefix.Creator, sequence, block.ErrRetiredKey, key)
			}
			isUsed[key], current = true, key
		}
		checkedSequence = prefix.End
	}
	return nil
}
