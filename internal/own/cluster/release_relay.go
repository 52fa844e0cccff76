package cluster

import (
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// Partners without a link release each other through the third node, since neither has a quorum until then. A relayed
// release has the two properties that make a direct one safe:
//
//   - It follows every earlier promise. A query counts only at a node that has no link to its sender, and a node reads
//     nothing from a closed link. The sender then makes no promise until the answer with its serial arrives.
//   - Both processes know each other as the latest, since it names their incarnations.
//
// See journal/bugs/422-cut-between-partners.md.

// sendRelease sends a ReleaseQuery or, with isAnswer, a ReleaseAnswer to peer.
func (p *pairing) sendRelease(peer *sibling, serial uint64, isAnswer bool) {
	switch {
	case !peer.isAdmitted:
		p.siblings.getOther(peer).send(&clusterwire.RelayedRelease{
			Sender: p.record.Incarnations[p.Self.NodeIndex], Receiver: p.record.Incarnations[peer.nodeIndex],
			Serial: serial, IsAnswer: isAnswer,
		})
	case isAnswer:
		peer.send(&clusterwire.ReleaseAnswer{Serial: serial})
	default:
		peer.send(&clusterwire.ReleaseQuery{Serial: serial})
	}
}

// handleRelayedRelease forwards a release from peer to the other sibling, or takes one that peer has forwarded.
func (n *Node) handleRelayedRelease(peer *sibling, release *clusterwire.RelayedRelease) {
	other := n.siblings.getOther(peer)
	switch {
	case !release.IsForwarded:
		release.IsForwarded = true
		other.send(release)
	case release.Sender != n.record.Incarnations[other.nodeIndex] || release.Receiver != n.fence.incarnation:
	case release.IsAnswer && n.IsParticipating():
		n.pairing.handleReleaseAnswer(other, &clusterwire.ReleaseAnswer{Serial: release.Serial})
	case !release.IsAnswer && other.link == nil:
		n.pairing.handleReleaseQuery(other, &clusterwire.ReleaseQuery{Serial: release.Serial})
	}
}
