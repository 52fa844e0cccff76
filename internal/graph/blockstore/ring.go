package blockstore

import (
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
)

const (
	// minHashCount whole hashes (8 MiB) are 5.8 s of blocks at 45,000 blocks/s. Older ones are kept as fingerprints, up
	// to a total of maxHashCount (86 MiB), which is 5 s at 2 million blocks/s.
	minHashCount = 1 << 18
	maxHashCount = 40 * minHashCount
	// A miss hashes a whole range, which costs as much as receiving 80 blocks. So the misses that grow the ring add
	// about 1% to its filling.
	hashesPerMiss = 1 << 13
	// capacityDecayTime is the time constant with which the ring shrinks.
	capacityDecayTime = 8 * time.Second
	// hashChunkLength is the unit in which the ring is allocated.
	hashChunkLength = 1 << 6
)

// hashChunk holds the hashes of one creator from a sequence that is a multiple of hashChunkLength.
// It is a slice because the nil check of a pointer to an array would load a cold cache line.
type hashChunk []block.Hash

// hashWindow is one creator's part of the ring: the hashes of the main branch from first up to but excluding end.
// It is indexed by sequence, because every dependent load of a lookup is a cache miss at the start of a tick.
type hashWindow struct {
	first, end uint64
	chunks     []hashChunk
	// unused is the end of the last chunk, which spares add a load from chunks.
	unused []block.Hash
	// fingerprints holds the chunks from sequence oldest up to but excluding first.
	oldest       uint64
	fingerprints [][]fingerprint
}

// findFingerprint returns nil unless the window holds sequence as a fingerprint.
func (w *hashWindow) findFingerprint(sequence uint64) *fingerprint {
	if sequence < w.oldest || sequence >= w.first {
		return nil
	}
	return &w.fingerprints[sequence/hashChunkLength-w.oldest/hashChunkLength][sequence%hashChunkLength]
}

// getRest returns the hashes from sequence, which the window holds, to the end of its chunk.
func (w *hashWindow) getRest(sequence uint64) []block.Hash {
	return w.chunks[sequence/hashChunkLength-w.first/hashChunkLength][sequence%hashChunkLength:]
}

func (w *hashWindow) holds(sequence uint64) bool { return w.first <= sequence && sequence < w.end }

// copyRun returns a copy of the count hashes from sequence first, or nil unless the window holds them all.
func (w *hashWindow) copyRun(first uint64, count int) []block.Hash {
	if first < w.first || first+uint64(count) > w.end {
		return nil
	}
	hashes := make([]block.Hash, count)
	for copiedCount := 0; copiedCount < count; {
		copiedCount += copy(hashes[copiedCount:], w.getRest(first+uint64(copiedCount)))
	}
	return hashes
}

// filledChunk names the chunk of a window that ends before sequence end.
type filledChunk struct {
	window *hashWindow
	end    uint64
}

// hashRing holds the hashes of the most recently stored blocks, since checking a pointer without them rehashes a whole
// range. Chunks are evicted in the order in which they were filled, which retains the same time span of every creator.
//
// A check only compares a hash, so chunks beyond minHashCount are reduced to fingerprints, at a quarter of the size.
// Their number follows how far back pointers reach. A retention in this node's time would be too short for a node
// that lags, and too long during a catch-up. See journal/store-cpu.md and journal/ceiling.md.
type hashRing struct {
	filled, reduced []filledChunk // of hashes and of fingerprints, oldest first
	spare           hashChunk
	// extraCapacity is the number of fingerprints, as of resizedAt in Unix nanoseconds.
	extraCapacity float64
	resizedAt     int64
	// missCount is the only field that readers change.
	missCount atomic.Int64
}

// add stores the hashes from sequence first on.
func (r *hashRing) add(w *hashWindow, first uint64, hashes []block.Hash, storedAt int64) {
	if first != w.end {
		*w = hashWindow{oldest: first, first: first, end: first}
	}
	for len(hashes) > 0 {
		if len(w.unused) == 0 {
			added := r.takeChunk()
			w.chunks, w.unused = append(w.chunks, added), added[w.end%hashChunkLength:]
		}
		count := copy(w.unused, hashes)
		hashes, w.unused = hashes[count:], w.unused[count:]
		w.end += uint64(count)
		if len(w.unused) == 0 {
			r.filled = append(r.filled, filledChunk{w, w.end})
			r.resize(storedAt)
		}
	}
}

