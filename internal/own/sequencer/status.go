package sequencer

import (
	"cmp"
	"fmt"

	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/recovery"
)

const barredRestoreHint = "no peer reports to a barred member, so only `lace override peers` ends this wait, " +
	"and erasures since the backup must then be repeated"

// Status returns the state after the loop's last callback.
func (s *Sequencer) Status() Status {
	s.statusMutex.Lock()
	status := s.status
	s.statusMutex.Unlock()
	status.QueuedBytes = s.operations.queuedBytes.Load()
	status.Counters.OverloadErrors = s.operations.overloadErrorCount.Load()
	status.PublishedSequence = s.getStoreHead().Sequence
	return status
}

// LeaderIndex returns the node index of the leader, if one is known.
func (s *Sequencer) LeaderIndex() (int, bool) {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	return s.status.LeaderIndex, s.status.LeaderIndex >= 0
}

// IsBusy reports that the node is short of CPU time, so that appends should go to the leader.
func (s *Sequencer) IsBusy() bool { return s.graph.GetProcessingDelay() >= cluster.BusyDelay }

func (s *Sequencer) updateStatus() {
	chain := s.chain
	key := chain.GetSigningKey(chain.Head().Sequence)
	status := Status{
		Role:               s.getRole(),
		LeaderIndex:        s.node.LeaderIndex(),
		Term:               s.node.Term(),
		ClusterID:          s.node.ClusterID(),
		IsSiteAway:         s.node.IsSiteAway(),
		HasSiteMismatch:    s.node.HasSiteMismatch(),
		IsPaired:           s.node.IsPaired(),
		HasPairingState:    s.node.HasPairingState(),
		Head:               chain.Head(),
		SigningKey:         key.Key,
		SigningKeySequence: key.FirstSequence,
		WaitingFor:         s.describeWait(),
		Alarm:              s.confirmer.DescribeAlarm(),
		IsReadOnly:         s.confirmer.IsBarred() && s.checkReadable() == nil,
		IsRestored:         s.confirmer.IsRestored(),
		MayLackDocuments:   s.confirmer.MayLackDocuments(),
		ConfirmationWait:   s.confirmer.GetWait().Reason,
		PendingErasures:    chain.Log().PendingOverwriteCount(),
		PendingRepairs:     s.repairer.countPending(),
		Counters:           s.counters,
	}
	status.ArchiveCheckpoint = chain.GetArchiveCheckpoint()
	status.HasSiblingWithSpace = s.space.hasSiblingWithSpace()
	nodeCounters := s.node.Counters()
	status.Counters.LeaderChanges = nodeCounters.LeaderChanges
	status.Counters.SyncCount = nodeCounters.SyncCount
	s.statusMutex.Lock()
	s.status = status
	s.statusMutex.Unlock()
}

func (s *Sequencer) getRole() Role {
	switch {
	case !s.node.IsRecovered():
		return RoleRecovering
	case s.node.IsLeader():
		return RoleLeader
	case s.node.IsFollower():
		return RoleFollower
	default:
		return RoleCandidate
	}
}

// describeWait says why the node refuses requests, or returns "".
func (s *Sequencer) describeWait() string {
	if alarm := s.confirmer.DescribeAlarm(); alarm != "" {
		// A barred member's alarm is permanent, and stops no reads.
		if waitingFor := s.node.DescribeWait(); waitingFor != "" && !s.confirmer.IsAlarmRefusingReads() {
			return waitingFor
		}
		if s.confirmer.IsBarred() && s.confirmer.GetState() == recovery.Restoring {
			alarm += "; reads and erasures wait for " + s.confirmer.GetWait().Description + "; " + barredRestoreHint
		}
		return "an operator, because signing has stopped: " + alarm
	}
	if s.space.isSuspended() {
		return "disk space for the later entries of the own chain's log"
	}
	return cmp.Or(s.node.DescribeWait(), s.agreement.describeWait(), s.confirmer.GetWait().Description)
}

// checkReady returns the error for a request that arrives now and needs a signature.
func (s *Sequencer) checkReady() error {
	if alarm := s.confirmer.DescribeAlarm(); alarm != "" {
		return fmt.Errorf("%w: %s", ErrSigningStopped, alarm)
	}
	if waitingFor := s.describeWait(); waitingFor != "" {
		return newUnavailableError(waitingFor)
	}
	return nil
}

// checkReadable is checkReady for reads, erasures and backups, which a barred member can still make.
func (s *Sequencer) checkReadable() error {
	if !s.confirmer.IsBarred() || s.confirmer.IsAlarmRefusingReads() {
		return s.checkReady()
	}
	waitingFor := s.node.DescribeWait()
	// No peer links to a barred member, so it waits for their reports only if a restore can have undone an erasure.
	if waitingFor == "" && s.confirmer.IsRestored() {
		waitingFor = s.confirmer.GetWait().Description
	}
	if waitingFor != "" {
		return newUnavailableError(waitingFor)
	}
	return nil
}
