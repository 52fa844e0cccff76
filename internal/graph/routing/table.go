// Package routing decides which neighbor sends a node each creator's new
// ranges. Neighbors advertise their progress and their distance from each
// creator; the node subscribes at the nearest, which forms one shortest-path
// tree per creator, and moves a subscription when another neighbor proves, by
// delivering, that it is the better parent.
//
// The package is a state machine: it reads no clock and performs no I/O.
// Creators are indexes into the list that the node announces with wire.Members.
package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// A gap beyond these limits is closed with packs and not with subscriptions,
// whose ranges arrive in no causal order and would overflow the pending set.
const (
	// MaxLiveGapPerCreator is the limit for one creator.
	MaxLiveGapPerCreator = 16384
	// MaxLiveGap is the limit for the sum of the gaps within MaxLiveGapPerCreator.
	// It grows with the load beyond the consortium's peak; see ComputeLiveGap.
	MaxLiveGap = 32768
)

// Unlimited is the live limit of a creator in good standing.
const Unlimited = ^uint64(0)

type creatorState struct {
	id        block.MemberID
	committed uint64
	received  uint64 // committed or pending
	limit     uint64 // the last sequence that is taken live
	// quotaLimit and archiveLimit are the arguments of SetLimit and SetArchiveLimit.
	quotaLimit, archiveLimit uint64
	// lastFreshAt is when received last rose through a live range.
	lastFreshAt time.Time
	// measuredSequence is committed at the last measurement of the load.
	measuredSequence uint64
	// inflowCount is what the creator has added to the inflow of packs since then.
	inflowCount uint64

	// subscribers spares each range a look at every neighbor's route, which is a cache miss.
	subscribers []*Neighbor

	parent *Neighbor
	// secondParent leads to the organization's second entry, and hedge stands in for a parent whose frames are late.
	secondParent, hedge *Neighbor
	tentative           tentativeSubscription
	// distance is over the parent, and entryDistance over this node's best link to another organization.
	distance, entryDistance uint16

	reachability reachability
}

// Table is a node's routing state. It is not safe for concurrent use.
type Table struct {
	Traffic    Traffic
	OwnDelay   OwnDelay
	Congestion Congestion
	Backlog    Backlog

	self network.Peer
	// isEntryRedundant elects two entries into the organization per creator instead of one.
	// hasSecondEntry adds that the node can carry the second copy now.
	isEntryRedundant, hasSecondEntry bool
	creators                         []creatorState
	indexes                          map[block.MemberID]int
	neighbors                        []*Neighbor
	gaps                             []advertisedGap // in order of checkAt
	tentativeCreators                []int           // a superset of the creators whose tentative subscription has a deadline
	areAllRoutesOutdated             bool
	hedges                           hedgeBudget
	// outdatedCreators are due for the next selection of parents.
	outdatedCreators creatorSet
	// changedCreators may have a new sequence or distance, and are not yet in each neighbor's unadvertised.
	changedCreators creatorSet
	// recentCreators is a superset of those that have a hedge, or have published within quietPeriod.
	recentCreators  creatorSet
	blockedCreators []int
	progressEntries []wire.ProgressEntry // the buffer of Advertise
	forwarded       wire.Range
	// RepairCount counts the subscriptions opened because a neighbor was ahead.
	RepairCount uint64
	// HedgeCount counts the subscriptions opened because a parent's frame was late.
	HedgeCount uint64
	// FailoverCount counts the times that routes left a neighbor whose frames stayed late.
	FailoverCount uint64
}

// NewTable returns a table without creators or neighbors.
func NewTable(self network.Peer, isEntryRedundant bool) *Table {
	table := &Table{self: self, isEntryRedundant: isEntryRedundant, indexes: map[block.MemberID]int{}}
	table.Congestion.table, table.Backlog.table = table, table
	return table
}

// CreatorCount returns the number of creators.
func (t *Table) CreatorCount() int { return len(t.creators) }

// CreatorID returns the member at index.
func (t *Table) CreatorID(index int) block.MemberID { return t.creators[index].id }

// FindCreator returns the index of a member.
func (t *Table) FindCreator(id block.MemberID) (index int, isKnown bool) {
	index, isKnown = t.indexes[id]
	return index, isKnown
}

// Committed returns a creator's committed sequence.
func (t *Table) Committed(creator int) uint64 { return t.creators[creator].committed }

// Limit returns the last sequence of a creator that is taken live.
func (t *Table) Limit(creator int) uint64 { return t.creators[creator].limit }

// GetQuotaLimit returns the last argument of SetLimit.
func (t *Table) GetQuotaLimit(creator int) uint64 { return t.creators[creator].quotaLimit }

