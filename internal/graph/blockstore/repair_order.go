package blockstore

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/salvora/blocklace/block"
)

// mergedGroupBytes is the size up to which a repair merges groups of fetched ranges. As in a catch-up, that leaves
// few signatures to verify.
const mergedGroupBytes = 512 << 10

// formGroups returns the ranges as groups in causal order, which is as close to the original order as they allow.
func (r *Repair) formGroups() ([][]*repairedRange, error) {
	sorter := newRangeSorter(r.spans)
	var all []*repairedRange
	for _, span := range r.spans {
		all = append(all, span.ranges...)
	}
	slices.SortStableFunc(all, func(a, b *repairedRange) int {
		return cmp.Or(cmp.Compare(a.storedAt, b.storedAt), cmp.Compare(a.offset, b.offset))
	})
	for _, next := range all {
		sorter.visit(next)
	}

	maxBytes := r.members.Settings().MaxGroupBytes
	var groups [][]*repairedRange
	openBytes := 0 // of the last group, if it has only fetched ranges
	for _, group := range sorter.groups {
		byteCount, isFetched := 0, true
		for _, member := range group {
			byteCount, isFetched = byteCount+member.EncodedSize(), isFetched && member.offset == 0
		}
		if byteCount > maxBytes {
			return nil, fmt.Errorf("%d bytes of ranges form a cycle, and max_group_bytes is %d", byteCount, maxBytes)
		}
		if isFetched && openBytes > 0 && openBytes+byteCount <= min(mergedGroupBytes, maxBytes) {
			groups[len(groups)-1] = append(groups[len(groups)-1], group...)
		} else {
			groups, openBytes = append(groups, group), 0
		}
		if isFetched {
			openBytes += byteCount
		}
	}
	for i := range groups {
		groups[i] = r.mergeFetchedRanges(groups[i])
	}
	return groups, nil
}

// mergeFetchedRanges sorts a group, so that each range follows its parent, and joins its consecutive fetched ranges.
func (r *Repair) mergeFetchedRanges(group []*repairedRange) (merged []*repairedRange) {
	slices.SortFunc(group, func(a, b *repairedRange) int {
		return cmp.Or(a.Creator.Compare(b.Creator), cmp.Compare(a.span.branch, b.span.branch), cmp.Compare(a.First, b.First))
	})
	var open *repairedRange // owns its slices
	for _, next := range group {
		canJoin := open != nil && next.offset == 0 && open.span == next.span &&
			len(next.Credentials)+len(next.earlierTimes)+len(open.earlierTimes) == 0 &&
			open.Count+next.Count <= r.members.Settings().MaxBlocksPerSignature &&
			len(open.Bodies)+len(next.Bodies) <= block.MaxRangeBytes
		if canJoin {
			open.Count, open.Signature, open.storedAt = open.Count+next.Count, next.Signature, next.storedAt
			open.Bodies, open.Hashes = append(open.Bodies, next.Bodies...), append(open.Hashes, next.Hashes...)
			continue
		}
		merged, open = append(merged, next), nil
		if next.offset == 0 {
			copied := *next.HashedRange
			copied.Bodies, copied.Hashes = slices.Clip(copied.Bodies), slices.Clip(copied.Hashes)
			open, next.HashedRange = next, &copied
		}
	}
	return merged
}

// rangeSorter finds the strongly connected components of the ranges' dependencies with Tarjan's algorithm, which
// yields them in causal order. Blocks have no cycles, but ranges can.
type rangeSorter struct {
	spans      map[branchKey]*repairedSpan
	forkBlocks map[block.Hash]*repairedRange
	// indexes numbers the visited ranges from 1. A range that has left the stack has the maximum.
	indexes map[*repairedRange]int
	stack   []*repairedRange
	groups  [][]*repairedRange
}

const completedIndex = int(^uint(0) >> 1)

func newRangeSorter(spans []*repairedSpan) *rangeSorter {
	s := &rangeSorter{
		spans:      map[branchKey]*repairedSpan{},
		forkBlocks: map[block.Hash]*repairedRange{},
		indexes:    map[*repairedRange]int{},
	}
	for _, span := range spans {
		s.spans[branchKey{span.creator, span.branch}] = span
		for _, member := range span.ranges {
			for i := 0; span.branch != mainBranch && i < member.Count; i++ {
				s.forkBlocks[member.Hashes[i]] = member
			}
		}
	}
	return s
}

// findRange returns the range that holds a block, or nil if an earlier segment does.
func (s *rangeSorter) findRange(id block.ID) *repairedRange {
	if span := s.spans[branchKey{id.Creator, mainBranch}]; span != nil && id.Sequence >= span.getFirst() {
		found := span.ranges[sort.Search(len(span.ranges), func(i int) bool { return span.ranges[i].First <= id.Sequence })]
		if hash, _ := found.HashAt(id.Sequence); hash == id.Hash {
			return found
		}
	}
	return s.forkBlocks[id.Hash]
}

// visit returns the lowest index on the stack that a range reaches.
func (s *rangeSorter) visit(current *repairedRange) int {
	if current == nil {
		return completedIndex
	}
	if index := s.indexes[current]; index != 0 {
		return index
	}
	index, stackStart := len(s.indexes)+1, len(s.stack)
	s.indexes[current], s.stack = index, append(s.stack, current)
	lowest := min(index, s.visit(s.findRange(current.ParentID())))
	for _, pointer := range current.Pointers() {
		lowest = min(lowest, s.visit(s.findRange(pointer.ID)))
	}
	for _, earlier := range s.listEarlierBranches(current) {
		lowest = min(lowest, s.visit(earlier))
	}
	if lowest < index {
		return lowest
	}
	group := slices.Clone(s.stack[stackStart:])
	for _, member := range group {
		s.indexes[member] = completedIndex
	}
	s.groups, s.stack = append(s.groups, group), s.stack[:stackStart]
	return completedIndex
}

// listEarlierBranches returns the ranges that must precede the start of a fork branch for it to keep its number and
// its parent: the start of the previous branch, and the block of the parent branch that it conflicts with.
func (s *rangeSorter) listEarlierBranches(current *repairedRange) (earlier []*repairedRange) {
	span := current.span
	if span.branch == mainBranch || !span.startsBranch || current.First != span.getFirst() {
		return nil
	}
	if previous := s.spans[branchKey{span.creator, span.branch - 1}]; previous != nil && previous.startsBranch {
		earlier = append(earlier, previous.ranges[len(previous.ranges)-1])
	}
	if parent := s.spans[branchKey{span.creator, span.parentBranch}]; parent != nil {
		index := sort.Search(len(parent.ranges), func(i int) bool { return parent.ranges[i].First <= current.First })
		earlier = append(earlier, parent.ranges[index:min(index+1, len(parent.ranges))]...)
	}
	return earlier
}
