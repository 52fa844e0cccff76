package replica

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/routing"
)

// PeerReport is what the node at the other end of a link to a peer says that it holds of the own chain.
type PeerReport struct {
	Member   block.MemberID
	Sequence uint64
	// IsRecovered is false while that node may hold less than it once did or more than Sequence, or its amendments
	// are not in effect here.
	IsRecovered bool
}

// ownChainReports tracks what the organization's peers hold of its own chain.
type ownChainReports struct {
	self  block.MemberID
	table *routing.Table
}

// ListPeerReports returns the report of each open link to a peer. The caller must not modify it.
func (r *Replica) ListPeerReports() []PeerReport { return r.reporter.status.Load().peerReports }

// GetPendingSequence returns the last block of creator that the node has received, stored or not. It runs on the loop.
func (r *Replica) GetPendingSequence(creator block.MemberID) uint64 {
	return r.gate.Tail(creator).Sequence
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
	}
	return reports
}
