package sequencer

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
func (s *Sequencer) describeLeaderBlockage() (reason string, successorIndex int) {
	if !s.node.IsLeader() || s.confirmer.isConfirmed {
		return "", cluster.NoNode
	}
	siblings := s.node.SiblingIndexes()
	for i, nodeIndex := range siblings {
		if !s.node.IsLinked(siblings[1-i]) && s.confirmer.reports.getSiblingQuery(nodeIndex).ReachesThird {
			return "a sibling reaches the third node", nodeIndex
		}
	}
	switch aheadIndex, _ := s.confirmer.findSiblingAhead(s.getStoreHead().Sequence); {
	case aheadIndex != cluster.NoNode:
		return "a sibling's graph holds later own blocks", aheadIndex
	case s.space.isLow[s.space.selfIndex] && s.confirmer.lacksOwnBlocks():
		return "its disk has no space for the past of later own blocks", cluster.NoNode
	case !s.graph.IsOwnChainRecovered():
		return "its graph is not recovered", cluster.NoNode
	case s.confirmer.adopter.isAwaitingKey:
		return "it cannot use the signing key to repeat erasures", cluster.NoNode
	default:
		return "", cluster.NoNode
	}
}

// yieldIfBlocked tries the siblings in turn, first one that has what this node lacks, or else one with space. Only the
// leader confirms the chain, and until then no follower is ready, so the cluster's balancer has no successor.
func (s *Sequencer) yieldIfBlocked() {
	state := &s.blockage
	reason, successorIndex := s.describeLeaderBlockage()
	if s.confirmer.isConfirmed {
		state.yieldCount = 0
	}
	if reason == "" {
		state.tickCount = 0
		return
	}
	if state.tickCount++; state.tickCount < stuckLeaderTicks<<min(state.yieldCount/2, maxStuckBackoff) {
		return
	}
	successors := s.node.SiblingIndexes()
	if successorIndex == successors[1] ||
		successorIndex == cluster.NoNode && s.space.isLow[successors[0]] && !s.space.isLow[successors[1]] {
		slices.Reverse(successors[:])
	}
	s.node.YieldLeadershipTo(successors[state.yieldCount%2], reason)
	state.tickCount, state.yieldCount = 0, state.yieldCount+1
}
