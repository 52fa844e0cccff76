package sequencer

import (
	"fmt"
	"slices"
	"time"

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

// A leader without space for the blocks that the confirmation needs yields after stuckLeaderTicks. That doubles with
// every second attempt, up to maxStuckBackoff times.
const (
	stuckLeaderTicks = int(2 * time.Second / cluster.TickInterval)
	maxStuckBackoff  = 4
)

// errLowSpace refuses an append that would use up the reserve of a node that the quorum needs.
var errLowSpace = fmt.Errorf("%w: fewer than two nodes have disk space for new records", ErrUnavailable)

// spaceTracker knows which of the three nodes are low on disk space, and decides what this one adds to its log.
type spaceTracker struct {
	selfIndex int
	node      clusterNode
	log       *raftlog.Log
	budget    *diskspace.Budget

	isLow [network.NodeCount]bool
	// logBytes has the size of each sibling's log at its last report.
	logBytes [network.NodeCount]int64
	// isThirdAvailable has SpaceReport.IsThirdAvailable of each sibling's last report.
	isThirdAvailable [network.NodeCount]bool
	// refusedIndex is the last entry that this node had no space for, until it holds that index or the leader changes.
	refusedIndex uint64
	// mustYield is set when the leader has dropped a record that its siblings have space for.
	mustYield bool
	// stuckTicks is the time for which this leader has lacked own blocks, and stuckYieldCount how often it has yielded.
	stuckTicks, stuckYieldCount int
}

// SetLowOnSpace states whether this node's disk has room only for erasures.
func (s *Sequencer) SetLowOnSpace(isLow bool) {
	s.executor.Post(func() error {
		s.space.setLow(isLow)
		return nil
	})
}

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
			IsLow: t.isLow[t.selfIndex], LogBytes: t.log.CountBytes(),
			IsThirdAvailable: t.node.IsLinked(third) && !t.isLow[third],
		})
	}
}

func (t *spaceTracker) recordReport(nodeIndex int, report *clusterwire.SpaceReport) {
	t.isLow[nodeIndex], t.logBytes[nodeIndex] = report.IsLow, report.LogBytes
	t.isThirdAvailable[nodeIndex] = report.IsThirdAvailable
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

// admitProposal reports whether the leader takes a proposal. One that it drops is sent again to the next leader.
func (t *spaceTracker) admitProposal(proposal *ownchain.Proposal) bool {
	if !slices.ContainsFunc(proposal.Contents, func(content []byte) bool { return len(content) > 0 }) {
		return true
	}
	if !t.mayAppend() {
		return false
	}
	if t.budget.TrySpend(diskspace.Records, int64(proposal.Size())+entryOverheadBytes) {
		return true
	}
	t.mustYield = true
	return false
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
	if t.budget.TrySpend(class, int64(len(entry.GetData()))+entryOverheadBytes) || isNeeded {
		return true
	}
	t.refusedIndex = entry.GetIndex()
	t.budget.SetOwnChainSuspended(true)
	return false
}

// isInFlight tells the few records that were under way when appends stopped from a backlog. An entry of an earlier term
// can have been committed long ago, so the size of the rest of the log decides about it.
func (t *spaceTracker) isInFlight(entry *raftpb.Entry, leaderTerm, leaderCommit uint64) bool {
	missingBytes, isKnown := t.countMissingBytes()
	isShort := isKnown && (missingBytes <= maxInFlightBytes || t.budget.HasRoom(diskspace.Reads, missingBytes))
	return entry.GetIndex() > leaderCommit && (entry.GetTerm() == leaderTerm || isShort)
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

func (t *spaceTracker) tick(lacksOwnBlocks func() bool) {
	if !t.isSuspended() {
		t.refusedIndex = 0
	}
	t.budget.SetOwnChainSuspended(t.isSuspended())
	// Any node can become the leader, whose log a full sibling must then know the size of.
	if slices.Contains(t.isLow[:], true) {
		t.sendReports()
	}
	if t.mustYield && t.node.IsLeader() {
		t.node.YieldLeadership("its disk is full")
	}
	t.mustYield = false
	if t.node.IsLeader() && t.isLow[t.selfIndex] && lacksOwnBlocks() {
		t.yieldIfStuck()
	} else {
		t.stuckTicks = 0
	}
}

// yieldIfStuck tries the siblings in turn, first one with space. Only the leader confirms the chain, and where all
// three are full, only the node that has published the last block may hold its past.
func (t *spaceTracker) yieldIfStuck() {
	if t.stuckTicks++; t.stuckTicks < stuckLeaderTicks<<min(t.stuckYieldCount/2, maxStuckBackoff) {
		return
	}
	successors := [...]int{(t.selfIndex + 1) % network.NodeCount, (t.selfIndex + 2) % network.NodeCount}
	if t.isLow[successors[0]] && !t.isLow[successors[1]] {
		slices.Reverse(successors[:])
	}
	t.node.YieldLeadershipTo(successors[t.stuckYieldCount%2], "its disk has no space for the past of later own blocks")
	t.stuckTicks, t.stuckYieldCount = 0, t.stuckYieldCount+1
}
