package causal

import (
	"time"

	"github.com/salvora/blocklace/block"
)

const (
	// maxPrefetchCount reads of the archive are open for one creator's pending ranges, so that its pointers are not
	// checked one request after another, and a flood of them leaves other creators their share.
	maxPrefetchCount = 48
	// maxPrefetchDistance bounds the pointers that one drain examines for that.
	maxPrefetchDistance = 512
	// Ranges that wait for the archive are followed by refillBytes more once they take less than minWaitingBytes, which
	// is seconds of reads.
	minWaitingBytes, refillBytes = MaxPendingBytesPerCreator / 4, MaxPendingBytesPerCreator / 2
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
			if view.IsUnread(target) {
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

// IsWaitingForArchive reports whether, in the last Drain, the creator's pending ranges lacked an archived block that is
// being read, or a block of another creator whose ranges did.
func (g *Gate) IsWaitingForArchive(creator block.MemberID) bool {
	pending := g.queues[creator]
	if pending == nil || len(g.isUnread) == 0 {
		return false
	}
	missing := pending.getMissing()
	earlier := g.queues[missing.Creator]
	return g.isUnread[missing] || earlier != nil && g.isUnread[earlier.getMissing()]
}

// ArchiveWait describes a creator that IsWaitingForArchive.
type ArchiveWait struct {
	Creator block.MemberID
	// Since is the arrival of its first pending range.
	Since time.Time
	// Limit is the last sequence that the gate has use for now.
	Limit uint64
	// HasBacklog means that ListArchiveBacklogs has the creator.
	HasBacklog bool
}

// ListArchiveWaits returns all such creators.
func (g *Gate) ListArchiveWaits() (waits []ArchiveWait) {
	for _, pending := range g.order {
		if !g.IsWaitingForArchive(pending.creator) {
			continue
		}
		first, limit := pending.entries[0], g.Tail(pending.creator).Sequence
		if pending.bytes < minWaitingBytes {
			limit += (limit + 1 - first.Range.First) * refillBytes / uint64(pending.bytes)
		}
		waits = append(waits, ArchiveWait{pending.creator, first.ArrivedAt, limit, pending.hasArchiveBacklog})
	}
	return waits
}

// RenewEntries restarts the time until the pending ranges of a creator that has some expire.
func (g *Gate) RenewEntries(creator block.MemberID, now time.Time) {
	for _, entry := range g.queues[creator].entries {
		entry.renewedAt = now
	}
}
