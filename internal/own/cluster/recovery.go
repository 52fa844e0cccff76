package cluster

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// overrideTermIncrease makes it unlikely that a node that recovers without a
// sibling reuses a term whose entries only that sibling holds.
const overrideTermIncrease = 1 << 20

// recovery protects Raft from a disk that was wiped or rolled back. A starting
// node cannot tell, so it takes no part until both siblings have told it what
// it may have acknowledged. Then it replicates, but neither campaigns nor votes for
// a shorter log than theirs until its own is as long.
type recovery struct {
	*Options
	siblings  siblings
	consensus *consensus
	onStart   func()

	isComplete bool
	// isOverridden accepts the answers of fewer than both siblings.
	isOverridden bool
}

func (r *recovery) override() error {
	if r.isComplete {
		return nil
	}
	r.Logger.Warn("the operator has overridden the wait for a sibling")
	r.isOverridden = true
	return r.adoptTerm()
}

func (r *recovery) tick() {
	for _, peer := range r.siblings {
		r.query(peer)
	}
}

// query is repeated, because a sibling can lose the uncommitted end of the log that it reported.
func (r *recovery) query(peer *sibling) {
	if !r.isComplete {
		peer.send(&clusterwire.RecoveryQuery{})
	}
}

func (r *recovery) handleQuery(peer *sibling) (err error) {
	answer := &clusterwire.RecoveryAnswer{Last: r.Log.Last(), Chain: r.Application.GetChainState()}
	answer.Term, _ = r.Log.GetVote()
	answer.Chain.IsConfirmed = answer.Chain.IsConfirmed && r.isComplete
	if r.consensus.isLeader() {
		answer.Match.Index = r.consensus.getProgress(peer).Match
		answer.Match.Term, err = r.Log.GetTerm(answer.Match.Index)
		if err != nil {
			return err
		}
	}
	peer.send(answer)
	return nil
}

func (r *recovery) handleAnswer(peer *sibling, answer *clusterwire.RecoveryAnswer) error {
	r.Application.HandleRecoveryAnswer(answer.Chain)
	peer.answer = answer
	return r.adoptTerm()
}

func (r *recovery) findSilentSibling() *sibling {
	for _, peer := range r.siblings {
		if peer.answer == nil {
			return peer
		}
	}
	return nil
}

// adoptTerm starts Raft in a term in which this node cannot vote twice.
func (r *recovery) adoptTerm() error {
	isAnswerMissing := r.findSilentSibling() != nil
	if r.consensus.isStarted() || isAnswerMissing && !r.isOverridden {
		return nil
	}
	storedTerm, vote := r.Log.GetVote()
	term := storedTerm
	holdsMatches := true
	areSiblingsConfirmed := !isAnswerMissing
	for _, peer := range r.siblings {
		if peer.answer == nil {
			continue
		}
		isHeld, err := r.holdsEntry(peer.answer.Match)
		if err != nil {
			return err
		}
		holdsMatches = holdsMatches && isHeld
		term = max(term, peer.answer.Term)
		areSiblingsConfirmed = areSiblingsConfirmed && peer.answer.Chain.IsConfirmed
	}
	if isAnswerMissing {
		term += overrideTermIncrease
	} else if !holdsMatches {
		term++ // A leader forgets what its followers hold only when it loses its term.
	}
	if term > storedTerm || vote == raft.None {
		vote = getRaftID(r.Self.NodeIndex)
	}
	r.Log.SetVote(term, vote)
	if err := r.consensus.start(); err != nil {
		return err
	}
	r.onStart()
	r.Application.HandleStart(areSiblingsConfirmed)
	return nil
}

func (r *recovery) holdsEntry(position raftlog.Position) (bool, error) {
	if position.Index > r.Log.Last().Index {
		return false, nil
	}
	term, err := r.Log.GetTerm(position.Index)
	return term == position.Term, err
}

// getTarget returns the position that the log must reach.
func (r *recovery) getTarget() (target raftlog.Position) {
	for _, peer := range r.siblings {
		isCounted := peer.answer != nil && (peer.link != nil || !r.isOverridden)
		if isCounted && target.IsBefore(peer.answer.Last) {
			target = peer.answer.Last
		}
	}
	return target
}

func (r *recovery) advance() {
	if !r.isComplete && !r.Log.Durable().IsBefore(r.getTarget()) {
		r.isComplete = true
		r.Logger.Info("the own chain's log is recovered", "term", r.consensus.term, "last_index", r.Log.Last().Index)
	}
}

func (r *recovery) describeWait() string {
	if !r.consensus.isStarted() {
		const format = "an answer from node %d, because this node cannot tell whether its disk was rolled back"
		return fmt.Sprintf(format, r.findSilentSibling().nodeIndex)
	}
	const format = "entry %d of the own chain's log; this node has entry %d"
	return fmt.Sprintf(format, r.getTarget().Index, r.Log.Durable().Index)
}
