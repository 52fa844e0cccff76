package cluster

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/salvora/blocklace/internal/own/clusterwire"
)

const (
	// maxBatchedBytes is the size from which deferred entries amortize their packet and fsync.
	maxBatchedBytes = 64 << 10
	// maxShortSync bounds what an append at a follower waits to save a packet. See journal/append-path.md.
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
}

type timedProposal struct {
	index uint64
	at    time.Time
}

// SelectFastSibling returns the sibling to ask first when one answer suffices, or NoNode, and how long to wait before
// asking the other too.
func (n *Node) SelectFastSibling() (nodeIndex int, hedgeDelay time.Duration) {
	nodeIndex = NoNode
	if fast := n.batcher.getFastFollower(); fast != nil {
		nodeIndex = fast.nodeIndex
	}
	return nodeIndex, n.batcher.getHedgeDelay()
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

func (b *batcher) recordProposal(index uint64) {
	b.proposals = append(b.proposals, timedProposal{index, b.Executor.Now()})
}

func (b *batcher) recordCommit() {
	const smoothing = 16
	uncommittedCount := len(b.proposals)
	for len(b.proposals) > 0 && b.proposals[0].index <= b.consensus.commit {
		latency := min(b.Executor.Now().Sub(b.proposals[0].at), maxHedgeDelay)
		b.commitLatency += (latency - b.commitLatency) / smoothing
		b.proposals = b.proposals[1:]
	}
	if len(b.proposals) < uncommittedCount && b.cancelHedge != nil {
		b.watchNextProposal()
	}
}

// SendDeferred is Send for a message that waits for the next packet to the sibling, at the latest until a heartbeat.
func (n *Node) SendDeferred(nodeIndex int, message clusterwire.Message) {
	if peer := n.siblings.get(nodeIndex); peer.isAdmitted {
		peer.outgoing.Add(message)
	}
}

// deferEntries reports whether entries, which were just queued for peer, may wait.
func (b *batcher) deferEntries(peer *sibling, entries []*raftpb.Entry) bool {
	if b.batchedFollower == nil || peer.outgoing.Size() >= maxBatchedBytes || b.consensus.getTransferee() != nil ||
		b.sites.isRequired(peer) {
		return false
	}
	other := b.siblings.getOther(peer)
	// A link can have closed since the last tick, and the other follower's entries may wait for a content.
	if !peer.isAdmitted || !other.isAdmitted || len(other.follower.staging.stages) > 0 {
		return false
	}
	first, last := entries[0].GetIndex(), entries[len(entries)-1].GetIndex()
	if peer.follower.awaitedIndex >= first {
		// That follower needs the leader's progress too, whose packet costs more than the wait for a short fsync.
		isSyncShort := b.consensus.writeLatency <= min(peer.link.RoundTrip(), maxShortSync)
		return isSyncShort && last > b.Log.Durable().Index && b.scheduleHedge()
	}
	return (peer == b.batchedFollower || other.follower.awaitedIndex >= last) && b.scheduleHedge()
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

func (b *batcher) flushEntries() {
	for _, peer := range b.siblings {
		peer.isFlushDue = peer.isFlushDue || peer.hasBatchedEntries
	}
}
