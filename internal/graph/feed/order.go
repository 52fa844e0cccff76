package feed

import (
	"fmt"
	"sort"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// run is the blocks first to last of one stored range.
type run struct {
	signed      *signedRange
	first, last uint64
	// isOnMainBranch is set only by orderGroup.
	isOnMainBranch bool
}

// signedRange is a stored range whose headers are parsed on first use.
type signedRange struct {
	*block.HashedRange
	storedAt time.Time
	headers  []block.Header
	// references is set once referencesParsed is.
	references       []outgoingReference
	referencesParsed bool
}

type outgoingReference struct {
	sequence uint64
	target   block.ID
}

func newSignedRange(view blockstore.View, stored block.Range, storedAt time.Time) (*signedRange, error) {
	hashed, err := view.HashStoredRange(stored)
	if err != nil {
		return nil, fmt.Errorf("hash stored range %s:%d: %w", stored.Creator, stored.First, err)
	}
	return &signedRange{HashedRange: hashed, storedAt: storedAt}, nil
}

// getID returns the ID at a sequence from First-1 to Last.
func (r *signedRange) getID(sequence uint64) block.ID {
	hash, _ := r.HashAt(sequence)
	return block.ID{Creator: r.Creator, Sequence: sequence, Hash: hash}
}

func (r *signedRange) getBlock(sequence uint64) Block {
	if r.headers == nil {
		r.headers = r.ParseHeaders()
	}
	return Block{ID: r.getID(sequence), Header: &r.headers[sequence-r.First], Range: r.HashedRange, ExposedAt: r.storedAt}
}

// getReferences returns the references of the blocks first to last.
func (r *signedRange) getReferences(first, last uint64) []outgoingReference {
	if !r.referencesParsed {
		r.referencesParsed = true
		for sequence, pointer := range r.Pointers() {
			if pointer.Kind == block.PointerReference {
				r.references = append(r.references, outgoingReference{sequence, pointer.ID})
			}
		}
	}
	start := sort.Search(len(r.references), func(i int) bool { return r.references[i].sequence >= first })
	end := sort.Search(len(r.references), func(i int) bool { return r.references[i].sequence > last })
	return r.references[start:end]
}

// orderGroup returns the blocks of a group that the scan's frontier does not hold and whose creator
// is selected, as runs in causal order.
func orderGroup(view blockstore.View, group blockstore.Group, isSelected func(block.MemberID) bool) ([]run, error) {
	if !containsCreator(group, isSelected) {
		return nil, nil
	}
	runs := make([]run, len(group.Ranges))
	for i, stored := range group.Ranges {
		signed, err := newSignedRange(view, stored, group.StoredAt)
		if err != nil {
			return nil, err
		}
		runs[i] = run{
			signed:         signed,
			first:          group.HeldThrough[i] + 1,
			last:           signed.Last(),
			isOnMainBranch: group.Branches[i] == 0,
		}
	}
	if len(runs) > 1 {
		runs = sortCausally(runs)
	}
	selected := runs[:0]
	for _, candidate := range runs {
		if isSelected(candidate.signed.Creator) {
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
func sortCausally(runs []run) []run {
	dependencies := findDependencies(runs)
	ordered := make([]run, 0, len(runs))
	emitThrough := func(index int, last uint64) {
		if remaining := &runs[index]; remaining.first <= last {
			ordered = append(ordered, *remaining)
			ordered[len(ordered)-1].last, remaining.first = last, last+1
		}
	}
	var stack []position
	for index := range runs {
		stack = append(stack, position{index, runs[index].last})
		for len(stack) > 0 {
			goal := stack[len(stack)-1]
			unmet := dependencies[goal.index]
			if len(unmet) == 0 || unmet[0].sequence > goal.sequence {
				emitThrough(goal.index, goal.sequence)
				stack = stack[:len(stack)-1]
				continue
			}
			dependencies[goal.index] = unmet[1:]
			if target := unmet[0].target; runs[target.index].first <= target.sequence {
				stack = append(stack, target)
			}
		}
	}
	return ordered
}

// findDependencies returns each run's dependencies on the other runs, by ascending sequence.
func findDependencies(runs []run) [][]dependency {
	blockCount := 0
	for _, r := range runs {
		blockCount += r.signed.Count
	}
	indexByHash := make(map[block.Hash]int, blockCount)
	for index, r := range runs {
		for _, hash := range r.signed.Hashes {
			indexByHash[hash] = index
		}
	}
	dependencies := make([][]dependency, len(runs))
	for index, r := range runs {
		add := func(sequence uint64, target block.ID) {
			if targetIndex, found := indexByHash[target.Hash]; found && targetIndex != index && sequence >= r.first {
				dependencies[index] = append(dependencies[index], dependency{sequence, position{targetIndex, target.Sequence}})
			}
		}
		add(r.signed.First, r.signed.ParentID())
		for sequence, pointer := range r.signed.Pointers() {
			add(sequence, pointer.ID)
		}
	}
	return dependencies
}
