package replica

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/maintenance"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

func (r *Replica) createMaintainer() {
	loop := r.options.Loop
	r.maintainer = maintenance.New(&maintenance.Options{
		Loop:          loop,
		Store:         r.options.Store,
		Registry:      r.registry,
		Logger:        r.options.Logger,
		Space:         r.options.Space,
		Verifier:      r.options.Verifier,
		Random:        r.options.Random,
		Archive:       r.options.Archive,
		WindowBytes:   r.options.WindowBytes,
		Finalized:     r.options.Finalized,
		IsCatchingUp:  r.IsCatchingUp,
		ListNeighbors: r.listMaintenanceNeighbors,
		GetMeshRate:   r.table.Traffic.GetMeshRate,
		IsOverloaded:  r.IsOverloaded,
		IsLowOnSpace:  r.ingester.isLowOnSpace,
		// Pending ranges may point into what was restored.
		OnRestored: func() { r.post(func() { r.ingester.drainGate(loop.Now()) }) },
		OnFailure:  r.fail,
	})
	r.hashes = &hashFetcher{loop: loop, store: r.options.Store, links: r.links, drainGate: r.maintainer.OnRestored}
	r.options.Store.OnMissingHash(r.hashes.postFetch)
}

// StartArchiver lets the node write and follow Options.Archive, whose checkpoints log commits.
func (r *Replica) StartArchiver(log maintenance.CheckpointLog) {
	r.options.Loop.Post(func() { r.maintainer.StartArchiver(log) })
}

func (r *Replica) listMaintenanceNeighbors() (siblings, peers []maintenance.Neighbor) {
	for _, open := range r.links.open {
		if open.neighbor.IsSibling() {
			siblings = append(siblings, maintenanceNeighbor{open, r.table, r.registry})
		} else {
			peers = append(peers, maintenanceNeighbor{open, r.table, r.registry})
		}
	}
	return siblings, peers
}

// maintenanceNeighbor implements maintenance.Neighbor.
type maintenanceNeighbor struct {
	*connection
	table    *routing.Table
	registry *membership.Registry
}

func (n maintenanceNeighbor) Peer() network.Peer { return n.link.Peer() }
func (n maintenanceNeighbor) IsSibling() bool    { return n.neighbor.IsSibling() }
func (n maintenanceNeighbor) IsClosed() bool     { return n.isClosed }

func (n maintenanceNeighbor) QueuedBytes() int {
	queued, _ := n.link.QueuedBytes()
	return queued
}

func (n maintenanceNeighbor) SendNow(message wire.Message) {
	n.Send(message)
	n.flush()
}

func (n maintenanceNeighbor) IsKnownToLack(id block.ID) bool {
	creator, isKnown := n.table.FindCreator(id.Creator)
	return isKnown && n.hasReceivedState &&
		(n.registry.State().IsBarred(id.Creator) || n.neighbor.Advertised(creator) < id.Sequence)
}
