package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// A write is visible when the slowest node has it, so the leader moves the cost
// of Raft away from the slowest of the three. Only timing depends on these rules.
// See journal/slow-nodes.md.
const (
	// BusyDelay is the processing delay from which a node's CPU time is worth saving.
	BusyDelay = 2 * time.Millisecond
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
	// laggingDelay is the processing delay from which a node counts as behind. A leader that
	// lags delays every own block, so it waits only laggingLeaderTicks. No lagging node is chosen.
	laggingDelay       = 500 * time.Millisecond
	laggingLeaderTicks = 3
	// yieldMemoryTicks without being slow make a node forget one doubling of its wait.
	yieldMemoryTicks = uint64(10 * time.Minute / TickInterval)
)

// balancer chooses the follower whose entries are batched, and when the leader yields to a faster node.
type balancer struct {
	*Options
	siblings  siblings
	consensus *consensus
	election  *election

	// batchedFollower is the follower whose entries are batched, or nil.
	batchedFollower  *sibling
	isFlushScheduled bool
	slowTicks        int
	yieldCount       int
	lastSlowTick     uint64
}

func (b *balancer) handleReport(peer *sibling, report *clusterwire.DelayReport) {
	peer.follower.report = *report
	peer.follower.reportExpiryTick = b.Executor.TickCount() + maxReportAgeTicks + 1
}

// sendReport tells the leader the node's delays, if the node could lead.
func (b *balancer) sendReport(leader *sibling) {
	delay, isAvailable := b.Application.GetLoad()
	if isAvailable && b.election.mayCampaign() && b.consensus.getWriteTicks() <= 1 {
		leader.send(&clusterwire.DelayReport{
			ProcessingDelay: min(max(delay, 0), clusterwire.MaxDuration),
			SyncDuration:    min(max(b.consensus.writeLatency, 0), clusterwire.MaxDuration),
		})
	}
}

// estimateResponseTime returns how long the follower takes to acknowledge an entry.
func (peer *sibling) estimateResponseTime() time.Duration {
	return peer.link.RoundTrip() + peer.follower.report.ProcessingDelay + peer.follower.report.SyncDuration
}

func (b *balancer) tick(commitLatency time.Duration) {
	b.batchedFollower = nil
	if b.Executor.TickCount() >= b.lastSlowTick+yieldMemoryTicks {
		b.lastSlowTick = b.Executor.TickCount()
		b.yieldCount = max(b.yieldCount-1, 0)
	}
	followers := b.listResponsiveFollowers()
	if len(followers) == 0 {
		b.slowTicks = 0
		return
	}
	ownDelay, _ := b.Application.GetLoad()
	if len(followers) == len(b.siblings) {
		slower := followers[1]
		if max(ownDelay, slower.follower.report.ProcessingDelay) >= BusyDelay || commitLatency >= busyCommitLatency {
			b.batchedFollower = slower
		}
	}
	b.yieldIfSlower(ownDelay, followers[0])
}

// listResponsiveFollowers returns a leader's followers with a current report, the fastest first.
func (b *balancer) listResponsiveFollowers() (followers []*sibling) {
	for _, peer := range b.siblings {
		if b.consensus.isLeader() && b.hasCurrentReport(peer) {
			followers = append(followers, peer)
		}
	}
	slices.SortStableFunc(followers, func(first, second *sibling) int {
		return cmp.Compare(first.estimateResponseTime(), second.estimateResponseTime())
	})
	return followers
}

func (b *balancer) yieldIfSlower(ownDelay time.Duration, successor *sibling) {
	successorDelay := successor.follower.report.ProcessingDelay
	threshold := max(slowLeaderDelay, time.Duration(slowLeaderFactor*float64(successorDelay)))
	if ownDelay < threshold || successorDelay >= laggingDelay {
		b.slowTicks = max(b.slowTicks-1, 0)
		return
	}
	b.slowTicks++
	b.lastSlowTick = b.Executor.TickCount()
	waitTicks := slowLeaderTicks
	if ownDelay >= laggingDelay {
		waitTicks = laggingLeaderTicks
	}
	if b.slowTicks < waitTicks<<b.yieldCount || b.consensus.getTransferee() != nil {
		return
	}
	b.slowTicks = 0
	b.yieldCount = min(b.yieldCount+1, maxYieldBackoff)
	b.batchedFollower = nil
	b.election.startTransfer(successor, "a sibling is faster")
}

// hasCurrentReport reports whether peer is responsive and takes new entries at once.
func (b *balancer) hasCurrentReport(peer *sibling) bool {
	if !peer.isAdmitted || b.Executor.TickCount() >= peer.follower.reportExpiryTick {
		return false
	}
	progress := b.consensus.getProgress(peer)
	return !progress.IsPaused()
}

// deferEntries reports whether the entries that were just queued for peer may
// wait, and if so schedules their flush.
func (b *balancer) deferEntries(peer *sibling) bool {
	if peer != b.batchedFollower || peer.outgoing.Size() >= maxBatchedBytes {
		return false
	}
	if peer.follower.awaitedIndex > b.consensus.commit || b.consensus.getTransferee() != nil {
		return false
	}
	if !b.isFlushScheduled {
		b.isFlushScheduled = true
		b.Executor.Schedule(batchingInterval, b.releaseBatches)
	}
	return true
}

func (b *balancer) releaseBatches() error {
	b.isFlushScheduled = false
	for _, peer := range b.siblings {
		peer.isFlushDue = peer.isFlushDue || peer.hasBatchedEntries
	}
	return nil
}
