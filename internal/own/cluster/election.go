package cluster

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// Only a leader ticks the Raft library, whose election timer uses a global
// random source. Timeouts count ticks, not time, so a node that was itself
// paused does not blame its leader.
const (
	// leaseTicks of silence let a follower vote against its leader.
	leaseTicks = 4
	// campaignTicks of silence make the leader's successor campaign, and
	// staggerTicks more the other follower.
	campaignTicks = 6
	staggerTicks  = 2
	// quorumTicks without an answer make a leader step down.
	quorumTicks = 8
	// maxSilentTicks without contact to a leader, or of a leader to a follower,
	// fail the node's requests, so that clients move to the other nodes.
	maxSilentTicks = 9
	// A node whose fsync takes hangingWriteTicks gives up leadership, and after
	// maxWriteTicks refuses requests. Until then the other two disks commit. A
	// lower limit made leadership circle among three equally slow disks.
	hangingWriteTicks = 14
	maxWriteTicks     = 20
	// maxElectionBackoff bounds the doublings of an election's timeout, at more than two fsyncs of maxWriteTicks.
	maxElectionBackoff = 4
	// abstentionTicks is how long a node that has abdicated does not campaign, which its longer log would win.
	abstentionTicks = 20
	// noticeTicks is how long a SilenceNotice holds. The leader repeats it at each tick.
	noticeTicks = 2
	// disconnectDelay gives the other follower time to see its link close too.
	disconnectDelay = 10 * time.Millisecond
)

// election decides when the node campaigns, votes and yields.
type election struct {
	*Options
	siblings  siblings
	consensus *consensus
	recovery  *recovery

	// silentTicks count from the last message of the leader or, at the leader, of a follower.
	silentTicks        int
	ticksUntilCampaign int
	// leaderlessTermCount counts the terms with a vote of this node since the last that had a leader.
	leaderlessTermCount int
	hasResigned         bool
	abstentionTicks     int
	// isLeaderSuspected is set from suspectLeader or handleLeaderLoss until the node has a leader again.
	isLeaderSuspected bool
	// unheardTicks is positive while the leader reports that it does not hear this node.
	unheardTicks int
	// preferredRivals is set, by node index, for the siblings that take precedence over the current campaign.
	preferredRivals [network.NodeCount]bool
}

// getSuccessorRank returns 0 for the node after leaderIndex and 1 for the other.
func (e *election) getSuccessorRank(leaderIndex int) int {
	return (e.Self.NodeIndex - leaderIndex - 1 + network.NodeCount) % network.NodeCount
}

func (e *election) recordLeaderContact(leader *sibling) {
	e.silentTicks = 0
	e.ticksUntilCampaign = campaignTicks + staggerTicks*e.getSuccessorRank(leader.nodeIndex)
}

func (e *election) recordFollowerContact() {
	if e.consensus.isLeader() {
		e.silentTicks = 0
	}
}

// handleSilenceNotice fails the requests of a follower whose link works in one direction only.
// Its own timeout never expires, since it still receives heartbeats.
func (e *election) handleSilenceNotice(peer *sibling) {
	if peer.getRaftID() == e.consensus.leader {
		e.unheardTicks = noticeTicks
		e.Application.HandleUnavailable()
	}
}

func (e *election) needsBootstrap() bool { return e.Log.Last().Index == 0 && !e.Bootstrap }

func (e *election) mayCampaign() bool {
	return e.recovery.isComplete && !e.needsBootstrap() && !e.hasResigned && e.abstentionTicks == 0 &&
		e.Application.MayLead() && e.consensus.getWriteTicks() < hangingWriteTicks
}

// admitVoteRequest reports whether the library may decide on a request for a vote or a pre-vote.
func (e *election) admitVoteRequest(request *raftpb.Message) bool {
	if request.GetFrom() == e.consensus.leader && request.GetTerm() > e.consensus.term {
		e.handleLeaderLoss()
	}
	candidate := raftlog.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
	if !e.recovery.isComplete && candidate.IsBefore(e.recovery.getTarget()) {
		return false
	}
	if e.silentTicks >= leaseTicks || e.isLeaderSuspected {
		e.forgetLeader()
		// The candidate cannot get this node's vote, and has ignored an earlier request while it trusted the leader.
		isIdle := e.consensus.role == raft.StateFollower || e.isLeaderSuspected && e.consensus.role == raft.StatePreCandidate
		if candidate.IsBefore(e.Log.Last()) && isIdle {
			e.startCampaign()
		}
	}
	if e.consensus.role == raft.StatePreCandidate && candidate == e.Log.Last() {
		rival := getNodeIndex(request.GetFrom())
		e.preferredRivals[rival] = rival < e.Self.NodeIndex
	}
	return true
}

// admitPreVote breaks the tie between two nodes with equal logs that campaign at once. Each grants the other's pre-vote,
// so both would vote for themselves. The higher node index ignores that grant, which follows the rival's request.
func (e *election) admitPreVote(response *raftpb.Message) bool {
	return response.GetReject() || !e.preferredRivals[getNodeIndex(response.GetFrom())]
}

// forgetLeader ends the lease under which Raft ignores other candidates.
func (e *election) forgetLeader() { _ = e.consensus.raft.ForgetLeader() }

