package cluster

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

const (
	// overrideTermIncrease makes it unlikely that a node reuses a term whose entries only an absent sibling holds.
	overrideTermIncrease = 1 << 20
	// maxReleaseTicks bounds the wait for paired siblings to release each other.
	// An operator takes a ready node as the signal that the next may be stopped.
	maxReleaseTicks = 14
	// maxPartnerTicks bounds the wait for a sibling that recovers from its running partner.
	maxPartnerTicks = 20
)

// recovery protects Raft from a disk that was wiped or rolled back. A starting
// node cannot tell, so it takes no part until both siblings, or one that vouches
// for it, have told it what it may have acknowledged. Then it replicates, but
// neither campaigns nor votes for a shorter log than theirs until its own is as long.
type recovery struct {
	*Options
	siblings   siblings
	consensus  *consensus
	record     *recordFile
	verifier   *linkVerifier
	membership *membership
	onStart    func(areSiblingsConfirmed bool)

	isComplete bool
	// isOverridden accepts the answers of fewer than both siblings.
	isOverridden bool
	startTick    uint64
	// startTarget covers what this node may have acknowledged before its start. Unlike getTarget, it never falls.
	startTarget raftlog.Position
	// partnerTicks count while isAwaitingPartner.
	partnerTicks int
	// unverifiedHead is Options.OwnHead while the graph holds its links, and otherwise zero.
	unverifiedHead   block.ID
	isGraphDiscarded bool
}

// resume starts Raft at once if the log still holds what this process has acknowledged.
func (r *recovery) resume(memory *memory) (isResumed bool, err error) {
	isHeld, err := r.holdsEntry(memory.durable)
	if err != nil || !memory.isRecovered || !isHeld {
		return false, err
	}
	r.Log.SetVote(memory.term, memory.vote)
	r.isComplete = true
	r.releaseGraph()
	r.Graph.ResumeRecovery()
	if memory.isPaired {
		r.Graph.RecoverFromOneSibling(getNodeIndex(r.record.Promise))
	}
	return true, r.startConsensus(memory.isConfirmed)
}

func (r *recovery) override() error {
	r.releaseGraph()
	if r.isComplete {
		return nil
	}
	r.Logger.Warn("the operator has overridden the wait for a sibling")
	r.isOverridden = true
	r.record.Voucher = raft.None // The log may never reach that sibling's.
	return r.adoptTerm()
}

func (r *recovery) tick() {
	if r.isAwaitingPartner() {
		r.partnerTicks++
	}
	for _, peer := range r.siblings {
		r.query(peer)
	}
}

// query is repeated, because a sibling can lose the uncommitted end of the log that it reported. A recovered
// node sends it to report a discarded graph, for which a sibling that starts would wait.
func (r *recovery) query(peer *sibling) {
	isDiscarded := r.isGraphDiscarded && (r.isGraphHeld() || r.verifier.isPending())
	if r.isComplete && !r.isGraphHeld() && !isDiscarded {
		return
	}
	// One sibling's disk must know every process, and both must know an empty replacement.
	other := r.siblings.getOther(peer).answer
	peer.send(&clusterwire.RecoveryQuery{
		OwnHead: r.unverifiedHead, IsGraphDiscarded: isDiscarded,
		AcceptsVolatile: other != nil && !other.IsVolatile && r.Log.Last().Index > 0,
	})
}

// mayAnswer waits until the record, which names the process that asks, is durable. If the disk stalls, the node answers
// from memory, so that its siblings need not pair. A crash must then bring back no voucher, which would contradict
// the answer, and no promise, with which the node could recover from the earlier process alone.
func (r *recovery) mayAnswer(query *clusterwire.RecoveryQuery) bool {
	isStalled := max(r.consensus.getStallTicks(), r.record.getPendingTicks()) >= stalledWriteTicks
	return r.record.isDurable() || query.AcceptsVolatile && isStalled && r.record.isDurablyUnpaired()
}

func (r *recovery) answerQueries() error {
	for _, peer := range r.siblings {
		if !peer.isAnswerDue || !r.mayAnswer(&peer.query) {
			continue
		}
		answer, err := r.createAnswer(peer)
		if err != nil {
			return err
		}
		peer.isAnswerDue = false
		peer.send(answer)
	}
	return nil
}

