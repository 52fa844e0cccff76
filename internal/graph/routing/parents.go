package routing

import (
	"encoding/binary"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// quietPeriod is how long a creator must have published nothing before its
// subscription moves without a trial, which would never be decided.
const quietPeriod = time.Second

// candidate is a way to receive a creator: through neighbor, or none if nil.
type candidate struct {
	neighbor *Neighbor
	distance int
	tieBreak uint64
}

func (c *candidate) replaceIfNearer(other candidate) {
	if other.distance < c.distance || other.distance == c.distance && other.tieBreak < c.tieBreak {
		*c = other
	}
}

// SelectParents moves each creator's subscription toward its nearest neighbor.
func (t *Table) SelectParents(now time.Time) {
	t.measureLoad(now)
	for _, neighbor := range t.neighbors {
		neighbor.updateCost()
		neighbor.updateLead()
	}
	for index := range t.creators {
		creator := &t.creators[index]
		if creator.id == t.self.Member || creator.committed >= creator.limit {
			continue
		}
		best := t.findNearest(index, now)
		switch {
		case best == nil || creator.trial.isRepair:
		case best == creator.parent:
			t.endTrial(index)
		case creator.parent == nil || now.Sub(creator.lastFreshAt) > quietPeriod && best.routes[index].failureCount == 0:
			if creator.trial.neighbor != best {
				t.startTrial(index, trial{neighbor: best})
			}
			t.promoteTrial(index)
		case best != creator.trial.neighbor:
			t.startTrial(index, trial{neighbor: best})
		}
	}
}

// findNearest returns the neighbor to take a creator from, and updates the
// creator's entryDistance. The three nodes compare the same three entry
// distances, so they agree on one entry into the organization.
func (t *Table) findNearest(index int, now time.Time) *Neighbor {
	creator := &t.creators[index]
	outside, inside := candidate{distance: wire.Unreachable}, candidate{distance: wire.Unreachable}
	for _, neighbor := range t.neighbors {
		route := &neighbor.routes[index]
		// A neighbor that takes the creator from this node would close a loop.
		if route.distance == wire.Unreachable || route.isSubscribed || !neighbor.canServeLive(index) ||
			route.isBackingOff(now, routeBackoff) {
			continue
		}
		option := candidate{
			neighbor: neighbor,
			distance: int(route.distance),
			tieBreak: t.hashTieBreak(index, neighbor.link.Peer()),
		}
		if !neighbor.isSibling || t.isEntryRedundant {
			option.distance += neighbor.computeCost()
		}
		if neighbor.isSibling {
			inside.replaceIfNearer(option)
		} else {
			outside.replaceIfNearer(option)
		}
	}
	outside.distance = min(outside.distance+t.ownDelay, wire.Unreachable)
	creator.entryDistance = uint16(outside.distance)
	outside.tieBreak = t.hashTieBreak(index, t.self)
	if inside.neighbor != nil {
		outside.replaceIfNearer(inside)
	}
	return outside.neighbor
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

// computeDistance returns the distance to advertise to a neighbor. A node without a
// parent, such as one that is catching up, attracts no subscribers.
func (t *Table) computeDistance(index int, recipient *Neighbor) uint16 {
	switch creator := &t.creators[index]; {
	case creator.id == t.self.Member:
		return uint16(t.ownDelay)
	case creator.committed >= creator.limit:
		return wire.Unreachable
	case recipient.isSibling:
		return creator.entryDistance
	case creator.parent == nil:
		return wire.Unreachable
	default:
		return uint16(
			min(int(creator.parent.routes[index].distance)+creator.parent.computeCost()+t.ownDelay, wire.Unreachable),
		)
	}
}

// setParent replaces a creator's parent with a neighbor that is already subscribed to.
func (t *Table) setParent(index int, parent *Neighbor) {
	creator := &t.creators[index]
	if creator.parent != nil && creator.parent != parent {
		creator.parent.unsubscribe(index)
	}
	creator.parent = parent
}

func (n *Neighbor) unsubscribe(index int) {
	n.outbox.Send(&wire.Unsubscribe{Creator: int(n.routes[index].remoteIndex)})
}
