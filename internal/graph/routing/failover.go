package routing

import (
	"math"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
)

// failoverDelay is how long an announced frame may be overdue. A false failover costs a few repeated ranges, while a
// stalled parent delays everything that points to its creators. See journal/organization-tick.md.
const failoverDelay = 60 * time.Millisecond

// A neighbor's recent lateness, which halves in latenessHalfLife, extends its deadline. On a congested link every
// frame is late, and the ranges that a failover repeats would congest it further.
const (
	latenessHalfLife = time.Second
	maxLateness      = time.Second
)

// IsTicking reports whether the neighbor has announced a further frame.
func (n *Neighbor) IsTicking() bool { return !n.frameDeadline.IsZero() }

func (n *Neighbor) handleTick(tick *wire.Tick, now time.Time) {
	halfLives := now.Sub(n.tickedAt).Abs().Seconds() / latenessHalfLife.Seconds()
	decayed := time.Duration(float64(n.lateness) * math.Exp2(-halfLives))
	if n.IsTicking() {
		decayed = max(decayed, min(now.Sub(n.frameDueAt), maxLateness))
	}
	n.lateness, n.tickedAt, n.frameDeadline = decayed, now, time.Time{}
	if tick.NextMilliseconds > 0 {
		n.frameDueAt = now.Add(time.Duration(tick.NextMilliseconds) * time.Millisecond)
		n.frameDeadline = n.frameDueAt.Add(max(failoverDelay, n.lateness))
	}
}

// DetectSilence routes around the neighbors whose frames are overdue. Call it after reading every link. A node that
// is late itself, or that hears from few neighbors, blames none: the missing frames are probably on its own machine.
func (t *Table) DetectSilence(isLate bool, now time.Time) {
	// On congested links, the ranges that a failover repeats would only lengthen the queues.
	isLate = isLate || t.isQueueForming(now)
	tickingCount, overdueCount := 0, 0
	for _, neighbor := range t.neighbors {
		if !neighbor.IsTicking() {
			continue
		}
		if earliest := now.Add(failoverDelay); isLate && !neighbor.isSilent && neighbor.frameDeadline.Before(earliest) {
			neighbor.frameDeadline = earliest
		}
		tickingCount++
		if now.After(neighbor.frameDeadline) {
			overdueCount++
		}
	}
	hasFailover := false
	for _, neighbor := range t.neighbors {
		isSilent := neighbor.IsTicking() && now.After(neighbor.frameDeadline)
		if isSilent == neighbor.isSilent || isSilent && overdueCount > (tickingCount+1)/2 {
			continue
		}
		neighbor.isSilent, t.areAllRoutesOutdated = isSilent, true
		if isSilent {
			hasFailover = true
			t.FailoverCount++
		}
	}
	if hasFailover {
		t.SelectParents(now)
	}
}
