package cluster

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// validateMessage rejects what no sibling sends. The Raft library trusts
// its input: it panics on some such messages, takes term 0 for a local
// message, and would accept proposals and snapshots.
func (c *consensus) validateMessage(peer *sibling, message *raftpb.Message) error {
	if message.GetFrom() != peer.getRaftID() || message.GetTo() != getRaftID(c.Self.NodeIndex) {
		return fmt.Errorf("sender %d or recipient %d does not match the link", message.GetFrom(), message.GetTo())
	}
	if term := message.GetTerm(); term == 0 || term > clusterwire.MaxCounter {
		return fmt.Errorf("term %d is invalid", term)
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		return validateEntries(message)
	case raftpb.MsgAppResp:
		// Only a leader's log never shrinks.
		isCurrent := c.isLeader() && message.GetTerm() == c.term
		if isCurrent && message.GetIndex() > c.getProposedIndex() {
			return fmt.Errorf("index %d is beyond the last entry %d", message.GetIndex(), c.getProposedIndex())
		}
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		if len(message.GetContext()) > 0 {
			return errors.New("a heartbeat has a context")
		}
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
	default:
		return errors.New("the type is not used between nodes")
	}
	return nil
}

func validateEntries(message *raftpb.Message) error {
	index, term := message.GetIndex(), message.GetLogTerm()
	if (index == 0) != (term == 0) {
		return fmt.Errorf("the previous entry has index %d and term %d", index, term)
	}
	for _, entry := range message.GetEntries() {
		isTermValid := max(term, 1) <= entry.GetTerm() && entry.GetTerm() <= message.GetTerm()
		if entry.GetIndex() != index+1 || !isTermValid || entry.GetType() != raftpb.EntryNormal {
			return fmt.Errorf("entry %d of term %d and type %s cannot follow entry %d of term %d",
				entry.GetIndex(), entry.GetTerm(), entry.GetType(), index, term)
		}
		if _, _, err := raftlog.SplitData(entry.GetData()); err != nil {
			return err
		}
		index, term = entry.GetIndex(), entry.GetTerm()
	}
	return nil
}

// conflictsWithCommitted reports what only the loss of two disks or an override
// can cause. Raft itself would skip the comparison and acknowledge.
func (c *consensus) conflictsWithCommitted(message *raftpb.Message) (bool, error) {
	previous := &raftpb.Entry{Index: message.Index, Term: message.LogTerm}
	for _, entry := range append([]*raftpb.Entry{previous}, message.GetEntries()...) {
		if entry.GetIndex() > c.commit {
			break
		}
		term, err := c.Log.GetTerm(entry.GetIndex())
		if err != nil || term != entry.GetTerm() {
			return err == nil, err
		}
	}
	return false, nil
}
