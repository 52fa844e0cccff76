package replica

import (
	"slices"
	"sync/atomic"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/link/network"
)

// holdings tells from the neighbors' advertisements how far a chain has spread. It implements quota.Holdings.
type holdings struct {
	table *routing.Table
	links *linkSet
	peers *peerSet
	// replicatedOwnSequence only rises, so that a neighbor's restart does not take a report back.
	replicatedOwnSequence atomic.Uint64
}

// listSequences returns what the linked siblings, or peers other than creator, advertise of it, highest first.
func (h *holdings) listSequences(creator block.MemberID, isSiblings bool) (sequences []uint64) {
	index, isKnown := h.table.FindCreator(creator)
	for _, open := range h.links.open {
		isCreator := !isSiblings && open.link.Peer().Member == creator
		if isKnown && !open.isClosed && !isCreator && open.neighbor.IsSibling() == isSiblings {
			sequences = append(sequences, open.neighbor.Advertised(index))
		}
	}
	slices.Sort(sequences)
	slices.Reverse(sequences)
	return sequences
}

// getSequenceAt returns the highest sequence that count of the siblings, or peers, hold.
func (h *holdings) getSequenceAt(count int, creator block.MemberID, isSiblings bool) uint64 {
	if sequences := h.listSequences(creator, isSiblings); len(sequences) >= count {
		return sequences[count-1]
	}
	return 0
}

func (h *holdings) GetSequenceAtPeerQuorum(creator block.MemberID) (sequence uint64, hasPeers bool) {
	peerCount := h.peers.countExcept(creator)
	return h.getSequenceAt(quota.ComputePeerQuorum(peerCount), creator, false), peerCount > 0
}

func (h *holdings) GetSequenceAtAnyPeer(creator block.MemberID) uint64 {
	if h.peers.countExcept() == 0 {
		return quota.Unlimited
	}
	return h.getSequenceAt(1, creator, false)
}

func (h *holdings) GetSequenceAtAnySibling(creator block.MemberID) uint64 {
	return h.getSequenceAt(1, creator, true)
}

func (h *holdings) HaveMostPeersReported() bool {
	count := 0
	for _, open := range h.links.open {
		if !open.neighbor.IsSibling() && open.hasReceivedState {
			count++
		}
	}
	return 2*count > h.peers.countExcept()
}

// updateReplicatedOwnSequence takes the organization's durable head at this node.
func (h *holdings) updateReplicatedOwnSequence(head block.ID, sequenceHeldByPeer uint64) {
	atSiblings := h.getSequenceAt(network.NodeCount-1, head.Creator, true)
	replicated := min(head.Sequence, atSiblings)
	if h.peers.countExcept() > 0 {
		replicated = min(replicated, sequenceHeldByPeer)
	}
	h.replicatedOwnSequence.Store(max(h.replicatedOwnSequence.Load(), replicated))
}

// GetReplicatedOwnSequence returns the last own block that all three nodes
// and, unless there is no peer, two nodes of another organization have stored.
func (r *Replica) GetReplicatedOwnSequence() uint64 { return r.holdings.replicatedOwnSequence.Load() }

// CheckQuota returns why other nodes might defer a further own record, or nil.
func (r *Replica) CheckQuota() error { return r.quotas.CheckOwnQuota() }

// GetQuotaRoom returns what this node may accept before the own account has paid for it.
func (r *Replica) GetQuotaRoom() quota.Room { return r.quotas.GetOwnRoom() }

// GetReferenceLimit returns how far references to a member are free of pacing.
func (r *Replica) GetReferenceLimit(member block.MemberID) quota.ReferenceLimit {
	limit := r.quotas.GetReferenceLimit(member)
	limit.ReleasedSequence, limit.AwaitedSequence = r.oldPointers.GetLimits(member)
	return limit
}

func (r *Replica) openQuotas() (err error) {
	r.holdings = &holdings{
		table: r.table, links: r.links, peers: &r.peers,
	}
	r.quotas, err = quota.Open(quota.Options{
		Loop: r.options.Loop, FS: r.options.FS, Directory: r.options.Directory, Self: r.options.Self.Member,
		View: r.view, Holdings: r.holdings, Logger: r.options.Logger, OnFailure: r.fail, IsRestored: r.options.IsRestored,
		SetLimit: func(member block.MemberID, limit uint64) {
			creator, _ := r.table.FindCreator(member)
			r.table.SetLimit(creator, limit, r.options.Loop.Now())
		},
	})
	return err
}
