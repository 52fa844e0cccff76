package blockstore

import (
	"slices"

	"github.com/salvora/blocklace/block"
)

// pointerBatchLength is about the number of cache misses that a core can have outstanding.
const pointerBatchLength = 16

// CountHeldPointers returns how many of a range's first pointers lead to main-branch blocks of the view, given that
// heldCount do, and whether those are all. It is Contains for each, but their cache misses overlap. It may stop early,
// at a pointer to a creator with forks.
func (v View) CountHeldPointers(source *block.Range, heldCount int) (_ int, areAllHeld bool) {
	var buffer [pointerBatchLength]block.ID
	batch, skipCount := buffer[:0], heldCount
	for _, pointer := range source.Pointers() {
		if skipCount > 0 {
			skipCount--
			continue
		}
		batch = append(batch, pointer.ID)
		if len(batch) < pointerBatchLength {
			continue
		}
		count := v.countHeldPrefix(batch)
		heldCount += count
		if count < len(batch) {
			return heldCount, false
		}
		batch = batch[:0]
	}
	count := v.countHeldPrefix(batch)
	return heldCount + count, count == len(batch)
}

// RemoveRecentBlocks removes from ids, in place, the main-branch blocks that are heads or in the ring. The view may hold
// those that remain too.
func (v View) RemoveRecentBlocks(ids []block.ID) []block.ID {
	kept := ids[:0]
	for batch := range slices.Chunk(ids, pointerBatchLength) {
		isMatched, _ := v.matchBatch(batch)
		for i := range batch {
			if !isMatched[i] {
				kept = append(kept, batch[i])
			}
		}
	}
	return kept
}

func (v View) countHeldPrefix(ids []block.ID) int {
	isMatched, isEvicted := v.matchBatch(ids)
	for i := range ids {
		if isMatched[i] {
			continue
		}
		if !isEvicted[i] {
			return i
		}
		if _, err := v.findBranch(ids[i]); err != nil {
			return i
		}
	}
	return len(ids)
}

// matchBatch compares ids with the hashes in memory. Each loop takes one of a lookup's dependent loads for all ids.
func (v View) matchBatch(ids []block.ID) (isMatched, isEvicted [pointerBatchLength]bool) {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	var owners [pointerBatchLength]*chain
	for i := range ids {
		owners[i] = v.store.graph.chains[ids[i].Creator]
	}
	var hashes [pointerBatchLength]*block.Hash
	var fingerprints [pointerBatchLength]*fingerprint
	for i := range ids {
		hash, isHeld := v.findRecentHash(owners[i], ids[i].Sequence)
		if hashes[i] = hash; isHeld && hash == nil {
			fingerprints[i], isEvicted[i] = owners[i].hashes.findFingerprint(ids[i].Sequence), len(owners[i].branches) == 1
		}
	}
	var loadedHashes [pointerBatchLength]block.Hash
	var loadedFingerprints [pointerBatchLength]fingerprint
	for i := range ids {
		if hashes[i] != nil {
			loadedHashes[i] = *hashes[i]
		} else if fingerprints[i] != nil {
			loadedFingerprints[i] = *fingerprints[i]
		}
	}
	for i := range ids {
		isMatched[i] = hashes[i] != nil && loadedHashes[i] == ids[i].Hash ||
			fingerprints[i] != nil && loadedFingerprints[i] == computeFingerprint(&ids[i].Hash)
	}
	return isMatched, isEvicted
}
