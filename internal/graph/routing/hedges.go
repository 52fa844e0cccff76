package routing

import (
	"cmp"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
)

// While a parent's frames are late, the node hedges: it takes that parent's creators from second neighbors too. Routes
// and advertised distances stay as they are. See journal/hedged-subscriptions.md.
const (
	// minLateness exceeds the jitter of a healthy neighbor's ticks.
	minLateness = 12 * time.Millisecond
	// A hedge outlasts the lateness by 1/latenessPerHold of it, in which a node that has stalled catches up.
	latenessPerHold = 4
	// failoverDelay is how long a neighbor may stay late before the routes leave it.
	failoverDelay = 500 * time.Millisecond
	// maxHedgedShare bounds the repeated traffic, which can itself make frames late. The budget holds what hedges of all
	// creators spend in failoverDelay.
	maxHedgedShare = 0.15
)

// hedgeBudget is a leaky bucket of the time for which the creators were hedged, on average.
type hedgeBudget struct {
	spent     time.Duration
	updatedAt time.Time
	// hedgedShare is that of the recent creators, since updatedAt.
	hedgedShare float64
}

func (b *hedgeBudget) update(now time.Time) {
	share := b.hedgedShare - maxHedgedShare
	elapsed := min(now.Sub(b.updatedAt).Abs(), time.Minute)
	b.spent, b.updatedAt = min(max(b.spent+time.Duration(share*float64(elapsed)), 0), 2*failoverDelay), now
}

// frameSchedule tracks whether a neighbor's frames arrive as its Ticks announce them.
type frameSchedule struct {
	// dueAt is when the next frame would arrive over a link without a queue, or zero if none is announced.
	dueAt time.Time
	// lateness is 0 unless the frame is late, and the neighbor or its link is to blame.
	lateness time.Duration
	// The neighbor's creators are hedged from hedgedAt, unless that is zero, until hedgedUntil.
	hedgedAt, hedgedUntil time.Time
}

// IsTicking reports whether the neighbor has announced a further frame.
func (n *Neighbor) IsTicking() bool { return !n.frames.dueAt.IsZero() }

func (n *Neighbor) isHedged() bool { return !n.frames.hedgedAt.IsZero() }

func (n *Neighbor) handleTick(tick *wire.Tick, now time.Time) {
	n.frames.dueAt = time.Time{}
	if tick.NextMilliseconds == 0 {
		return
	}
	// After a loss, TCP can deliver frames regularly for seconds, but each of them late. The frame's Clock shows that.
	if !n.isSibling && !n.queue.sampledAt.Before(now) {
		now = n.queue.sampledAt.Add(-n.queue.delay)
	}
	n.frames.dueAt = now.Add(time.Duration(tick.NextMilliseconds) * time.Millisecond)
}

// HedgeLateNeighbors starts and ends hedges. Call it after reading every link. A node that is late itself, or that
// hears from few neighbors in time, starts none: the missing frames are probably on its own machine or line.
func (t *Table) HedgeLateNeighbors(isLate bool, now time.Time) {
	lateBalance, queuedSiblingCount := 0, 0
	for _, neighbor := range t.neighbors {
		if neighbor.isSibling && neighbor.queue.isForming(now) {
			queuedSiblingCount++
		}
		if neighbor.MeasureLateness(now) > 0 {
			lateBalance++
		} else if neighbor.IsTicking() {
			lateBalance--
		}
	}
	// A full line delays its busiest links first, which are the siblings'.
	if t.Congestion.recordLateLinks(!isLate && (lateBalance > 1 || queuedSiblingCount > 1), now) &&
		(t.hasSecondEntry || !t.Backlog.isLiveSuspended && !t.OwnDelay.IsReadingLate()) {
		t.SelectParents(now) // The subscriptions would otherwise fill the queues until the next maintenance.
	}
	// Repeated ranges would only lengthen the queues of congested links, or of a slow node.
	isCongested := lateBalance > 1 || t.Congestion.isQueueForming(now) || t.OwnDelay.getSustained() > 0
	hasHedges := false
	for _, neighbor := range t.neighbors {
		frames := &neighbor.frames
		frames.lateness = neighbor.MeasureLateness(now)
		if !neighbor.isSilent && (isCongested || !neighbor.isHedged() && isLate) {
			frames.lateness = 0
		}
		if frames.lateness > 0 {
			frames.hedgedAt = cmp.Or(frames.hedgedAt, now)
			frames.hedgedUntil = now.Add(min(frames.lateness, failoverDelay) / latenessPerHold)
		} else if !now.Before(frames.hedgedUntil) {
			frames.hedgedAt = time.Time{}
		}
		hasHedges = hasHedges || neighbor.isHedged()
		if isSilent := neighbor.isHedged() && now.Sub(frames.hedgedAt) >= failoverDelay; isSilent != neighbor.isSilent {
			neighbor.isSilent, t.areAllRoutesOutdated = isSilent, true
			neighbor.recordFailover(now)
		}
	}
	t.hedges.update(now)
	if hasHedges || t.hedges.hedgedShare > 0 {
		t.hedges.updateSubscriptions(t, now)
	}
}

