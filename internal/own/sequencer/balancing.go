package sequencer

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// A block is visible when the slowest node has it, so the leader moves the cost
// of Raft away from the slowest of the three. Only timing depends on these rules.
// See journal/slow-nodes.md.
const (
	// busyDelay is the processing delay from which a node's CPU time is worth saving.
	busyDelay = 2 * time.Millisecond
	// busyCommitLatency is the commit latency from which fsyncs are worth saving. Below both,
	// the first two of three nodes commit an entry, which hides one slow fsync.
	busyCommitLatency = 4 * time.Millisecond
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
	syncDuration    time.Duration // smoothed
	yieldCount      int
}

// delayReport is a follower's Graph.GetProcessingDelay and the duration of its fsyncs.
type delayReport struct {
	delay, syncDuration time.Duration
	expiryTick          uint64
}

const maxReportedDuration = time.Hour

func (s *Sequencer) handleDelayReport(peer *sibling, body *binenc.Reader) {
	readDuration := func() time.Duration {
		return time.Duration(body.ReadUvarint("duration", 0, uint64(maxReportedDuration)))
	}
	if report := (delayReport{readDuration(), readDuration(), s.tickCount + maxReportAgeTicks + 1}); body.Err() == nil {
		peer.follower.report = report
	}
}

// reportDelay tells the leader the node's delays, if the node could lead.
func (s *Sequencer) reportDelay(leader *sibling) {
	if s.mayCampaign() && s.checkReady() == nil && s.options.Graph.IsRecovered() && s.getWriteTicks() <= 1 {
		encode := func(duration time.Duration) uint64 { return uint64(min(max(duration, 0), maxReportedDuration)) }
		leader.sendFields(
			messageDelayReport,
			nil,
			encode(s.options.Graph.GetProcessingDelay()),
			encode(s.balancing.syncDuration),
		)
	}
}

func (s *Sequencer) recordSyncDuration(duration time.Duration) {
	const smoothing = 16
	s.balancing.syncDuration += (duration - s.balancing.syncDuration) / smoothing
}

// estimateResponseTime returns how long the follower takes to acknowledge an entry.
func (peer *sibling) estimateResponseTime() time.Duration {
	return peer.link.RoundTrip() + peer.follower.report.delay + peer.follower.report.syncDuration
}

func (s *Sequencer) tickBalancing() {
	state := &s.balancing
	faster, slower := s.siblings[0], s.siblings[1]
	if state.batchedFollower = nil; !s.isLeader() || !s.hasCurrentReport(faster) || !s.hasCurrentReport(slower) {
		state.slowTicks = 0
		return
	}
	if slower.estimateResponseTime() < faster.estimateResponseTime() {
		faster, slower = slower, faster
	}
	ownDelay := s.options.Graph.GetProcessingDelay()
	if max(ownDelay, slower.follower.report.delay) >= busyDelay || s.pacing.commitLatency >= busyCommitLatency {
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
	if peer != state.batchedFollower || len(peer.outgoing) >= maxBatchedBytes {
		return false
	}
	isAwaited := peer.follower.awaitedIndex > s.consensus.commit ||
		s.consensus.node.BasicStatus().LeadTransferee != raft.None
	if isAwaited {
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
