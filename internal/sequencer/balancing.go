package sequencer

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/binenc"
)

// A block is visible when the slowest node has it, so the leader moves the cost
// of Raft away from the slowest of the three. Only timing depends on these rules.
// See journal/slow-nodes.md.
const (
	// busyDelay is the processing delay from which a node's CPU time is worth saving.
	busyDelay = 2 * time.Millisecond
	// A follower that is not needed for the quorum gets its entries once per
	// batchingInterval, or once they amount to maxBatchedBytes.
	batchingInterval = 40 * time.Millisecond
	maxBatchedBytes  = 64 << 10
	// maxReportAgeTicks is how long a follower's report is relied on.
	maxReportAgeTicks = 2

	// A leader yields when its delay has exceeded both slowLeaderDelay and
	// slowLeaderFactor times a follower's for slowLeaderTicks. Each time doubles
	// its wait, so that leadership does not circle among equally slow nodes.
	slowLeaderDelay  = 5 * time.Millisecond
	slowLeaderFactor = 1.75
	slowLeaderTicks  = 10
	maxYieldBackoff  = 8
)

type balancing struct {
	// batchedFollower is the follower whose entries are batched, or nil.
	batchedFollower *sibling
	isFlushSet      bool
	slowTicks       int
	yieldCount      int
}

// delayReport is a follower's Graph.GetProcessingDelay.
type delayReport struct {
	delay      time.Duration
	expiryTick uint64
}

func (s *Sequencer) handleDelayReport(peer *sibling, body *binenc.Reader) {
	if microseconds := body.ReadUvarint("delay", 0, uint64(time.Hour.Microseconds())); body.Err() == nil {
		peer.follower.report = delayReport{time.Duration(microseconds) * time.Microsecond, s.tickCount + maxReportAgeTicks + 1}
	}
}

// reportDelay tells the leader the node's delay, if the node could lead.
func (s *Sequencer) reportDelay(leader *sibling) {
	if s.mayCampaign() && s.checkReady() == nil && s.options.Graph.IsRecovered() {
		leader.sendFields(messageDelayReport, nil, uint64(min(s.options.Graph.GetProcessingDelay(), time.Hour).Microseconds()))
	}
}

func (s *Sequencer) tickBalancing() {
	state := &s.balancing
	faster, slower := s.siblings[0], s.siblings[1]
	if slower.follower.report.delay < faster.follower.report.delay {
		faster, slower = slower, faster
	}
	state.batchedFollower = nil
	if !s.isLeader() || !s.hasCurrentReport(faster) || !s.hasCurrentReport(slower) {
		state.slowTicks = 0
		return
	}
	ownDelay := s.options.Graph.GetProcessingDelay()
	if max(ownDelay, slower.follower.report.delay) >= busyDelay {
		state.batchedFollower = slower
	}
	if ownDelay < max(slowLeaderDelay, time.Duration(slowLeaderFactor*float64(faster.follower.report.delay))) {
		state.slowTicks = max(state.slowTicks-1, 0)
	} else if state.slowTicks++; state.slowTicks >= slowLeaderTicks<<state.yieldCount && s.consensus.node.BasicStatus().LeadTransferee == raft.None {
		state.slowTicks, state.yieldCount, state.batchedFollower = 0, min(state.yieldCount+1, maxYieldBackoff), nil
		s.startTransfer(faster, "a sibling is faster")
	}
}

// hasCurrentReport reports whether peer is responsive and takes new entries at once.
func (s *Sequencer) hasCurrentReport(peer *sibling) bool {
	if peer.link == nil || s.tickCount >= peer.follower.report.expiryTick {
		return false
	}
	progress := s.getProgress(peer)
	return !progress.IsPaused()
}

// batchEntries reports whether the entries that were just queued for peer may
// wait, and if so schedules their flush.
func (s *Sequencer) batchEntries(peer *sibling) bool {
	state := &s.balancing
	isAwaited := peer.follower.awaitedIndex > s.consensus.commit || s.consensus.node.BasicStatus().LeadTransferee != raft.None
	if peer != state.batchedFollower || isAwaited || len(peer.outgoing) >= maxBatchedBytes {
		return false
	}
	if !state.isFlushSet {
		state.isFlushSet = true
		s.options.Loop.PostAfter(batchingInterval, s.bind(func() {
			state.isFlushSet = false
			for _, each := range s.siblings {
				each.isFlushDue = each.isFlushDue || each.hasBatchedEntries
			}
		}))
	}
	return true
}