// updateSubscriptions leaves quiet creators to the repair.
func (b *hedgeBudget) updateSubscriptions(t *Table, now time.Time) {
	minDeliveryTime := wire.Unreachable
	for _, neighbor := range t.neighbors {
		if !neighbor.isSibling && !neighbor.isHedged() {
			minDeliveryTime = min(minDeliveryTime, neighbor.estimateDeliveryTime())
		}
	}
	recentCount, hedgedCount := 0, 0
	t.recentCreators.retain(func(index int) bool {
		creator := &t.creators[index]
		switch parent, hedge := creator.getHedgedParent(), creator.hedge; {
		case parent == nil || !parent.isHedged():
			t.setExtraSource(index, &creator.hedge, nil)
		case hedge != nil && hedge.frames.lateness == 0, b.spent >= failoverDelay:
		case parent.frames.lateness > 0 && minDeliveryTime < parent.estimateRemainingWait():
			if found := parent.findHedge(index); found != nil {
				t.setExtraSource(index, &creator.hedge, found)
				t.HedgeCount++
			}
		}
		if recentCount++; creator.hedge != nil {
			hedgedCount++
		}
		return creator.hedge != nil || now.Sub(creator.lastFreshAt).Abs() <= quietPeriod
	})
	b.hedgedShare = float64(hedgedCount) / float64(max(recentCount, 1))
}

// getHedgedParent returns the source whose lateness starts a hedge. With two entries, each hedges its own peer only.
func (c *creatorState) getHedgedParent() *Neighbor {
	if c.secondParent == nil || c.secondParent == c.parent {
		return c.parent
	}
	for _, source := range [...]*Neighbor{c.parent, c.secondParent} {
		if source != nil && !source.isSibling {
			return source
		}
	}
	return nil
}

// estimateRemainingWait returns the milliseconds that a hedge of this late neighbor must beat. A stall is likely to
// last as long again as it has. TCP repairs a loss in a round trip, of which a hedge must save half.
func (n *Neighbor) estimateRemainingWait() int {
	return max(int(n.frames.lateness.Milliseconds()), n.delay)
}

// estimateDeliveryTime returns the milliseconds from a Subscribe until the ranges that the neighbor holds are here.
func (n *Neighbor) estimateDeliveryTime() int {
	if n.IsTicking() {
		return 2*n.delay + hopCost
	}
	return 3*n.delay + hopCost // An idle link's congestion window takes only the first ranges.
}

// recordFailover keeps the routes from returning to a congested link as soon as they have left it idle.
func (n *Neighbor) recordFailover(now time.Time) {
	if !n.isSilent {
		return
	}
	n.table.FailoverCount++
	for index := range n.table.creators {
		if creator := &n.table.creators[index]; creator.parent == n || creator.secondParent == n {
			n.routes[index].recordFailure(now)
		}
	}
}

// MeasureLateness returns by how much the announced frame is overdue, or 0 below minLateness.
func (n *Neighbor) MeasureLateness(now time.Time) time.Duration {
	if lateness := now.Sub(n.frames.dueAt); n.IsTicking() && lateness >= minLateness {
		return lateness
	}
	return 0
}

// findHedge returns the peer that would deliver a creator's missing ranges first, or nil if this parent probably will.
func (n *Neighbor) findHedge(index int) *Neighbor {
	lateness := int(n.frames.lateness.Milliseconds())
	entryDistance := int(n.routes[index].distance)
	if !n.isSibling {
		entryDistance += n.delay + hopCost
	}
	best, bestRank := noCandidate, 0
	for _, neighbor := range n.table.neighbors {
		route := &neighbor.routes[index]
		if neighbor.isSibling || neighbor.isHedged() || route.isSubscribed || route.distance == wire.Unreachable ||
			!neighbor.canServeLive(index) {
			continue
		}
		cost := neighbor.delay + hopCost
		option := candidate{neighbor: neighbor, distance: int(route.distance) + cost, entry: neighbor.peer}
		rank := max(option.distance-entryDistance-lateness, neighbor.estimateDeliveryTime())
		if rank >= n.estimateRemainingWait() {
			continue
		}
		// A peer that is as far as this organization's subscribers may be one of them, at a sibling.
		if int(route.distance) >= entryDistance+cost {
			rank += wire.Unreachable
		}
		if best.neighbor == nil || rank < bestRank || rank == bestRank && n.table.isNearer(index, option, best) {
			best, bestRank = option, rank
		}
	}
	return best.neighbor
}
