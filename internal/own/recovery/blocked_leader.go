package recovery

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/own/cluster"
)

// A leader whose own state blocks the confirmation yields after stuckLeaderTicks. That doubles with every second
// attempt, up to maxStuckBackoff times.
const (
	stuckLeaderTicks = int(2 * time.Second / cluster.TickInterval)
	maxStuckBackoff  = 4
)

// leaderBlockage has for how long this leader has been blocked, and how often it has yielded since the last confirmation.
type leaderBlockage struct{ tickCount, yieldCount int }

// describeLeaderBlockage says what this node lacks for the confirmation that a sibling may have, or returns "".
// successorIndex is a sibling that is known to have it, or cluster.NoNode. Where all three are full, only the node that
// has published the last block may hold its past.
func (c *Confirmer) describeLeaderBlockage() (reason string, successorIndex int) {
	if !c.options.Node.IsLeader() || c.state == Confirmed {
		return "", cluster.NoNode
	}
	siblings := c.options.Node.SiblingIndexes()
	for i, nodeIndex := range siblings {
		if !c.options.Node.IsLinked(siblings[1-i]) && c.reports.getSiblingQuery(nodeIndex).ReachesThird {
			return "a sibling reaches the third node", nodeIndex
		}
	}
	switch aheadIndex, _ := c.findSiblingAhead(c.options.getStoreHead().Sequence); {
	case aheadIndex != cluster.NoNode:
		return "a sibling's graph holds later own blocks", aheadIndex
	case c.options.Host.IsLowOnSpace(c.options.Self.NodeIndex) && c.lacksOwnBlocks():
		return "its disk has no space for the past of later own blocks", cluster.NoNode
	case !c.options.Graph.IsOwnChainRecovered():
		return "its graph is not recovered", cluster.NoNode
	case c.adopter.isAwaitingKey:
		return "it cannot use the signing key to repeat erasures", cluster.NoNode
	default:
		return "", cluster.NoNode
	}
}

// lacksOwnBlocks reports that the confirmation waits for this node's graph to store own blocks, with their past.
func (c *Confirmer) lacksOwnBlocks() bool {
	return !c.options.Graph.IsOwnChainRecovered() ||
		len(c.reports.classifyPeers(c.options.getStoreHead().Sequence, false).ahead) > 0
}

// yieldIfBlocked tries the siblings in turn, first one that has what this node lacks, or else one with space. Only the
// leader confirms the chain, and until then no follower is ready, so the cluster's balancer has no successor.
func (c *Confirmer) yieldIfBlocked() {
	state := &c.blockage
	reason, successorIndex := c.describeLeaderBlockage()
	if c.state == Confirmed {
		state.yieldCount = 0
	}
	if reason == "" {
		state.tickCount = 0
		return
	}
	if state.tickCount++; state.tickCount < stuckLeaderTicks<<min(state.yieldCount/2, maxStuckBackoff) {
		return
	}
	successors, isLow := c.options.Node.SiblingIndexes(), c.options.Host.IsLowOnSpace
	if successorIndex == successors[1] ||
		successorIndex == cluster.NoNode && isLow(successors[0]) && !isLow(successors[1]) {
		slices.Reverse(successors[:])
	}
	c.options.Node.YieldLeadershipTo(successors[state.yieldCount%2], reason)
	state.tickCount, state.yieldCount = 0, state.yieldCount+1
}
