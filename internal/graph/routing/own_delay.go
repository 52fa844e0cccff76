package routing

import "time"

const (
	// unreadRetention is how long a node counts as behind its own receive queues.
	unreadRetention = 200 * time.Millisecond
	// A slow node adds extensionPerDelay times its own delay to its neighbors' deadlines.
	extensionPerDelay    = 4
	maxDeadlineExtension = 2 * time.Second
	// maxDelayPenalty, in milliseconds, makes saturated nodes equal. Their delays vary widely from second to second,
	// and moving subscriptions between them only adds second copies to their load.
	maxDelayPenalty = 60
	// laggingPenalty, in milliseconds, exceeds any detour, so a lagging node relays only what has no other path.
	laggingPenalty = 200
	// tailingPenalty makes a peer take the organization's own chain over a standby link instead.
	tailingPenalty = standbyCost + laggingPenalty
	// entryHandoverDelay lets the siblings hear of a node's higher penalty, and the node of theirs, before it gives up an
	// entry. Load rises at all three at once, and each would otherwise leave the entry to another.
	entryHandoverDelay = 300 * time.Millisecond
)

// OwnDelay tracks how much the node itself delays ranges, and derives the penalty that it adds to its distances.
type OwnDelay struct {
	// milliseconds is the delay that this node adds beyond an unloaded one.
	milliseconds int
	// isTransient means that milliseconds comes from a few stalls. The node has CPU time to spare between them.
	isTransient          bool
	isLagging, isTailing bool
	stalls               stallMeter
	unreadAt             time.Time
	// penalty is getPenalty at the last selection of parents.
	penalty int
	// electionPenalty follows getPenalty, but rises only entryHandoverDelay after it did at penaltyRoseAt.
	electionPenalty int
	penaltyRoseAt   time.Time
}

// Set reports how much longer than an unloaded node this one holds a range, and whether it lags behind its
// siblings. Both add to the distances that the node advertises, so traffic avoids it, which also relieves it. The
// delay is rounded, with hysteresis, because every change moves subscriptions.
func (d *OwnDelay) Set(delay time.Duration, isLagging bool) {
	const step = 2 * costStep
	measured := int(delay.Milliseconds())
	if measured >= d.milliseconds+step || measured < d.milliseconds-step/2 {
		d.milliseconds = measured / step * step
	}
	d.isLagging = isLagging
}

// SetTransient reports that the delay comes from a few stalls, and not from a shortage of CPU time.
func (d *OwnDelay) SetTransient(isTransient bool) { d.isTransient = isTransient }

// getSustained returns milliseconds unless they are transient. A node that gave up its routes, second copies and hedges
// after a stall would have no second path during the next stall of a sibling.
func (d *OwnDelay) getSustained() int {
	if d.isTransient {
		return 0
	}
	return d.milliseconds
}

// RecordUnread reports that the node has left a sibling's messages unread.
func (d *OwnDelay) RecordUnread(now time.Time) { d.unreadAt = now }

// IsReadingLate reports that the node reads its links late, so their delays say nothing about the network. The small
// packs that suit a slow link would cost it still more CPU time.
func (d *OwnDelay) IsReadingLate() bool { return d.milliseconds > 0 }

func (d *OwnDelay) getPenalty() int {
	if d.isTailing {
		return tailingPenalty
	}
	if d.isLagging {
		return maxDelayPenalty + laggingPenalty
	}
	return min(max(d.getSustained(), d.stalls.penalty), maxDelayPenalty)
}

// updatePenalties reports whether either penalty has changed since the last call.
func (d *OwnDelay) updatePenalties(now time.Time) (hasChanged bool) {
	penalty := d.getPenalty()
	hasChanged, d.penalty = penalty != d.penalty, penalty
	if penalty > d.electionPenalty && d.penaltyRoseAt.IsZero() {
		d.penaltyRoseAt = now
	}
	if penalty <= d.electionPenalty || now.Sub(d.penaltyRoseAt).Abs() >= entryHandoverDelay {
		hasChanged = hasChanged || penalty != d.electionPenalty
		d.electionPenalty, d.penaltyRoseAt = penalty, time.Time{}
	}
	return hasChanged
}

func (d *OwnDelay) getQueueDelay() time.Duration {
	return min(time.Duration(extensionPerDelay*d.milliseconds)*time.Millisecond, maxDeadlineExtension)
}

// getDeadlineExtension returns what the node adds to each deadline of its neighbors. What a slow
// node misses is mostly in its own queues, and a second copy would slow it further.
func (t *Table) getDeadlineExtension(now time.Time) time.Duration {
	if t.Backlog.isLiveSuspended {
		return 0
	}
	if now.Sub(t.OwnDelay.unreadAt).Abs() < unreadRetention || t.Congestion.isQueueForming(now) {
		return maxDeadlineExtension
	}
	return t.OwnDelay.getQueueDelay()
}
