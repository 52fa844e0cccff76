package cluster

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// pairingTicks is how long two nodes must both have lost the third before they
// pair. A link takes a few more seconds to notice silence. Pairing has a price,
// since the third cannot stand in for a partner that dies before the release.
const pairingTicks = 14

// stalledWriteTicks is how long writes must stall before their node announces that, and answers a recovery from memory.
const stalledWriteTicks = 100

// Graph is the node's copy of the shared graph, which recovers from the same siblings as the log.
type Graph interface {
	// RecoverFromOneSibling reports a sibling that vouches for the node, or the only one with a current disk.
	RecoverFromOneSibling(nodeIndex int)
	// SetLinksHeld keeps the graph from using any link, or ends that.
	SetLinksHeld(isHeld bool)
	// SetLinkVerifier and ConfirmLinks let the graph hold a new link until a sibling has answered a HistoryQuery.
	SetLinkVerifier(verify func(round uint64, ownHead block.ID))
	ConfirmLinks(round uint64)
	// ResumeRecovery reports that the node has reopened its storage without a restart.
	ResumeRecovery()
	// SetExcludedSiblings has a bit for the node index of each sibling with which the node is no quorum. It precedes a
	// promise, and is safe for concurrent use. processIDs has the Link.ProcessID of each admitted sibling.
	SetExcludedSiblings(mask uint32, processIDs [network.NodeCount]uint64)
	// StartPartnerBarrier returns whether the graph holds, by then, what the sibling's holds after the call.
	StartPartnerBarrier(nodeIndex int) (isPassed func() bool)
}

// pairing lets a node restart while a sibling is dead. A starting node needs
// both siblings' answers only because it may have committed with either. So two
// nodes that have lost the third exclude that in advance:
//
//  1. Each records a promise to work only with the other, and sends it with its log position.
//  2. The other records a voucher once its own log has reached that position, and its graph the sender's frontier.
//  3. An answer with a voucher is enough for recovery; see recovery.findVoucher.
//  4. When the third is back, each drops its voucher durably and then releases the other, if need be through the third.
//
// See journal/fencing-and-pairing.md.
type pairing struct {
	*Options
	siblings  siblings
	consensus *consensus
	recovery  *recovery
	record    *recordFile
	stopping  *stopping

	// isReleasing is set from the request of a release to its answer, which repeats releaseSerial.
	isReleasing   bool
	releaseSerial uint64
	// isReleased is set from that answer until this node has released its partner too.
	isReleased bool
}

// isPresent reports whether the sibling takes part in Raft on an admitted link, with a working disk.
func (peer *sibling) isPresent() bool {
	return peer.isAdmitted && peer.hello.IsStarted && !peer.hello.IsStalled
}

// isStalled reports whether the sibling would be present but for its disk, and can answer a recovery from memory.
func (peer *sibling) isStalled() bool {
	return peer.isAdmitted && peer.hello.IsStarted && peer.hello.IsStalled
}

// canServeRecovery reports whether the sibling can give a starting node both an answer and its frontier. In a new
// process absentTicks starts at 0, so a stalled sibling also needs a probe that has passed.
func (peer *sibling) canServeRecovery() bool {
	return peer.isPresent() || peer.isStalled() && peer.hasReportedGraph && peer.absentTicks < pairingTicks
}

// getOther returns the sibling that is not peer.
func (all siblings) getOther(peer *sibling) *sibling {
	if peer == all[0] {
		return all[1]
	}
	return all[0]
}

// excludes reports whether the promise forbids Raft messages to and from peer.
func (r *record) excludes(peer *sibling) bool {
	return r.Promise != raft.None && r.Promise != peer.getRaftID()
}

// getPartner returns the sibling that has this node's promise, or nil.
func (p *pairing) getPartner() *sibling { return p.siblings.get(getNodeIndex(p.record.Promise)) }

// isComplete reports that both promises and both vouchers are durable.
func (p *pairing) isComplete() bool {
	partner := p.getPartner()
	return partner != nil && partner.hasVoucher && !p.isReleasing &&
		p.record.Voucher == partner.getRaftID() && p.record.isDurable()
}

func (p *pairing) mayPairWith(peer *sibling) bool {
	hasWorkingDisk := p.record.isDurable() && p.consensus.getStallTicks() < maxWriteTicks
	return p.recovery.isComplete && p.record.Promise == raft.None && hasWorkingDisk &&
		peer.isPresent() && !peer.isStopping && p.siblings.getOther(peer).absentTicks >= pairingTicks
}

// tick repeats the current step, since a link may have lost it.
func (p *pairing) tick() {
	for _, peer := range p.siblings {
		peer.absentTicks++
		if peer.isPresent() || p.probeStalledSibling(peer) {
			peer.absentTicks = 0
		}
		// An idle node's disk can hang unnoticed, and its offer would bind the partner to it.
		if peer.absentTicks == pairingTicks/2 {
			p.record.isRewriteDue = true
		}
	}
	for _, peer := range p.siblings {
		switch {
		case p.mayPairWith(peer):
			peer.send(&clusterwire.PairingOffer{})
		case peer != p.getPartner():
		case p.isReleasing:
			p.sendRelease(peer, p.releaseSerial, false)
		case p.recovery.isComplete && p.record.isDurable():
			peer.send(&clusterwire.Promise{Position: p.getPosition(), HasVoucher: p.record.Voucher == peer.getRaftID()})
		}
	}
}

