package sequencer

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// progress is what the leader tells a follower that waits for an entry. Two of
// three nodes are a quorum, so an entry of the leader's term that is durable at
// the leader and at the follower is committed. The follower need not wait for
// its acknowledgement to reach the leader and the commit index to come back.
type progress struct{ term, durable, commit uint64 }

// followerState is the leader's view of a sibling on the current link.
type followerState struct {
	// awaitedIndex is the last entry that a request at the sibling waits for.
	awaitedIndex uint64
	sent         progress
	// isProbeDue lets the next empty append through, which detects lost entries.
	isProbeDue bool
	lastAppend sentAppend
	report     delayReport
}

// sentAppend identifies an append message within one tick.
type sentAppend struct {
	previousIndex uint64
	entryCount    int
	tick          uint64
}

func (s *Sequencer) sendProgress() {
	if !s.isLeader() {
		return
	}
	current := progress{s.consensus.term, s.log.Durable().Index, s.consensus.commit}
	for _, peer := range s.siblings {
		follower := &peer.follower
		isCommitDue := follower.awaitedIndex > follower.sent.commit && current.commit > follower.sent.commit
		isDurableDue := follower.awaitedIndex > max(follower.sent.durable, follower.sent.commit) &&
			current.durable > follower.sent.durable
		if isCommitDue || isDurableDue {
			follower.sent = current
			s.barriers.announcedIndex = max(s.barriers.announcedIndex, current.durable)
			peer.sendFields(messageProgress, nil, current.term, current.durable, current.commit)
		}
	}
}

func (s *Sequencer) handleProgress(peer *sibling, body *binenc.Reader) {
	var received progress
	if readFields(body, &received.term, &received.durable, &received.commit) &&
		s.consensus.leader == getRaftID(peer.nodeIndex) {
		s.consensus.leaderProgress = received
	}
}

func (s *Sequencer) commitFromProgress() {
	state, leader := &s.consensus, s.consensus.leaderProgress
	if leader.term != state.term || state.role != raft.StateFollower || state.leader == raft.None {
		return
	}
	index := max(min(leader.commit, s.log.Last().Index), min(leader.durable, s.log.Durable().Index))
	// An entry of the current term came from this leader, so the logs match up to it.
	if index > state.commit && must(s.log.GetTerm(index)) == state.term {
		s.stepRaft(
			&raftpb.Message{
				Type:    raftpb.MsgHeartbeat.Enum(),
				From:    new(state.leader),
				Term:    new(state.term),
				Commit:  &index,
				Context: localHeartbeat,
			},
		)
		s.processReady()
	}
}

// localHeartbeat marks the heartbeat of commitFromProgress, whose response is not sent.
var localHeartbeat = []byte("local")
