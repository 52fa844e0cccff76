package cluster

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A follower commits the entry of its own request without the leader, which needs the acknowledgement only for its next
// publication. So that acknowledgement waits for the follower's next packet, and the leader demands it if none has come
// in time. See journal/append-costs.md.

// minDeferral is the time before a deadline in which a later proposal is likely to save the leader its demand.
const minDeferral = 8 * time.Millisecond

// leaderState is a follower's view of its leader on the current link.
type leaderState struct {
	// deferrableIndex is from the last Progress, and deferredIndex that of an acknowledgement that waits for a packet.
	deferrableIndex, deferredIndex uint64
}

// admitDeferral reports whether message is an acknowledgement that may wait.
func (s *leaderState) admitDeferral(message *raftpb.Message) bool {
	index := message.GetIndex()
	if !isAcknowledgement(message) || index == 0 || index > s.deferrableIndex {
		return false
	}
	s.deferredIndex = max(s.deferredIndex, index)
	return true
}

// deferral is the leader's last entry, if no follower will acknowledge it at once.
type deferral struct {
	index uint64
	// origin has been sent the entry.
	origin      *sibling
	cancelTimer func()
}

// findDeferringOrigin returns a follower that gets the entry at index at once, and whose acknowledgement may wait.
func (b *batcher) findDeferringOrigin(index uint64, proposal *Proposal) (origin *sibling) {
	if b.sites.loneIndex != NoNode || index-b.consensus.commit > maxUncommittedEntries/2 ||
		len(proposal.Data) >= maxBatchedBytes || proposal.Deadline.Sub(b.Executor.Now()) < b.getHedgeDelay()+minDeferral {
		return nil
	}
	for _, peer := range b.siblings {
		if follower := &peer.follower; follower.awaitedIndex >= index {
			// A follower whose disk is late, as its missing report shows, needs the commit of the other two.
			isPrompt := b.Executor.TickCount() < follower.reportExpiryTick && follower.report.SyncDuration < b.getHedgeDelay()
			if !isPrompt || follower.demandedIndex > b.consensus.commit ||
				b.consensus.getProgress(peer).State != tracker.StateReplicate {
				return nil
			}
			origin = peer
		}
	}
	return origin
}

// deferCommit lets the origins of the entry at index keep their acknowledgements until shortly before deadline.
func (b *batcher) deferCommit(index uint64, origin *sibling, deadline time.Time) {
	for _, peer := range b.siblings {
		if peer.follower.awaitedIndex >= index {
			peer.follower.deferrableIndex = index
		}
	}
	b.deferred.index, b.deferred.origin = index, origin
	if b.deferred.cancelTimer == nil {
		b.deferred.cancelTimer = b.Executor.Schedule(deadline.Sub(b.Executor.Now())-b.getHedgeDelay(), func() error {
			b.demandCommit()
			return nil
		})
	}
}

// endDeferral follows anything that makes the deferred entry commit.
func (b *batcher) endDeferral() {
	if b.deferred.cancelTimer != nil {
		b.deferred.cancelTimer()
	}
	b.deferred = deferral{}
}

// demandCommit makes all entries commit as soon as they can.
func (b *batcher) demandCommit() {
	if index := b.deferred.index; index > b.consensus.commit {
		b.deferred.origin.follower.demand(index)
		b.proposals = append(b.proposals, timedProposal{index: index, at: b.Executor.Now()})
		b.scheduleHedge()
	}
	b.endDeferral()
}

// demand asks for the entries up to index, and their acknowledgement, at once.
func (f *followerState) demand(index uint64) {
	f.appends.markDue(index)
	f.deferrableIndex, f.demandedIndex = 0, index
}
