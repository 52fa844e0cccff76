package routing

import (
	"cmp"
	"slices"
	"time"
)

// minLateLinksPeriod exceeds the time in which a machine that has stalled takes in its packets and the next Clock.
const minLateLinksPeriod = 120 * time.Millisecond

// Congestion tells from the queues of all links whether the node's own line is full.
type Congestion struct {
	table                       *Table
	linksLateSince, lateLinksAt time.Time
	congestedAt                 time.Time
	// singleEntryPeriod is how long after lateLinksAt the node takes one copy.
	singleEntryPeriod time.Duration
	// isActive is IsCongested at the last selection of parents.
	isActive bool
}

// IsCongested reports that the node's links have recently been unable to carry its subscriptions.
func (c *Congestion) IsCongested(now time.Time) bool {
	return now.Sub(c.congestedAt).Abs() < congestionRetention
}

// isSuspected reports whether update may have an effect.
func (c *Congestion) isSuspected() bool {
	return c.isActive || slices.ContainsFunc(c.table.neighbors, func(neighbor *Neighbor) bool {
		return neighbor.queue.isReportedDelayed || !neighbor.queue.delayedAt.IsZero()
	})
}

// update looks for standing queues at this node. One such link says that its other end is slow, and peers
// can delay their links at will, so it takes a sibling and another neighbor, or most peers.
func (c *Congestion) update(now time.Time) {
	if c.table.OwnDelay.IsReadingLate() {
		return
	}
	hasQueue, recentCount := false, 0
	wasRecent := func(neighbor *Neighbor) bool { return now.Sub(neighbor.queue.standingAt).Abs() < queueSampleLifetime }
	for _, neighbor := range c.table.neighbors {
		queue := &neighbor.queue
		isReported := neighbor.isSibling && queue.isReportedDelayed && now.Sub(queue.sampledAt).Abs() < queueSampleLifetime
		if isReported || queue.isStanding(now) {
			hasQueue, queue.standingAt = true, now
		}
		if wasRecent(neighbor) {
			recentCount++
		}
		// Packs are smaller than live ranges. While even they queue up, the links cannot carry the subscriptions.
		if c.IsCongested(now) && queue.slowPackAt.After(c.congestedAt) {
			c.congestedAt = queue.slowPackAt
		}
		if c.IsCongested(now) && isReported {
			c.congestedAt = now
		}
	}
	if hasQueue && recentCount >= 2 && isTrueOfSiblingOrMostPeers(c.table.neighbors, wasRecent) {
		c.congestedAt = now
	}
}

// HasQueues reports that the node's links are congested, or are about to be.
func (c *Congestion) HasQueues(now time.Time) bool {
	return c.IsCongested(now) || c.isQueueForming(now)
}

// isQueueForming reports the first delayed messages on the links of a sibling and another neighbor, or of most peers.
func (c *Congestion) isQueueForming(now time.Time) bool {
	isDelayed := func(neighbor *Neighbor) bool { return neighbor.queue.isForming(now) }
	delayedCount := 0
	for _, neighbor := range c.table.neighbors {
		if isDelayed(neighbor) {
			delayedCount++
		}
	}
	return !c.table.OwnDelay.IsReadingLate() && delayedCount >= 2 &&
		isTrueOfSiblingOrMostPeers(c.table.neighbors, isDelayed)
}

// recordLateLinks takes whether most neighbors' frames are late, and reports whether that has lasted.
func (c *Congestion) recordLateLinks(areMostLate bool, now time.Time) (hasLasted bool) {
	if !areMostLate {
		c.linksLateSince = time.Time{}
		return false
	}
	c.linksLateSince = cmp.Or(c.linksLateSince, now)
	if hasLasted = now.Sub(c.linksLateSince) >= minLateLinksPeriod; hasLasted {
		c.singleEntryPeriod = computeSingleEntryPeriod(c.singleEntryPeriod, now.Sub(c.lateLinksAt).Abs())
		c.lateLinksAt = now
	}
	return hasLasted
}