// AddCreators appends the members that are not yet creators and announces them.
func (t *Table) AddCreators(ids []block.MemberID) {
	var added []block.MemberID
	for _, id := range ids {
		if _, isKnown := t.indexes[id]; !isKnown {
			t.indexes[id] = len(t.creators)
			t.outdatedCreators.add(len(t.creators))
			t.creators = append(t.creators, creatorState{
				id: id, limit: Unlimited, quotaLimit: Unlimited, distance: wire.Unreachable,
				entryDistance: wire.Unreachable,
			})
			added = append(added, id)
		}
	}
	if len(added) == 0 {
		return
	}
	for _, neighbor := range t.neighbors {
		t.resolveMembers(neighbor)
		neighbor.outbox.Send(&wire.Members{IDs: added})
	}
}

// SetProgress records a creator's committed sequence and its last sequence
// including pending ranges.
func (t *Table) SetProgress(creator int, committed, received uint64) {
	state := &t.creators[creator]
	if received < state.received {
		t.invalidateLeads()
	}
	state.committed, state.received = committed, received
	t.changedCreators.add(creator)
}

// SetLimit stops live traffic of a barred or exhausted creator after a sequence.
func (t *Table) SetLimit(creator int, limit uint64, now time.Time) {
	t.creators[creator].quotaLimit = limit
	t.updateLimit(creator, false, now)
}

// SetArchiveLimit is SetLimit for a creator whose pending ranges wait for the archive. Those count as committed in gaps and
// leads, since a pack would only repeat them. A limit of 0 ends that.
func (t *Table) SetArchiveLimit(creator int, limit uint64, now time.Time) {
	if state := &t.creators[creator]; state.archiveLimit != limit {
		state.archiveLimit = limit
		t.updateLimit(creator, limit == 0, now)
	}
}

// getProgress returns the sequence beyond which a neighbor's blocks are missing.
func (c *creatorState) getProgress() uint64 {
	if c.archiveLimit > 0 {
		return c.received
	}
	return c.committed
}

func (t *Table) updateLimit(creator int, mayOpenGaps bool, now time.Time) {
	state := &t.creators[creator]
	limit := min(state.quotaLimit, cmp.Or(state.archiveLimit, Unlimited))
	mayOpenGaps, state.limit = mayOpenGaps || limit > state.limit, limit
	t.outdatedCreators.add(creator)
	t.changedCreators.add(creator)
	if t.creators[creator].committed >= limit {
		t.endTentative(creator)
		t.setExtraSource(creator, &t.creators[creator].secondParent, nil)
		t.setExtraSource(creator, &t.creators[creator].hedge, nil)
		t.setParent(creator, nil)
	}
	// The advertisement that raises an exhausted creator's limit has opened no gap, and may be the neighbor's last.
	if mayOpenGaps {
		t.invalidateLeads()
		for _, neighbor := range t.neighbors {
			neighbor.openGap(creator, now)
		}
	}
}

// AddNeighbor adds the neighbor behind a new link and announces the creators to it.
func (t *Table) AddNeighbor(link network.Link, outbox wire.Outbox) *Neighbor {
	neighbor := &Neighbor{table: t, link: link, peer: link.Peer(), outbox: outbox}
	neighbor.isSibling, neighbor.isStandby = neighbor.peer.Member == t.self.Member, link.IsStandby()
	neighbor.updateCost()
	t.resolveMembers(neighbor)
	t.neighbors = append(t.neighbors, neighbor)
	ids := make([]block.MemberID, len(t.creators))
	for index := range ids {
		ids[index] = t.creators[index].id
	}
	outbox.Send(&wire.Members{IDs: ids})
	return neighbor
}

// RemoveNeighbor removes the neighbor of a closed link and replaces it as a parent.
func (t *Table) RemoveNeighbor(neighbor *Neighbor, now time.Time) {
	t.neighbors = slices.DeleteFunc(t.neighbors, func(other *Neighbor) bool { return other == neighbor })
	t.gaps = slices.DeleteFunc(t.gaps, func(gap advertisedGap) bool { return gap.neighbor == neighbor })
	for index := range t.creators {
		creator := &t.creators[index]
		neighbor.setSubscribed(index, false)
		if creator.parent == neighbor {
			creator.parent = nil
		}
		if creator.secondParent == neighbor {
			creator.secondParent = nil
		}
		if creator.hedge == neighbor {
			creator.hedge = nil
		}
		if creator.tentative.neighbor == neighbor {
			creator.tentative = tentativeSubscription{}
		}
	}
	t.areAllRoutesOutdated = true
	t.SelectParents(now)
}

// resolveMembers matches the neighbor's announced members with the creators.
func (t *Table) resolveMembers(neighbor *Neighbor) {
	for len(neighbor.routes) < len(t.creators) {
		neighbor.routes = append(
			neighbor.routes,
			route{remoteIndex: -1, distance: wire.Unreachable, sentDistance: wire.Unreachable},
		)
	}
	neighbor.hasUnknownMembers, t.areAllRoutesOutdated = false, true
	for remoteIndex, id := range neighbor.members {
		if index, isKnown := t.indexes[id]; isKnown {
			neighbor.routes[index].remoteIndex = int16(remoteIndex)
			neighbor.unadvertised.add(index)
		} else {
			neighbor.hasUnknownMembers = true
		}
	}
}
