package routing

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
)

// deliveryTimeout is how long, beyond a round trip, a tentative subscription has to deliver.
const deliveryTimeout = 200 * time.Millisecond

// backoff is how long a route is avoided after failures: initial, doubled with
// each further failure, up to limit.
type backoff struct{ initial, limit time.Duration }

var (
	// repairBackoff stays far below the 10-second promise, because the failed
	// neighbor may be the only honest path.
	repairBackoff = backoff{250 * time.Millisecond, 2 * time.Second}
	routeBackoff  = backoff{2 * time.Second, 64 * time.Second}
)

// failureRetention is how long a route must go without a failure for its count to restart.
const failureRetention = 3 * time.Minute

func (r *route) recordFailure(now time.Time) {
	if time.Duration(now.UnixNano()-r.failedAt) > failureRetention {
		r.failureCount = 0
	}
	r.failureCount, r.failedAt = min(r.failureCount+1, 16), now.UnixNano()
}

func (r *route) isBackingOff(now time.Time, policy backoff) bool {
	if r.failureCount == 0 {
		return false
	}
	// A negative elapsed time means that the system clock was set back.
	elapsed := time.Duration(now.UnixNano() - r.failedAt)
	return elapsed >= 0 && elapsed < min(policy.initial<<(r.failureCount-1), policy.limit)
}

// tentativeSubscription is a second subscription. The parent is kept until
// it delivers, so a false advertisement costs no latency.
type tentativeSubscription struct {
	neighbor *Neighbor
	// isRepair means that the neighbor must deliver target before the parent
	// does. Otherwise it is merely nearer, and must deliver it by the deadline.
	isRepair bool
	// target and deadline are zero until there is a block to deliver.
	target   uint64
	deadline time.Time
}

func (t *Table) subscribe(index int, neighbor *Neighbor) {
	route := &neighbor.routes[index]
	if !route.isTaken {
		route.isTaken = true
		neighbor.takenCount++
	}
	neighbor.outbox.Send(&wire.Subscribe{Creator: int(route.remoteIndex), After: t.creators[index].received})
}

// releaseSubscription unsubscribes from a neighbor unless it still has a role for the creator.
func (t *Table) releaseSubscription(index int, neighbor *Neighbor) {
	if neighbor != nil && neighbor.routes[index].isTaken && !t.creators[index].isTakenFrom(neighbor) {
		neighbor.routes[index].isTaken = false
		neighbor.takenCount--
		neighbor.outbox.Send(&wire.Unsubscribe{Creator: int(neighbor.routes[index].remoteIndex)})
	}
}

func (c *creatorState) isTakenFrom(neighbor *Neighbor) bool {
	return neighbor == c.parent || neighbor == c.secondParent || neighbor == c.hedge || neighbor == c.tentative.neighbor
}

// setParent replaces a creator's parent with a neighbor that is already subscribed to.
func (t *Table) setParent(index int, parent *Neighbor) {
	creator := &t.creators[index]
	previous := creator.parent
	creator.parent = parent
	t.outdatedCreators.add(index)
	t.releaseSubscription(index, previous)
}

// setExtraSource sets role, which is a creator's secondParent or hedge, and subscribes at source unless that is nil.
func (t *Table) setExtraSource(index int, role **Neighbor, source *Neighbor) {
	if source != nil && !t.creators[index].isTakenFrom(source) {
		t.subscribe(index, source)
	}
	previous := *role
	*role = source
	t.releaseSubscription(index, previous)
}

func (t *Table) startTentative(index int, started tentativeSubscription) {
	t.endTentative(index)
	t.creators[index].tentative = started
	t.subscribe(index, started.neighbor)
}

func (t *Table) setTentativeTarget(index int, target uint64, now time.Time) {
	running := &t.creators[index].tentative
	running.target = target
	running.deadline = now.Add(running.neighbor.roundTrip + deliveryTimeout + t.getDeadlineExtension(now))
	if !slices.Contains(t.tentativeCreators, index) {
		t.tentativeCreators = append(t.tentativeCreators, index)
	}
}

func (t *Table) endTentative(index int) {
	creator := &t.creators[index]
	if previous := creator.tentative.neighbor; previous != nil {
		creator.tentative = tentativeSubscription{}
		t.outdatedCreators.add(index)
		t.releaseSubscription(index, previous)
	}
}

// promoteTentative makes the tentative neighbor the parent. The own creator has no
// parent, since the leader sends its ranges to both siblings unasked.
func (t *Table) promoteTentative(index int) {
	if creator := &t.creators[index]; creator.id != t.self.Member {
		t.setParent(index, creator.tentative.neighbor)
	}
	t.endTentative(index)
}

// RecordDelivery reports that sender delivered a creator's chain up to last.
// isFresh means that no other neighbor had. sender is nil for a published range.
func (t *Table) RecordDelivery(sender *Neighbor, index int, last uint64, isFresh bool, now time.Time) {
	creator := &t.creators[index]
	if isFresh {
		creator.received, creator.lastFreshAt = last, now
		t.recentCreators.add(index)
	}
	if sender != nil {
		sender.routes[index].cursor = max(sender.routes[index].cursor, last)
	}
	switch running := &creator.tentative; {
	case running.neighbor == nil:
	case running.target == 0 && sender != running.neighbor:
		if isFresh {
			t.setTentativeTarget(index, last, now)
		}
	case last < running.target:
	case sender != running.neighbor:
		if running.isRepair {
			t.endTentative(index)
		}
	default:
		// A silent parent has stalled, which says nothing against its route.
		if running.isRepair && creator.parent != nil && creator.parent != sender && !creator.parent.isSilent {
			creator.parent.routes[index].recordFailure(now)
		}
		t.promoteTentative(index)
	}
}

func (t *Table) expireTentative(now time.Time) {
	t.tentativeCreators = slices.DeleteFunc(t.tentativeCreators, func(index int) bool {
		running := &t.creators[index].tentative
		if running.target != 0 && now.After(running.deadline) {
			running.neighbor.routes[index].recordFailure(now)
			t.endTentative(index)
		}
		return running.target == 0
	})
}
