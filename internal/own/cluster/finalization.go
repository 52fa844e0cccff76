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

// Finalizer runs the finalization.
type Finalizer struct {
	options   *Options
	siblings  siblings
	closeLink func(*sibling, error)
}

// finalizationReports are the latest that were sent and received on one link.
type finalizationReports struct{ sent, received clusterwire.Finalization }

// Finalize begins the finalization of protocol.Current.
func (f *Finalizer) Finalize() error {
	if f.IsFinalizedEverywhere() {
		return nil
	}
	for _, peer := range f.siblings {
		if peer.link != nil && peer.link.Version() < protocol.Current {
			return fmt.Errorf("%w: node %d has protocol version %d, expected %d",
				ErrSiblingNotUpgraded, peer.nodeIndex, peer.link.Version(), protocol.Current)
		}
		if !peer.isAdmitted {
			return fmt.Errorf("%w: node %d is unreachable", ErrSiblingNotUpgraded, peer.nodeIndex)
		}
	}
	f.adoptVersion(protocol.Current)
	return nil
}

// IsFinalizedEverywhere reports whether this node and both linked siblings have stored protocol.Current.
func (f *Finalizer) IsFinalizedEverywhere() bool {
	_, lowest := f.options.Log.GetFinalized()
	for _, peer := range f.siblings {
		lowest = min(lowest, peer.finalization.received.DurableVersion)
	}
	return lowest >= protocol.Current
}

func (f *Finalizer) adoptVersion(version protocol.Version) {
	if requested, _ := f.options.Log.GetFinalized(); version <= requested {
		return
	}
	f.options.Logger.Info("the upgrade is finalized, so this node can no longer be downgraded", "version", version)
	f.options.Log.Finalize(version)
	for _, peer := range f.siblings {
		if peer.link == nil {
			continue
		}
		if err := f.checkLinkVersion(peer.link.Version()); err != nil {
			f.closeLink(peer, err)
		}
	}
	f.reportFinalization()
}

func (f *Finalizer) checkLinkVersion(version protocol.Version) error {
	if requested, _ := f.options.Log.GetFinalized(); version < requested {
		return fmt.Errorf("the sibling has protocol version %d, and the organization has finalized version %d; upgrade it",
			version, requested)
	}
	return nil
}

func (f *Finalizer) handleFinalization(peer *sibling, message *clusterwire.Finalization) {
	peer.finalization.received = *message
	if peer.isAdmitted {
		f.adoptVersion(message.Version)
	}
}

// reportFinalization publishes each change to the siblings and to the other components.
func (f *Finalizer) reportFinalization() {
	requested, durable := f.options.Log.GetFinalized()
	if requested == protocol.Previous {
		return
	}
	report := clusterwire.Finalization{Version: requested, DurableVersion: durable}
	for _, peer := range f.siblings {
		if peer.isAdmitted && peer.finalization.sent != report {
			peer.finalization.sent = report
			peer.send(new(report))
		}
	}
	f.options.Finalized.Raise(durable)
}
