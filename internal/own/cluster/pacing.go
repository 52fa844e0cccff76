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

	// BusyDelay is the processing delay from which a node's CPU time matters more than the latency of its appends.
	BusyDelay = SaturatedDelay / 2
	// maxRoundSpacing bounds what pacing adds to an acknowledgement, also while the node lags.
	maxRoundSpacing = 40 * time.Millisecond
)

// EntrySize describes an entry before it is encoded.
type EntrySize struct {
	RequestCount, ByteCount int
	// IsClosed reports that no further request can join the entry, so that a wait would save no round.
	IsClosed bool
}

// AdmitEntry reports whether the leader should propose an entry now. If not,
// Application.ProposeEntries runs again when it may.
func (n *Node) AdmitEntry(size EntrySize) bool {
	uncommittedCount := n.consensus.getProposedIndex() - n.consensus.commit
	if n.options.Log.UnsyncedBytes() > maxUnsyncedBytes || n.consensus.getTransferee() != nil {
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
	isOverlapping := size.RequestCount > 1 || len(n.batcher.proposals) > 0
	delay, _ := n.options.Application.GetLoad()
	if fast := n.batcher.getFastFollower(); fast != nil {
		delay = max(delay, fast.follower.report.ProcessingDelay)
	}
	return n.pacer.admitRound(computeSpacing(delay), isOverlapping)
}

// AdmitForwarding is AdmitEntry for the proposals that a follower sends to the leader.
func (n *Node) AdmitForwarding(isOverlapping bool) bool {
	delay, _ := n.options.Application.GetLoad()
	return n.pacer.admitRound(computeSpacing(delay), isOverlapping)
}

// computeSpacing gives a busy node one round per processing delay. Below BusyDelay the spacing falls with the square,
// so a node with spare CPU time delays hardly any request.
func computeSpacing(delay time.Duration) time.Duration {
	delay = min(delay, maxRoundSpacing)
	return time.Duration(float64(delay) * min(delay.Seconds()/BusyDelay.Seconds(), 1))
}

// Proposal is a new entry.
type Proposal struct {
	Data []byte
	// StageID is the result of StageContent for the entry's whole content, or 0.
	StageID uint64
	// ReferencedCreators must not be barred at the first follower that stores the entry. See PrefersTentativeEntry.
	ReferencedCreators []block.MemberID
	// Deadline is when the leader needs the commit. The zero value is at once.
	Deadline time.Time
}

// PrefersTentativeEntry is batcher.prefersTentativeEntry.
func (n *Node) PrefersTentativeEntry() bool { return n.batcher.prefersTentativeEntry() }

// GetProposed returns the leader's last entry, and the size of the entries that are not yet in its log.
func (n *Node) GetProposed() (index uint64, heldBytes int) {
	return n.consensus.getProposedIndex(), n.consensus.held.countBytes()
}

// Propose adds an entry at the leader, and reports false if Raft has dropped it.
func (n *Node) Propose(proposal Proposal) (isProposed bool, _ error) {
	c := n.consensus
	index := c.getProposedIndex() + 1
	if len(proposal.ReferencedCreators)+len(c.held) > 0 {
		entry := &raftpb.Entry{Term: new(c.term), Index: &index, Data: proposal.Data}
		c.held = append(c.held, heldEntry{entry, proposal.ReferencedCreators})
	} else if c.raft.Propose(proposal.Data) != nil {
		return false, nil
	}
	n.siblings.bindStage(proposal.StageID, index)
	err := c.processReady()
	n.batcher.recordProposal(index, &proposal)
	return true, err
}

// pacer spaces the rounds of a node. A round costs the same packets and fsyncs whatever it carries, so the busier the
// node, the fewer and larger its rounds. A request that overlaps no other is never delayed. See journal/append-path.md.
type pacer struct {
	executor          *Executor
	nextRoundAt       time.Time
	isWakeupScheduled bool
}

// admitRound reports whether an entry may be proposed now. If not, it schedules the next attempt.
func (p *pacer) admitRound(spacing time.Duration, isOverlapping bool) bool {
	now := p.executor.Now()
	if delay := p.nextRoundAt.Sub(now); delay > 0 {
		p.scheduleWakeup(delay)
		return false
	}
	if isOverlapping {
		// One round's worth of credit lets an occasional overlap pass undelayed.
		p.nextRoundAt = now.Add(max(p.nextRoundAt.Sub(now), -spacing) + spacing)
	}
	return true
}

func (p *pacer) scheduleWakeup(delay time.Duration) {
	if p.isWakeupScheduled {
		return
	}
	p.isWakeupScheduled = true
	p.executor.Schedule(delay, func() error {
		p.isWakeupScheduled = false
		return nil
	})
}
