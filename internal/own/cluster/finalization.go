package cluster

import (
	"errors"
	"fmt"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// Finalization raises the version below which no node of the organization may run. It begins at a node whose links to
// both siblings have the version, or with a new cluster ID, and spreads to every node that is admitted afterwards.
//
// It is no entry of the log, since a program of the previous version would void that entry instead of refusing it. A
// node that has adopted a version closes each sibling's link below it, reports the version ahead of every later message,
// and stores it ahead of every later entry. So no entry of that version reaches an earlier program, by link or by disk.

// ErrSiblingNotUpgraded reports a sibling that is absent, or runs an earlier version than the one to finalize.
var ErrSiblingNotUpgraded = errors.New("all three nodes must run this release and be linked")

// finalizationReports are the latest that were sent and received on one link.
type finalizationReports struct{ sent, received clusterwire.Finalization }

// Finalize begins the finalization of protocol.Current.
func (n *Node) Finalize() error {
	if n.IsFinalizedEverywhere() {
		return nil
	}
	for _, peer := range n.siblings {
		if peer.link != nil && peer.link.Version() < protocol.Current {
			return fmt.Errorf("%w: node %d has protocol version %d, expected %d",
				ErrSiblingNotUpgraded, peer.nodeIndex, peer.link.Version(), protocol.Current)
		}
		if !peer.isAdmitted {
			return fmt.Errorf("%w: node %d is unreachable", ErrSiblingNotUpgraded, peer.nodeIndex)
		}
	}
	n.adoptVersion(protocol.Current)
	return nil
}

// IsFinalizedEverywhere reports whether this node and both linked siblings have stored protocol.Current.
func (n *Node) IsFinalizedEverywhere() bool {
	_, lowest := n.options.Log.GetFinalized()
	for _, peer := range n.siblings {
		lowest = min(lowest, peer.finalization.received.DurableVersion)
	}
	return lowest >= protocol.Current
}

func (n *Node) adoptVersion(version protocol.Version) {
	if requested, _ := n.options.Log.GetFinalized(); version <= requested {
		return
	}
	n.options.Logger.Info("the upgrade is finalized, so this node can no longer be downgraded", "version", version)
	n.options.Log.Finalize(version)
	for _, peer := range n.siblings {
		if peer.link == nil {
			continue
		}
		if err := n.checkLinkVersion(peer.link.Version()); err != nil {
			n.closeLink(peer, err)
		}
	}
	n.reportFinalization()
}

func (n *Node) checkLinkVersion(version protocol.Version) error {
	if requested, _ := n.options.Log.GetFinalized(); version < requested {
		return fmt.Errorf("the sibling has protocol version %d, and the organization has finalized version %d; upgrade it",
			version, requested)
	}
	return nil
}

func (n *Node) handleFinalization(peer *sibling, message *clusterwire.Finalization) {
	peer.finalization.received = *message
	if peer.isAdmitted {
		n.adoptVersion(message.Version)
	}
}

// reportFinalization publishes each change to the siblings and to the other components.
func (n *Node) reportFinalization() {
	requested, durable := n.options.Log.GetFinalized()
	if requested == protocol.Previous {
		return
	}
	report := clusterwire.Finalization{Version: requested, DurableVersion: durable}
	for _, peer := range n.siblings {
		if peer.isAdmitted && peer.finalization.sent != report {
			peer.finalization.sent = report
			peer.send(new(report))
		}
	}
	n.options.Finalized.Raise(durable)
}
