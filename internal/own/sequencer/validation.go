package sequencer

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// maxTerm keeps a received term from overflowing when it is raised.
const maxTerm = math.MaxInt64

// validateRaftMessage rejects what no sibling sends. The Raft library trusts
// its input: it panics on some such messages, takes term 0 for a local
// message, and would accept proposals and snapshots.
func (s *Sequencer) validateRaftMessage(message *raftpb.Message) error {
	if term := message.GetTerm(); message.GetTo() != getRaftID(s.options.Self.NodeIndex) || term == 0 || term > maxTerm {
		return fmt.Errorf("recipient %d or term %d is invalid", message.GetTo(), term)
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		return validateEntries(message)
	case raftpb.MsgAppResp:
		// Only a leader's log never shrinks.
		if isCurrent := s.isLeader() &&
			message.GetTerm() == s.consensus.term; isCurrent &&
			message.GetIndex() > s.log.Last().Index {
			return fmt.Errorf("index %d is beyond the last entry %d", message.GetIndex(), s.log.Last().Index)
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
		if entry.GetIndex() != index+1 || entry.GetTerm() < max(term, 1) || entry.GetTerm() > message.GetTerm() ||
			entry.GetType() != raftpb.EntryNormal {
			return fmt.Errorf(
				"entry %d of term %d and type %s cannot follow entry %d of term %d",
				entry.GetIndex(),
				entry.GetTerm(),
				entry.GetType(),
				index,
				term,
			)
		}
		index, term = entry.GetIndex(), entry.GetTerm()
	}
	return nil
}
