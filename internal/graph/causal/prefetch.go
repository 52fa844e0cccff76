package causal

import "github.com/salvora/blocklace/block"

const (
	// maxPrefetchCount reads of the archive are open for one creator's pending ranges, so that its pointers are not
	// checked one request after another, and a flood of them leaves other creators their share.
	maxPrefetchCount = 48
	// maxPrefetchDistance bounds the pointers that one drain examines for that.
	maxPrefetchDistance = 512
)

// prefetchTargets starts the reads that follow the one for which blocked waits.
func (g *Gate) prefetchTargets(blocked *Entry) {
	view, missCount, distance := g.view.WithArchiveBudget(), 0, 0
	_, index := g.findPending(blocked.Range.Creator, blocked.Range.First)
	pending := g.queues[blocked.Range.Creator]
	defer func() { pending.hasArchiveBacklog = missCount == maxPrefetchCount }()
	for _, entry := range pending.entries[index:] {
		if distance++; distance > maxPrefetchDistance {
			return
		}
		for _, target := range entry.targets[entry.groupedTargetCount:] {
			if view.IsBelowFloor(target.Creator, target.Sequence) && view.NeedsArchive(target) {
				if _, err := view.Contains(target); err != nil {
					missCount++
				}
			}
			if distance++; missCount == maxPrefetchCount || distance > maxPrefetchDistance {
				return
			}
		}
	}
}

// ListArchiveBacklogs returns the creators whose pointers to archived blocks exceed their concurrent reads.
func (g *Gate) ListArchiveBacklogs() (creators []block.MemberID) {
	for _, pending := range g.order {
		if pending.hasArchiveBacklog {
			creators = append(creators, pending.creator)
		}
	}
	return creators
}
