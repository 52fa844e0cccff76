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

// describeLeaderBlockage says what this node lacks for the confirmation that a sibling may have, or returns "". Where all
// three are full, only the node that has published the last block may hold its past.
func (s *Sequencer) describeLeaderBlockage() string {
	switch {
	case !s.node.IsLeader() || s.confirmer.isConfirmed:
		return ""
	case s.space.isLow[s.space.selfIndex] && s.confirmer.lacksOwnBlocks():
		return "its disk has no space for the past of later own blocks"
	case !s.graph.IsOwnChainRecovered():
		return "its graph is not recovered"
	case s.confirmer.adopter.isAwaitingKey:
		return "it cannot use the signing key to repeat erasures"
	default:
		return ""
	}
}

// yieldIfBlocked tries the siblings in turn, first one with space. Only the leader confirms the chain, and until then no
// follower is ready, so the cluster's balancer has no successor.
func (s *Sequencer) yieldIfBlocked() {
	state, reason := &s.blockage, s.describeLeaderBlockage()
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
	if s.space.isLow[successors[0]] && !s.space.isLow[successors[1]] {
		slices.Reverse(successors[:])
	}
	s.node.YieldLeadershipTo(successors[state.yieldCount%2], reason)
	state.tickCount, state.yieldCount = 0, state.yieldCount+1
}
