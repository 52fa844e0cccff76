package cluster

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// thirdAnswerTicks is how long a node that has not started Raft waits for the third node, which may be of a later
// cluster, before it shows a graph that one sibling has accepted.
const thirdAnswerTicks = 20

// holdGraph keeps the graph to itself until a committed chain of the node's cluster has its last own block. A graph
// from before a restore can have signed blocks whose sequences were signed again, and any neighbor that saw one would
// convict the organization.
func (r *recovery) holdGraph() {
	if r.OwnHead.Sequence > 0 {
		r.unverifiedHead = r.OwnHead
		r.Graph.SetLinksHeld(true)
	}
}

func (r *recovery) isGraphHeld() bool { return r.unverifiedHead.Sequence > 0 }

func (r *recovery) releaseGraph() {
	if r.isGraphHeld() {
		r.unverifiedHead, r.isGraphDiscarded = block.ID{}, false
		r.Graph.SetLinksHeld(false)
	}
}

// releaseAcceptedGraph follows each answer.
func (r *recovery) releaseAcceptedGraph(answer *clusterwire.RecoveryAnswer) {
	if answer.HasOwnHead &&
		(r.consensus.isStarted() || r.Executor.TickCount() >= thirdAnswerTicks && !r.membership.hasLaterSibling()) {
		r.releaseGraph()
	}
}

// IsGraphHeld reports whether the graph holds its links although the node takes part in Raft. The Application must then
// compare the graph with its chain, and call ReleaseGraph or DiscardGraph.
func (n *Node) IsGraphHeld() bool { return n.recovery.isGraphHeld() && n.consensus.isStarted() }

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
