package routing

import (
	"fmt"
	"iter"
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

// maxGap keeps a sum over all creators from overflowing.
const maxGap = math.MaxUint64 / wire.MaxMemberCount

// route is the state of one creator on one link.
type route struct {
	// advertised is the sum of the neighbor's Progress entries, and sentSequence that of this node's.
	advertised, sentSequence uint64
	sentHeadSequence         uint64
	// held is advertised or, for the neighbor's own chain, the last sequence that it has published here.
	held uint64
	// cursor is the last sequence that a subscribed neighbor holds or was sent.
	cursor uint64
	// failedAt, in Unix nanoseconds, is the last of failureCount times that the neighbor failed to deliver.
	failedAt     int64
	failureCount uint8

	isSubscribed           bool
	isTaken                bool  // this node has subscribed at the neighbor
	hasGap                 bool  // Table.gaps has an entry for this route
	remoteIndex            int16 // the creator's index in the neighbor's list, or -1
	distance, sentDistance uint16
}

// Neighbor is the routing state of one link.
type Neighbor struct {
	table     *Table
	link      network.Link
	peer      network.Peer
	outbox    wire.Outbox
	isSibling bool
	isStandby bool
	members   []block.MemberID
	routes    []route
	roundTrip time.Duration
	delay     int // one-way, in milliseconds, rounded to costStep

	hasAnnounced      bool // its first Members has arrived
	hasUnknownMembers bool
	// totalLead is how many blocks it holds beyond the received ones, and liveLead
	// the part of that which belongs to creators within MaxLiveGapPerCreator.
	totalLead, liveLead uint64
	// leadIncrease bounds what the lead has grown by since it was measured.
	leadIncrease      uint64
	isFarAhead        bool // liveLead exceeds the live gap
	isLagging         bool // some subscription's cursor may be behind the committed head
	subscriptionCount int  // of the creators that it takes from this node
	takenCount        int  // of the routes with isTaken
	replayPosition    int
	advertisedTotal   uint64 // the sum of advertised at the last measurement of the load
	// unadvertised has the creators that may have changed since the last advertisement.
	unadvertised    creatorSet
	unsentHeadCount int // of the routes whose sentHeadSequence is behind their sentSequence
	headPosition    int
	stalledAt       time.Time // when one of its gaps was last found stalled

	frames frameSchedule
	// isSilent means that its frames have been late for failoverDelay.
	isSilent bool

	queue linkQueue
}

// IsSibling reports whether the neighbor belongs to the same organization.
func (n *Neighbor) IsSibling() bool { return n.isSibling }

// HasAnnounced reports whether the neighbor has announced its members, without
// which nothing can be advertised to it.
func (n *Neighbor) HasAnnounced() bool { return n.hasAnnounced }

// MemberCount returns the number of members that the neighbor has announced.
func (n *Neighbor) MemberCount() int { return len(n.members) }

// HasUnknownMembers reports whether the neighbor has announced a member that is not a creator.
func (n *Neighbor) HasUnknownMembers() bool { return n.hasUnknownMembers }

// Advertised returns the sequence that the neighbor has advertised for a creator.
func (n *Neighbor) Advertised(creator int) uint64 { return n.routes[creator].advertised }

// AdvertisedSequences yields each creator and the sequence that the neighbor has advertised by the time of iteration.
func (n *Neighbor) AdvertisedSequences() iter.Seq2[block.MemberID, uint64] {
	return func(yield func(block.MemberID, uint64) bool) {
		for index := range n.routes {
			if !yield(n.table.creators[index].id, n.routes[index].advertised) {
				return
			}
		}
	}
}

// IsSubscriber reports whether the neighbor takes a creator from this node.
func (n *Neighbor) IsSubscriber() bool { return n.subscriptionCount > 0 }

// HasRoute reports whether the neighbor advertises a route to a creator of another organization.
func (n *Neighbor) HasRoute() bool {
	for index := range n.routes {
		if n.routes[index].distance != wire.Unreachable && n.table.creators[index].id != n.table.self.Member {
			return true
		}
	}
	return false
}

// CountSubscriptions returns how many creators the node takes from the neighbor.
func (n *Neighbor) CountSubscriptions() int { return n.takenCount }

// Deficit returns how many committed blocks the neighbor has not advertised.
func (n *Neighbor) Deficit() uint64 {
	total, _ := n.sumGaps(func(route *route, creator *creatorState) (uint64, uint64) {
		return min(creator.committed, creator.limit), route.advertised
	})
	return total
}

// Frontier has a sequence of each creator, by index.
type Frontier []uint64

// CopyFrontier returns the sequences that the neighbor has advertised so far.
func (n *Neighbor) CopyFrontier() Frontier {
	frontier := make(Frontier, len(n.routes))
	for index := range frontier {
		frontier[index] = n.routes[index].advertised
	}
	return frontier
}

// CountMissing returns how many blocks of frontier lie beyond getHead and within their creator's limit.
func (t *Table) CountMissing(frontier Frontier, getHead func(creator int) uint64) (count uint64) {
	for index, sequence := range frontier {
		sequence = min(sequence, t.creators[index].limit)
		count += min(sequence-min(sequence, getHead(index)), maxGap)
	}
	return count
}

// Lead returns how many blocks the neighbor advertises beyond the committed ones.
func (n *Neighbor) Lead() (lead uint64) {
	for index := range n.routes {
		lead += n.getCreatorLead(index)
	}
	return lead
}

// FindLargestCreatorLead returns the largest part of Lead that belongs to one creator.
func (n *Neighbor) FindLargestCreatorLead() (lead uint64) {
	for index := range n.routes {
		lead = max(lead, n.getCreatorLead(index))
	}
	return lead
}

func (n *Neighbor) getCreatorLead(index int) uint64 {
	creator := &n.table.creators[index]
	held := min(n.routes[index].held, creator.limit)
	return min(held-min(held, creator.getProgress()), maxGap)
}

// sumGaps sums the amounts by which ahead exceeds behind. live leaves out the
// creators beyond MaxLiveGapPerCreator.
func (n *Neighbor) sumGaps(compare func(*route, *creatorState) (ahead, behind uint64)) (total, live uint64) {
	for index := range n.routes {
		if ahead, behind := compare(&n.routes[index], &n.table.creators[index]); ahead > behind {
			gap := min(ahead-behind, maxGap)
			total += gap
			if gap <= MaxLiveGapPerCreator {
				live += gap
			}
		}
	}
	return total, live
}

// negligibleLead is far below every lead that has an effect. A measurement costs a pass over all creators.
const negligibleLead = MaxLiveGapPerCreator / 4

func (n *Neighbor) raiseHeld(route *route, sequence uint64) {
	if sequence > route.held {
		n.leadIncrease = min(n.leadIncrease+min(sequence-route.held, maxGap), maxGap)
		route.held = sequence
	}
}

// invalidateLeads makes each neighbor's next Progress measure its lead.
func (t *Table) invalidateLeads() {
	for _, neighbor := range t.neighbors {
		neighbor.leadIncrease = maxGap
	}
}

func (n *Neighbor) updateLead() {
	n.leadIncrease = 0
	n.totalLead, n.liveLead = n.sumGaps(func(route *route, creator *creatorState) (uint64, uint64) {
		return min(route.held, creator.limit), creator.received
	})
	if isFarAhead := n.liveLead > n.table.Backlog.getToleratedLead(); isFarAhead != n.isFarAhead {
		n.isFarAhead, n.table.areAllRoutesOutdated = isFarAhead, true
	}
}

// canServeLive reports whether a subscription can close the gap to the neighbor.
func (n *Neighbor) canServeLive(creator int) bool {
	route, gapLimit := &n.routes[creator], uint64(MaxLiveGapPerCreator)
	// The packs for the gaps beyond the limit also close one that is just below it, whose ranges would wait for them.
	if n.table.Backlog.fetches.IsFetching && n.totalLead > n.liveLead {
		gapLimit /= 2
	}
	return route.remoteIndex >= 0 && !n.isFarAhead && !n.table.Backlog.isLiveSuspended &&
		route.held <= n.table.creators[creator].received+gapLimit
}

func (n *Neighbor) updateCost() {
	n.roundTrip = n.link.RoundTrip()
	measured := int(min(n.roundTrip.Milliseconds()/2, wire.Unreachable))
	if difference := measured - n.delay; max(difference, -difference) > costStep*2/3 {
		n.delay = (measured + costStep/2) / costStep * costStep
		n.table.areAllRoutesOutdated = true
	}
}

func (n *Neighbor) computeCost() int {
	switch {
	case n.isSibling:
		return n.delay + siblingCost
	case n.isStandby:
		return n.delay + hopCost + standbyCost
	default:
		return n.delay + hopCost
	}
}

// Handle applies a Members, Progress, Routes, Subscribe, Unsubscribe, Tick or Clock message.
// An error means that the neighbor has broken the protocol.
func (n *Neighbor) Handle(message wire.Message, now time.Time) error {
	switch message := message.(type) {
	case *wire.Members:
		count := len(n.members) + len(message.IDs)
		if count > wire.MaxMemberCount || n.hasAnnounced && len(message.IDs) == 0 {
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
			n.raiseHeld(route, route.advertised)
			n.openGap(entry.Creator, now)
		}
		if n.totalLead > negligibleLead || n.totalLead+n.leadIncrease > negligibleLead {
			n.updateLead()
		}
	case *wire.Routes:
		for _, entry := range message.Entries {
			if err := n.checkCreator(entry.Creator); err != nil {
				return err
			}
			n.routes[entry.Creator].distance = uint16(entry.Distance)
			n.table.outdatedCreators.add(entry.Creator)
		}
	case *wire.Subscribe:
		if err := n.checkCreator(message.Creator); err != nil {
			return err
		}
		n.setSubscribed(message.Creator, true)
		n.routes[message.Creator].cursor, n.isLagging = message.After, true
	case *wire.Unsubscribe:
		if err := n.checkCreator(message.Creator); err != nil {
			return err
		}
		n.setSubscribed(message.Creator, false)
	case *wire.Tick:
		n.handleTick(message, now)
	case *wire.Clock:
		n.queue.handleClock(message, now)
	default:
		return fmt.Errorf("unexpected message %T", message)
	}
	return nil
}

func (n *Neighbor) setSubscribed(index int, isSubscribed bool) {
	route, creator := &n.routes[index], &n.table.creators[index]
	if route.isSubscribed == isSubscribed {
		return
	}
	route.isSubscribed = isSubscribed
	n.table.outdatedCreators.add(index)
	if isSubscribed {
		n.subscriptionCount++
		creator.subscribers = append(creator.subscribers, n)
	} else {
		n.subscriptionCount--
		creator.subscribers = slices.DeleteFunc(creator.subscribers, func(other *Neighbor) bool { return other == n })
	}
}

func (n *Neighbor) checkCreator(index int) error {
	if index >= len(n.routes) {
		return fmt.Errorf("member index %d is not among the %d announced", index, len(n.routes))
	}
	return nil
}
