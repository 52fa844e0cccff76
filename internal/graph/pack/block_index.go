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
	run    []rangeWithValue[int]
	others *HashIndex[int]
}

// add indexes a range, and returns the earlier range that holds its parent.
func (x blockIndex) add(hashed *block.HashedRange, index int) (int, error) {
	parent := hashed.ParentID()
	parentIndex, creator := x.find(&parent), x[hashed.Creator]
	added := rangeWithValue[int]{hashed, index}
	if creator == nil {
		x[hashed.Creator] = &creatorIndex{run: []rangeWithValue[int]{added}}
		return noRange, nil
	}
	last := &creator.run[len(creator.run)-1]
	if creator.others == nil && parentIndex == last.value && parent.Sequence == last.Last() {
		creator.run = append(creator.run, added)
		return parentIndex, nil
	}
	if creator.others == nil {
		creator.others = NewHashIndex[int]()
	}
	// The run is one chain, so an overlap with it begins where the later of the two does.
	start := getBlockID(hashed, min(max(hashed.First, creator.run[0].First), hashed.Last()))
	if creator.findInRun(&start) != noRange || creator.others.Overlaps(hashed) {
		return noRange, fmt.Errorf("a block of the range that ends in %s appears twice", hashed.LastID())
	}
	creator.others.Add(hashed, index)
	return parentIndex, nil
}

// find returns the index of the range that holds a block, or noRange.
func (x blockIndex) find(id *block.ID) int {
	creator := x[id.Creator]
	if creator == nil {
		return noRange
	}
	if index := creator.findInRun(id); index != noRange || creator.others == nil {
		return index
	}
	if index, isFound := creator.others.Find(*id); isFound {
		return index
	}
	return noRange
}

func (c *creatorIndex) findInRun(id *block.ID) int {
	low, high := 0, len(c.run)
	for high-low > 1 {
		if middle := (low + high) / 2; c.run[middle].First <= id.Sequence {
			low = middle
		} else {
			high = middle
		}
	}
	if containsBlock(c.run[low].HashedRange, *id) {
		return c.run[low].value
	}
	return noRange
}
