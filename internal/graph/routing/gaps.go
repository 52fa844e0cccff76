package routing

import (
	"slices"
	"time"
)

const (
	// RepairDelay is how long a neighbor must be ahead before it is asked. It
	// exceeds the ordinary difference between two paths on loaded machines.
	RepairDelay      = 120 * time.Millisecond
	gapCheckInterval = RepairDelay / 3
	// A creator whose ranges have stopped for interruptionPeriod is repaired at the
	// first check, so that the delay does not add up over several hops.
	interruptionPeriod = 400 * time.Millisecond
	// stallDelay is how long a neighbor must be ahead, despite repairs, before
	// packs are fetched from it.
	stallDelay = 900 * time.Millisecond
)

// advertisedGap records that a neighbor was ahead at one moment. It stays open until
// target is committed, so neither withholding nor trickling resets its age.
type advertisedGap struct {
	neighbor *Neighbor
	creator  int
	target   uint64
	openedAt time.Time
	checkAt  time.Time
}

// openGap starts the clock if the neighbor has advertised more of a creator than is committed.
func (n *Neighbor) openGap(index int, now time.Time) {
	route, creator := &n.routes[index], &n.table.creators[index]
	target := min(route.held, creator.limit)
	if target > creator.getProgress() && !route.hasGap {
		route.hasGap = true
		n.table.gaps = append(n.table.gaps, advertisedGap{n, index, target, now, now.Add(gapCheckInterval)})
	}
}

// RecordOwnRange reports a range of the neighbor's own chain, which counts as an advertisement. Any other range may
// have been forwarded before it closed, and may never close.
func (n *Neighbor) RecordOwnRange(index int, last uint64, now time.Time) {
	n.raiseHeld(&n.routes[index], last)
	n.openGap(index, now)
}

// IsStalled reports that subscriptions do not close the gap to the neighbor.
func (n *Neighbor) IsStalled(now time.Time) bool { return now.Sub(n.stalledAt) < RepairDelay }

// SetBlockedCreators reports the creators whose pending ranges wait for a block that no subscription delivers.
func (t *Table) SetBlockedCreators(creators []int) { t.blockedCreators = creators }

// HasDeadlines reports whether Repair has work to do in the near future.
func (t *Table) HasDeadlines() bool { return len(t.gaps)+len(t.tentativeCreators) > 0 }

// Repair ends overdue tentative subscriptions and subscribes at neighbors that stay ahead.
func (t *Table) Repair(now time.Time) {
	t.expireTentative(now)
	extension := t.getDeadlineExtension(now)
	checkedCount := 0
	for ; checkedCount < len(t.gaps) && !t.gaps[checkedCount].checkAt.After(now); checkedCount++ {
		gap := t.gaps[checkedCount]
		creator := &t.creators[gap.creator]
		if creator.getProgress() >= min(gap.target, creator.limit) {
			gap.neighbor.routes[gap.creator].hasGap = false
			gap.neighbor.openGap(gap.creator, now)
			continue
		}
		gap.checkAt = now.Add(gapCheckInterval)
		t.gaps = append(t.gaps, gap)
		// The replayPeriod of subscriptions that are suspended again is void.
		if t.Backlog.isLiveSuspended {
			gap.neighbor.stalledAt = now
		} else if age := now.Sub(gap.openedAt) - extension; age >= 0 {
			t.repairGap(&gap, age, now)
		}
	}
	// Slicing instead would make each append reallocate thousands of gaps.
	t.gaps = slices.Delete(t.gaps, 0, checkedCount)
}

func (t *Table) repairGap(gap *advertisedGap, age time.Duration, now time.Time) {
	neighbor, creator := gap.neighbor, &t.creators[gap.creator]
	canServeLive := neighbor.canServeLive(gap.creator)
	needsPack := slices.Contains(t.blockedCreators, gap.creator)
	if !canServeLive || needsPack || age >= stallDelay+neighbor.roundTrip {
		neighbor.stalledAt = now
	}
	if !canServeLive || neighbor.isSilent || creator.received >= gap.target || creator.tentative.isRepair {
		return
	}
	// While packs outpace the mesh, they close the gap, and a replay would bring the same blocks. After the last pack,
	// the other creators have their subscriptions, but the leader sends each own range only once.
	if t.Backlog.getInflow(now) > 0 && (creator.id != t.self.Member || t.Backlog.fetches.IsFetching) {
		return
	}
	// The parent itself is asked again only after deliveryTimeout, since
	// what it has advertised is normally already in flight.
	isInterrupted := !creator.lastFreshAt.IsZero() && now.Sub(creator.lastFreshAt) >= interruptionPeriod
	isDue := age >= deliveryTimeout || neighbor != creator.parent && (age >= RepairDelay || isInterrupted)
	if isDue && !neighbor.routes[gap.creator].isBackingOff(now, repairBackoff) {
		t.startTentative(gap.creator, tentativeSubscription{neighbor: neighbor, isRepair: true})
		t.setTentativeTarget(gap.creator, gap.target, now)
		t.RepairCount++
	}
}
