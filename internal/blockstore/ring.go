package blockstore

import "github.com/salvora/blocklace/block"

const (
	// hashRingCapacity (8 MiB) holds 5.8 s of blocks at 45,000 blocks/s.
	hashRingCapacity = 1 << 18
	// hashChunkLength is the unit in which the ring is allocated.
	hashChunkLength = 1 << 8
)

// hashRing holds the hashes of the most recently stored blocks of all creators.
// One shared ring retains the same time span for busy and for quiet creators.
// A hash is addressed by its serial number, which counts from 1.
type hashRing struct {
	chunks     []*[hashChunkLength]block.Hash
	addedCount uint64
}

// add stores hashes and returns the serial number of the last one.
func (r *hashRing) add(hashes []block.Hash) uint64 {
	for len(hashes) > 0 {
		index := r.addedCount % hashRingCapacity
		if int(index/hashChunkLength) == len(r.chunks) {
			r.chunks = append(r.chunks, new([hashChunkLength]block.Hash))
		}
		count := copy(r.chunks[index/hashChunkLength][index%hashChunkLength:], hashes)
		hashes = hashes[count:]
		r.addedCount += uint64(count)
	}
	return r.addedCount
}

// get returns the hash that precedes serial number last by distance, unless it
// was overwritten or last is 0.
func (r *hashRing) get(last, distance uint64) (block.Hash, bool) {
	if last <= distance || r.addedCount-(last-distance) >= hashRingCapacity {
		return block.Hash{}, false
	}
	index := (last - distance - 1) % hashRingCapacity
	return r.chunks[index/hashChunkLength][index%hashChunkLength], true
}
