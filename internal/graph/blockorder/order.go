// Package blockorder turns the groups of the block store's log into blocks in causal order.
package blockorder

import (
	"fmt"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// Run is the blocks First to Last of one stored range.
type Run struct {
	Range       *Range
	First, Last uint64
	// IsOnMainBranch is set only by OrderGroup.
	IsOnMainBranch bool
}

// Range is a stored range whose headers are parsed on first use.
type Range struct {
	*block.HashedRange
	times   []time.Time
	headers []block.Header
}

// NewRange hashes a range that was read from view.
func NewRange(view blockstore.View, stored block.Range, times blockstore.StoredTimes) (*Range, error) {
	hashed, err := view.HashStoredRange(stored)
	if err != nil {
		return nil, fmt.Errorf("hash stored range %s:%d: %w", stored.Creator, stored.First, err)
	}
	return &Range{HashedRange: hashed, times: times.List(stored.Count)}, nil
}

// GetID returns the ID at a sequence from First-1 to Last.
func (r *Range) GetID(sequence uint64) block.ID {
	hash, _ := r.HashAt(sequence)
	return block.ID{Creator: r.Creator, Sequence: sequence, Hash: hash}
}

// GetStoredAt returns when this node stored the block at a sequence from First to Last.
func (r *Range) GetStoredAt(sequence uint64) time.Time {
	return r.times[min(int(sequence-r.First), len(r.times)-1)]
}

// GetHeader returns the header at a sequence from First to Last.
func (r *Range) GetHeader(sequence uint64) *block.Header {
	if r.headers == nil {
		r.headers = r.ParseHeaders()
	}
	return &r.headers[sequence-r.First]
}

// OrderGroup returns the blocks of a group that the scan's frontier does not hold and whose creator
// is selected, as runs in causal order.
func OrderGroup(view blockstore.View, group blockstore.Group, isSelected func(block.MemberID) bool) ([]Run, error) {
	if !containsCreator(group, isSelected) {
		return nil, nil
	}
	runs := make([]Run, len(group.Ranges))
	for i, stored := range group.Ranges {
		signed, err := NewRange(view, stored, group.Times[i])
		if err != nil {
			return nil, err
		}
		runs[i] = Run{
			Range:          signed,
			First:          group.HeldThrough[i] + 1,
			Last:           signed.Last(),
			IsOnMainBranch: group.Branches[i] == 0,
		}
	}
	if len(runs) > 1 {
		runs = sortCausally(runs)
	}
	selected := runs[:0]
	for _, candidate := range runs {
		if isSelected(candidate.Range.Creator) {
			selected = append(selected, candidate)
		}
	}
	return selected, nil
}

func containsCreator(group blockstore.Group, isSelected func(block.MemberID) bool) bool {
	for i := range group.Ranges {
		if isSelected(group.Ranges[i].Creator) {
			return true
		}
	}
	return false
}

// dependency says that the block at sequence follows a block of another run.
type dependency struct {
	sequence uint64
	target   position
}

// position is a block of runs[index].
type position struct {
	index    int
	sequence uint64
}

// sortCausally splits and reorders runs so that every block follows its predecessors. Ranges that
// were merged for catch-up can depend on each other in a cycle, but blocks cannot, so a depth-first
// search over blocks terminates. The cost is linear in blocks and pointers.
func sortCausally(runs []Run) []Run {
	dependencies := findDependencies(runs)
	ordered := make([]Run, 0, len(runs))
	emitThrough := func(index int, last uint64) {
		if remaining := &runs[index]; remaining.First <= last {
			ordered = append(ordered, *remaining)
			ordered[len(ordered)-1].Last, remaining.First = last, last+1
		}
	}
	var stack []position
	for index := range runs {
		stack = append(stack, position{index, runs[index].Last})
		for len(stack) > 0 {
			goal := stack[len(stack)-1]
			unmet := dependencies[goal.index]
			if len(unmet) == 0 || unmet[0].sequence > goal.sequence {
				emitThrough(goal.index, goal.sequence)
				stack = stack[:len(stack)-1]
				continue
			}
			dependencies[goal.index] = unmet[1:]
			if target := unmet[0].target; runs[target.index].First <= target.sequence {
				stack = append(stack, target)
			}
		}
	}
	return ordered
}

// findDependencies returns each run's dependencies on the other runs, by ascending sequence.
func findDependencies(runs []Run) [][]dependency {
	blockCount := 0
	for _, r := range runs {
		blockCount += r.Range.Count
	}
	indexByHash := make(map[block.Hash]int, blockCount)
	for index, r := range runs {
		for _, hash := range r.Range.Hashes {
			indexByHash[hash] = index
		}
	}
	dependencies := make([][]dependency, len(runs))
	for index, r := range runs {
		add := func(sequence uint64, target block.ID) {
			if targetIndex, found := indexByHash[target.Hash]; found && targetIndex != index && sequence >= r.First {
				dependencies[index] = append(dependencies[index], dependency{sequence, position{targetIndex, target.Sequence}})
			}
		}
		add(r.Range.First, r.Range.ParentID())
		for sequence, pointer := range r.Range.Pointers() {
			add(sequence, pointer.ID)
		}
	}
	return dependencies
}
