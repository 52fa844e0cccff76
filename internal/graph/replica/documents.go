package replica

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// NewDocumentHandler returns the handler of the links that carry only roster updates and proofs.
func (r *Replica) NewDocumentHandler() network.Handler { return r.registry.NewDocumentLinks() }

// NewUnverifiedDocumentHandler returns the handler of such links whose peer is not authenticated.
func (r *Replica) NewUnverifiedDocumentHandler() network.Handler {
	return r.registry.NewUnverifiedDocumentLinks()
}

// DescribeBar returns why member is barred, or "" if it is not.
func (r *Replica) DescribeBar(member block.MemberID) string {
	return r.registry.State().DescribeBar(member)
}

// CountUnreadable returns how many ranges and documents the replica has dropped for their unknown version.
func (r *Replica) CountUnreadable() uint64 { return r.registry.CountUnreadable() }

// CountLostAmendments returns how often an amendment has lost its effect since the replica was opened.
func (r *Replica) CountLostAmendments() uint64 { return r.registry.CountLostAmendments() }

// AddUpdate takes an update, such as the own member's vote, as if a neighbor had sent it.
func (r *Replica) AddUpdate(update []byte) {
	r.post(func() {
		if err := r.registry.Add(&wire.Document{Kind: wire.RosterUpdate, Encoding: update}); err != nil {
			r.options.Logger.Error("cannot add a roster update", "error", err)
		}
	})
}
