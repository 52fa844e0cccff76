package raftlog

import (
	"cmp"
	"slices"
)

const (
	// largeErasureBytes is the size from which the disk's bandwidth, not its latency, bounds an erasure.
	largeErasureBytes = 16 << 10
	// maxLargeErasures bounds the queue during a replay. Further ones hold up the next checkpoint, like small ones.
	maxLargeErasures = 1 << 15
)

// largeErasures queues the overwrites that can take minutes in all, smallest first. They use what the other
// overwrites leave of each write, and no checkpoint waits for them: it lists them instead.
type largeErasures []overwrite

// add reports false if region is for the ordered queue.
func (q *largeErasures) add(region overwrite) bool {
	if region.length < largeErasureBytes || len(*q) >= maxLargeErasures {
		return false
	}
	index, isQueued := slices.BinarySearchFunc(*q, region, func(first, second overwrite) int {
		return cmp.Or(cmp.Compare(first.length, second.length), cmp.Compare(first.offset, second.offset))
	})
	if !isQueued {
		*q = slices.Insert(*q, index, region)
	}
	return true
}

// take removes regions that start before endOffset, until they reach maxBytes.
func (q *largeErasures) take(endOffset, maxBytes int64) (taken []overwrite) {
	*q = slices.DeleteFunc(*q, func(region overwrite) bool {
		if maxBytes <= 0 || region.offset >= endOffset {
			return false
		}
		taken, maxBytes = append(taken, region), maxBytes-region.length
		return true
	})
	return taken
}
