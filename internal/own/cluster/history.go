package cluster

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// A restore or a bootstrap discards the end of the log, which a rolled-back disk can bring back. So the upper bits of
// a term number the log's history, and each restore begins a new one:
//
//  1. Once all three logs hold an entry of its term, the leader moves to a higher, random history.
//  2. Nothing is acknowledged until all three logs hold an entry of that history.
//  3. Raft overwrites a disk from a lower history. Two restores of one backup have no order, so a disk can also
//     return from a higher one. Neither sibling has then been in that history, and they outvote it.
//
// See journal/bugs/54-rollback-across-restore.md.
const (
	historyShift = 32
	// maxHistoryIncrease makes it unlikely that two restores of one backup draw the same history.
	maxHistoryIncrease = 1 << 20
)

func getHistory(term uint64) uint64 { return term >> historyShift }

// isAheadInHistory reports whether candidate's log ends in a higher history than other's, and other has no term in it.
func isAheadInHistory(candidate, other *clusterwire.RecoveryAnswer) bool {
	history := getHistory(candidate.Last.Term)
	return other.Last.Index > 0 && history > getHistory(other.Last.Term) && history != getHistory(other.Term)
}

// isOutvoted reports whether candidate's log belongs to a history that the other two nodes have discarded. A silent
// node is nil. A confirmed node has not restarted since its quorum confirmed it, so its disk was not rolled back.
func isOutvoted(candidate, first, second *clusterwire.RecoveryAnswer) bool {
	return candidate != nil && first != nil && second != nil && !candidate.Chain.IsConfirmed &&
		isAheadInHistory(candidate, first) && isAheadInHistory(candidate, second) &&
		!continuesBootstrap(candidate, first, second)
}

// continuesBootstrap reports whether first and second have no data, and one of them is from the bootstrap that began
// candidate's log. They then only lag, since a node that voted for its history can have been rolled back. Beside a
// candidate with data, that one must have no history: it has then completed no restore that discarded the data.
func continuesBootstrap(candidate, first, second *clusterwire.RecoveryAnswer) bool {
	isContinued := func(other *clusterwire.RecoveryAnswer) bool {
		return other.FirstTerm != 0 && other.FirstTerm == candidate.FirstTerm &&
			(candidate.HasNoData || getHistory(other.Last.Term) == 0)
	}
	return first.HasNoData && second.HasNoData && (isContinued(first) || isContinued(second))
}

// getOwnPosition returns the term and the last entry of this node.
func (r *recovery) getOwnPosition() *clusterwire.RecoveryAnswer {
	term, _ := r.Log.GetVote()
	return &clusterwire.RecoveryAnswer{
		Term:      term,
		Last:      r.Log.Last(),
		FirstTerm: r.getFirstTerm(),
		HasNoData: !r.hasData(),
	}
}

// getFirstTerm returns the term of the first entry, or 0 if the log is empty or that entry is unreadable.
func (r *recovery) getFirstTerm() uint64 {
	term, _ := r.Log.GetTerm(min(1, r.Log.Last().Index))
	return term
}

func (r *recovery) isSelfOutvoted() bool {
	return isOutvoted(r.getOwnPosition(), r.siblings[0].answer, r.siblings[1].answer)
}

// hasValidAnswer reports whether peer has answered, and is not outvoted.
func (r *recovery) hasValidAnswer(peer *sibling) bool {
	return peer.answer != nil && !isOutvoted(peer.answer, r.getOwnPosition(), r.getThirdAnswer(peer))
}

// getThirdAnswer returns the answer of the sibling that is not peer, or nil. After an override, this node's disk stands
// in for a silent or empty one: with a term of peer's history, it could no longer outvote peer once that node is back.
func (r *recovery) getThirdAnswer(peer *sibling) *clusterwire.RecoveryAnswer {
	third := r.siblings.getOther(peer).answer
	if r.isOverridden && (third == nil || third.Last.Index == 0) {
		return r.getOwnPosition()
	}
	return third
}

// getValidTerm returns candidate's term, or that of its last entry if only its stored term is in a higher history than
// the other two nodes' terms. A silent node is nil. No log has an entry of that history, so nothing is committed in it,
// and it can be from before a restore.
func getValidTerm(candidate, first, second *clusterwire.RecoveryAnswer) uint64 {
	if first != nil && second != nil && !candidate.IsStarted &&
		getHistory(candidate.Term) > getHistory(max(candidate.Last.Term, first.Term, second.Term)) {
		return candidate.Last.Term
	}
	return candidate.Term
}

// isHistoryDisputed reports that only the third node can tell whether this node's or peer's history is the current one.
// That includes a history that only this node's stored term is in, since getValidTerm needs both answers.
func (r *recovery) isHistoryDisputed(peer *sibling) bool {
	own := r.getOwnPosition()
	return isAheadInHistory(own, peer.answer) || isAheadInHistory(peer.answer, own) ||
		getHistory(own.Term) > getHistory(max(own.Last.Term, peer.answer.Term))
}

