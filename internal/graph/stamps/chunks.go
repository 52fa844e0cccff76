package stamps

import (
	"context"
	"math/bits"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// A notary's branch is read in chunks of chunkLength blocks, which the searches for all blocks of that time share.
const (
	chunkLength = 64
	// cachedReferenceCount references take about 12 MiB, and are 4 minutes of three notaries at the peak.
	cachedReferenceCount = 128 << 10
	cachedPositionCount  = 4 << 10
)

type chunkKey struct {
	branchKey
	index uint64
}

func getChunkIndex(sequence uint64) uint64 { return (sequence - 1) / chunkLength }

// chunk has the stamps with references up to the sequence last.
type chunk struct {
	stamps []Stamp
	// pointers has those of stamps in order, by the creator of their targets.
	pointers map[block.MemberID][]chunkPointer
	last     uint64
	cost     int
}

type chunkPointer struct {
	stampIndex int
	sequence   uint64
}

func (c *chunk) indexPointers() {
	c.pointers = map[block.MemberID][]chunkPointer{}
	for index := range c.stamps {
		for _, pointer := range c.stamps[index].Header.Pointers {
			c.pointers[pointer.ID.Creator] = append(c.pointers[pointer.ID.Creator], chunkPointer{index, pointer.ID.Sequence})
		}
	}
}

// loadChunk returns a chunk that reaches head, which is a sequence of b, or the chunk's end.
func (f *Finder) loadChunk(ctx context.Context, b *branch, index, head uint64) (chunk, error) {
	key := chunkKey{b.branchKey, index}
	loaded, isCached := f.chunks.get(key)
	if !isCached {
		loaded = chunk{last: key.index * chunkLength, cost: chunkLength}
	}
	end, cachedLast := (key.index+1)*chunkLength, loaded.last
	loaded.stamps = slices.Clip(loaded.stamps)
	err := f.visitRanges(ctx, b, loaded.last+1, min(head, end), func(stored *block.Range, partEnd uint64) (bool, error) {
		stamps, err := f.parseRange(stored)
		last := min(partEnd, end)
		for _, stamp := range stamps {
			if sequence := stamp.ID.Sequence; sequence > loaded.last && sequence <= last && len(stamp.Header.Pointers) > 0 {
				loaded.stamps, loaded.cost = append(loaded.stamps, stamp), loaded.cost+len(stamp.Header.Pointers)
			}
		}
		loaded.last = last
		return true, err
	})
	if err == nil && loaded.last != cachedLast {
		loaded.indexPointers()
		f.chunks.put(key, loaded, loaded.cost)
	}
	return loaded, err
}

// chunkEnd is the position of a chunk's last block while the view's count of rewrites is rewriteCount.
type chunkEnd struct {
	position     blockstore.GroupPosition
	rewriteCount uint64
}

// findFirstCandidate returns a sequence of notary's main branch before which no block covers the held block target. The
// log's order is causal, so that holds for the blocks that are stored before target.
func (f *Finder) findFirstCandidate(notary block.MemberID, target block.ID) (uint64, error) {
	for {
		rewriteCount, isArchived := f.view.CountRewrites(), f.view.IsBelowFloor(target.Creator, target.Sequence)
		position, err := f.view.LocateGroup(target)
		if err != nil {
			return 0, err
		}
		// Probing by bits makes all searches start with the same chunks.
		completeCount, earlierCount := f.view.Head(notary).Sequence/chunkLength, uint64(0)
		for step := uint64(1) << bits.Len64(completeCount) >> 1; step > 0; step >>= 1 {
			count := earlierCount + step
			if count > completeCount {
				continue
			}
			// The archive holds the past of all its blocks.
			isEarlier := !isArchived && !f.view.HasForks(target.Creator) && f.view.IsBelowFloor(notary, count*chunkLength)
			if !isEarlier {
				end, err := f.locateChunkEnd(chunkKey{branchKey{notary: notary}, count - 1}, rewriteCount)
				if err != nil {
					return 0, err
				}
				isEarlier = end < position
			}
			if isEarlier {
				earlierCount = count
			}
		}
		// A merge or a rising floor can have moved the target meanwhile.
		hasMoved := f.view.IsBelowFloor(target.Creator, target.Sequence) != isArchived
		if f.view.HasForks(target.Creator) {
			current, err := f.view.LocateGroup(target)
			hasMoved = current != position || err != nil
		}
		if !hasMoved && f.view.CountRewrites() == rewriteCount {
			return earlierCount*chunkLength + 1, nil
		}
	}
}

func (f *Finder) locateChunkEnd(key chunkKey, rewriteCount uint64) (_ blockstore.GroupPosition, err error) {
	if cached, isCached := f.chunkEnds.get(key); isCached && cached.rewriteCount == rewriteCount {
		return cached.position, nil
	}
	last := block.ID{Creator: key.notary, Sequence: (key.index + 1) * chunkLength}
	if last.Hash, err = f.view.HashAt(last.Creator, last.Sequence); err != nil {
		return 0, err
	}
	position, err := f.view.LocateGroup(last)
	if err == nil {
		f.chunkEnds.put(key, chunkEnd{position, rewriteCount}, 1)
	}
	return position, err
}