// probeStalledSibling reports whether a sibling whose disk stalls has just given its frontier, which is all that a
// recovery needs of it besides an answer from memory. A pairing would keep erasures from it, and would
// exclude it beyond its stall if a partner died.
func (p *pairing) probeStalledSibling(peer *sibling) (isPassed bool) {
	if !peer.isStalled() || peer.pendingPromise != nil {
		return false
	}
	isPassed = peer.isGraphProbed != nil && peer.isGraphProbed()
	peer.hasReportedGraph = peer.hasReportedGraph || isPassed
	if isPassed || peer.isGraphProbed == nil {
		peer.isGraphProbed = p.Graph.StartPartnerBarrier(peer.nodeIndex)
	}
	return isPassed
}

// getPosition returns a position that covers this node's log, and its votes too.
func (p *pairing) getPosition() raftlog.Position {
	last := p.Log.Last()
	if last.Term < p.consensus.term {
		return raftlog.Position{Term: p.consensus.term}
	}
	return last
}

func (p *pairing) handleOffer(peer *sibling) {
	if p.mayPairWith(peer) {
		p.record.Promise = peer.getRaftID()
		p.Logger.Warn("the node works with one sibling only, until the other is back",
			"partner_node", peer.nodeIndex, "absent_node", p.siblings.getOther(peer).nodeIndex)
	}
}

func (p *pairing) handlePromise(peer *sibling, promise *clusterwire.Promise) {
	p.handleOffer(peer)
	peer.hasVoucher = promise.HasVoucher
	// Under load, a later position might never be reached.
	if peer.pendingPromise == nil && p.record.Voucher != peer.getRaftID() {
		peer.pendingPromise, peer.holdsPromisedGraph = promise, p.Graph.StartPartnerBarrier(peer.nodeIndex)
		peer.isGraphProbed = nil // The new barrier has ended it.
	}
}

// handleReleaseQuery grants a release to either sibling, whatever this node has promised, and also while it waits for
// an operator.
func (p *pairing) handleReleaseQuery(peer *sibling, query *clusterwire.ReleaseQuery) {
	if !p.consensus.isStarted() && p.recovery.findSilentSibling() != nil {
		return
	}
	peer.pendingRelease = query
	peer.hasVoucher = false
	p.unpair(peer)
}

func (p *pairing) handleReleaseAnswer(peer *sibling, answer *clusterwire.ReleaseAnswer) {
	if peer == p.getPartner() && p.isReleasing && answer.Serial == p.releaseSerial {
		p.isReleased = true
	}
}

func (p *pairing) requestRelease() {
	if !p.isReleasing {
		p.isReleasing = true
		p.releaseSerial++
		p.sendRelease(p.getPartner(), p.releaseSerial, false)
	}
}

func (p *pairing) dropPromise() {
	p.getPartner().hasVoucher = false
	excluded := p.siblings.getOther(p.getPartner())
	p.record.Promise = raft.None
	p.isReleasing, p.isReleased = false, false
	// The excluded sibling has missed what Raft believes to have sent.
	p.consensus.raft.ReportUnreachable(excluded.getRaftID())
}

// isForPlannedStop reports that a promise to peer, or from it, would bind only a node that stops or has stopped. It
// outlasts the third node's stall, since a graph that can be reported now may be blocked at the restart.
func (p *pairing) isForPlannedStop(peer *sibling) bool {
	return p.stopping.isActive && p.record.Voucher != peer.getRaftID() ||
		peer != p.getPartner() && (peer.isStopping || !peer.isPresent())
}

func (p *pairing) advance() {
	for _, peer := range p.siblings {
		third := p.siblings.getOther(peer)
		if third.isPresent() || third.canServeRecovery() && !p.isForPlannedStop(peer) {
			p.unpair(peer)
		} else if p.mayVouchFor(peer) {
			p.record.Voucher = peer.getRaftID()
			peer.pendingPromise = nil
		}
	}
}

func (p *pairing) answerReleaseQueries() {
	for _, peer := range p.siblings {
		// The partner has no quorum if this node dies before it answers, so an unrelated write must not delay that.
		if peer.pendingRelease != nil && (p.record.isDurable() || p.record.isDurablyWithoutVoucher()) {
			p.sendRelease(peer, peer.pendingRelease.Serial, true)
			peer.pendingRelease = nil
		}
	}
	// Otherwise the third node could become ready, the signal to stop the next, while the partner depends on this one.
	if p.isReleased && p.getPartner().pendingRelease == nil {
		p.Logger.Info("the node works with both siblings again")
		p.dropPromise()
	}
}

func (p *pairing) mayVouchFor(peer *sibling) bool {
	return peer.pendingPromise != nil && peer.pendingRelease == nil && p.recovery.isComplete &&
		!p.Log.Durable().IsBefore(peer.pendingPromise.Position) && peer.holdsPromisedGraph()
}

func (p *pairing) unpair(peer *sibling) {
	peer.pendingPromise = nil
	if p.record.Voucher == peer.getRaftID() {
		p.record.Voucher = raft.None
	}
	// Until Raft has started, the promise is only what the disk says.
	if peer == p.getPartner() && p.consensus.isStarted() {
		p.requestRelease()
	}
}

// isBlocked reports whether only the promise to an absent partner keeps the node from a quorum.
func (p *pairing) isBlocked() bool {
	partner := p.getPartner()
	return partner != nil && !partner.isPresent() && p.siblings.getOther(partner).isPresent()
}

// override leaves a stored promise alone until Raft has started, since recovery.adoptPairing replaces it.
func (p *pairing) override() {
	if p.consensus.isStarted() && p.isBlocked() {
		p.Logger.Warn("the operator has overridden the wait for a sibling's release")
		p.dropPromise()
	}
}

func (p *pairing) describeWait() string {
	const format = "a release from node %d, because this node has promised to work only with it while node %d was absent"
	partner := p.getPartner()
	return fmt.Sprintf(format, partner.nodeIndex, p.siblings.getOther(partner).nodeIndex)
}
