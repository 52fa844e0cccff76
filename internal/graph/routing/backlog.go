package routing

import (
	"slices"
	"time"
)

// replayPeriod is how long new subscriptions get to deliver what followed the last pack.
const replayPeriod = 400 * time.Millisecond

// maxSiblingFetchWait is how long after the last sign of a backlog a sibling's fetch keeps subscriptions suspended.
// Its source can keep it open for ever.
const maxSiblingFetchWait = 3 * time.Second

// Backlog decides whether the node takes blocks live or in packs.
type Backlog struct {
	table *Table
	// hasBacklog means that a sibling, or most peers, are ahead by over the live gap.
	hasBacklog bool
	// backlogSeenAt is when the node last had a backlog or was overloaded.
	backlogSeenAt time.Time
	// isLiveSuspended means that the backlog is spread over many creators. The node then takes packs only.
	isLiveSuspended bool
	fetches         Fetches
	isTailing       bool
	inflow          packInflow
	starvation      starvation
}

// Fetches describes the transfers of packs into the organization.
type Fetches struct {
	// IsFetching means that this node has a fetch open, from any neighbor.
	IsFetching bool
	// IsSiblingFetching means that a sibling fetches a backlog from outside that this node lacks too.
	// IsSiblingReceiving adds that Backlog.IsReceivingBacklog holds there.
	IsSiblingFetching, IsSiblingReceiving bool
}

// HasBacklog reports that a sibling, or most peers, are ahead by more than subscriptions deliver.
func (b *Backlog) HasBacklog() bool { return b.hasBacklog }

// IsBehind reports that a sibling, or most peers, have advertised a block that is not committed.
func (b *Backlog) IsBehind() bool {
	return isTrueOfSiblingOrMostPeers(b.table.neighbors, func(neighbor *Neighbor) bool { return neighbor.Lead() > 0 })
}

// IsLiveSuspended reports that the node takes packs only.
func (b *Backlog) IsLiveSuspended() bool { return b.isLiveSuspended }

// SetFetches reports the running fetches. Suspended subscriptions resume only after the last pack, and after the
// sibling's: they would take every block a second time.
func (b *Backlog) SetFetches(fetches Fetches) { b.fetches = fetches }

// SetTailing reports that the node takes all blocks in packs from a sibling.
func (b *Backlog) SetTailing(isTailing bool) {
	b.isTailing, b.table.OwnDelay.isTailing = isTailing, isTailing
}

// getToleratedLead returns the live gap, plus what a slow node probably has in its own and its siblings' queues. Merged
// ranges cost it no more than packs, which would repeat them.
func (b *Backlog) getToleratedLead() uint64 {
	gap := b.table.Traffic.getLiveGap()
	if b.isLiveSuspended {
		return gap
	}
	return gap + uint64(float64(gap)*b.table.OwnDelay.getQueueDelay().Seconds()/liveGapPeriod.Seconds())
}

// update decides whether the node takes blocks live or in packs. A single peer cannot suspend subscriptions
// by what it advertises.
func (b *Backlog) update(now time.Time) {
	isFarBehind := b.updateLeads()
	b.starvation.update(b.table, now)
	// Suspended subscriptions would put all other creators behind a long chain's packs.
	isChainInTransfer := (b.isLiveSuspended || b.table.Congestion.isSuspected()) && b.isChainInTransfer()
	if !isChainInTransfer {
		b.table.Congestion.update(now)
	}
	isOverloaded := b.isTailing || b.IsStarved() || isFarBehind || b.table.Congestion.IsCongested(now) ||
		b.IsReceivingBacklog(now) || b.fetches.IsSiblingReceiving
	if isOverloaded || b.hasBacklog {
		b.backlogSeenAt = now
	}
	isSiblingFinishing := b.fetches.IsSiblingFetching && now.Sub(b.backlogSeenAt).Abs() < maxSiblingFetchWait
	expectsPacks := (b.fetches.IsFetching && b.hasBacklog || isSiblingFinishing) && !isChainInTransfer
	switch {
	case !b.isLiveSuspended && isOverloaded:
		b.isLiveSuspended, b.table.areAllRoutesOutdated = true, true
	case b.isLiveSuspended && !isOverloaded && !expectsPacks:
		b.resumeSubscriptions(now)
	}
}

// updateLeads updates hasBacklog, and reports whether a sibling or most peers are too far ahead for subscriptions.
func (b *Backlog) updateLeads() (isFarBehind bool) {
	gap := b.getToleratedLead()
	for _, neighbor := range b.table.neighbors {
		// A lead grows only with a Progress, which measures it.
		if neighbor.totalLead > gap/2 {
			neighbor.updateLead()
		}
	}
	b.hasBacklog = isTrueOfSiblingOrMostPeers(
		b.table.neighbors,
		func(neighbor *Neighbor) bool { return neighbor.totalLead > gap },
	)
	if b.isLiveSuspended {
		gap /= 2
	}
	return isTrueOfSiblingOrMostPeers(b.table.neighbors, func(neighbor *Neighbor) bool { return neighbor.liveLead > gap })
}

// isChainInTransfer reports that this node or a sibling fetches a creator's backlog that no subscription covers.
// Its packs then fill the links, and their window keeps the queues short.
func (b *Backlog) isChainInTransfer() bool {
	return slices.ContainsFunc(b.table.neighbors, func(neighbor *Neighbor) bool {
		if neighbor.totalLead > neighbor.liveLead && (b.fetches.IsFetching || b.fetches.IsSiblingFetching) {
			return true
		}
		if !neighbor.isSibling {
			return false
		}
		total, live := neighbor.sumGaps(func(route *route, creator *creatorState) (uint64, uint64) {
			return min(creator.committed, creator.limit), route.advertised
		})
		return total > live
	})
}

func (b *Backlog) resumeSubscriptions(now time.Time) {
	b.isLiveSuspended, b.table.areAllRoutesOutdated = false, true
	for index := range b.table.gaps {
		gap := &b.table.gaps[index]
		if gap.openedAt = now.Add(replayPeriod); b.table.creators[gap.creator].id == b.table.self.Member {
			gap.openedAt = now.Add(-RepairDelay) // No subscription replays the own chain.
		}
	}
	for _, neighbor := range b.table.neighbors {
		neighbor.stalledAt = time.Time{}
	}
}

// isTrueOfSiblingOrMostPeers reports whether condition holds for a sibling or for most peers.
func isTrueOfSiblingOrMostPeers(neighbors []*Neighbor, condition func(*Neighbor) bool) bool {
	peerBalance := 0
	for _, neighbor := range neighbors {
		switch isTrue := condition(neighbor); {
		case neighbor.isSibling && isTrue:
			return true
		case neighbor.isSibling:
		case isTrue:
			peerBalance++
		default:
			peerBalance--
		}
	}
	return peerBalance > 0
}
