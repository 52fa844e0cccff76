package sequencer

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// overrideTermIncrease makes it unlikely that a node that recovers without a
// sibling reuses a term whose entries only that sibling holds.
const overrideTermIncrease = 1 << 20

// recovery protects Raft from a disk that was wiped or rolled back. A starting
// node cannot tell, so it takes no part until both siblings have told it what
// it may have promised. Then it replicates, but neither campaigns nor votes for
// a shorter log than theirs until its own is as long.
type recovery struct {
	isComplete bool
	// isOverridden accepts the answers of fewer than both siblings.
	isOverridden bool
}

type recoveryAnswer struct {
	term uint64
	last raftlog.Position
	// match is the entry that the sibling, if it is the leader, believes this node to hold.
	match raftlog.Position
	// isConfirmed reports that the sibling has recovered and knows the end of the own chain.
	isConfirmed bool
}

// OverrideSiblings ends the wait for an unreachable sibling's answer. If this
// node's disk was wiped or rolled back, acknowledged appends that only the
// missing sibling still holds are lost, and their sequences can be signed again.
func (s *Sequencer) OverrideSiblings() {
	s.post(event{run: func() {
		if s.recovery.isComplete {
			return
		}
		s.logger.Warn("the operator has overridden the wait for a sibling")
		s.recovery.isOverridden = true
		s.adoptTerm()
	}})
}

func (s *Sequencer) tickRecovery() {
	for _, peer := range s.siblings {
		s.queryRecovery(peer)
	}
}

// queryRecovery is repeated, because a sibling can lose the uncommitted end of the log that it reported.
func (s *Sequencer) queryRecovery(peer *sibling) {
	if !s.recovery.isComplete {
		peer.sendFields(messageRecoveryQuery, nil)
	}
}

func (s *Sequencer) handleRecoveryQuery(peer *sibling) {
	term, _ := s.log.GetVote()
	var match raftlog.Position
	if s.isLeader() {
		match.Index = s.getProgress(peer).Match
		match.Term = must(s.log.GetTerm(match.Index))
	}
	last, isConfirmed := s.log.Last(), s.recovery.isComplete && s.confirmation.isConfirmed
	peer.sendFields(messageRecoveryAnswer, nil, term, last.Term, last.Index, match.Term, match.Index,
		encodeBool(isConfirmed), encodeBool(s.confirmation.isRestored && !s.confirmation.isConfirmed))
}

func (s *Sequencer) handleRecoveryAnswer(peer *sibling, body *binenc.Reader) {
	var answer recoveryAnswer
	var isConfirmed, isRestored uint64
	if readFields(
		body,
		&answer.term,
		&answer.last.Term,
		&answer.last.Index,
		&answer.match.Term,
		&answer.match.Index,
		&isConfirmed,
		&isRestored,
	) {
		answer.isConfirmed = isConfirmed != 0
		// An empty node can copy a restored sibling's log and then lead.
		s.confirmation.isRestored = s.confirmation.isRestored || isRestored != 0
		peer.answer = &answer
		s.adoptTerm()
	}
}

func (s *Sequencer) findSilentSibling() *sibling {
	if i := slices.IndexFunc(s.siblings[:], func(peer *sibling) bool { return peer.answer == nil }); i >= 0 {
		return s.siblings[i]
	}
	return nil
}

// adoptTerm starts Raft in a term in which this node cannot vote twice.
func (s *Sequencer) adoptTerm() {
	isAnswerMissing := s.findSilentSibling() != nil
	if s.consensus.node != nil || isAnswerMissing && !s.recovery.isOverridden {
		return
	}
	storedTerm, vote := s.log.GetVote()
	term, lacksMatch, isConfirmed := storedTerm, false, !isAnswerMissing
	for _, peer := range s.siblings {
		if answer := peer.answer; answer != nil {
			term, isConfirmed = max(term, answer.term), isConfirmed && answer.isConfirmed
			lacksMatch = lacksMatch || answer.match.Index > s.log.Last().Index ||
				must(s.log.GetTerm(answer.match.Index)) != answer.match.Term
		}
	}
	if isAnswerMissing {
		term += overrideTermIncrease
	} else if lacksMatch {
		term++ // A leader forgets what its followers hold only when it loses its term.
	}
	if term > storedTerm || vote == raft.None {
		vote = getRaftID(s.options.Self.NodeIndex)
	}
	s.log.SetVote(term, vote)
	s.startConsensus()
	s.election.ticksUntilCampaign = 1 + s.random.IntN(3)
	s.startConfirmation(isConfirmed)
}

func (s *Sequencer) getRecoveryTarget() (target raftlog.Position) {
	for _, peer := range s.siblings {
		isCounted := peer.answer != nil && (peer.link != nil || !s.recovery.isOverridden)
		if isCounted && target.IsBefore(peer.answer.last) {
			target = peer.answer.last
		}
	}
	return target
}

func (s *Sequencer) advanceRecovery() {
	if !s.recovery.isComplete && !s.log.Durable().IsBefore(s.getRecoveryTarget()) {
		s.recovery.isComplete = true
		s.logger.Info("the own chain's log is recovered", "term", s.consensus.term, "last_index", s.log.Last().Index)
	}
}

func (s *Sequencer) describeRecoveryWait() string {
	if s.consensus.node == nil {
		return fmt.Sprintf(
			"an answer from node %d, because this node cannot tell whether its disk was rolled back",
			s.findSilentSibling().nodeIndex,
		)
	}
	return fmt.Sprintf(
		"entry %d of the own chain's log; this node has entry %d",
		s.getRecoveryTarget().Index,
		s.log.Durable().Index,
	)
}
