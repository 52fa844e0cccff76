package cluster

import (
	"cmp"
	"time"
)

const (
	// Leading takes the CPU time that a one-core node has to spare at either of these rates.
	saturatingRecordsPerSecond, saturatingBytesPerSecond = 18_000, 100 << 20
	// loadDecayTicks is the time constant with which the load is forgotten. It outlasts that of the processing delay.
	loadDecayTicks = 30
	// The delay that a node has within settlingTicks of a transfer, up to that of its predecessor, comes from leading. It
	// forgets that with the time constant inheritanceDecayTicks.
	settlingTicks         = 40
	inheritanceDecayTicks = 2 * time.Minute / TickInterval
	// A delay below urgentDelay counts only after persistentTicks. Healthy small VMs differ by that much for seconds.
	urgentDelay     = SaturatedDelay * 3 / 4
	persistentTicks = 400
)

// leadingCost tells a slow machine from one that is slow because it leads, which any successor would be too. It
// predicts a successor's delay from the organization's load, and learns from each transfer that has not helped.
type leadingCost struct {
	// loadShare is the part of a follower's spare CPU time that leading would take.
	loadShare float64
	// inheritedDelay is the processing delay that a transfer has not cured.
	inheritedDelay time.Duration
	// predecessorDelay is that of the last leader that this node has followed, or 0 if it has reported none.
	predecessorDelay time.Duration
	slowTicks        int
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
	c.inheritedDelay -= c.inheritedDelay / inheritanceDecayTicks
	if !isLeader {
		c.slowTicks = 0
	}
	c.unsettledTicks = max(c.unsettledTicks-1, 0)
}

// recordTakeover follows the leader's request that this node campaign.
func (c *leadingCost) recordTakeover() { c.unsettledTicks, c.inheritedDelay = settlingTicks, 0 }

// isMachineSlow reports whether the leader's processing delay calls for a follower with followerDelay. Call it once
// per tick.
func (c *leadingCost) isMachineSlow(leaderDelay, followerDelay time.Duration) bool {
	if c.unsettledTicks > 0 {
		c.inheritedDelay = max(c.inheritedDelay, min(leaderDelay, cmp.Or(c.predecessorDelay, leaderDelay)))
	}
	predictedDelay := time.Duration(float64(followerDelay) / max(1-c.loadShare, 0.001))
	if c.loadShare >= 1 || predictedDelay >= SaturatedDelay ||
		leaderDelay < max(minSlowLeaderDelay, slowLeaderFactor*max(predictedDelay, c.inheritedDelay)) {
		c.slowTicks = max(c.slowTicks-1, 0)
		return false
	}
	c.slowTicks = min(c.slowTicks+1, 2*persistentTicks)
	return leaderDelay >= urgentDelay || c.slowTicks >= persistentTicks
}
