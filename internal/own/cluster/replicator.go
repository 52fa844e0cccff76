package cluster

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/block"
)

const (
	// FullEntryBytes is the size from which an entry is not worth filling further.
	FullEntryBytes = 512 << 10
	// maxUncommittedEntries lets proposals accumulate while the disks are busy,
	// so that a batch costs one packet. See journal/own-chain-log.md.
	maxUncommittedEntries = 8
	// maxUncommittedFullEntries is the limit for entries of FullEntryBytes.
	maxUncommittedFullEntries = 16
	// maxUncommittedClosedEntries is the limit for smaller entries that cannot grow.
	maxUncommittedClosedEntries = 64
	// maxUnsyncedBytes stops a leader whose own disk lags behind its followers'.
	maxUnsyncedBytes = 32 << 20
)

// Replicator takes the application's new entries, and decides when there is room for one.
type Replicator struct {
	options   *Options
	siblings  siblings
	consensus *consensus
	batcher   *batcher
	barriers  *barriers
	pacer     pacer

	lastStageID uint64
}

// EntrySize describes an entry before it is encoded.
type EntrySize struct {
	RequestCount, ByteCount int
	// IsClosed reports that no further request can join the entry, so that a wait would save no round.
	IsClosed bool
	// IsDeferrable reports that each request may wait for the entry of a later one.
	IsDeferrable bool
}

// Proposal is a new entry.
type Proposal struct {
	Data []byte
	// StageID is the result of StageContent for the entry's whole content, or 0.
	StageID uint64
	// ReferencedCreators must not be barred at the first follower that stores the entry. See MayProposeTentative.
	ReferencedCreators []block.MemberID
	// Deadline is when the leader needs the commit. The zero value is at once.
	Deadline time.Time
}

// AdmitEntry reports whether the leader should propose an entry now. If not,
// Application.ProposeEntries runs again when it may.
func (r *Replicator) AdmitEntry(size EntrySize) bool {
	uncommittedCount := r.consensus.getProposedIndex() - r.consensus.commit
	if r.options.Log.UnsyncedBytes() > maxUnsyncedBytes || r.consensus.getTransferee() != nil {
		return false
	}
	if size.ByteCount >= FullEntryBytes {
		return uncommittedCount < maxUncommittedFullEntries
	}
	if size.IsClosed {
		return uncommittedCount < maxUncommittedClosedEntries
	}
	if uncommittedCount >= maxUncommittedEntries {
		return false
	}
	isOverlapping := size.RequestCount > 1 || len(r.batcher.proposals) > 0
	delay, _ := r.options.Application.GetLoad()
	if fast := r.batcher.getFastFollower(); fast != nil {
		delay = max(delay, fast.follower.report.ProcessingDelay)
	}
	if size.IsDeferrable && !r.pacer.admitDeferrable(delay) {
		return false
	}
	return r.pacer.admitRound(computeSpacing(delay), isOverlapping, size.IsDeferrable)
}

// GetCurrentTerm returns the term of a leader that has applied every write which any node has acknowledged in that term
// or before, and otherwise 0. If an entry that it proposes later in the term commits, no other leader existed at the call.
func (r *Replicator) GetCurrentTerm() uint64 {
	appliedIndex, _ := r.options.Application.GetApplied()
	if !r.consensus.isLeader() || appliedIndex < r.barriers.getReadIndex() {
		return 0
	}
	return r.consensus.term
}

// AdmitForwarding is AdmitEntry for the proposals that a follower sends to the leader.
func (r *Replicator) AdmitForwarding(isOverlapping bool) bool {
	delay, _ := r.options.Application.GetLoad()
	return r.pacer.admitRound(computeSpacing(delay), isOverlapping, false)
}

// GetProposed returns the leader's last entry, and the size of the entries that are not yet in its log.
func (r *Replicator) GetProposed() (index uint64, heldBytes int) {
	return r.consensus.getProposedIndex(), r.consensus.held.countBytes()
}

// Propose adds an entry at the leader, and reports false if Raft has dropped it.
func (r *Replicator) Propose(proposal Proposal) (isProposed bool, _ error) {
	c := r.consensus
	index := c.getProposedIndex() + 1
	if len(proposal.ReferencedCreators)+len(c.held) > 0 {
		entry := &raftpb.Entry{Term: new(c.term), Index: &index, Data: proposal.Data}
		c.held = append(c.held, heldEntry{entry, proposal.ReferencedCreators})
	} else if c.raft.Propose(proposal.Data) != nil {
		return false, nil
	}
	r.siblings.bindStage(proposal.StageID, index)
	err := c.processReady()
	r.batcher.recordProposal(index, &proposal)
	return true, err
}

// AnnounceEntry makes the leader report progress to a follower at once, until the entry at index is committed.
func (r *Replicator) AnnounceEntry(nodeIndex int, index uint64) {
	r.siblings.get(nodeIndex).follower.await(index)
}

// GetAwaitedIndex returns the last entry that a request at a follower of this node has waited for, or 0.
func (r *Replicator) GetAwaitedIndex(nodeIndex int) uint64 {
	return r.siblings.get(nodeIndex).follower.awaitedIndex
}
