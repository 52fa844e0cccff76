package routing

import (
	"cmp"
	"slices"
	"time"
)

const (
	// liveGapPeriod is the traffic that the live gap covers. MaxLiveGap does so at 45,000 blocks/s.
	liveGapPeriod = 700 * time.Millisecond
	// maxScaledLiveGap is about what the pending set holds.
	maxScaledLiveGap = 8 * MaxLiveGap
	loadInterval     = time.Second
	// The mesh's rate is the lowest of rateSampleCount measurements, since peers that catch up advertise a multiple of it.
	rateSampleCount = 3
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
	// entryHandoverDelay lets the siblings hear of a node's higher penalty, and the node of theirs, before it gives up an
	// entry. Load rises at all three at once, and each would otherwise leave the entry to another.
	entryHandoverDelay = 300 * time.Millisecond
	// replayPeriod is how long new subscriptions get to deliver what followed the last pack.
	replayPeriod = 400 * time.Millisecond
)

// load is what a table knows about the mesh's traffic and the node's own backlog.
type load struct {
	measuredAt         time.Time
	blocksPerSecond    float64
	rateSamples        [rateSampleCount]float64 // newest first
	activeCreatorCount int
	recentCreatorCount int // of those with a live commit since measuredAt
	creatorRates       creatorRates
	unreadAt           time.Time

	// ownDelay is the delay that this node adds beyond an unloaded one, in milliseconds.
	ownDelay   int
	isLagging  bool
	starvation starvation
	stalls     stallMeter
	// electionPenalty follows getPenalty, but rises only entryHandoverDelay after it did at penaltyRoseAt.
	electionPenalty int
	penaltyRoseAt   time.Time
	// hasBacklog means that a sibling, or most peers, are ahead by over the live gap.
	hasBacklog bool
	// backlogSeenAt is when the node last had a backlog or was overloaded.
	backlogSeenAt time.Time
	// isLiveSuspended means that the backlog is spread over many creators. The node then takes packs only.
	isLiveSuspended             bool
	fetches                     Fetches
	inflow                      packInflow
	linksLateSince, lateLinksAt time.Time
	congestedAt                 time.Time
}

// Fetches describes the transfers of packs into the organization.
type Fetches struct {
	// IsFetching means that this node has a fetch open, from any neighbor.
	IsFetching bool
	// IsSiblingFetching means that a sibling fetches a backlog from outside that this node lacks too.
	// IsSiblingReceiving adds that Table.IsReceivingBacklog holds there.
	IsSiblingFetching, IsSiblingReceiving bool
}

// ComputeLiveGap returns MaxLiveGap, scaled to the mesh's block rate. A fixed gap would make an
// ordinary difference between two paths look like a backlog at a high rate.
func ComputeLiveGap(blocksPerSecond float64) uint64 {
	return uint64(min(max(blocksPerSecond*liveGapPeriod.Seconds(), MaxLiveGap), maxScaledLiveGap))
}

// GetMeshRate returns the blocks per second that the median peer has recently advertised.
func (t *Table) GetMeshRate() float64 { return t.load.blocksPerSecond }

// CountActiveCreators returns how many creators have recently published.
func (t *Table) CountActiveCreators() int {
	return max(t.load.activeCreatorCount, t.load.recentCreatorCount)
}

// HasBacklog reports that a sibling, or most peers, are ahead by more than subscriptions deliver.
func (t *Table) HasBacklog() bool { return t.load.hasBacklog }

// IsBehind reports that a sibling, or most peers, have advertised a block that is not committed.
func (t *Table) IsBehind() bool {
	return isTrueOfSiblingOrMostPeers(t.neighbors, func(neighbor *Neighbor) bool { return neighbor.Lead() > 0 })
}

// IsLiveSuspended reports that the node takes packs only.
func (t *Table) IsLiveSuspended() bool { return t.load.isLiveSuspended }

// SetFetches reports the running fetches. Suspended subscriptions resume only after the last pack, and after the
// sibling's: they would take every block a second time.
func (t *Table) SetFetches(fetches Fetches) { t.load.fetches = fetches }

// SetOwnDelay reports how much longer than an unloaded node this one holds a range, and whether it lags behind its
// siblings. Both add to the distances that the node advertises, so traffic avoids it, which also relieves it. The
// delay is rounded, with hysteresis, because every change moves subscriptions.
func (t *Table) SetOwnDelay(delay time.Duration, isLagging bool) {
	const step = 2 * costStep
	previous := t.getPenalty()
	measured := int(delay.Milliseconds())
	if measured >= t.load.ownDelay+step || measured < t.load.ownDelay-step/2 {
		t.load.ownDelay = measured / step * step
	}
	t.load.isLagging = isLagging
	t.areAllRoutesOutdated = t.areAllRoutesOutdated || t.getPenalty() != previous
}