func (r *hashRing) takeChunk() hashChunk {
	taken := r.spare
	r.spare = nil
	if taken == nil {
		taken = make(hashChunk, hashChunkLength)
	}
	return taken
}

func (r *hashRing) getCount() int { return (len(r.filled) + len(r.reduced)) * hashChunkLength }

// resize updates the capacity and evicts the chunks beyond it.
func (r *hashRing) resize(now int64) {
	elapsed := min(max(time.Duration(now-r.resizedAt), 0), capacityDecayTime)
	r.resizedAt = now
	r.extraCapacity *= 1 - float64(elapsed)/float64(capacityDecayTime)
	if r.missCount.Load() > 0 {
		// Evicted hashes keep missing however large the ring is, so the capacity must not run far ahead of the count.
		limit := min(r.getCount()*5/4, maxHashCount) - minHashCount
		grown := r.extraCapacity + float64(r.missCount.Swap(0)*hashesPerMiss)
		r.extraCapacity = max(r.extraCapacity, min(grown, float64(limit)))
	}
	if len(r.filled)*hashChunkLength > minHashCount {
		r.evictHashes(r.takeFingerprintChunk())
	}
}

// takeFingerprintChunk evicts fingerprints until another chunk fits, and returns that, or nil if none can.
func (r *hashRing) takeFingerprintChunk() (taken []fingerprint) {
	maxChunkCount := int(r.extraCapacity) / hashChunkLength
	for ; len(r.reduced) >= max(maxChunkCount, 1); r.reduced = r.reduced[1:] {
		if w, end := r.reduced[0].window, r.reduced[0].end; w.oldest < end { // otherwise w was restarted after a gap
			taken, w.fingerprints[0] = w.fingerprints[0], nil
			w.oldest, w.fingerprints = end, w.fingerprints[1:]
		}
	}
	switch {
	case maxChunkCount == 0:
		return nil
	case taken == nil:
		return make([]fingerprint, hashChunkLength)
	}
	return taken
}

// evictHashes evicts the oldest chunk of hashes, and keeps their fingerprints in reduced unless that is nil.
func (r *hashRing) evictHashes(reduced []fingerprint) {
	evicted, w := r.filled[0], r.filled[0].window
	r.filled = r.filled[1:]
	if w.first >= evicted.end {
		return // w was restarted after a gap
	}
	r.spare, w.chunks[0] = w.chunks[0], nil
	w.first, w.chunks = evicted.end, w.chunks[1:]
	if reduced == nil {
		w.oldest = w.first
		return
	}
	for i := range reduced {
		reduced[i] = computeFingerprint(&r.spare[i])
	}
	w.fingerprints, r.reduced = append(w.fingerprints, reduced), append(r.reduced, evicted)
}

// recordMiss notes a pointer to an evicted sequence, unless it is so old that a larger ring would not help.
func (r *hashRing) recordMiss(w *hashWindow, sequence uint64) {
	if sequence < w.oldest && w.oldest-sequence <= 2*(w.end-w.oldest) {
		r.missCount.Add(1)
	}
}

// HashStoredRange is block.HashRange for a range that was read from this store.
// It takes the hashes of a recent range from the ring.
func (v View) HashStoredRange(stored block.Range) (*block.HashedRange, error) {
	return block.RestoreHashedRange(stored, v.store.copyRecentHashes(&stored))
}

// copyRecentHashes returns the hashes of a stored range, or nil unless the ring has them.
func (s *logState) copyRecentHashes(stored *block.Range) []block.Hash {
	s.mu.RLock()
	defer s.mu.RUnlock()
	// After a fork, sequences do not identify a range.
	owner := s.graph.chains[stored.Creator]
	if owner == nil || len(owner.branches) > 1 {
		return nil
	}
	return owner.hashes.copyRun(stored.First, stored.Count)
}
