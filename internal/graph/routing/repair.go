package routing

import "time"

const (
	// RepairDelay is how long a neighbor must be ahead before it is asked. It
	// exceeds the ordinary difference between two paths on loaded machines.
	RepairDelay = 120 * time.Millisecond
	// A creator is repaired at the first check if its parent has sent nothing at
	// all for silencePeriod, or if its ranges have stopped for interruptionPeriod,
	// so that the delay does not add up over several hops.
	claimCheckInterval = RepairDelay / 3
	silencePeriod      = 80 * time.Millisecond
	interruptionPeriod = 400 * time.Millisecond
	// stallDelay is how long a neighbor must be ahead, despite repairs, before
	// packs are fetched from it.
	stallDelay = 900 * time.Millisecond
)

// claim records that a neighbor was ahead at one moment. It stays open until
// target is committed, so neither withholding nor trickling resets its age.
type claim struct {
	neighbor *Neighbor
	creator  int
	target   uint64
	openedAt time.Time
	checkAt  time.Time
}

// RecordClaim reports that the neighbor holds a creator's block at sequence: it
// has advertised it, or has sent it or a range that points to it.
func (n *Neighbor) RecordClaim(index int, sequence uint64, now time.Time) {
	route, creator := &n.routes[index], &n.table.creators[index]
	route.claimed = max(route.claimed, sequence)
	if target := min(route.claimed, creator.limit); target > creator.committed && !route.hasClaim {
		route.hasClaim = true
		n.table.claims = append(n.table.claims, claim{n, index, target, now, now.Add(claimCheckInterval)})
	}
}

// RecordActivity reports that a message has arrived from the neighbor.
func (n *Neighbor) RecordActivity(now time.Time) { n.heardAt = now }

// IsStalled reports that subscriptions do not close the gap to the neighbor.
func (n *Neighbor) IsStalled(now time.Time) bool { return now.Sub(n.stalledAt) < RepairDelay }

// HasDeadlines reports whether Repair has work to do in the near future.
func (t *Table) HasDeadlines() bool { return len(t.claims)+len(t.trialCreators) > 0 }

// Repair ends overdue trials and subscribes at neighbors that stay ahead.
func (t *Table) Repair(now time.Time) {
	t.expireTrials(now)
	for len(t.claims) > 0 && !t.claims[0].checkAt.After(now) {
		open := t.claims[0]
		t.claims = t.claims[1:]
		neighbor, creator := open.neighbor, &t.creators[open.creator]
		route := &neighbor.routes[open.creator]
		if creator.committed >= min(open.target, creator.limit) {
			route.hasClaim = false
			neighbor.RecordClaim(open.creator, 0, now)
			continue
		}
		open.checkAt = now.Add(claimCheckInterval)
		t.claims = append(t.claims, open)

		canServeLive := neighbor.canServeLive(open.creator)
		age := now.Sub(open.openedAt) - t.getAllowance(now)
		if age < 0 {
			continue
		}
		if !canServeLive || age >= stallDelay+neighbor.link.RoundTrip() {
			neighbor.stalledAt = now
		}
		// The parent itself is asked again only after a trial's timeout, since
		// what it has advertised is normally already in flight.
		isInterrupted := !creator.lastFreshAt.IsZero() && now.Sub(creator.lastFreshAt) >= interruptionPeriod ||
			creator.parent != nil && now.Sub(creator.parent.heardAt) >= silencePeriod
		isDue := age >= trialTimeout || neighbor != creator.parent && (age >= RepairDelay || isInterrupted)
		if canServeLive && isDue && creator.received < open.target && !creator.trial.isRepair &&
			!route.isBackingOff(now, repairBackoff) {
			t.startTrial(open.creator, trial{neighbor: neighbor, isRepair: true})
			t.setTrialTarget(open.creator, open.target, now)
			t.RepairCount++
		}
	}
}
