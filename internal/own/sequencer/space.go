package sequencer

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// entryOverheadBytes exceeds what a small entry takes in the log and its indexes beside its data.
const entryOverheadBytes = 256

// maxInFlightBytes of the log are few enough to take at any level of the reserve, if they would block all erasures.
const maxInFlightBytes = 256 << 10

// ampleRoomBytes exceeds what the three nodes can have queued and in flight, and what they add between two reports.
const ampleRoomBytes = 512 << 20

// errLowSpace refuses an append that would use up the reserve of a node that the quorum needs.
var errLowSpace = fmt.Errorf("%w: fewer than two nodes have disk space for new records", ErrUnavailable)

// spaceTracker knows which of the three nodes are low on disk space, and decides what this one adds to its log.
type spaceTracker struct {
	selfIndex int
	node      clusterNode
	log       *raftlog.Log
	budget    *diskspace.Budget
	// isServing reports that this node's own chain, graph and API can serve an erasure.
	isServing func() bool

	isLow [network.NodeCount]bool
	// logBytes has the size of each sibling's log at its last report.
	logBytes [network.NodeCount]int64
	// isThirdAvailable has SpaceReport.IsThirdAvailable of each sibling's last report.
	isThirdAvailable [network.NodeCount]bool
	// isWaiting has SpaceReport.IsWaiting of each sibling, which is current while any node is low on space.
	isWaiting [network.NodeCount]bool
	// maxLogBytes has SpaceReport.MaxLogBytes of each node.
	maxLogBytes [network.NodeCount]int64
	// measurementCount and durableBytes are the number of the budget's measurement and the log's size at the last tick.
	measurementCount uint64
	durableBytes     int64
	// refusedIndex is the last entry that this node had no space for, until it holds that index or the leader changes.
	refusedIndex uint64
	// mustYield is set when the leader has dropped a record that its siblings have space for.
	mustYield bool
}

// SetLowOnSpace states whether this node's disk has room only for erasures.
func (s *Sequencer) SetLowOnSpace(isLow bool) {
	s.executor.Post(func() error {
		s.space.setLow(isLow)
		return nil
	})
}

// SetAPIStalled states whether a hanging disk blocks this node's API. Full siblings then refer no erasures to it.
func (s *Sequencer) SetAPIStalled(isStalled bool) { s.isAPIStalled.Store(isStalled) }

func (t *spaceTracker) setLow(isLow bool) {
	if t.isLow[t.selfIndex] != isLow {
		t.isLow[t.selfIndex] = isLow
		t.sendReports()
	}
}

// sendReports follows the node's start and each change of a link. A sibling's last report holds until its next, also
// across its restart.
func (t *spaceTracker) sendReports() {
	indexes := t.node.SiblingIndexes()
	for i, nodeIndex := range indexes {
		third := indexes[1-i]
		t.node.Send(nodeIndex, &clusterwire.SpaceReport{
			IsLow: t.isLow[t.selfIndex], LogBytes: t.log.CountBytes(), IsWaiting: !t.isServing(),
			IsThirdAvailable: t.node.IsLinked(third) && !t.isLow[third], MaxLogBytes: t.maxLogBytes[t.selfIndex],
		})
	}
}

func (t *spaceTracker) recordReport(nodeIndex int, report *clusterwire.SpaceReport) {
	t.isLow[nodeIndex], t.logBytes[nodeIndex] = report.IsLow, report.LogBytes
	t.isWaiting[nodeIndex] = report.IsWaiting
	t.isThirdAvailable[nodeIndex], t.maxLogBytes[nodeIndex] = report.IsThirdAvailable, report.MaxLogBytes
}

// updateMaxLogBytes reports whether the limit has changed. It adds a new measurement to the size that was durable before
// that, so every entry that the measurement may have missed counts.
func (t *spaceTracker) updateMaxLogBytes() (hasChanged bool) {
	previous := t.maxLogBytes[t.selfIndex]
	if roomBytes, count := t.budget.GetMeasuredRoom(diskspace.Records); count != t.measurementCount {
		t.measurementCount, t.maxLogBytes[t.selfIndex] = count, 0
		if roomBytes < ampleRoomBytes {
			t.maxLogBytes[t.selfIndex] = max(t.durableBytes+roomBytes, 1)
		}
	}
	t.durableBytes = t.getDurableBytes()
	return t.maxLogBytes[t.selfIndex] != previous
}

func (t *spaceTracker) getDurableBytes() int64 { return t.log.CountBytes() - t.log.UnsyncedBytes() }

// hasRoomAfter reports whether a node takes a record after queuedBytes that follow this node's log. The last one may
// exceed its limit, so that a node which refuses records also becomes low on space.
func (t *spaceTracker) hasRoomAfter(nodeIndex int, queuedBytes int64) bool {
	return t.maxLogBytes[nodeIndex] == 0 || t.log.CountBytes()+queuedBytes < t.maxLogBytes[nodeIndex]
}

// hasQuorumRoomAfter is hasRoomAfter for the leader and a follower. A burst is admitted before any node becomes low.
func (t *spaceTracker) hasQuorumRoomAfter(queuedBytes int64) bool {
	hasFollower, hasFollowerRoom := false, false
	for _, nodeIndex := range t.node.SiblingIndexes() {
		if t.isAvailable(nodeIndex) {
			hasFollower, hasFollowerRoom = true, hasFollowerRoom || t.hasRoomAfter(nodeIndex, queuedBytes)
		}
	}
	return t.hasRoomAfter(t.selfIndex, queuedBytes) && (hasFollowerRoom || !hasFollower)
}

