package pack

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// maxLoadCount reads of the archive are started for a pack whose Close has to wait.
const maxLoadCount = 48

// startLoads lets the reads that follow a miss of an event loop's view overlap with it.
func (p *Pack) startLoads(view blockstore.View) {
	loadCount := 0
	for i := 0; i < min(len(p.unresolved), 8*maxLoadCount) && loadCount < maxLoadCount; i++ {
		if view.IsUnread(p.unresolved[i]) {
			_, _ = view.Contains(p.unresolved[i])
			loadCount++
		}
	}
}

// RemoveWaitingRanges takes out of the pack, and returns in order, the ranges that would delay its Close, and all that
// depend on those. Such a range points to an unread archived block and satisfies mayWait, or it needs a missing block of
// a creator that isWaiting.
func (p *Pack) RemoveWaitingRanges(
	view blockstore.View,
	mayWait func(*block.HashedRange) bool,
	isWaiting func(creator block.MemberID) bool,
) (removed []*block.HashedRange) {
	isPending := func(id block.ID) bool { return isWaiting(id.Creator) && id.Sequence > view.Head(id.Creator).Sequence }
	hasPendingParent := func(r packedRange) bool { return r.parentIndex == noRange && isPending(r.ParentID()) }
	if !slices.ContainsFunc(p.unresolved, func(id block.ID) bool { return view.IsUnread(id) || isPending(id) }) &&
		!slices.ContainsFunc(p.ranges, hasPendingParent) {
		return nil
	}
	isUnresolved := map[block.ID]bool{}
	for _, id := range p.unresolved {
		isUnresolved[id] = true
	}
	var waiting []int
	dependents, targets := make([][]int, len(p.ranges)), make([][]block.ID, len(p.ranges))
	for i, r := range p.ranges {
		if r.isHeld {
			continue
		}
		if r.parentIndex != noRange {
			dependents[r.parentIndex] = append(dependents[r.parentIndex], i)
		}
		for _, pointer := range r.Pointers() {
			if isUnresolved[pointer.ID] {
				targets[i] = append(targets[i], pointer.ID)
			} else if holder := p.index.find(&pointer.ID); holder != noRange {
				dependents[holder] = append(dependents[holder], i)
			}
		}
		if hasPendingParent(r) || slices.ContainsFunc(targets[i], isPending) ||
			slices.ContainsFunc(targets[i], view.IsUnread) && mayWait(r.HashedRange) {
			waiting = append(waiting, i)
		}
	}
	isRemoved := make([]bool, len(p.ranges))
	for ; len(waiting) > 0; waiting = waiting[1:] {
		if i := waiting[0]; !isRemoved[i] {
			isRemoved[i], waiting = true, append(waiting, dependents[i]...)
		}
	}

	ranges := p.ranges
	p.ranges, p.unresolved, p.index = nil, nil, blockIndex{}
	for i, r := range ranges {
		if isRemoved[i] {
			removed = append(removed, r.HashedRange)
			continue
		}
		r.parentIndex, _ = p.index.add(r.HashedRange, len(p.ranges)) // It has accepted these ranges before.
		p.ranges, p.unresolved = append(p.ranges, r), append(p.unresolved, targets[i]...)
	}
	return removed
}
