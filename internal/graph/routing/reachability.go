package routing

import (
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
)

// When a creator is cut off, the remaining nodes offer each other routes in a loop, and the distance would count up to
// wire.Unreachable for a minute, moving subscriptions at each round. So a node withdraws a route that has become much
// longer without delivering a block. See journal/member-reachability.md.
const (
	// maxQuietRise, in milliseconds, exceeds an ordinary detour.
	maxQuietRise = 150
	// holdDownPeriod lets every other node withdraw the route too, also over idle standby links.
	holdDownPeriod = 3 * time.Second
)

// reachability tells a route from a count to infinity.
type reachability struct {
	// lowestDistance is the minimum since the last hold-down, or since sequence was first seen at advancedAt.
	lowestDistance int
	sequence       uint64
	advancedAt     time.Time
	// withdrawnAt is the start of a hold-down, or zero.
	withdrawnAt      time.Time
	unreachableSince time.Time
}

func (r *reachability) isWithdrawn() bool { return !r.withdrawnAt.IsZero() }

// updateHoldDown takes the creator's last received sequence, and its distance over the parent.
func (r *reachability) updateHoldDown(sequence uint64, distance int, now time.Time) {
	switch {
	case sequence != r.sequence || r.advancedAt.IsZero():
		r.sequence, r.advancedAt = sequence, now
		r.lowestDistance, r.withdrawnAt = distance, time.Time{}
	case r.isWithdrawn():
		if now.Sub(r.withdrawnAt).Abs() >= holdDownPeriod {
			r.lowestDistance, r.withdrawnAt = distance, time.Time{}
		}
	case distance > r.lowestDistance+maxQuietRise && now.Sub(r.advancedAt).Abs() >= quietPeriod:
		r.withdrawnAt = now
	default:
		r.lowestDistance = min(r.lowestDistance, distance)
	}
}

// SampleRoutes returns a creator's highest sequence here or at a neighbor, and since when no neighbor has offered a
// route to it, or zero. Call it about once per second.
func (t *Table) SampleRoutes(index int, now time.Time) (sequence uint64, unreachableSince time.Time) {
	creator := &t.creators[index]
	sequence = creator.committed
	hasRoute := creator.id == t.self.Member
	for _, neighbor := range t.neighbors {
		route := &neighbor.routes[index]
		sequence = max(sequence, min(route.advertised, creator.limit))
		hasRoute = hasRoute || route.distance < wire.Unreachable
	}
	if state := &creator.reachability; hasRoute {
		state.unreachableSince = time.Time{}
	} else if state.unreachableSince.IsZero() {
		state.unreachableSince = now
	}
	return sequence, creator.reachability.unreachableSince
}
