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
	for r.getCount() >= maxHashCount || r.getCount() >= minHashCount && storedAt-r.chunks[0].storedAt > int64(hashRetention) {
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
