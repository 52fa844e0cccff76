package replica

import (
	"slices"
	"sync/atomic"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/routing"
)

// PeerReport is what the node at the other end of a link to a peer says that it holds of the own chain.
type PeerReport struct {
	Member   block.MemberID
	Sequence uint64
	// IsRecovered is false while that node may hold less than it once did, or its amendments are not in effect here.
	IsRecovered bool
}

// ownChainReports tracks what the organization's peers hold of its own chain.
type ownChainReports struct {
	self  block.MemberID
	table *routing.Table
	peers atomic.Pointer[[]block.MemberID]
	// replicatedSequence is the last own block that any peer has reported.
	replicatedSequence atomic.Uint64
}

// SetPeers sets the peer organizations that the node links to.
func (r *Replica) SetPeers(peers []block.MemberID) {
	sorted := slices.SortedFunc(slices.Values(peers), func(a, b block.MemberID) int { return slices.Compare(a[:], b[:]) })
	r.ownChain.peers.Store(&sorted)
}

// ListPeers returns the argument of SetPeers in ascending order. The caller must not modify it.
func (r *Replica) ListPeers() []block.MemberID {
	if peers := r.ownChain.peers.Load(); peers != nil {
		return *peers
	}
	return nil
}

// countExpectedPeers returns how many organizations link to this one in a healthy network.
func (r *Replica) countExpectedPeers() int {
	if r.IsBarred(r.options.Self.Member) {
		return 0
	}
	return r.countPeersExcept()
}

// ListPeerReports returns the report of each open link to a peer. The caller must not modify it.
func (r *Replica) ListPeerReports() []PeerReport { return r.status.Load().peerReports }

// IsHeldByPeer reports whether another organization has reported the own block at sequence, so that the block
// survives a restore of all three nodes. It is also true if no other organization can receive the block, because
// all of them are barred or this one is.
func (r *Replica) IsHeldByPeer(sequence uint64) bool {
	self := r.ownChain.self
	if sequence <= r.ownChain.replicatedSequence.Load() || r.IsBarred(self) {
		return true
	}
	for _, member := range r.Roster().Members() {
		if member.ID != self && !r.IsBarred(member.ID) {
			return false
		}
	}
	return true
}

func (o *ownChainReports) collectReports(connections []*connection) (reports []PeerReport) {
	self, isMember := o.table.FindCreator(o.self)
	if !isMember {
		return nil
	}
	for _, open := range connections {
		if open.neighbor.IsSibling() || open.source.State.MemberCount <= uint64(self) {
			continue
		}
		sequence := open.neighbor.Advertised(self)
		// The peer's amendments can name further peers, which a restored organization must ask too.
		open.isReportValid = open.source.State.IsRecovered && (open.isReportValid || open.exchange.IsSettled())
		reports = append(reports, PeerReport{open.link.Peer().Member, sequence, open.isReportValid})
		// A report beyond this node's head proves nothing about blocks that the chain has yet to get.
		o.replicatedSequence.Store(max(o.replicatedSequence.Load(), min(sequence, o.table.Committed(self))))
	}
	return reports
}
