package pack

import (
	"fmt"

	"github.com/salvora/blocklace/block"
)

const noRange = -1

// blockIndex finds the range of a pack that holds a block.
type blockIndex map[block.MemberID]*creatorIndex

// creatorIndex holds one creator's ranges. The first run of consecutive ranges,
// which is all of them unless the creator has forked, is searched by sequence.
// The other blocks are indexed by hash.
type creatorIndex struct {
	run    []indexedRange
	others map[block.Hash]indexedBlock
}

type indexedRange struct {
	first  uint64
	hashes []block.Hash
	index  int
}

type indexedBlock struct {
	sequence uint64
	index    int
}

// add indexes a range, and returns the earlier range that holds its parent.
func (x blockIndex) add(hashed *block.HashedRange, index int) (int, error) {
	parent := hashed.ParentID()
	parentIndex, creator := x.find(&parent), x[hashed.Creator]
	added := indexedRange{hashed.First, hashed.Hashes, index}
	if creator == nil {
		x[hashed.Creator] = &creatorIndex{run: []indexedRange{added}}
		return noRange, nil
	}
	last := &creator.run[len(creator.run)-1]
	if creator.others == nil && parentIndex == last.index && hashed.First == last.first+uint64(len(last.hashes)) {
		creator.run = append(creator.run, added)
		return parentIndex, nil
	}
	if creator.others == nil {
		creator.others = map[block.Hash]indexedBlock{}
	}
	for i, hash := range hashed.Hashes {
		id := block.ID{Creator: hashed.Creator, Sequence: hashed.First + uint64(i), Hash: hash}
		if x.find(&id) != noRange {
			return noRange, fmt.Errorf("block %s appears twice", id)
		}
		creator.others[hash] = indexedBlock{id.Sequence, index}
	}
	return parentIndex, nil
}

// find returns the index of the range that holds a block, or noRange.
func (x blockIndex) find(id *block.ID) int {
	creator := x[id.Creator]
	if creator == nil {
		return noRange
	}
	low, high := 0, len(creator.run)
	for high-low > 1 {
		if middle := (low + high) / 2; creator.run[middle].first <= id.Sequence {
			low = middle
		} else {
			high = middle
		}
	}
	// The subtraction wraps around for a sequence before the run.
	if r := &creator.run[low]; id.Sequence-r.first < uint64(len(r.hashes)) && r.hashes[id.Sequence-r.first] == id.Hash {
		return r.index
	}
	if other, ok := creator.others[id.Hash]; ok && other.sequence == id.Sequence {
		return other.index
	}
	return noRange
}