func (r *recovery) createAnswer(peer *sibling) (answer *clusterwire.RecoveryAnswer, err error) {
	answer = &clusterwire.RecoveryAnswer{
		Last:         r.Log.Last(),
		Chain:        r.Application.GetChainState(),
		HasPromise:   r.record.Promise == peer.getRaftID(),
		HasVoucher:   r.record.Voucher == peer.getRaftID(),
		IsExcluded:   r.record.excludes(peer),
		IsVolatile:   !r.record.isDurable(),
		IsUndisputed: true,
		IsStarted:    r.consensus.isStarted(),
	}
	answer.Term, _ = r.Log.GetVote()
	answer.Chain.IsConfirmed = answer.Chain.IsConfirmed && (r.isComplete || r.isCoveredByThird(peer))
	if err := r.compareQueriedHead(peer, answer); err != nil {
		return nil, err
	}
	if r.consensus.isLeader() {
		answer.Match.Index = r.consensus.getProgress(peer).Match
		answer.Match.Term, err = r.Log.GetTerm(answer.Match.Index)
	}
	return answer, err
}

// isCoveredByThird reports that the third node's answer to peer covers what this node's log still lacks, as it does for
// good on a full disk. With a voucher, peer could start without that answer.
func (r *recovery) isCoveredByThird(peer *sibling) bool {
	third := r.siblings.getOther(peer).confirmedLast
	return r.consensus.isStarted() && r.record.Voucher == raft.None && third != nil && !third.IsBefore(r.startTarget)
}

func (r *recovery) handleAnswer(peer *sibling, answer *clusterwire.RecoveryAnswer) error {
	if r.isComplete {
		r.releaseAcceptedGraph(answer)
		return nil
	}
	peer.confirmedLast = nil
	if answer.Chain.IsConfirmed {
		peer.confirmedLast = new(answer.Last)
	}
	// A second disk may have gone back. The target falls only once that sibling has started, and so has withdrawn the
	// confirmation. Otherwise this node could finish without its entries, and sign their sequences again with the third.
	if r.consensus.isStarted() && !peer.hello.IsStarted && peer.answer != nil && answer.Last.IsBefore(peer.answer.Last) {
		return nil
	}
	// Any answer covers what this node had acknowledged. Under load, the latest might never be reached.
	if earlier := peer.answer; earlier != nil && earlier.Last.Term == answer.Last.Term {
		answer.Last.Index = min(answer.Last.Index, earlier.Last.Index)
	}
	peer.answer = answer
	if err := r.adoptTerm(); err != nil {
		return err
	}
	for _, each := range r.siblings {
		if each.answer != nil {
			r.releaseAcceptedGraph(each.answer)
		}
	}
	return nil
}

// discardAnswer follows a change of the cluster, and the replacement of either process. The sibling's
// successor may have lost its record of this process, and admitted an earlier one.
func (r *recovery) discardAnswer(peer *sibling) {
	if !r.consensus.isStarted() {
		peer.answer = nil
	}
}

func (r *recovery) findSilentSibling() *sibling {
	for _, peer := range r.siblings {
		if peer.answer == nil {
			return peer
		}
	}
	return nil
}

// findVoucher returns the sibling whose voucher binds this node, or nil. A voucher
// can come from a rolled-back disk, but then this node's disk is intact. So the
// stored promise must agree, unless the other sibling has answered without a voucher.
// An empty replacement thus always makes itself known to both siblings.
func (r *recovery) findVoucher() *sibling {
	for _, peer := range r.siblings {
		if peer.answer == nil || !peer.answer.HasVoucher {
			continue
		}
		other := r.siblings.getOther(peer).answer
		if r.record.Promise == peer.getRaftID() || other != nil && !other.HasVoucher {
			return peer
		}
	}
	return nil
}

// isAwaitingPartner reports that the siblings have paired, that one has kept running, and that the other recovers from
// it. A start before that ends would count as a joint restart, and so need the peers.
func (r *recovery) isAwaitingPartner() bool {
	if r.consensus.isStarted() || r.isOverridden || r.findSilentSibling() != nil || r.partnerTicks >= maxPartnerTicks {
		return false
	}
	first, second := r.siblings[0].answer, r.siblings[1].answer
	return first.Chain.IsConfirmed != second.Chain.IsConfirmed &&
		(first.Chain.IsConfirmed && first.IsExcluded || second.Chain.IsConfirmed && second.IsExcluded)
}