// mayBeRival reports whether lower has data from a lower history than higher's, while third is empty. Either of the two
// can then be the old disk, unless lower's log is a prefix of higher's, and third would vote for the higher history.
func mayBeRival(higher, lower, third *clusterwire.RecoveryAnswer) bool {
	return third.Last.Index == 0 && !lower.HasNoData && getHistory(lower.Last.Term) < getHistory(higher.Last.Term)
}

// findRival returns a sibling with data that this log would replace with an empty node's vote, or nil.
func (r *recovery) findRival() *sibling {
	if r.isOverridden || r.findSilentSibling() != nil {
		return nil
	}
	for _, peer := range r.siblings {
		if mayBeRival(r.getOwnPosition(), peer.answer, r.siblings.getOther(peer).answer) {
			if isPrefix, _ := r.holdsEntry(peer.answer.Last); !isPrefix { // An unreadable entry proves nothing.
				return peer
			}
		}
	}
	return nil
}

func (r *recovery) isUndisputed() bool {
	return r.consensus.isStarted() || r.findSilentSibling() == nil && !r.isSelfOutvoted() && r.findRival() == nil
}

// findDisputedSibling returns a sibling that may have a rival and has not ruled that out, or nil. With its term, the log
// would continue in its history, in which a later disk from before the restore could win.
func (r *recovery) findDisputedSibling() *sibling {
	if r.isOverridden || r.findSilentSibling() != nil {
		return nil
	}
	for _, peer := range r.siblings {
		own, other := r.getOwnPosition(), r.siblings.getOther(peer).answer
		if !peer.answer.IsUndisputed && (mayBeRival(peer.answer, own, other) || mayBeRival(peer.answer, other, own)) {
			return peer
		}
	}
	return nil
}

// holdGraph keeps the graph to itself. A disk from before a restore can have signed blocks whose sequences were signed
// again, and any neighbor that saw one would convict the organization. Raft does not start until the log is known to
// be of the siblings' history, so that it still tells the disk's history after another restart. The graph can be older
// than the log, so it stays held until a committed chain has its last own block.
func (r *recovery) holdGraph() {
	if r.OwnHead.Sequence > 0 {
		r.unverifiedHead, r.isHistoryUnverified = r.OwnHead, true
		r.Graph.SetLinksHeld(true)
	}
}

func (r *recovery) isGraphHeld() bool { return r.unverifiedHead.Sequence > 0 }

func (r *recovery) releaseGraph() {
	if r.isGraphHeld() {
		r.unverifiedHead, r.isHistoryUnverified, r.isGraphDiscarded = block.ID{}, false, false
		r.Graph.SetLinksHeld(false)
	}
}

// IsGraphHeld reports whether the graph holds its links although the log is of the siblings' history. The Application
// must then compare the graph with its chain, and call ReleaseGraph or DiscardGraph.
func (n *Node) IsGraphHeld() bool { return n.recovery.isGraphHeld() && !n.recovery.isHistoryUnverified }

// IsGraphVerified reports that the node takes part in Raft, and that its graph holds back no link, old or new.
func (n *Node) IsGraphVerified() bool {
	return n.IsParticipating() && !n.recovery.isGraphHeld() && !n.verifier.isPending()
}

// ReleaseGraph lets the graph use its links.
func (n *Node) ReleaseGraph() { n.recovery.releaseGraph() }

// DiscardGraph tells the siblings not to wait for the graph while it holds links, from its start or for linkVerifier.
func (n *Node) DiscardGraph() { n.recovery.isGraphDiscarded = true }

// compareQueriedHead fills in what this node's chain says of the last own block in peer's held graph.
func (r *recovery) compareQueriedHead(peer *sibling, answer *clusterwire.RecoveryAnswer) (err error) {
	answer.HasOwnHead, answer.ContradictsOwnHead, err = r.Application.CompareBlock(peer.query.OwnHead)
	if (answer.ContradictsOwnHead || peer.query.IsGraphDiscarded) && err == nil {
		// That graph stays held. It is on the one bad disk, so the other sibling's suffices.
		r.Graph.RecoverFromOneSibling(r.siblings.getOther(peer).nodeIndex)
	}
	return err
}

