package cluster

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/salvora/blocklace/internal/own/clusterwire"
)

const (
	// maxBatchedBytes is the size from which deferred entries amortize their packet and fsync.
	maxBatchedBytes = 64 << 10
	// maxShortSync bounds what an append waits to save a packet. See journal/append-path.md.
	maxShortSync = 1500 * time.Microsecond
	// An answer is late after hedgeFactor times the usual commit latency, within these bounds.
	hedgeFactor   = 2
	minHedgeDelay = 2 * time.Millisecond
	maxHedgeDelay = 50 * time.Millisecond
)

// batcher saves a third of a round's packets and fsyncs. The leader and one follower are a quorum, so the other
// follower gets its entries with the next heartbeat, or as soon as a commit is late. That one follower is the entry's
// origin, or else the faster. Only timing depends on this.
// See journal/append-rounds.md.
type batcher struct {
	*Options
	siblings  siblings
	consensus *consensus
	sites     *siteGate

	// batchedFollower is the follower whose entries are deferred, or nil.
	batchedFollower *sibling
	// commitLatency is the smoothed time from proposing an entry to its commit.
	commitLatency time.Duration
	// proposals are the leader's uncommitted entries, in order.
	proposals []timedProposal
	// cancelHedge is nil unless a timer watches them.
	cancelHedge func()
	deferred    deferral
}

type timedProposal struct {
	index uint64
	at    time.Time
	// isDeferred is set if a request waits only for the leader's fsync, and then for that of its own node.
	isDeferred bool
}

// getFastFollower returns the follower that is not batched while the other is, or nil.
func (b *batcher) getFastFollower() *sibling {
	if b.batchedFollower == nil {
		return nil
	}
	return b.siblings.getOther(b.batchedFollower)
}

// getHedgeDelay spares a slow follower the hedges that it would not win.
func (b *batcher) getHedgeDelay() time.Duration {
	delay := max(hedgeFactor*b.commitLatency, minHedgeDelay)
	if b.batchedFollower != nil {
		delay = max(delay, b.batchedFollower.follower.report.ProcessingDelay)
	}
	return min(delay, maxHedgeDelay)
}

func (b *batcher) reset() {
	b.batchedFollower = nil
	b.proposals = nil
	b.endDeferral()
}

// tick batches the follower that is not the fastest of the responsive followers. A saturated one sends no report.
func (b *batcher) tick(followers []*sibling) {
	b.batchedFollower = nil
	if len(followers) == 0 {
		return
	}
	other := b.siblings.getOther(followers[0])
	if other.isAdmitted && !other.isLowOnSpace && b.consensus.getProgress(other).State == tracker.StateReplicate {
		b.batchedFollower = other
	}
}

// handleSpaceReport ends the batching at once for a follower that is low on space. It may not complete a quorum, and
// until it has refused an entry it stores the published blocks.
func (b *batcher) handleSpaceReport(peer *sibling, report *clusterwire.SpaceReport) {
	if peer.isLowOnSpace = report.IsLow; report.IsLow {
		b.batchedFollower, peer.follower.reportExpiryTick = nil, 0
		b.flushEntries()
	}
}

// recordProposal decides which followers get the entry at index at once.
func (b *batcher) recordProposal(index uint64, proposal *Proposal) {
	origin := b.findDeferringOrigin(index, proposal)
	b.proposals = append(b.proposals, timedProposal{index, b.Executor.Now(), origin != nil})
	if origin != nil {
		b.deferCommit(index, origin, proposal.Deadline)
	} else {
		b.endDeferral()
	}
	isLate := !b.scheduleHedge()
	for _, peer := range b.siblings {
		follower := &peer.follower
		follower.appends.deferredBytes += len(proposal.Data)
		isOrigin := follower.awaitedIndex >= index
		isNeeded := isOrigin || !b.isSpared(peer, index)
		if isNeeded && origin == nil {
			follower.demandedIndex = index
		}
		// An origin needs the leader's progress too, whose packet costs more than the wait for a short fsync.
		awaitsSync := isOrigin && len(b.consensus.held) == 0 && peer.isAdmitted && b.consensus.isWriteShort(peer)
		if isLate || !b.mayBatch(peer) || isNeeded && !awaitsSync {
			follower.appends.markDue(index)
		}
	}
}

// isWriteShort reports that waiting for a write of this node costs less than a further packet to peer.
func (c *consensus) isWriteShort(peer *sibling) bool {
	return c.writeLatency <= min(peer.link.RoundTrip(), maxShortSync)
}

// isSpared reports whether the other follower completes the quorum for the entry at index.
func (b *batcher) isSpared(peer *sibling, index uint64) bool {
	return peer == b.batchedFollower || b.siblings.getOther(peer).follower.awaitedIndex >= index
}

// mayBatch reports whether any entry for peer may wait.
func (b *batcher) mayBatch(peer *sibling) bool {
	// A link can have closed since the last tick, and the other follower's entries may wait for a content.
	other := b.siblings.getOther(peer)
	return b.batchedFollower != nil && peer.follower.appends.deferredBytes < maxBatchedBytes &&
		!b.sites.isRequired(peer) && other.isAdmitted &&
		len(other.follower.staging.stages) == 0
}

// recordProgress drops the proposals for which no request waits at this node any more.
func (b *batcher) recordProgress() {
	const smoothing = 16
	if b.deferred.index <= b.consensus.commit {
		b.endDeferral()
	}
	watchedCount := len(b.proposals)
	b.proposals = slices.DeleteFunc(b.proposals, func(proposal timedProposal) bool {
		isCommitted := proposal.index <= b.consensus.commit
		if isCommitted && !proposal.isDeferred {
			b.commitLatency += (min(b.Executor.Now().Sub(proposal.at), maxHedgeDelay) - b.commitLatency) / smoothing
		}
		return isCommitted || proposal.isDeferred && proposal.index <= b.Log.Durable().Index
	})
	if len(b.proposals) < watchedCount && b.cancelHedge != nil {
		b.watchNextProposal()
	}
}

// scheduleHedge watches the oldest uncommitted entry, and reports false if it is late already.
func (b *batcher) scheduleHedge() bool {
	if len(b.proposals) == 0 {
		return true
	}
	delay := b.proposals[0].at.Add(b.getHedgeDelay()).Sub(b.Executor.Now())
	if delay > 0 && b.cancelHedge == nil {
		b.cancelHedge = b.Executor.Schedule(delay, b.hedge)
	}
	return delay > 0
}

func (b *batcher) hedge() error {
	b.watchNextProposal()
	return nil
}

// watchNextProposal replaces the timer, or sends the deferred entries if their commit is late.
func (b *batcher) watchNextProposal() {
	if b.cancelHedge != nil {
		b.cancelHedge()
		b.cancelHedge = nil
	}
	if !b.scheduleHedge() {
		b.flushEntries()
	}
}

// flushEntries sends both followers their entries, and asks for their acknowledgements.
func (b *batcher) flushEntries() {
	if b.consensus.isLeader() {
		for _, peer := range b.siblings {
			peer.follower.demand(b.consensus.getProposedIndex())
		}
	}
}
