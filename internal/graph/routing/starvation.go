package routing

import (
	"slices"
	"time"
)

const (
	// starvedDelay, in milliseconds, is an own delay that takes several long ticks in a row. Packs shorten the ticks, so
	// during a catch-up, starvedBacklogDelay is enough.
	starvedDelay, starvedBacklogDelay = 240, 40
	// starvationRetention spans several fetches.
	starvationRetention = 1500 * time.Millisecond
)

// starvation tracks whether a node lacks the CPU time even for merged ranges. It then takes packs, until both its lag and
// its sustained delay are short. The node that fetches for its siblings has a short lag even without spare time.
// See journal/stalling-nodes.md.
type starvation struct {
	isActive bool
	seenAt   time.Time
}

// IsStarved reports that the node takes packs for lack of CPU time.
func (b *Backlog) IsStarved() bool { return b.starvation.isActive }

func (s *starvation) update(t *Table, now time.Time) {
	delay := t.OwnDelay.milliseconds
	s.isActive = delay > 0 && now.Sub(s.seenAt).Abs() < starvationRetention
	if delay >= starvedDelay || delay >= starvedBacklogDelay && t.Backlog.hasBacklog && t.Backlog.isLiveSuspended ||
		s.isActive && (!t.OwnDelay.isTransient || isBehindBy(t.neighbors, t.Traffic.getLiveGap()/3)) {
		s.seenAt, s.isActive = now, true
	}
}

// floodBlockCount is 50 times a member's peak rate per second. A flood is also over 1/floodShareDivisor of all blocks,
// which the busiest member's part of a backlog or a burst is not.
const floodBlockCount, floodShareDivisor = MaxLiveGapPerCreator / 2, 10

// HasFlood reports that one creator has added a flood within the last loadInterval, or has one more at a sibling.
func (b *Backlog) HasFlood() bool {
	isFlood := func(largest, total uint64) bool { return largest > max(floodBlockCount, total/floodShareDivisor) }
	var largest, total uint64
	for index := range b.table.creators {
		creator := &b.table.creators[index]
		count := creator.committed - min(creator.measuredSequence, creator.committed)
		largest, total = max(largest, count), total+count
	}
	return isFlood(largest, total) || slices.ContainsFunc(b.table.neighbors, func(neighbor *Neighbor) bool {
		return neighbor.isSibling && isFlood(neighbor.FindLargestCreatorLead(), neighbor.Lead())
	})
}

// isBehindBy reports whether a sibling or most peers lead by over blockCount, apart from one creator, which may flood.
// Standby links advertise too seldom for that.
func isBehindBy(neighbors []*Neighbor, blockCount uint64) bool {
	current := slices.DeleteFunc(slices.Clone(neighbors), func(neighbor *Neighbor) bool { return neighbor.isStandby })
	return isTrueOfSiblingOrMostPeers(current, func(neighbor *Neighbor) bool {
		return neighbor.Lead()-neighbor.FindLargestCreatorLead() > blockCount
	})
}
