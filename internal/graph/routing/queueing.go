package routing

import (
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
	// The base transit time is the lowest of one to two basePeriods, so it follows clock drift and route changes.
	basePeriod = 10 * time.Second
	// queueSampleLifetime is how long a sample holds. A congested link delivers few.
	queueSampleLifetime = 2 * time.Second
	// MaxQueueDelay exceeds the wait for a busy node's next tick, and a detour in the network.
	MaxQueueDelay = 200 * time.Millisecond
	// formingQueueDelay is below RepairDelay, so that a growing queue is noticed before repairs add to it.
	formingQueueDelay = 80 * time.Millisecond
	// congestionPeriod tells a standing queue from the one that a pause leaves, which the next read drains.
	congestionPeriod = 300 * time.Millisecond
	// A queue that has grown by minQueueGrowth needs only growthPeriod: that of a pause shrinks.
	minQueueGrowth, growthPeriod = 30 * time.Millisecond, 50 * time.Millisecond
	// congestionRetention is how long the queues must stay short before the node tries its subscriptions again.
	congestionRetention = 3 * time.Second
)

// linkQueue measures how long a neighbor's messages wait until this node handles them: at the sender, in the network
// or unread. The clocks need not agree, since a delay is a transit time minus the lowest recent one.
type linkQueue struct {
	startedAt, baseStartedAt time.Time
	base, previousBase       time.Duration

	bulkDelay  time.Duration
	slowPackAt time.Time     // when bulkDelay last showed that the link limits the packs
	delay      time.Duration // of the live lane
	sampledAt  time.Time
	// delayedAt is since when each sample of the live lane has exceeded MaxQueueDelay, or zero. firstDelay is the sample
	// of that time.
	delayedAt  time.Time
	firstDelay time.Duration
	// isReportedDelayed is about the other direction.
	isReportedDelayed bool
	// standingAt is when either direction last had a standing queue.
	standingAt time.Time
}

func (q *linkQueue) handleClock(clock *wire.Clock, now time.Time) {
	isFirst := q.startedAt.IsZero()
	if isFirst {
		q.startedAt, q.baseStartedAt = now, now
	}
	transit := now.Sub(q.startedAt) - time.Duration(clock.Milliseconds)*time.Millisecond
	if isFirst {
		q.base, q.previousBase = transit, transit
	}
	if now.Sub(q.baseStartedAt).Abs() >= basePeriod {
		q.previousBase, q.base, q.baseStartedAt = q.base, transit, now
	}
	q.base = min(q.base, transit)
	delay := transit - min(q.base, q.previousBase)
	if clock.IsBulk {
		q.bulkDelay = delay
		if delay > MaxQueueDelay/2 {
			q.slowPackAt = now
		}
		return
	}
	if delay <= MaxQueueDelay {
		q.delayedAt = time.Time{}
	} else if !q.isDelayed(0, now) {
		q.delayedAt, q.firstDelay = now, delay
	}
	q.delay, q.sampledAt, q.isReportedDelayed = delay, now, clock.IsDelayed
}

func (q *linkQueue) isForming(now time.Time) bool {
	return q.delay > formingQueueDelay && now.Sub(q.sampledAt).Abs() < queueSampleLifetime
}

// isDelayed reports that the samples have exceeded MaxQueueDelay for at least period.
func (q *linkQueue) isDelayed(period time.Duration, now time.Time) bool {
	return !q.delayedAt.IsZero() && q.sampledAt.Sub(q.delayedAt) >= period &&
		now.Sub(q.sampledAt).Abs() < queueSampleLifetime
}

func (q *linkQueue) isStanding(now time.Time) bool {
	return q.isDelayed(congestionPeriod, now) || q.isDelayed(growthPeriod, now) && q.delay >= q.firstDelay+minQueueGrowth
}

// GetBulkDelay returns how long the neighbor's last pack took to arrive, beyond the link's base transit time.
func (n *Neighbor) GetBulkDelay() time.Duration {
	if n.table.OwnDelay.IsReadingLate() {
		return 0
	}
	return n.queue.bulkDelay
}

// IsDelayedSibling returns the wire.Clock.IsDelayed that is due to the neighbor.
func (n *Neighbor) IsDelayedSibling(now time.Time) bool {
	hasSlowPacks := n.table.Congestion.IsCongested(now) && now.Sub(n.queue.slowPackAt).Abs() < queueSampleLifetime
	return n.isSibling && !n.table.OwnDelay.IsReadingLate() && (hasSlowPacks || n.queue.isDelayed(congestionPeriod/2, now))
}