// scheduleRetry draws the time of the next campaign, so that two candidates do not collide again.
func (e *election) scheduleRetry() { e.ticksUntilCampaign = 1 + e.Random.IntN(3) }

func (e *election) startCampaign() {
	if e.mayCampaign() {
		e.scheduleRetry()
		clear(e.preferredRivals[:])
		_ = e.consensus.raft.Campaign() // It fails only for a node that is not a voter.
	}
}

func (e *election) tick() {
	e.silentTicks++
	e.abstentionTicks = max(e.abstentionTicks-1, 0)
	e.countSiblingSilence()
	if e.silentTicks == maxSilentTicks {
		e.Application.HandleUnavailable()
	}
	if e.consensus.isLeader() {
		e.tickLeader()
		return
	}
	e.ticksUntilCampaign--
	// A new campaign would only discard the votes that are being written.
	if e.ticksUntilCampaign <= 0 && !e.consensus.isWritingResponses() {
		e.startCampaign()
	}
}

// countSiblingSilence includes the time for which a sibling was a silent leader, so its successor tells it early.
func (e *election) countSiblingSilence() {
	e.unheardTicks = max(e.unheardTicks-1, 0)
	for _, peer := range e.siblings {
		if e.consensus.isLeader() || e.consensus.leader == peer.getRaftID() {
			peer.silentTicks++
		}
		if e.consensus.isLeader() && peer.silentTicks >= maxSilentTicks {
			peer.send(&clusterwire.SilenceNotice{})
		}
	}
}

func (e *election) tickLeader() {
	e.ticksUntilCampaign = campaignTicks
	e.consensus.raft.Tick()
	if e.silentTicks >= quorumTicks {
		e.stepDown()
	} else if e.consensus.getWriteTicks() >= hangingWriteTicks {
		e.transferLeadership(e.Log.Durable().Index+1, "its fsync hangs")
	}
}

// stepDown ends the leadership of a node that hears no follower. The library checks its quorum
// once per quorumTicks, so by itself it takes up to twice as long. The campaign tells
// followers that still hear this node to elect another.
func (e *election) stepDown() {
	for e.consensus.raft.BasicStatus().RaftState == raft.StateLeader {
		e.consensus.raft.Tick()
	}
	e.startCampaign()
}

// handleLeaderLoss starts an election at once, after the leader's link has closed, which
// usually means a dead process, or after the leader has stepped down.
func (e *election) handleLeaderLoss() {
	rank := e.getSuccessorRank(getNodeIndex(e.consensus.leader))
	term := e.consensus.term
	e.isLeaderSuspected = true
	e.forgetLeader()
	e.Executor.Schedule(disconnectDelay*time.Duration(1+4*rank), func() error {
		if e.consensus.leader == raft.None && e.consensus.term == term {
			e.startCampaign()
		}
		return nil
	})
}

// suspectLeader campaigns before the ordinary timeout. The other follower ignores that until it suspects the leader too.
func (e *election) suspectLeader() {
	e.Logger.Warn("the leader is silent", "leader_node", getNodeIndex(e.consensus.leader))
	e.isLeaderSuspected = true
	e.forgetLeader()
	e.startCampaign()
}

func (e *election) handleLeaderChange(isNewTerm bool) {
	if e.consensus.leader != raft.None {
		e.silentTicks, e.leaderlessTermCount, e.isLeaderSuspected = 0, 0, false
	} else if isNewTerm {
		// Votes need an fsync. A campaign that starts before a slow one ends would discard its vote every time.
		e.ticksUntilCampaign = leaseTicks<<min(e.leaderlessTermCount, maxElectionBackoff) + e.Random.IntN(leaseTicks)
		// A term without a vote, such as that of a sibling's recovery, shows no slow fsync.
		if _, vote := e.Log.GetVote(); vote != raft.None {
			e.leaderlessTermCount++
		}
	}
}

// transferLeadership yields to a fit follower, or else to the one with the longest log if it reaches minimumIndex.
func (e *election) transferLeadership(minimumIndex uint64, reason string) {
	successor := cmp.Or(e.consensus.findFastestFollower(), e.findLongestLog(minimumIndex))
	if successor != nil && e.consensus.getTransferee() == nil {
		e.startTransfer(successor, reason)
	}
}

func (e *election) findLongestLog(minimumIndex uint64) (longest *sibling) {
	for _, peer := range e.siblings {
		match := e.consensus.getProgress(peer).Match
		if peer.isAdmitted && match >= minimumIndex {
			longest, minimumIndex = peer, match+1
		}
	}
	return longest
}

func (e *election) startTransfer(successor *sibling, reason string) {
	e.Logger.Warn("the leader transfers leadership", "to_node", successor.nodeIndex, "reason", reason)
	successor.follower.demand(e.consensus.getProposedIndex())
	e.consensus.raft.TransferLeader(successor.getRaftID())
}

func (e *election) isPending() bool {
	if transferee := e.consensus.getTransferee(); transferee != nil && transferee.isAdmitted {
		return true
	}
	return e.consensus.leader == raft.None && e.siblings[0].isAdmitted && e.siblings[1].isAdmitted
}