func (t *Table) getPenalty() int {
	if t.load.isLagging {
		return maxDelayPenalty + laggingPenalty
	}
	return min(max(t.load.ownDelay, t.load.stalls.penalty), maxDelayPenalty)
}

func (t *Table) updateElectionPenalty(now time.Time) {
	state, penalty := &t.load, t.getPenalty()
	if penalty > state.electionPenalty && state.penaltyRoseAt.IsZero() {
		state.penaltyRoseAt = now
	}
	if penalty <= state.electionPenalty || now.Sub(state.penaltyRoseAt).Abs() >= entryHandoverDelay {
		t.areAllRoutesOutdated = t.areAllRoutesOutdated || penalty != state.electionPenalty
		state.electionPenalty, state.penaltyRoseAt = penalty, time.Time{}
	}
}

func (t *Table) getLiveGap() uint64 { return ComputeLiveGap(t.load.blocksPerSecond) }

// getToleratedLead returns the live gap, plus what a slow node probably has in its own and its siblings' queues. Merged
// ranges cost it no more than packs, which would repeat them.
func (t *Table) getToleratedLead() uint64 {
	gap := t.getLiveGap()
	if t.load.isLiveSuspended {
		return gap
	}
	return gap + uint64(float64(gap)*t.getOwnQueueDelay().Seconds()/liveGapPeriod.Seconds())
}

// measureLoad takes the median rate at which other organizations advertise blocks, if that is due.
func (t *Table) measureLoad(now time.Time) (wasDue bool) {
	elapsed := now.Sub(t.load.measuredAt)
	if elapsed >= 0 && elapsed < loadInterval {
		return false
	}
	var increases []uint64
	for _, neighbor := range t.neighbors {
		if neighbor.isSibling {
			continue
		}
		total, _ := neighbor.sumGaps(func(route *route, _ *creatorState) (uint64, uint64) { return route.advertised, 0 })
		// A neighbor's first advertisement is its whole history.
		if neighbor.advertisedTotal > 0 {
			increases = append(increases, total-neighbor.advertisedTotal)
		}
		neighbor.advertisedTotal = total
	}
	slices.Sort(increases)
	t.load.creatorRates = creatorRates{period: max(elapsed, loadInterval)}
	t.updateActiveCreatorCount()
	samples := t.load.rateSamples[:]
	copy(samples[1:], samples)
	samples[0] = 0
	if len(increases) > 0 && elapsed > 0 {
		samples[0] = float64(increases[(len(increases)-1)/2]) / elapsed.Seconds()
	}
	t.load.measuredAt, t.load.blocksPerSecond = now, slices.Min(samples)
	return true
}

// updateActiveCreatorCount lets the count fall by only one per loadInterval. Each side of a partition would otherwise
// publish as if it were the whole mesh, and leave the other a backlog of short ranges. See journal/catch-up-modes.md.
func (t *Table) updateActiveCreatorCount() {
	count := 0
	for index := range t.creators {
		creator := &t.creators[index]
		// The first measurement finds the whole history.
		if creator.committed > creator.measuredSequence && !t.load.measuredAt.IsZero() {
			count++
			t.load.creatorRates.addCreator(creator.committed - creator.measuredSequence)
		}
		creator.measuredSequence, creator.inflowCount = creator.committed, 0
	}
	t.load.activeCreatorCount, t.load.recentCreatorCount = max(count, t.load.activeCreatorCount-1), 0
}

// A node takes one copy of each range for some time after a backlog, whose end the subscriptions replay, and when its
// line may carry only one: from the first sign of that, and for long after a congestion.
const (
	singleEntryAfterBacklog    = 3 * time.Second
	singleEntryAfterLateLinks  = 10 * time.Second
	singleEntryAfterCongestion = 10 * time.Minute
	// minLateLinksPeriod exceeds the time in which a machine that has stalled takes in its packets and the next Clock.
	minLateLinksPeriod = 120 * time.Millisecond
)

// recordLateLinks takes whether most neighbors' frames are late, and reports whether that has lasted.
func (l *load) recordLateLinks(areMostLate bool, now time.Time) (hasLasted bool) {
	if !areMostLate {
		l.linksLateSince = time.Time{}
		return false
	}
	l.linksLateSince = cmp.Or(l.linksLateSince, now)
	if hasLasted = now.Sub(l.linksLateSince) >= minLateLinksPeriod; hasLasted {
		l.lateLinksAt = now
	}
	return hasLasted
}