// compareHistories follows each answer of peer, and tells the graph what the three disks' histories imply.
func (r *recovery) compareHistories(peer *sibling) {
	own, answer, other := r.Log.Last(), peer.answer, r.siblings.getOther(peer).answer
	isHistoryShared := answer.Last.Index > 0 && isSameHistory(own, answer.Last)
	// A sibling in another history may itself have the old disk.
	r.isHeadContradicted = r.isHeadContradicted || answer.ContradictsOwnHead && (isHistoryShared || !r.hasData())
	// Beside two empty siblings, this disk is the only one with data. An override lets one miss the bootstrap.
	isBesideEmpty := func(empty, lagging *clusterwire.RecoveryAnswer) bool {
		return empty.Last.Index == 0 && (lagging.Last.Index == 0 || lagging.HasNoData && getHistory(lagging.Last.Term) == 0)
	}
	areBothEmpty := other != nil && (isBesideEmpty(answer, other) || isBesideEmpty(other, answer))
	// Siblings whose restore or bootstrap is in progress wait for this node, whose graph may have been faster than its log.
	isRestoring := func(chain clusterwire.ChainState) bool {
		return chain.IsRestored || chain.IsEmpty && !chain.IsConfirmed
	}
	isJoining := r.isHistoryUnverified && other != nil && isRestoring(answer.Chain) && isRestoring(other.Chain) &&
		!r.hasData()
	// Siblings that have both taken a term of this log's history wait for this log, and cannot outvote it any more.
	awaitsOwnLog := func(sibling *clusterwire.RecoveryAnswer) bool {
		return sibling != nil && sibling.Last.Index > 0 && getHistory(sibling.Term) == getHistory(own.Term)
	}
	// An empty sibling outvotes nothing, so beside it the other one must hold no entry that this log would replace.
	isCopyBesideEmpty := func(copying, empty *clusterwire.RecoveryAnswer) bool {
		isPrefix, _ := r.holdsEntry(copying.Last) // An unreadable entry proves nothing.
		return isPrefix && awaitsOwnLog(copying) && empty.Last.Index == 0
	}
	isAwaited := awaitsOwnLog(answer) && awaitsOwnLog(other) ||
		other != nil && (isCopyBesideEmpty(answer, other) || isCopyBesideEmpty(other, answer) ||
			continuesBootstrap(r.getOwnPosition(), answer, other))
	if answer.HasOwnHead || !r.isHeadContradicted && areBothEmpty {
		r.releaseGraph()
	} else if !r.isHeadContradicted && (isHistoryShared || isJoining || isAwaited) {
		r.isHistoryUnverified = false
	}
	r.skipGraphOfOtherHistory()
}

func isSameHistory(first, second raftlog.Position) bool {
	return getHistory(first.Term) == getHistory(second.Term)
}

// skipGraphOfOtherHistory ends the wait for the graph of a sibling from another history, which may hold its links for
// good. It has the one bad disk, so the other one suffices. An empty node learns its history only with the log.
func (r *recovery) skipGraphOfOtherHistory() {
	own := r.Log.Last()
	if r.findSilentSibling() != nil || own.Index == 0 {
		return
	}
	for _, current := range r.siblings {
		stale := r.siblings.getOther(current).answer
		if isSameHistory(own, current.answer.Last) && current.answer.Last.Index > 0 && !isSameHistory(own, stale.Last) &&
			(stale.HasNoData || !continuesBootstrap(stale, r.getOwnPosition(), current.answer)) {
			r.Graph.RecoverFromOneSibling(current.nodeIndex)
		}
	}
}

// hasData reports whether the log has an entry besides the empty ones with which terms begin.
func (r *recovery) hasData() bool {
	if isHeld, _ := r.holdsEntry(r.dataPosition); isHeld && r.dataPosition.Index > 0 {
		return true
	}
	for index := uint64(1); index <= r.Log.Last().Index; index++ {
		if entry, _, err := r.Log.ReadEntry(index); err != nil || len(entry.GetData()) > 0 {
			r.dataPosition = raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
			return true
		}
	}
	return false
}

// History returns the number of the current term's history. It is 0 in a log that has never begun one.
func (n *Node) History() uint64 { return getHistory(n.consensus.term) }

// FindNodeWithoutTerm returns, at the leader, the index of a node that holds no durable entry of the term, or NoNode.
func (n *Node) FindNodeWithoutTerm() int {
	for _, peer := range n.siblings {
		if n.consensus.getProgress(peer).Match < n.consensus.termStartIndex {
			return peer.nodeIndex
		}
	}
	if n.options.Log.Durable().Index < n.consensus.termStartIndex {
		return n.options.Self.NodeIndex
	}
	return NoNode
}

// BeginHistory makes the leader campaign in a new history.
func (n *Node) BeginHistory() error {
	history := n.History() + 1 + n.options.Random.Uint64N(maxHistoryIncrease)
	n.options.Logger.Info("the own chain's log begins a new history", "history", history)
	n.consensus.raiseTerm(n.siblings[0], history<<historyShift)
	if err := n.consensus.processReady(); err != nil {
		return err
	}
	n.election.startCampaign()
	return nil
}
