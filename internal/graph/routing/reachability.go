package routing

import (
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
)

// When a creator stops, the remaining nodes offer each other routes in a loop, and the distance counts up to
// wire.Unreachable for about a minute. A detour raises it once or twice, and load moves it both ways.
const (
	minRiseCount = 3
	// minRiseDistance, in milliseconds, exceeds the changes that load causes.
	minRiseDistance = 200
	// settleTime without a rise ends a count.
	settleTime = 5 * time.Second
)

// reachability tells a route from a count to infinity. It only informs operators, and affects no routing decision.
type reachability struct {
	sequence                    uint64
	startDistance, peakDistance int
	riseCount                   int
	firstRiseAt, lastRiseAt     time.Time
}

// addSample takes the creator's highest sequence and lowest distance at any neighbor. It returns since when the
// creator has been unreachable, or zero.
func (r *reachability) addSample(sequence uint64, distance int, now time.Time) time.Time {
	// Near its end a count is withdrawn and offered again, which is no recovery.
	hasFallen := distance+minRiseDistance < r.peakDistance && distance < wire.Unreachable/2
	hasSettled := distance < wire.Unreachable && now.Sub(r.lastRiseAt) > settleTime
	if sequence != r.sequence || hasFallen || hasSettled {
		*r = reachability{sequence: sequence, startDistance: distance, peakDistance: distance, lastRiseAt: now}
	}
	if distance > r.peakDistance || distance == wire.Unreachable {
		if r.riseCount == 0 {
			r.firstRiseAt = now
		}
		r.riseCount++
		r.peakDistance, r.lastRiseAt = distance, now
	}
	if distance == wire.Unreachable || r.riseCount >= minRiseCount && r.peakDistance >= r.startDistance+minRiseDistance {
		return r.firstRiseAt
	}
	return time.Time{}
}

// SampleRoutes returns a creator's highest sequence here or at a neighbor, and since when no route to it has existed,
// or zero. Call it about once per second.
func (t *Table) SampleRoutes(index int, now time.Time) (sequence uint64, unreachableSince time.Time) {
	creator := &t.creators[index]
	sequence = creator.committed
	distance := wire.Unreachable
	for _, neighbor := range t.neighbors {
		route := &neighbor.routes[index]
		sequence = max(sequence, min(route.advertised, creator.limit))
		distance = min(distance, int(route.distance))
	}
	if creator.id == t.self.Member {
		return sequence, time.Time{}
	}
	return sequence, creator.reachability.addSample(sequence, distance, now)
}
