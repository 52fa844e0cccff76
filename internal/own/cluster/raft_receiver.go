package cluster

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// raftReceiver decides what the library sees of a sibling's Raft messages.
type raftReceiver struct {
	*Options
	consensus *consensus
	election  *election
	balancer  *balancer
	sites     *siteGate
	// exclude ends the node's part in Raft.
	exclude func(reason string)
}

func (r *raftReceiver) handleRaftMessage(peer *sibling, message *raftpb.Message) error {
	if err := r.consensus.validateMessage(peer, message); err != nil {
		return fmt.Errorf("%w: Raft message %s: %w", ErrInvalidMessage, message.GetType(), err)
	}
	isAdmitted, err := r.admitRaftMessage(peer, message)
	if !isAdmitted || err != nil {
		return err
	}
	wasLeader := r.consensus.isLeader()
	r.consensus.step(message)
	// The handlers of the next message rely on the mirrored state and the log.
	if err := r.consensus.processReady(); err != nil {
		return err
	}
	if wasLeader && !r.consensus.isLeader() && message.GetType() == raftpb.MsgAppResp {
		// A recovering node has raised the term, and nobody else is campaigning.
		r.election.startCampaign()
	}
	return nil
}

// admitRaftMessage updates the timers for a valid message, and reports whether the library should see it.
func (r *raftReceiver) admitRaftMessage(peer *sibling, message *raftpb.Message) (bool, error) {
	isCurrent := message.GetTerm() >= r.consensus.term
	switch message.GetType() {
	case raftpb.MsgApp:
		if !isCurrent {
			break
		}
		hasConflict, err := r.consensus.conflictsWithCommitted(message)
		if err != nil {
			return false, err
		}
		if hasConflict {
			const format = "leader %d lacks entries that this node has committed, so a disk is from before a restore; " +
				"if the third node reports the same, save and wipe the leader's and restart the other two; " +
				"only if the third works with the leader, wipe this node's own chain after saving it"
			r.exclude(fmt.Sprintf(format, peer.nodeIndex))
			return false, nil
		}
		r.election.recordLeaderContact(peer)
		return r.trimToStorable(message), nil
	case raftpb.MsgHeartbeat:
		if !isCurrent {
			break
		}
		if message.GetCommit() > r.Log.Last().Index {
			// After an override, the leader can count on entries that this node has lost.
			r.consensus.raiseTerm(peer, message.GetTerm()+1)
			return false, nil
		}
		r.election.recordLeaderContact(peer)
		r.balancer.sendReport(peer)
	case raftpb.MsgHeartbeatResp:
		peer.follower.appends.isProbeDue = true
		r.consensus.probeHeldEntries(peer)
		r.election.recordFollowerContact()
	case raftpb.MsgAppResp:
		r.election.recordFollowerContact()
		err := r.consensus.handleHeldAcknowledgement(message)
		return r.sites.admitResponse(peer, message), err
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return r.election.admitVoteRequest(message), nil
	case raftpb.MsgPreVoteResp:
		return r.election.admitPreVote(message), nil
	case raftpb.MsgTimeoutNow:
		r.balancer.cost.recordTakeover()
		return r.election.mayCampaign(), nil
	default:
	}
	return true, nil
}

// trimToStorable cuts an append message before the first entry that the disk has no space for, so that the node
// acknowledges nothing that it lacks. It reports false for a message that then adds and commits nothing: the leader
// would repeat it at once after a response, and does so with its next heartbeat without one.
func (r *raftReceiver) trimToStorable(message *raftpb.Message) bool {
	lastIndex := r.Log.Last().Index
	if message.GetIndex() > lastIndex {
		return true // The library rejects it.
	}
	for i, entry := range message.GetEntries() {
		if entry.GetIndex() > lastIndex &&
			!r.Application.AdmitStorage(entry, message.GetTerm(), message.GetCommit()) {
			message.Entries = message.GetEntries()[:i]
			return i > 0 || min(message.GetIndex(), message.GetCommit()) > r.consensus.commit
		}
	}
	return true
}
