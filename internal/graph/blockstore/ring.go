package blockstore

import (
	"time"

	"github.com/salvora/blocklace/block"
)

const (
	// hashRetention is how long the ring keeps a hash, within its bounds. Most
	// references point to younger blocks, and a miss rehashes a whole range.
	hashRetention = 6 * time.Second
	// minHashCount (8 MiB) is 5.8 s of blocks at 45,000 blocks/s, and
	// maxHashCount (80 MiB) is 5.8 s at 450,000.
	minHashCount = 1 << 18
	maxHashCount = 10 * minHashCount
	// bulkHashCount (24 MiB) bounds growth while groups of at least bulkGroupBlockCount
	// arrive. They are a backlog's packs, whose arrival rate says nothing of their age.
	bulkHashCount       = 3 * minHashCount
	bulkGroupBlockCount = 1 << 14
	// hashChunkLength is the unit in which the ring is allocated.
	hashChunkLength = 1 << 8
)

type hashChunk struct {
	hashes *[hashChunkLength]block.Hash
	// storedAt is the time of the chunk's first hash, in Unix nanoseconds.
	storedAt int64
}

// hashRing holds the hashes of the most recently stored blocks of all creators.
// One shared ring retains the same time span for busy and for quiet creators.
// A hash is addressed by its serial number, which counts from 1.
type hashRing struct {
	chunks                   []hashChunk // oldest first
	addedCount, evictedCount uint64
	isBulk                   bool // bulkHashCount applies
}

// add stores hashes and returns the serial number of the last one.
func (r *hashRing) add(hashes []block.Hash, storedAt int64) uint64 {
	for len(hashes) > 0 {
		offset := r.addedCount % hashChunkLength
		if offset == 0 {
			r.appendChunk(storedAt)
		}
		count := copy(r.chunks[len(r.chunks)-1].hashes[offset:], hashes)
		hashes = hashes[count:]
		r.addedCount += uint64(count)
	}
	return r.addedCount
}

// appendChunk evicts the expired chunks and reuses the memory of one.
func (r *hashRing) appendChunk(storedAt int64) {
	added := hashChunk{storedAt: storedAt}
	maxCount := uint64(maxHashCount)
	if r.isBulk {
		maxCount = max(bulkHashCount, r.getCount()) // a node that fell behind at a high rate still needs them
	}
	for r.getCount() >= maxCount || r.getCount() >= minHashCount && storedAt-r.chunks[0].storedAt > int64(hashRetention) {
		added.hashes, r.chunks[0].hashes = r.chunks[0].hashes, nil
		r.chunks = r.chunks[1:]
		r.evictedCount += hashChunkLength
	}
	if added.hashes == nil {
		added.hashes = new([hashChunkLength]block.Hash)
	}
	r.chunks = append(r.chunks, added)
}

func (r *hashRing) getCount() uint64 { return r.addedCount - r.evictedCount }

// get returns the hash that precedes serial number last by distance, unless it
// was evicted or last is 0.
func (r *hashRing) get(last, distance uint64) (block.Hash, bool) {
	if last <= distance+r.evictedCount {
		return block.Hash{}, false
	}
	index := last - distance - r.evictedCount - 1
	return r.chunks[index/hashChunkLength].hashes[index%hashChunkLength], true
}

// copyRun returns a copy of the count hashes that end at serial number last, or
// nil if one was evicted or last is 0.
func (r *hashRing) copyRun(last uint64, count int) []block.Hash {
	if last < uint64(count)+r.evictedCount {
		return nil
	}
	hashes := make([]block.Hash, count)
	for index, rest := last-uint64(count)-r.evictedCount, hashes; len(rest) > 0; {
		copiedCount := copy(rest, r.chunks[index/hashChunkLength].hashes[index%hashChunkLength:])
		index, rest = index+uint64(copiedCount), rest[copiedCount:]
	}
	return hashes
}

// HashStoredRange is block.HashRange for a range that was read from this store.
// It takes the hashes of a recent range from the ring.
func (v View) HashStoredRange(stored block.Range) (*block.HashedRange, error) {
	return block.RestoreHashedRange(stored, v.store.copyRecentHashes(&stored))
}

// copyRecentHashes returns the hashes of a stored range, or nil unless the ring has them.
func (s *Store) copyRecentHashes(stored *block.Range) []block.Hash {
	s.mu.RLock()
	defer s.mu.RUnlock()
	// After a fork, sequences do not identify a range.
	owner := s.graph.chains[stored.Creator]
	if owner == nil || len(owner.branches) > 1 {
		return nil
	}
	_, found := s.findRecentEntry(owner, stored.First)
	if found == nil || found.last != stored.Last() {
		return nil
	}
	return s.hashes.copyRun(found.lastSerial, stored.Count)
}