// areAnswersConfirmed reports that no sibling has restarted together with this node. If partner's voucher would have
// sufficed without the third node's answer, that answer counts only for a restore.
func (r *recovery) areAnswersConfirmed(partner *sibling) bool {
	isPartnerSufficient := partner != nil && r.record.Promise == partner.getRaftID()
	for _, peer := range r.siblings {
		if peer.answer != nil && !peer.answer.Chain.IsConfirmed &&
			(!isPartnerSufficient || peer == partner || peer.answer.Chain.IsRestored) {
			return false
		}
	}
	return true
}

// adoptTerm starts Raft, once the answers suffice, in a term in which this node cannot vote twice.
func (r *recovery) adoptTerm() error {
	partner := r.findVoucher()
	isAnswerMissing := r.findSilentSibling() != nil && partner == nil
	if r.consensus.isStarted() || isAnswerMissing && !r.isOverridden || r.isAwaitingPartner() || r.membership.isEmpty() {
		return nil
	}
	storedTerm, vote := r.Log.GetVote()
	term := storedTerm
	holdsMatches := true
	areSiblingsConfirmed := !isAnswerMissing && r.areAnswersConfirmed(partner)
	for _, peer := range r.siblings {
		if peer.answer == nil {
			continue
		}
		if err := r.Application.HandleRecoveryAnswer(peer.answer.Chain); err != nil {
			return err
		}
		isHeld, err := r.holdsEntry(peer.answer.Match)
		if err != nil {
			return err
		}
		holdsMatches = holdsMatches && isHeld
		term = max(term, peer.answer.Term)
	}
	if isAnswerMissing {
		term += overrideTermIncrease
	} else if !holdsMatches {
		term++ // A leader forgets what its followers hold only when it loses its term.
	}
	if term != storedTerm || vote == raft.None {
		vote = getRaftID(r.Self.NodeIndex)
	}
	r.Log.SetVote(term, vote)
	r.startTarget = r.getTarget()
	r.adoptPairing(partner)
	return r.startConsensus(areSiblingsConfirmed)
}

// adoptPairing replaces the stored promise and voucher, which may be outdated, by what the answers confirm.
func (r *recovery) adoptPairing(partner *sibling) {
	r.record.Promise = raft.None
	if partner != nil {
		r.record.Promise = partner.getRaftID()
		r.Graph.RecoverFromOneSibling(partner.nodeIndex)
	}
	vouched := r.siblings.get(getNodeIndex(r.record.Voucher))
	if vouched == nil || vouched.answer == nil || !vouched.answer.HasPromise {
		r.record.Voucher = raft.None
	}
}

func (r *recovery) startConsensus(areSiblingsConfirmed bool) error {
	if err := r.consensus.start(); err != nil {
		return err
	}
	r.startTick = r.Executor.TickCount()
	r.onStart(areSiblingsConfirmed)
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
		isCounted := peer.answer != nil && (peer.isAdmitted || !r.isOverridden)
		if isCounted && target.IsBefore(peer.answer.Last) {
			target = peer.answer.Last
		}
	}
	return target
}

// isAwaitingRelease reports a sibling whose promise excludes a node that is back: this one, or the third.
func (r *recovery) isAwaitingRelease() bool {
	for _, peer := range r.siblings {
		if !peer.isAdmitted || peer.answer == nil {
			continue
		}
		if peer.answer.IsExcluded || peer.answer.HasPromise && r.siblings.getOther(peer).isPresent() {
			return r.Executor.TickCount() < r.startTick+maxReleaseTicks
		}
	}
	return false
}

func (r *recovery) advance() {
	if r.isComplete || r.Log.Durable().IsBefore(r.getTarget()) || !r.record.isDurable() || r.isAwaitingRelease() {
		return
	}
	r.isComplete = true
	r.Logger.Info("the own chain's log is recovered", "term", r.consensus.term, "last_index", r.Log.Last().Index)
}

func (r *recovery) describeWait() string {
	switch {
	case r.isAwaitingPartner():
		return "a sibling to recover from its partner, for a few seconds at most"
	case !r.consensus.isStarted() && r.findSilentSibling() != nil:
		return fmt.Sprintf(silentSiblingFormat, r.findSilentSibling().nodeIndex)
	case r.isAwaitingRelease():
		return "its siblings to end the pairing that they began in its absence"
	default:
		const format = "entry %d of the own chain's log; this node has entry %d"
		return fmt.Sprintf(format, r.getTarget().Index, r.Log.Durable().Index)
	}
}
