package blockstore

import (
	"slices"

	"github.com/salvora/blocklace/block"
)

// MaxMatchCount is how many blocks MatchRecentBlocks takes at once.
const MaxMatchCount = 64

// RemoveRecentBlocks removes from ids, in place, the main-branch blocks that are heads or in the ring. The view may hold
// those that remain too.
func (v View) RemoveRecentBlocks(ids []block.ID) []block.ID {
	kept := ids[:0]
	for batch := range slices.Chunk(ids, MaxMatchCount) {
		isMatched := v.MatchRecentBlocks(batch)
		for i := range batch {
			if !isMatched[i] {
				kept = append(kept, batch[i])
			}
		}
	}
	return kept
}

// MatchRecentBlocks reports which of up to MaxMatchCount ids are main-branch blocks that are heads or in the ring. The
// view may hold the others too. Each loop takes one of a lookup's dependent loads for all ids, so that the misses overlap.
func (v View) MatchRecentBlocks(ids []block.ID) (isMatched [MaxMatchCount]bool) {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	var owners [MaxMatchCount]*chain
	for i := range ids {
		owners[i] = v.store.graph.chains[ids[i].Creator]
	}
	var hashes [MaxMatchCount]*block.Hash
	var fingerprints [MaxMatchCount]*fingerprint
	for i := range ids {
		hash, isHeld := v.findRecentHash(owners[i], ids[i].Sequence)
		if hashes[i] = hash; isHeld && hash == nil {
			fingerprints[i] = owners[i].hashes.findFingerprint(ids[i].Sequence)
		}
	}
	var loadedHashes [MaxMatchCount]block.Hash
	var loadedFingerprints [MaxMatchCount]fingerprint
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
	return isMatched
}
