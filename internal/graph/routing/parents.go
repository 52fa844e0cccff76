package routing

import (
	"encoding/binary"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// quietPeriod is how long a creator must have published nothing before its subscription
// moves at once. A tentative subscription would never be decided.
const quietPeriod = time.Second

// candidate is a way to receive a creator: through neighbor, or none if nil.
type candidate struct {
	neighbor *Neighbor
	distance int
	// entry is the node that the tie-break is computed from.
	entry network.Peer
}

var noCandidate = candidate{distance: wire.Unreachable}

func (t *Table) isNearer(index int, a, b candidate) bool {
	if a.neighbor == nil || b.neighbor == nil {
		return b.neighbor == nil && a.neighbor != nil
	}
	if a.distance != b.distance {
		return a.distance < b.distance
	}
	return t.hashTieBreak(index, a.entry) < t.hashTieBreak(index, b.entry)
}

// SelectParents moves subscriptions toward the nearest neighbors. It visits the creators whose routes have changed,
// and all of them once per loadInterval, which covers what depends on time.
func (t *Table) SelectParents(now time.Time) {
	if t.Traffic.measure(t, now) {
		t.areAllRoutesOutdated = true
	}
	for _, neighbor := range t.neighbors {
		neighbor.updateCost()
	}
	t.Backlog.update(now)
	t.Congestion.isActive = t.Congestion.IsCongested(now)
	if t.OwnDelay.updatePenalties(now) {
		t.areAllRoutesOutdated = true
	}
	if hasSecondEntry := t.isEntryRedundant && t.canCarryTwoCopies(now); hasSecondEntry != t.hasSecondEntry {
		t.hasSecondEntry, t.areAllRoutesOutdated = hasSecondEntry, true
	}
	for index := 0; t.areAllRoutesOutdated && index < len(t.creators); index++ {
		t.outdatedCreators.add(index)
	}
	t.areAllRoutesOutdated = false
	t.outdatedCreators.retain(func(index int) bool {
		creator := &t.creators[index]
		distance, entryDistance, wasWithdrawn := creator.distance, creator.entryDistance, creator.reachability.isWithdrawn()
		t.selectParent(index, now)
		creator.distance = t.computeDistance(index)
		creator.reachability.updateHoldDown(creator.received, int(creator.distance)-t.OwnDelay.getPenalty(), now)
		isWithdrawn := creator.reachability.isWithdrawn()
		if creator.distance != distance || creator.entryDistance != entryDistance || isWithdrawn != wasWithdrawn {
			t.changedCreators.add(index)
		}
		return isWithdrawn
	})
}

func (t *Table) selectParent(index int, now time.Time) {
	creator := &t.creators[index]
	if creator.id == t.self.Member || creator.committed >= creator.limit {
		return
	}
	// What a subscription cannot deliver comes in packs, and must not come twice.
	if tentative := creator.tentative.neighbor; tentative != nil && !tentative.canServeLive(index) {
		t.endTentative(index)
	}
	if creator.parent != nil && !creator.parent.canServeLive(index) {
		t.setParent(index, nil)
	}
	best, second := t.findNearest(index, now)
	isQuiet := now.Sub(creator.lastFreshAt) > quietPeriod
	switch {
	case best == nil || creator.tentative.isRepair:
	case best == creator.parent:
		t.endTentative(index)
	case creator.parent == nil || isQuiet && best.routes[index].failureCount == 0:
		if creator.tentative.neighbor != best {
			t.startTentative(index, tentativeSubscription{neighbor: best})
		}
		t.promoteTentative(index)
	case best != creator.tentative.neighbor:
		t.startTentative(index, tentativeSubscription{neighbor: best})
	}
	if !t.hasSecondEntry {
		second = nil
	}
	t.setExtraSource(index, &creator.secondParent, second)
	if creator.hedge != nil && !creator.hedge.canServeLive(index) {
		t.setExtraSource(index, &creator.hedge, nil)
	}
}

// findNearest ranks the organization's three entries for a creator, and returns the neighbors that lead to the first
// two. It updates the creator's entryDistance. The three nodes compare the same three distances, so they agree.
func (t *Table) findNearest(index int, now time.Time) (best, second *Neighbor) {
	outside, inside, otherInside := noCandidate, noCandidate, noCandidate
	for _, neighbor := range t.neighbors {
		route := &neighbor.routes[index]
		// A neighbor that takes the creator from this node would close a loop. Two entries feed each other by design.
		isLoop := route.isSubscribed && (!neighbor.isSibling || !t.isEntryRedundant)
		if route.distance == wire.Unreachable || isLoop || neighbor.isSilent || !neighbor.canServeLive(index) ||
			route.isBackingOff(now, routeBackoff) {
			continue
		}
		option := candidate{neighbor: neighbor, distance: int(route.distance), entry: neighbor.peer}
		switch {
		case !neighbor.isSibling:
			option.distance += neighbor.computeCost()
			if option.distance < wire.Unreachable && t.isNearer(index, option, outside) {
				outside = option
			}
		case t.isNearer(index, option, inside):
			inside, otherInside = option, inside
		default:
			otherInside = option
		}
	}
	t.creators[index].entryDistance = uint16(min(outside.distance+t.OwnDelay.getPenalty(), wire.Unreachable))
	outside.distance, outside.entry = outside.distance+t.OwnDelay.electionPenalty, t.self
	switch {
	case t.isNearer(index, outside, inside):
		return outside.neighbor, inside.neighbor
	case t.isNearer(index, outside, otherInside):
		return inside.neighbor, outside.neighbor
	default:
		return inside.neighbor, otherInside.neighbor
	}
}

// hashTieBreak spreads creators evenly over equally near neighbors. The three
// nodes of an organization compute the same value for the same peer.
func (t *Table) hashTieBreak(index int, peer network.Peer) uint64 {
	hash := uint64(peer.NodeIndex)
	for _, id := range [...][8]byte{t.creators[index].id, t.self.Member, peer.Member} {
		hash = (hash ^ binary.LittleEndian.Uint64(id[:])) * 0x9e3779b97f4a7c15
		hash ^= hash >> 32
	}
	return hash
}

// computeDistance returns the distance to advertise to other organizations. A node without a
// parent, such as one that is catching up, attracts no subscribers.
func (t *Table) computeDistance(index int) uint16 {
	creator := &t.creators[index]
	switch {
	case creator.id == t.self.Member:
		return uint16(t.OwnDelay.getPenalty())
	case creator.parent == nil:
		return wire.Unreachable
	default:
		parentDistance := int(creator.parent.routes[index].distance) + creator.parent.computeCost()
		return uint16(min(parentDistance+t.OwnDelay.getPenalty(), wire.Unreachable))
	}
}

// getAdvertisedDistance returns what recipient is told about a creator.
func (c *creatorState) getAdvertisedDistance(recipient *Neighbor) uint16 {
	switch {
	case c.id == recipient.table.self.Member:
		return c.distance
	case c.committed >= c.limit, c.reachability.isWithdrawn():
		return wire.Unreachable
	case recipient.isSibling:
		return c.entryDistance
	default:
		return c.distance
	}
}