// isAvailable reports whether a node can store the leader's records. The leader speaks for one that only it reaches.
func (t *spaceTracker) isAvailable(nodeIndex int) bool {
	if nodeIndex == t.selfIndex || t.node.IsLinked(nodeIndex) {
		return !t.isLow[nodeIndex]
	}
	leaderIndex := t.node.LeaderIndex()
	return leaderIndex != cluster.NoNode && leaderIndex != t.selfIndex && t.node.IsLinked(leaderIndex) &&
		t.isThirdAvailable[leaderIndex]
}

func (t *spaceTracker) hasSiblingWithSpace() bool {
	for _, nodeIndex := range t.node.SiblingIndexes() {
		if t.node.IsLinked(nodeIndex) && !t.isLow[nodeIndex] && !t.isWaiting[nodeIndex] {
			return true
		}
	}
	return false
}

// mayAppend lets two nodes with space carry on. The third then stops storing their entries.
func (t *spaceTracker) mayAppend() bool {
	availableCount := 0
	for nodeIndex := range t.isLow {
		if t.isAvailable(nodeIndex) {
			availableCount++
		}
	}
	return availableCount >= 2 || !slices.Contains(t.isLow[:], true)
}

// admitProposal reports whether the leader takes a proposal behind queuedBytes of others. One that it drops is sent
// again to the next leader.
func (t *spaceTracker) admitProposal(proposal *ownchain.Proposal, queuedBytes int64) bool {
	if !hasContent(proposal) {
		return true
	}
	if !t.mayAppend() {
		return false
	}
	byteCount := int64(proposal.Size()) + entryOverheadBytes
	if !t.budget.HasRoom(diskspace.Records, byteCount) {
		t.mustYield = true
		return false
	}
	return t.hasQuorumRoomAfter(queuedBytes) && t.budget.TrySpend(diskspace.Records, byteCount)
}

// admitEntry reports whether a follower stores the entry that follows its log.
func (t *spaceTracker) admitEntry(entry *raftpb.Entry, leaderTerm, leaderCommit uint64) bool {
	_, content, _ := raftlog.SplitData(entry.GetData())
	class := diskspace.Headers
	if len(content) > 0 {
		class = diskspace.Records
		if t.mayRejoinQuorum() {
			class = diskspace.QuorumRecords
		}
	}
	// Once appends have stopped, the quorum needs this node, and a refused entry would block all later erasures.
	isNeeded := !t.mayAppend() && (len(content) == 0 || t.isInFlight(entry, leaderTerm, leaderCommit))
	hasRoom := class != diskspace.Records || t.hasRoomAfter(t.selfIndex, 0)
	if hasRoom && t.budget.TrySpend(class, int64(len(entry.GetData()))+entryOverheadBytes) || isNeeded {
		return true
	}
	t.refusedIndex = entry.GetIndex()
	t.budget.SetOwnChainSuspended(true)
	return false
}

// isInFlight tells the few records that were under way when appends stopped from a backlog, by the size of the rest
// of the log. Until that is known, it takes those of the leader's term: an earlier one can have been committed long ago.
func (t *spaceTracker) isInFlight(entry *raftpb.Entry, leaderTerm, leaderCommit uint64) bool {
	missingBytes, isKnown := t.countMissingBytes()
	isShort, class := entry.GetTerm() == leaderTerm, diskspace.Reads
	if isShort {
		class = diskspace.PendingRecords
	}
	if isKnown {
		isShort = missingBytes <= maxInFlightBytes || t.budget.HasRoom(class, missingBytes)
	}
	return entry.GetIndex() > leaderCommit && isShort
}

// mayRejoinQuorum reports that the leader may have no other node to commit with, and that all the rest of its log
// fits. A part would only take the space of the reads.
func (t *spaceTracker) mayRejoinQuorum() bool {
	missingBytes, isKnown := t.countMissingBytes()
	return isKnown && !t.mayAppend() && t.budget.HasRoom(diskspace.QuorumRecords, missingBytes)
}

// countMissingBytes returns by how much the leader's log was longer at its last report, if it was.
func (t *spaceTracker) countMissingBytes() (byteCount int64, isKnown bool) {
	if leaderIndex := t.node.LeaderIndex(); leaderIndex != cluster.NoNode {
		byteCount = t.logBytes[leaderIndex] - t.log.CountBytes()
	}
	return byteCount, byteCount > 0
}

// isSuspended reports that the node lacks the end of the log for want of space.
func (t *spaceTracker) isSuspended() bool { return t.refusedIndex > t.log.Last().Index }

func (t *spaceTracker) tick() {
	if !t.isSuspended() {
		t.refusedIndex = 0
	}
	t.budget.SetOwnChainSuspended(t.isSuspended())
	// Any node can become the leader, whose log a full sibling must then know the size of.
	if t.updateMaxLogBytes() || slices.Contains(t.isLow[:], true) {
		t.sendReports()
	}
	if t.mustYield && t.node.IsLeader() {
		t.node.YieldLeadership("its disk is full")
	}
	t.mustYield = false
}
