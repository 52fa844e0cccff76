package cluster

import "time"

const (
	// Leading takes the CPU time that a one-core node has to spare at either of these rates.
	saturatingRecordsPerSecond, saturatingBytesPerSecond = 18_000, 100 << 20
	// loadDecayTicks is the time constant with which the load is forgotten. It outlasts that of the processing delay.
	loadDecayTicks = 30
	// A node that is slow within settlingTicks of a transfer has inherited the cause. It then tolerates inheritedMargin
	// times that slowness, which it forgets with the time constant toleranceDecayTicks.
	settlingTicks       = 40
	inheritedMargin     = 2
	toleranceDecayTicks = float64(2 * time.Minute / TickInterval)
)

// leadingCost tells a slow machine from one that is slow because it leads, which any successor would be too. It
// predicts a successor's delay from the organization's load, and learns from each transfer that has not helped.
type leadingCost struct {
	// loadShare is the part of a follower's spare CPU time that leading would take.
	loadShare float64
	// inheritedSlowness is the slowness that a transfer has not cured.
	inheritedSlowness float64
	// unsettledTicks is positive after the node was asked to take over.
	unsettledTicks int

	sequence   uint64
	offset     int64
	measuredAt time.Time
}

// tick takes the last applied block and the offset of the last applied entry.
func (c *leadingCost) tick(sequence uint64, offset int64, now time.Time, isLeader bool) {
	c.loadShare -= c.loadShare / loadDecayTicks
	// A follower also applies backlogs, which are no load of the organization.
	if seconds := now.Sub(c.measuredAt).Seconds(); isLeader && seconds > 0 && sequence >= c.sequence {
		work := float64(sequence-c.sequence)/saturatingRecordsPerSecond + float64(offset-c.offset)/saturatingBytesPerSecond
		c.loadShare = max(c.loadShare, (c.loadShare+min(work/seconds, 2))/2)
	}
	c.sequence, c.offset, c.measuredAt = sequence, offset, now
	c.inheritedSlowness -= c.inheritedSlowness / toleranceDecayTicks
	c.unsettledTicks = max(c.unsettledTicks-1, 0)
}

// isMachineSlow reports whether the leader's processing delay calls for a follower with followerDelay.
func (c *leadingCost) isMachineSlow(leaderDelay, followerDelay time.Duration) bool {
	predictedDelay := float64(followerDelay) / (1 - c.loadShare)
	if c.loadShare >= 1 || predictedDelay >= float64(SaturatedDelay) {
		return false
	}
	slowness := float64(leaderDelay) / max(float64(minSlowLeaderDelay), slowLeaderFactor*predictedDelay)
	if c.unsettledTicks > 0 {
		c.inheritedSlowness = max(c.inheritedSlowness, slowness)
	}
	return slowness >= max(1, inheritedMargin*c.inheritedSlowness)
}
