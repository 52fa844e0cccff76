package blockstore

import "github.com/salvora/blocklace/block"

// FindExtendedForkHead returns the committed head of the fork branch that signed continues, possibly with an overlap.
func (v View) FindExtendedForkHead(signed *block.HashedRange) (head block.ID, isFound bool) {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	owner := v.store.graph.chains[signed.Creator]
	for sequence := signed.First - 1; owner != nil && sequence < signed.Last(); sequence++ {
		if hash, _ := signed.HashAt(sequence); owner.forkHeads[hash] != nil {
			return block.ID{Creator: signed.Creator, Sequence: sequence, Hash: hash}, true
		}
	}
	return head, false
}