// singleCopyDelay, in milliseconds, is the own delay from which a second copy costs a node more time than it saves.
const singleCopyDelay = 40

func (l *load) canCarryTwoCopies(now time.Time) bool {
	return !l.isLagging && l.ownDelay < singleCopyDelay && now.Sub(l.backlogSeenAt).Abs() >= singleEntryAfterBacklog &&
		now.Sub(l.lateLinksAt).Abs() >= singleEntryAfterLateLinks &&
		now.Sub(l.congestedAt).Abs() >= singleEntryAfterCongestion
}

// maxSiblingFetchWait is how long after the last sign of a backlog a sibling's fetch keeps subscriptions suspended.
// Its source can keep it open for ever.
const maxSiblingFetchWait = 3 * time.Second

// updateBacklog decides whether the node takes blocks live or in packs. A single peer cannot suspend subscriptions
// by what it advertises.
func (t *Table) updateBacklog(now time.Time) {
	isFarBehind := t.updateLeads()
	t.load.starvation.update(t, now)
	// Suspended subscriptions would put all other creators behind a long chain's packs.
	isChainInTransfer := t.isChainInTransfer()
	if !isChainInTransfer {
		t.updateCongestion(now)
	}
	state := &t.load
	isOverloaded := t.IsStarved() || isFarBehind || t.IsCongested(now) || t.IsReceivingBacklog(now) ||
		state.fetches.IsSiblingReceiving
	if isOverloaded || state.hasBacklog {
		state.backlogSeenAt = now
	}
	isSiblingFinishing := state.fetches.IsSiblingFetching && now.Sub(state.backlogSeenAt).Abs() < maxSiblingFetchWait
	expectsPacks := (state.fetches.IsFetching && state.hasBacklog || isSiblingFinishing) && !isChainInTransfer
	switch {
	case !state.isLiveSuspended && isOverloaded:
		state.isLiveSuspended, t.areAllRoutesOutdated = true, true
	case state.isLiveSuspended && !isOverloaded && !expectsPacks:
		t.resumeSubscriptions(now)
	}
}

// updateLeads updates hasBacklog, and reports whether a sibling or most peers are too far ahead for subscriptions.
func (t *Table) updateLeads() (isFarBehind bool) {
	state, gap := &t.load, t.getToleratedLead()
	for _, neighbor := range t.neighbors {
		// A lead grows only with a Progress, which measures it.
		if neighbor.totalLead > gap/2 {
			neighbor.updateLead()
		}
	}
	state.hasBacklog = isTrueOfSiblingOrMostPeers(
		t.neighbors,
		func(neighbor *Neighbor) bool { return neighbor.totalLead > gap },
	)
	if state.isLiveSuspended {
		gap /= 2
	}
	return isTrueOfSiblingOrMostPeers(t.neighbors, func(neighbor *Neighbor) bool { return neighbor.liveLead > gap })
}

// isChainInTransfer reports that this node or a sibling fetches a creator's backlog that no subscription covers.
// Its packs then fill the links, and their window keeps the queues short.
func (t *Table) isChainInTransfer() bool {
	return slices.ContainsFunc(t.neighbors, func(neighbor *Neighbor) bool {
		if neighbor.totalLead > neighbor.liveLead && (t.load.fetches.IsFetching || t.load.fetches.IsSiblingFetching) {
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

func (t *Table) resumeSubscriptions(now time.Time) {
	t.load.isLiveSuspended, t.areAllRoutesOutdated = false, true
	for index := range t.gaps {
		t.gaps[index].openedAt = now.Add(replayPeriod)
	}
	for _, neighbor := range t.neighbors {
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

// RecordUnread reports that the node has left a sibling's messages unread.
func (t *Table) RecordUnread(now time.Time) { t.load.unreadAt = now }

// getDeadlineExtension returns what the node adds to each deadline of its neighbors. What a slow
// node misses is mostly in its own queues, and a second copy would slow it further.
func (t *Table) getDeadlineExtension(now time.Time) time.Duration {
	if t.load.isLiveSuspended {
		return 0
	}
	if now.Sub(t.load.unreadAt).Abs() < unreadRetention || t.isQueueForming(now) {
		return maxDeadlineExtension
	}
	return t.getOwnQueueDelay()
}

func (t *Table) getOwnQueueDelay() time.Duration {
	return min(time.Duration(extensionPerDelay*t.load.ownDelay)*time.Millisecond, maxDeadlineExtension)
}
