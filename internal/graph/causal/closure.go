package causal

import "github.com/salvora/blocklace/block"

// findGroup returns the first entry of root together with the pending entries
// that it depends on, each creator's in order. Blocks cannot depend on each
// other in a cycle, but ranges can once they are merged, so a group may need
// several. It returns nil if a dependency is neither committed nor pending, and
// records that dependency in root, or if the group would exceed maxGroupBytes.
func (g *Gate) findGroup(root *queue) []*Entry {
	group := []*Entry{root.entries[0]}
	groupBytes := group[0].Range.EncodedSize()
	var includedCounts map[block.MemberID]int // nil while group has one entry
	for next := 0; next < len(group); next++ {
		dependent, pointerCount := group[next], 0
		var areAllStored bool
		dependent.storedPointerCount, areAllStored = g.view.CountHeldPointers(
			&dependent.Range.Range, dependent.storedPointerCount)
		if areAllStored {
			continue
		}
		for _, pointer := range dependent.Range.Pointers() {
			pointerCount++
			if pointerCount <= dependent.storedPointerCount {
				continue
			}
			target := pointer.ID
			entry, index := g.findPending(target.Creator, target.Sequence)
			if entry == nil || !containsBlock(entry, target) {
				// A block that cannot be read is as good as missing until it is restored.
				if isHeld, err := g.view.Contains(target); err != nil || !isHeld {
					root.missing = target
					return nil
				}
				if dependent.storedPointerCount == pointerCount-1 {
					dependent.storedPointerCount++
				}
				continue
			}
			if includedCounts == nil {
				includedCounts = map[block.MemberID]int{root.creator: 1}
			}
			for ; includedCounts[target.Creator] <= index; includedCounts[target.Creator]++ {
				dependency := g.queues[target.Creator].entries[includedCounts[target.Creator]]
				groupBytes += dependency.Range.EncodedSize()
				if groupBytes > g.maxGroupBytes {
					return nil
				}
				group = append(group, dependency)
			}
		}
	}
	return group
}

func containsBlock(entry *Entry, id block.ID) bool {
	hash, _ := entry.Range.HashAt(id.Sequence)
	return hash == id.Hash
}
