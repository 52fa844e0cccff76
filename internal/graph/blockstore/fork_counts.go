package blockstore

import (
	"cmp"
	"math"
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

func (c BranchCounts) exceeds(limit BranchCounts) bool {
	return c.Direct > limit.Direct || c.Indirect > limit.Indirect
}

// ByteBudget limits the price of the branches that a member points to.
type ByteBudget interface {
	// GetBranchPrice returns the price of the branch that ends in head.
	GetBranchPrice(head block.ID) float64
	// ChargePast takes the price of all that the member points to. It returns what the budget has left, and can have.
	ChargePast(totalBytes float64) (availableBytes, maxBytes float64)
}

// maxUndoneStepCount bounds the work for heads that are not selected. Each could walk the same past again.
const maxUndoneStepCount = 1 << 16

// SelectHeadsWithinLimit returns those of heads to which sponsor can point, in addition to its stored pointers, without
// having more than limit branches in its past or exceeding budget. A head that exceeds the whole budget takes all of
// it. A branch counts also if another member points to it: a node that lacks that pointer charges sponsor.
// It omits the remaining heads once it has undone maxUndoneStepCount steps.
func (v View) SelectHeadsWithinLimit(
	heads []block.ID,
	sponsor block.MemberID,
	limit BranchCounts,
	budget ByteBudget,
) (selected []block.ID) {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	chains, walk := v.store.graph.chains, branchWalk{reached: map[*branch]uint64{}, budget: budget}
	total, totalBytes := walk.visitTargets(chains[sponsor])
	availableBytes, maxBytes := budget.ChargePast(totalBytes)
	for _, id := range heads {
		if walk.undoneStepCount > maxUndoneStepCount {
			break
		}
		owner := chains[id.Creator]
		start := cmp.Or(owner.forkHeads[id.Hash], &owner.main)
		remaining := BranchCounts{
			limit.Direct - min(total.Direct, limit.Direct), limit.Indirect - min(total.Indirect, limit.Indirect),
		}
		added, addedBytes := walk.visit(walkStep{branch: start, sequence: id.Sequence, origin: owner}, remaining)
		if addedBytes = min(addedBytes, maxBytes); added.exceeds(remaining) || addedBytes > max(availableBytes, 0) {
			walk.undoVisit()
			continue
		}
		total, availableBytes, selected = total.Add(added), availableBytes-addedBytes, append(selected, id)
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
	budget  ByteBudget
	reached map[*branch]uint64
	// previous holds the values of reached that the last visit has replaced.
	previous []walkStep
	// stepCount counts the steps of the last visit.
	stepCount, undoneStepCount int
}

// visitTargets visits what the main branch of source, which may be nil, points to.
func (w *branchWalk) visitTargets(source *chain) (counts BranchCounts, byteCount float64) {
	if source == nil {
		return counts, 0
	}
	for _, e := range source.main.getLinks().outgoing {
		start := walkStep{branch: e.target, sequence: e.targetSequence, origin: e.target.chain}
		added, addedBytes := w.visit(start, BranchCounts{math.MaxUint64, math.MaxUint64})
		counts, byteCount = counts.Add(added), byteCount+addedBytes
	}
	return counts, byteCount
}

// visit counts the fork branches that it reaches for the first time, and prices those and their main branches.
// It ends once the counts exceed limit.
func (w *branchWalk) visit(start walkStep, limit BranchCounts) (counts BranchCounts, byteCount float64) {
	w.previous, w.stepCount = w.previous[:0], 0
	for stack := []walkStep{start}; len(stack) > 0 && !counts.exceeds(limit); {
		step := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		b, visited := step.branch, w.reached[step.branch]
		if visited >= step.sequence {
			continue
		}
		w.reached[b], w.previous = step.sequence, append(w.previous, walkStep{branch: b, sequence: visited})
		isIndirect := step.isIndirect || b.chain != step.origin
		if last := b.heads[committedLevel]; visited == 0 && len(b.chain.branches) > 1 {
			byteCount += w.budget.GetBranchPrice(block.ID{Creator: b.chain.creator, Sequence: last.sequence, Hash: last.hash})
		}
		if visited == 0 && b.parent != nil {
			stack = append(stack, walkStep{b.parent, b.first - 1, step.origin, isIndirect})
			if isIndirect {
				counts.Indirect++
			} else {
				counts.Direct++
			}
		}
		w.stepCount++
		for _, e := range b.listEdgesAfter(visited) {
			if e.sourceSequence > step.sequence {
				break
			}
			w.stepCount++
			stack = append(stack, walkStep{e.target, e.targetSequence, step.origin, isIndirect})
		}
	}
	return counts, byteCount
}

func (w *branchWalk) undoVisit() {
	w.undoneStepCount += w.stepCount
	for _, step := range slices.Backward(w.previous) {
		w.reached[step.branch] = step.sequence
	}
}
