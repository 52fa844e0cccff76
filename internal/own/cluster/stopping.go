package cluster

import (
	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// stopProbeTicks is how long a write may take before its node tells a stopping sibling that its disk stalls.
const stopProbeTicks = 7

// stopping keeps a planned stop from falling into the moments in which a pairing begins or ends. A node that has lost
// a sibling, or whose sibling's disk stalls, stops only once the other vouches for it, so that it can start again. That
// binds only the node that stops. And it stays until it has released a partner that could work with the third node.
type stopping struct {
	siblings siblings
	recovery *recovery
	record   *recordFile

	isActive bool
}

// tick repeats the query, whose answer changes as the pairing advances.
func (s *stopping) tick() {
	if !s.isActive {
		return
	}
	for _, peer := range s.siblings {
		if s.isPending() && s.needsVoucher(peer) && s.record.Promise == raft.None {
			s.record.Promise = peer.getRaftID()
		}
		peer.send(&clusterwire.StopQuery{})
	}
}

// handleQuery tests the disk with a write, if the third node could vouch in this one's place.
func (s *stopping) handleQuery(peer *sibling) {
	if !peer.isStopping && s.siblings.getOther(peer).isAdmitted {
		s.record.isRewriteDue, s.record.isProbed = true, true
	}
	peer.isStopping, peer.isStopAnswerDue = true, true
}

// answerQueries waits for that write, or for the tick at which the hello reports the stall.
func (s *stopping) answerQueries() {
	for _, peer := range s.siblings {
		if peer.isStopAnswerDue && (!s.record.isProbed || s.record.isProbeOverdue()) {
			peer.isStopAnswerDue = false
			peer.send(&clusterwire.StopAnswer{
				HasPromise: s.record.Promise == peer.getRaftID(),
				HasVoucher: s.record.Voucher == peer.getRaftID() && s.record.isDurable(),
			})
		}
	}
}

func (s *stopping) needsVoucher(peer *sibling) bool {
	third := s.siblings.getOther(peer)
	return peer.isPresent() && (!third.isAdmitted || third.isStalled()) && !s.record.excludes(peer)
}

// isPending reports whether the node should not stop yet. If two nodes stop, nothing is left to keep working.
func (s *stopping) isPending() bool {
	if !s.recovery.isComplete || s.siblings[0].isStopping || s.siblings[1].isStopping {
		return false
	}
	for _, peer := range s.siblings {
		answer := peer.stopAnswer
		// A sibling that has lost power keeps its link for some seconds.
		if peer.isAdmitted && answer == nil {
			return true
		}
		if peer.isAdmitted && answer.HasPromise && s.siblings.getOther(peer).isPresent() ||
			s.needsVoucher(peer) && !answer.HasVoucher {
			return true
		}
	}
	return false
}
