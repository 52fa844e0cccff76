package client

import (
	"cmp"
	"time"
)

// comparisonInterval separates the comparisons of nodes that overdue calls start.
const comparisonInterval = 2 * time.Second

// leaveSlowNode keeps calls from a node that another has outrun by far, although it may be the leader. The client
// stays away twice as long each time.
func (c *Client) leaveSlowNode(slowIndex, fastIndex int) {
	c.nodes[slowIndex].avoidLonger()
	c.preferred.CompareAndSwap(int32(slowIndex), int32(fastIndex))
	c.reader.CompareAndSwap(int32(slowIndex), int32(fastIndex))
}

// recordCallDuration compares the node at index with another after an overdue call. The call may be slow at any node,
// and may not be safe to repeat, so both get a health check instead.
func (c *Client) recordCallDuration(index int, duration time.Duration) {
	if duration < c.getMinAppendHedgeDelay() || !c.isHedging() {
		return
	}
	last, now := c.comparedAt.Load(), time.Now()
	if last != nil && now.Sub(*last) < comparisonInterval || !c.comparedAt.CompareAndSwap(last, &now) {
		return
	}
	go func() {
		if otherIndex := c.selectNodeAfter(index, now); otherIndex != index && c.isMuchSlower(index, otherIndex) {
			c.leaveSlowNode(index, otherIndex)
		}
	}()
}

// isMuchSlower takes the faster of two health checks per node, which excludes a handshake and a single stall.
func (c *Client) isMuchSlower(index, otherIndex int) bool {
	measureCheck := func(target *node) time.Duration {
		start := time.Now()
		target.prober.checkHealth(target.prober.transport, target.liveness.getTimeout())
		return time.Since(start)
	}
	current, other, margin := c.nodes[index], c.nodes[otherIndex], c.getMinAppendHedgeDelay()/2
	duration := measureCheck(current)
	if duration < margin {
		return false
	}
	start := time.Now()
	otherDuration := min(measureCheck(other), measureCheck(other))
	last := cmp.Or(other.prober.readiness.Load(), &readiness{})
	return last.status == "SERVING" && last.checkedAt.After(start) &&
		min(duration, measureCheck(current)) > appendHedgeFactor*otherDuration+margin
}
