package client

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// An append takes one round trip between two nodes wherever it arrives, but costs two more packets at a follower. So
	// the client prefers a follower only if the leader is minLeaderDistance away, and nearFactor times as far.
	// See journal/append-path.md.
	minLeaderDistance = time.Millisecond
	nearFactor        = 4
	// nearCheckInterval separates the health checks of a node that may be near.
	nearCheckInterval = 2 * time.Second
	// busyDuration is how long a follower that is short of CPU time is spared the appends.
	busyDuration = 10 * time.Second
	// distanceInterval separates the readings of a connection's round trip.
	distanceInterval = time.Second
)

// proximity is what the client knows of the distance to a node. It is safe for concurrent use.
type proximity struct {
	// distance is the lowest round trip of the latest connection in nanoseconds, or 0 if it is unknown.
	distance atomic.Int64
	// checkedAt is the Unix time, in nanoseconds, of the latest failure or health check for selectAppendNode.
	checkedAt atomic.Int64
	// busyAt is that of the node's latest response with the flag busy.
	busyAt atomic.Int64
}

func (p *proximity) getDistance() time.Duration { return time.Duration(p.distance.Load()) }

// selectAppendNode returns leaderIndex, or the index of a much nearer node that serves.
func (c *Client) selectAppendNode(leaderIndex int, now time.Time) int {
	leaderDistance := c.nodes[leaderIndex].liveness.getDistance()
	if leaderDistance < minLeaderDistance {
		return leaderIndex
	}
	isNear := func(candidate *node) bool {
		distance := candidate.liveness.getDistance()
		return distance > 0 && nearFactor*distance <= leaderDistance
	}
	isSpared := func(candidate *node) bool {
		return candidate.isAvoided(now) || time.Duration(now.UnixNano()-candidate.liveness.busyAt.Load()).Abs() < busyDuration
	}
	if index := int(c.preferred.Load()); isNear(c.nodes[index]) && !isSpared(c.nodes[index]) {
		return index
	}
	for index, candidate := range c.nodes {
		if isSpared(candidate) || candidate.liveness.getDistance() > 0 && !isNear(candidate) {
			continue
		}
		if candidate.checkServing(now) && isNear(candidate) {
			return index
		}
	}
	return leaderIndex
}

// checkServing reports whether the node has passed a health check and has not failed since. It starts one if that is
// due, which also measures the distance.
func (n *node) checkServing(now time.Time) bool {
	checkedAt := &n.liveness.checkedAt
	if last := checkedAt.Load(); time.Duration(now.UnixNano()-last).Abs() >= nearCheckInterval &&
		checkedAt.CompareAndSwap(last, now.UnixNano()) {
		go n.prober.checkHealth(n.prober.transport, n.liveness.getTimeout())
	}
	last := cmp.Or(n.prober.readiness.Load(), &readiness{})
	return last.status == "SERVING" && last.checkedAt.UnixNano() >= checkedAt.Load()
}

// measureDistance follows each read that has returned data.
func (c *monitoredConnection) measureDistance(now time.Time) {
	if now.Sub(c.measuredAt) >= distanceInterval {
		c.measuredAt = now
		c.node.distance.Store(int64(c.node.readRoundTrip(c.Conn)))
	}
}

// selectLeader moves a large call to the leader, since a follower would have to send it there and receive it again.
func (r *retrier) selectLeader() {
	if leader := r.client.leader.Load(); leader != nil && !leader.isAvoided(time.Now()) {
		r.index = slices.Index(r.client.nodes, leader)
	}
}
