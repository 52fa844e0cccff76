package sequencer

import (
	"fmt"

	"go.etcd.io/raft/v3"
)

// Status returns the state after the loop's last callback.
func (s *Sequencer) Status() Status {
	s.statusMutex.Lock()
	status := s.status
	s.statusMutex.Unlock()
	status.QueuedBytes, status.Counters.OverloadErrors = s.queuedBytes.Load(), s.overloadErrorCount.Load()
	status.PublishedSequence = s.options.Store.Committed().Head(s.options.Self.Member).Sequence
	return status
}

// LeaderIndex returns the node index of the leader, if one is known.
func (s *Sequencer) LeaderIndex() (int, bool) {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	return s.status.LeaderIndex, s.status.LeaderIndex >= 0
}

func (s *Sequencer) updateStatus() {
	head := s.chain.Head()
	key := s.chain.GetSigningKey(head.Sequence)
	status := Status{
		Role: s.getRole(), LeaderIndex: int(s.consensus.leader) - 1, Term: s.consensus.term, Head: head,
		SigningKey: key.Key, SigningKeySequence: key.FirstSequence, WaitingFor: s.describeWait(), Alarm: s.confirmation.alarm,
		PendingErasures: s.log.PendingOverwriteCount(), PendingRepairs: len(s.repairs.pending), Counters: s.counters,
	}
	s.statusMutex.Lock()
	s.status = status
	s.statusMutex.Unlock()
}

func (s *Sequencer) getRole() Role {
	switch {
	case !s.recovery.isComplete:
		return RoleRecovering
	case s.consensus.role == raft.StateLeader:
		return RoleLeader
	case s.consensus.role == raft.StateFollower:
		return RoleFollower
	default:
		return RoleCandidate
	}
}

// describeWait says why the node refuses requests, or returns "".
func (s *Sequencer) describeWait() string {
	switch {
	case s.confirmation.alarm != "":
		return "an operator, because signing has stopped: " + s.confirmation.alarm
	case !s.recovery.isComplete:
		return s.describeRecoveryWait()
	case s.consensus.leader == raft.None && s.needsBootstrap():
		return "a node with the bootstrap setting, because all three own chains are empty"
	case s.consensus.leader == raft.None && !s.consensus.isCaughtUp || s.election.silentTicks >= maxSilentTicks:
		return "a leader with a quorum, which needs a link to one sibling"
	case !s.consensus.isCaughtUp:
		return "the application of the committed log"
	case !s.confirmation.isConfirmed:
		return s.describeConfirmationWait()
	case s.getWriteTicks() >= maxWriteTicks:
		return "an fsync of the own chain's log that has not returned"
	default:
		return ""
	}
}

// checkReady returns the error for a request that arrives now.
func (s *Sequencer) checkReady() error {
	if s.confirmation.alarm != "" {
		return fmt.Errorf("%w: %s", ErrSigningStopped, s.confirmation.alarm)
	}
	if waitingFor := s.describeWait(); waitingFor != "" {
		return newUnavailableError(waitingFor)
	}
	return nil
}
