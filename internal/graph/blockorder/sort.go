package blockorder

import (
	"fmt"
	"slices"
	"sort"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// Span is the blocks First to Last of the range at Index in a group.
type Span struct {
	Index       int
	First, Last uint64
}

// dependency says that the block at sequence follows a block of another range.
type dependency struct {
	sequence uint64
	target   position
}

// position is a block of the range at index.
type position struct {
	index    int
	sequence uint64
}

// SortGroup appends to dst the blocks of a group that the scan's frontier does not hold, so that every block follows
// its predecessors. Ranges that were merged for catch-up can depend on each other in a cycle, but blocks cannot, so a
// depth-first search over blocks terminates. The cost is linear in pointers, and it hashes only creators with forks.
func SortGroup(dst []Span, view blockstore.View, group blockstore.Group) ([]Span, error) {
	if len(group.Ranges) == 1 {
		return append(dst, Span{0, group.HeldThrough[0] + 1, group.Ranges[0].Last()}), nil
	}
	dependencies, err := findDependencies(view, group)
	if err != nil {
		return nil, err
	}
	sortedThrough := slices.Clone(group.HeldThrough)
	var stack []position
	for index := range group.Ranges {
		stack = append(stack, position{index, group.Ranges[index].Last()})
		for len(stack) > 0 {
			goal := stack[len(stack)-1]
			unmet := dependencies[goal.index]
			if len(unmet) > 0 && unmet[0].sequence <= goal.sequence {
				dependencies[goal.index] = unmet[1:]
				if target := unmet[0].target; sortedThrough[target.index] < target.sequence {
					stack = append(stack, target)
				}
				continue
			}
			if sortedThrough[goal.index] < goal.sequence {
				dst = append(dst, Span{goal.index, sortedThrough[goal.index] + 1, goal.sequence})
				sortedThrough[goal.index] = goal.sequence
			}
			stack = stack[:len(stack)-1]
		}
	}
	return dst, nil
}

// findDependencies returns each range's dependencies on the other ranges, by ascending sequence.
func findDependencies(view blockstore.View, group blockstore.Group) ([][]dependency, error) {
	locator, err := newBlockLocator(view, group.Ranges)
	if err != nil {
		return nil, err
	}
	var all []dependency
	dependencies := make([][]dependency, len(group.Ranges))
	for index := range group.Ranges {
		source, start := &group.Ranges[index], len(all)
		add := func(sequence uint64, target block.ID) {
			targetIndex, isFound := locator.findRange(&target)
			if isFound && targetIndex != index && sequence > group.HeldThrough[index] {
				all = append(all, dependency{sequence, position{targetIndex, target.Sequence}})
			}
		}
		add(source.First, source.ParentID())
		for sequence, pointer := range source.Pointers() {
			add(sequence, pointer.ID)
		}
		dependencies[index] = all[start:]
	}
	return dependencies, nil
}

// blockLocator finds a block among the ranges of a group: by sequence if its creator has no forks, or else by hash.
type blockLocator struct {
	ranges []block.Range
	// byCreator lists indexes of ranges by ascending sequence.
	byCreator map[block.MemberID][]int
	byHash    map[block.Hash]int
}

func newBlockLocator(view blockstore.View, ranges []block.Range) (*blockLocator, error) {
	l := &blockLocator{ranges, map[block.MemberID][]int{}, map[block.Hash]int{}}
	hasForks := map[block.MemberID]bool{}
	for _, creator := range view.ListForked() {
		hasForks[creator] = true
	}
	for index, stored := range ranges {
		if !hasForks[stored.Creator] {
			l.byCreator[stored.Creator] = append(l.byCreator[stored.Creator], index)
			continue
		}
		hashed, err := view.HashStoredRange(stored)
		if err != nil {
			return nil, fmt.Errorf("hash stored range %s:%d: %w", stored.Creator, stored.First, err)
		}
		for _, hash := range hashed.Hashes {
			l.byHash[hash] = index
		}
	}
	return l, nil
}

func (l *blockLocator) findRange(id *block.ID) (index int, isFound bool) {
	indexes, hasNoForks := l.byCreator[id.Creator]
	if !hasNoForks {
		index, isFound = l.byHash[id.Hash]
		return index, isFound
	}
	at := sort.Search(len(indexes), func(i int) bool { return l.ranges[indexes[i]].Last() >= id.Sequence })
	if at == len(indexes) || id.Sequence < l.ranges[indexes[at]].First {
		return 0, false
	}
	return indexes[at], true
}
