package routing

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// Link costs, in milliseconds.
const (
	// siblingCost is the mean wait for a sibling's next flush.
	siblingCost = 5
	// hopCost is the mean wait for flushes inside one organization.
	hopCost = 10
	// costStep rounds one-way delays, so that equal links tie despite jitter.
	costStep = 10
	// standbyCost keeps traffic off a standby link while any other route exists.
	standbyCost = 1000
)

// route is the state of one creator on one link.
type route struct {
	// What the neighbor has said.
	remoteIndex int16  // the creator's index in the neighbor's list, or -1
	distance    uint16 // from Routes
	advertised  uint64 // the sum of its Progress entries
	claimed     uint64 // advertised, or more if a range that it sent implies more
	hasClaim    bool   // Table.claims has an entry for this route

	// How often it has failed to deliver, and when it last did (Unix nanoseconds).
	failureCount uint8
	failedAt     int64

	// What it has been told.
	sentDistance     uint16
	sentSequence     uint64
	sentHeadSequence uint64

	// Its subscription: cursor is the last sequence that it holds or was sent.
	isSubscribed bool
	cursor       uint64
}

// Neighbor is the routing state of one link.
type Neighbor struct {
	table     *Table
	link      network.Link
	outbox    wire.Outbox
	isSibling bool
	members   []block.MemberID
	routes    []route
	delay     int // one-way, in milliseconds, rounded to costStep

	hasAnnounced    bool // its first Members has arrived
	isFarAhead      bool // its lead exceeds the live gap
	isLagging       bool // some subscription's cursor may be behind the committed head
	replayPosition  int
	advertisedTotal uint64 // the sum of advertised at the last measurement of the load
	headPosition    int
	stalledAt       time.Time // when one of its claims was last found stalled
	heardAt         time.Time // when its last message arrived
}

// IsSibling reports whether the neighbor belongs to the same organization.
func (n *Neighbor) IsSibling() bool { return n.isSibling }

// HasAnnounced reports whether the neighbor has announced its members, without
// which nothing can be advertised to it.
func (n *Neighbor) HasAnnounced() bool { return n.hasAnnounced }

// MemberCount returns the number of members that the neighbor has announced.
func (n *Neighbor) MemberCount() int { return len(n.members) }

// HasUnknownMembers reports whether the neighbor has announced a member that is not a creator.
func (n *Neighbor) HasUnknownMembers() bool {
	return slices.ContainsFunc(n.members, func(id block.MemberID) bool {
		_, isKnown := n.table.indexes[id]
		return !isKnown
	})
}

// Advertised returns the sequence that the neighbor has advertised for a creator.
func (n *Neighbor) Advertised(creator int) uint64 { return n.routes[creator].advertised }

// CountSubscriptions returns how many creators the node takes from the
// neighbor, and how many the neighbor takes from the node.
func (n *Neighbor) CountSubscriptions() (inbound, outbound int) {
	for index := range n.routes {
		if creator := &n.table.creators[index]; creator.parent == n || creator.trial.neighbor == n {
			inbound++
		}
		if n.routes[index].isSubscribed {
			outbound++
		}
	}
	return inbound, outbound
}

// Lead returns how many blocks the neighbor claims beyond the committed ones.
func (n *Neighbor) Lead() uint64 {
	total, _ := n.sumGaps(func(route *route, creator *creatorState) (uint64, uint64) {
		return min(route.claimed, creator.limit), creator.committed
	})
	return total
}

// sumGaps sums the amounts by which ahead exceeds behind. live leaves out the
// creators beyond MaxLiveGapPerCreator.
func (n *Neighbor) sumGaps(compare func(*route, *creatorState) (ahead, behind uint64)) (total, live uint64) {
	for index := range n.routes {
		if ahead, behind := compare(&n.routes[index], &n.table.creators[index]); ahead > behind {
			gap := min(ahead-behind, math.MaxUint64/wire.MaxMemberCount)
			if total += gap; gap <= MaxLiveGapPerCreator {
				live += gap
			}
		}
	}
	return total, live
}

func (n *Neighbor) updateLead() {
	_, live := n.sumGaps(func(route *route, creator *creatorState) (uint64, uint64) {
		return min(route.claimed, creator.limit), creator.received
	})
	n.isFarAhead = live > n.table.getLiveGap()
}

// canServeLive reports whether a subscription can close the gap to the neighbor.
func (n *Neighbor) canServeLive(creator int) bool {
	route := &n.routes[creator]
	return route.remoteIndex >= 0 && !n.isFarAhead &&
		route.claimed <= n.table.creators[creator].received+MaxLiveGapPerCreator
}

func (n *Neighbor) updateCost() {
	measured := int(min(n.link.RoundTrip().Milliseconds()/2, wire.Unreachable))
	if difference := measured - n.delay; max(difference, -difference) > costStep*2/3 {
		n.delay = (measured + costStep/2) / costStep * costStep
	}
}

func (n *Neighbor) computeCost() int {
	switch {
	case n.isSibling:
		return n.delay + siblingCost
	case n.link.IsStandby():
		return n.delay + hopCost + standbyCost
	default:
		return n.delay + hopCost
	}
}

// Handle applies a Members, Progress, Routes, Subscribe or Unsubscribe message.
// An error means that the neighbor has broken the protocol.
func (n *Neighbor) Handle(message wire.Message, now time.Time) error {
	switch message := message.(type) {
	case *wire.Members:
		if count := len(
			n.members,
		) + len(
			message.IDs,
		); count > wire.MaxMemberCount ||
			n.hasAnnounced && len(message.IDs) == 0 {
			return fmt.Errorf("announced %d more members, for a total of %d", len(message.IDs), count)
		}
		n.members, n.hasAnnounced = append(n.members, message.IDs...), true
		n.table.resolveMembers(n)
	case *wire.Progress:
		for _, entry := range message.Entries {
			if err := n.checkCreator(entry.Creator); err != nil {
				return err
			}
			route := &n.routes[entry.Creator]
			route.advertised += min(entry.Increase, math.MaxInt64-route.advertised)
			n.RecordClaim(entry.Creator, route.advertised, now)
		}
		n.updateLead()
	case *wire.Routes:
		for _, entry := range message.Entries {
			if err := n.checkCreator(entry.Creator); err != nil {
				return err
			}
			n.routes[entry.Creator].distance = uint16(entry.Distance)
		}
	case *wire.Subscribe:
		if err := n.checkCreator(message.Creator); err != nil {
			return err
		}
		route := &n.routes[message.Creator]
		route.isSubscribed, route.cursor, n.isLagging = true, message.After, true
	case *wire.Unsubscribe:
		if err := n.checkCreator(message.Creator); err != nil {
			return err
		}
		n.routes[message.Creator].isSubscribed = false
	default:
		return fmt.Errorf("unexpected message %T", message)
	}
	return nil
}

func (n *Neighbor) checkCreator(index int) error {
	if index >= len(n.routes) {
		return fmt.Errorf("member index %d is not among the %d announced", index, len(n.routes))
	}
	return nil
}
