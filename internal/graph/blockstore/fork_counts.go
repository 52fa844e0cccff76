package blockstore

import (
	"cmp"
	"slices"

	"github.com/salvora/blocklace/block"
)

// BranchCounts counts the fork branches in the past of a member's blocks. A branch is indirect if the path to it
// passes a block of a third member, and direct otherwise.
type BranchCounts struct{ Direct, Indirect uint64 }

// Add returns the sum of both counts.
func (c BranchCounts) Add(other BranchCounts) BranchCounts {
	return BranchCounts{c.Direct + other.Direct, c.Indirect + other.Indirect}
}

// SelectHeadsWithinLimit returns those of heads to which sponsor can point, in addition to its stored pointers, without
// having more than limit branches in its past. Branches that the chain of one of others points to do not count.
func (v View) SelectHeadsWithinLimit(
	heads []block.ID,
	sponsor block.MemberID,
	others []block.MemberID,
	limit BranchCounts,
) (selected []block.ID) {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	chains, walk := v.store.graph.chains, branchWalk{reached: map[*branch]uint64{}}
	for _, other := range others {
		walk.visitTargets(chains[other])
	}
	total := walk.visitTargets(chains[sponsor])
	for _, id := range heads {
		owner := chains[id.Creator]
		start := cmp.Or(owner.forkHeads[id.Hash], &owner.main)
		added := walk.visit(walkStep{branch: start, sequence: id.Sequence, origin: owner})
		sum := total.Add(added)
		if added.Direct > 0 && sum.Direct > limit.Direct || added.Indirect > 0 && sum.Indirect > limit.Indirect {
			walk.undoVisit()
			continue
		}
		total, selected = sum, append(selected, id)
	}
	return selected
}

// walkStep is a branch up to sequence, on a path that starts in origin's chain.
type walkStep struct {
	branch     *branch
	sequence   uint64
	origin     *chain
	isIndirect bool
}

// branchWalk follows parents and fork pointers, and visits each block once.
type branchWalk struct {
	reached map[*branch]uint64
	// previous holds the values of reached that the last visit has replaced.
	previous []walkStep
}

// visitTargets visits what the main branch of source, which may be nil, points to.
func (w *branchWalk) visitTargets(source *chain) (counts BranchCounts) {
	if source == nil {
		return counts
	}
	for _, e := range source.main.getLinks().outgoing {
		counts = counts.Add(w.visit(walkStep{branch: e.target, sequence: e.targetSequence, origin: e.target.chain}))
	}
	return counts
}

// visit counts the fork branches that it reaches for the first time.
func (w *branchWalk) visit(start walkStep) (counts BranchCounts) {
	w.previous = w.previous[:0]
	for stack := []walkStep{start}; len(stack) > 0; {
		step := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		b, visited := step.branch, w.reached[step.branch]
		if visited >= step.sequence {
			continue
		}
		w.reached[b], w.previous = step.sequence, append(w.previous, walkStep{branch: b, sequence: visited})
		isIndirect := step.isIndirect || b.chain != step.origin
		if visited == 0 && b.parent != nil {
			stack = append(stack, walkStep{b.parent, b.first - 1, step.origin, isIndirect})
			if isIndirect {
				counts.Indirect++
			} else {
				counts.Direct++
			}
		}
		for _, e := range b.listEdgesAfter(visited) {
			if e.sourceSequence > step.sequence {
				break
			}
			stack = append(stack, walkStep{e.target, e.targetSequence, step.origin, isIndirect})
		}
	}
	return counts
}

func (w *branchWalk) undoVisit() {
	for _, step := range slices.Backward(w.previous) {
		w.reached[step.branch] = step.sequence
	}
}
