package sequencer

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/link/network"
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
	// disconnectDelay gives the other follower time to see its link close too.
	disconnectDelay = 10 * time.Millisecond
	// successorPollInterval is how often a resigning leader checks for its successor.
	successorPollInterval = 2 * time.Millisecond
)

type election struct {
	// silentTicks count from the last message of the leader or, at the leader, of a follower.
	silentTicks        int
	ticksUntilCampaign int
}

// getSuccessorRank returns 0 for the node after leaderIndex and 1 for the other.
func (s *Sequencer) getSuccessorRank(leaderIndex int) int {
	return (s.options.Self.NodeIndex - leaderIndex - 1 + network.NodeCount) % network.NodeCount
}

func (s *Sequencer) recordLeaderContact(isCurrent bool, leader *sibling) {
	if isCurrent {
		s.election = election{ticksUntilCampaign: campaignTicks + staggerTicks*s.getSuccessorRank(leader.nodeIndex)}
	}
}

func (s *Sequencer) needsBootstrap() bool { return s.log.Last().Index == 0 && !s.options.Bootstrap }

func (s *Sequencer) mayCampaign() bool {
	return s.recovery.isComplete && !s.needsBootstrap() && !s.hasResigned &&
		s.confirmation.alarm == "" && s.getWriteTicks() < hangingWriteTicks
}

func (s *Sequencer) mayVoteFor(candidate raftlog.Position) bool {
	if !s.recovery.isComplete && candidate.IsBefore(s.getRecoveryTarget()) {
		return false
	}
	if s.election.silentTicks >= leaseTicks {
		s.forgetLeader()
		if candidate.IsBefore(s.log.Last()) && s.consensus.role == raft.StateFollower {
			s.startCampaign() // The candidate cannot get this node's vote.
		}
	}
	return true
}

// forgetLeader ends the lease under which Raft ignores other candidates.
func (s *Sequencer) forgetLeader() { _ = s.consensus.node.ForgetLeader() }

func (s *Sequencer) startCampaign() {
	if s.mayCampaign() {
		s.election.ticksUntilCampaign = 1 + s.random.IntN(3)
		_ = s.consensus.node.Campaign() // It fails only for a node that is not a voter.
	}
}

func (s *Sequencer) tickElection() {
	if s.election.silentTicks++; s.election.silentTicks == maxSilentTicks {
		s.failOperations(s.checkReady())
	}
	if s.isLeader() {
		s.election.ticksUntilCampaign = campaignTicks
		s.consensus.node.Tick()
		if s.election.silentTicks >= quorumTicks {
			s.stepDown()
		} else if s.getWriteTicks() >= hangingWriteTicks {
			s.transferLeadership(s.log.Durable().Index+1, "its fsync hangs")
		}
		return
	}
	// A new campaign would only discard the votes that are being written.
	isVoting := s.consensus.isWriting && len(s.consensus.queuedResponses)+len(s.consensus.writingResponses) > 0
	if s.election.ticksUntilCampaign--; s.election.ticksUntilCampaign <= 0 && !isVoting {
		s.startCampaign()
	}
}

// stepDown ends the leadership of a node that hears no follower. The library checks its quorum
// once per quorumTicks, so by itself it takes up to twice as long. The campaign tells
// followers that still hear this node to elect another.
func (s *Sequencer) stepDown() {
	for s.consensus.node.BasicStatus().RaftState == raft.StateLeader {
		s.consensus.node.Tick()
	}
	s.startCampaign()
}

// handleLeaderLoss starts an election at once, after the leader's link has closed, which
// usually means a dead process, or after the leader has stepped down.
func (s *Sequencer) handleLeaderLoss() {
	rank, term := s.getSuccessorRank(int(s.consensus.leader)-1), s.consensus.term
	s.forgetLeader()
	s.options.Loop.PostAfter(disconnectDelay*time.Duration(1+4*rank), s.bind(func() {
		if s.consensus.leader == raft.None && s.consensus.term == term {
			s.startCampaign()
		}
	}))
}

// transferLeadership yields to the connected follower with the longest log, if it reaches minimumIndex.
func (s *Sequencer) transferLeadership(minimumIndex uint64, reason string) {
	var best *sibling
	for _, peer := range s.siblings {
		if match := s.getProgress(peer).Match; peer.link != nil && match >= minimumIndex {
			best, minimumIndex = peer, match+1
		}
	}
	if best != nil && s.consensus.node.BasicStatus().LeadTransferee == raft.None {
		s.startTransfer(best, reason)
	}
}

func (s *Sequencer) startTransfer(successor *sibling, reason string) {
	s.logger.Warn("the leader transfers leadership", "to_node", successor.nodeIndex, "reason", reason)
	successor.isFlushDue = true // It may lack batched entries.
	s.consensus.node.TransferLeader(getRaftID(successor.nodeIndex))
}

// Resign prepares a planned stop. The node campaigns no more and, if it leads,
// transfers leadership to a sibling. done runs once the node has a new leader
// or no sibling can take over, and at the latest after requestTimeout.
func (s *Sequencer) Resign(done func()) {
	s.startOperation(0, func(error) { done() }, func(request *operation) {
		if s.hasResigned = true; s.isLeader() {
			s.transferLeadership(s.consensus.commit, "the node is stopping")
		}
		s.awaitSuccessor(request, done)
	})
}

func (s *Sequencer) awaitSuccessor(request *operation, done func()) {
	transferee := s.getSibling(s.consensus.node.BasicStatus().LeadTransferee)
	isElecting := s.consensus.leader == raft.None && s.siblings[0].link != nil && s.siblings[1].link != nil
	if isPending := transferee != nil && transferee.link != nil || isElecting; isPending && !request.isFinished.Load() {
		s.options.Loop.PostAfter(successorPollInterval, s.bind(func() { s.awaitSuccessor(request, done) }))
	} else if request.finish() {
		done()
	}
}

func (s *Sequencer) handleLeaderChange(isNewTerm bool) {
	state := &s.consensus
	if isNewTerm && state.leader == raft.None {
		// Votes need an fsync, which may be slow.
		s.election.ticksUntilCampaign = leaseTicks + s.random.IntN(leaseTicks)
	}
	if state.leader != raft.None {
		s.election.silentTicks = 0
		s.counters.LeaderChanges++
		s.logger.Info("the own chain has a leader", "leader_node", state.leader-1, "term", state.term)
	}
	if s.isLeader() {
		state.termStartIndex = s.log.Last().Index
	}
	for _, peer := range s.siblings {
		peer.follower = followerState{}
	}
	s.proposals.queue, s.proposals.lastSerials, s.balancing.batchedFollower = nil, nil, nil
	s.abandonAdoption()
	s.resetPublication()
	s.restartBarriers()
	if leader := s.getSibling(state.leader); leader != nil {
		s.resendProposals(leader)
	}
}
