package blockstore

import (
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
)

const (
	// minHashCount (8 MiB) is 5.8 s of blocks at 45,000 blocks/s, and maxHashCount (96 MiB) is 3.5 s at 900,000.
	minHashCount = 1 << 18
	maxHashCount = 12 * minHashCount
	// A miss costs as much as storing a dozen blocks, so the misses that grow the ring add about 1% to its filling.
	hashesPerMiss = 1 << 10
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
// Its capacity follows how far back pointers reach. A retention in this node's time would be too short for a node
// that lags, and too long during a catch-up. See journal/store-cpu.md.
type hashRing struct {
	filled []filledChunk // oldest first
	spare  hashChunk
	// extraCapacity is the number of hashes above minHashCount, as of resizedAt in Unix nanoseconds.
	extraCapacity float64
	resizedAt     int64
	// missCount is the only field that readers change.
	missCount atomic.Int64
}

// add stores the hashes from sequence first on.
func (r *hashRing) add(w *hashWindow, first uint64, hashes []block.Hash, storedAt int64) {
	if first != w.end {
		*w = hashWindow{first: first, end: first}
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

func (r *hashRing) getCount() int { return len(r.filled) * hashChunkLength }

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
	for r.getCount() > minHashCount+int(r.extraCapacity) {
		oldest := r.filled[0]
		r.filled = r.filled[1:]
		if w := oldest.window; w.first < oldest.end { // otherwise the window was restarted after a gap
			r.spare, w.chunks[0] = w.chunks[0], nil
			w.first, w.chunks = oldest.end, w.chunks[1:]
		}
	}
}

// recordMiss notes a pointer to an evicted sequence, unless it is so old that a larger ring would not help.
func (r *hashRing) recordMiss(w *hashWindow, sequence uint64) {
	if sequence < w.first && w.first-sequence <= 2*(w.end-w.first) {
		r.missCount.Add(1)
	}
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
	return owner.hashes.copyRun(stored.First, stored.Count)
}
