package replica

import (
	"slices"
	"sync/atomic"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/membership"
)

// peerSet holds the organizations that the node links to. It is safe for concurrent use.
type peerSet struct {
	self     block.MemberID
	registry *membership.Registry
	members  atomic.Pointer[[]block.MemberID]
}

// SetPeers sets the peer organizations that the node links to.
func (r *Replica) SetPeers(peers []block.MemberID) {
	sorted := slices.SortedFunc(slices.Values(peers), func(a, b block.MemberID) int { return slices.Compare(a[:], b[:]) })
	r.peers.members.Store(&sorted)
}

// ListPeers returns the argument of SetPeers in ascending order. The caller must not modify it.
func (r *Replica) ListPeers() []block.MemberID { return r.peers.list() }

func (p *peerSet) list() []block.MemberID {
	if members := p.members.Load(); members != nil {
		return *members
	}
	return nil
}

// countExcept counts the unbarred peers, linked or not, other than excluded.
func (p *peerSet) countExcept(excluded ...block.MemberID) (count int) {
	for _, peer := range p.list() {
		if !slices.Contains(excluded, peer) && !p.registry.State().IsBarred(peer) {
			count++
		}
	}
	return count
}

// countExpected returns how many organizations link to this one in a healthy network.
func (p *peerSet) countExpected() int {
	if p.registry.State().IsBarred(p.self) {
		return 0
	}
	return p.countExcept()
}
