package cluster

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// localHeartbeat marks the heartbeat of progressExchange.commit, whose response is not sent.
var localHeartbeat = []byte("local")

// progressExchange shortens the wait of a request at a follower. Two of three
// nodes are a quorum, so an entry of the leader's term that is durable at the
// leader and at the follower is committed. The follower need not wait for its
// acknowledgement to reach the leader and the commit index to come back.
type progressExchange struct {
	*Options
	siblings  siblings
	consensus *consensus
	sites     *siteGate

	received clusterwire.Progress
	// announcedIndex is the last entry that a follower may have committed by itself from this node's messages in
	// the current term. A later leader can discard that entry, and consensus.termStartIndex covers the earlier terms.
	announcedIndex uint64
}

func (f *followerState) await(index uint64) {
	if f.awaitedIndex <= max(f.sentProgress.DurableIndex, f.sentProgress.CommitIndex) || index < f.firstAwaitedIndex {
		f.firstAwaitedIndex = index
	}
	f.awaitedIndex = max(f.awaitedIndex, index)
}

// send spends a packet only on a follower whose request waits for the progress.
func (p *progressExchange) send() {
	if !p.consensus.isLeader() {
		return
	}
	for _, peer := range p.siblings {
		durable, commit := p.getDurableIndex(peer), p.consensus.commit
		awaited, sent := peer.follower.awaitedIndex, peer.follower.sentProgress
		// A follower needs no commit index for entries that it and the leader have both synced.
		needed := min(awaited, commit)
		isCommitDue := needed > sent.CommitIndex &&
			(needed > sent.DurableIndex || needed > p.consensus.getProgress(peer).Match)
		isDurableDue := awaited > max(sent.DurableIndex, sent.CommitIndex) && durable > sent.DurableIndex
		isDemandDue := peer.follower.deferrableIndex == 0 && sent.DeferrableIndex > commit
		if isDemandDue || (isCommitDue || isDurableDue) && max(durable, commit) >= peer.follower.firstAwaitedIndex {
			peer.send(p.announce(peer))
		}
	}
}

// attach adds new progress to a packet that leaves for peer anyway.
func (p *progressExchange) attach(peer *sibling) {
	if p.consensus.isLeader() && p.describe(peer) != peer.follower.sentProgress {
		peer.send(p.announce(peer))
	}
}

// getDurableIndex returns the last entry that peer may commit once it has synced it.
func (p *progressExchange) getDurableIndex(peer *sibling) uint64 {
	return p.sites.limit(peer, p.Log.Durable().Index)
}

func (p *progressExchange) describe(peer *sibling) clusterwire.Progress {
	return clusterwire.Progress{
		Term: p.consensus.term, DurableIndex: p.getDurableIndex(peer), CommitIndex: p.consensus.commit,
		DeferrableIndex: peer.follower.deferrableIndex,
	}
}

// announce returns the current progress, and records that peer gets it.
func (p *progressExchange) announce(peer *sibling) *clusterwire.Progress {
	sent := &peer.follower.sentProgress
	*sent = p.describe(peer)
	p.announcedIndex = max(p.announcedIndex, sent.DurableIndex)
	return sent
}

func (p *progressExchange) handle(peer *sibling, message *clusterwire.Progress) {
	if p.consensus.leader == peer.getRaftID() && message.Term == p.consensus.term {
		p.received, peer.leader.deferrableIndex = *message, message.DeferrableIndex
		peer.isFlushDue = peer.isFlushDue || peer.leader.deferredIndex > message.DeferrableIndex
	}
}

// commit advances a follower's commit index, for which the library accepts only a heartbeat.
func (p *progressExchange) commit() error {
	state := p.consensus
	if p.received.Term != state.term || state.role != raft.StateFollower || state.leader == raft.None {
		return nil
	}
	index := max(min(p.received.CommitIndex, p.Log.Last().Index), min(p.received.DurableIndex, p.Log.Durable().Index))
	if index <= state.commit {
		return nil
	}
	// An entry of the current term came from this leader, so the logs match up to it.
	term, err := p.Log.GetTerm(index)
	if err != nil || term != state.term {
		return err
	}
	state.step(&raftpb.Message{
		Type:    raftpb.MsgHeartbeat.Enum(),
		From:    new(state.leader),
		Term:    new(state.term),
		Commit:  &index,
		Context: localHeartbeat,
	})
	return state.processReady()
}
