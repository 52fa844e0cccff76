package quorum

import (
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// minOwnHolderInterval is the least time between two queries for waiting exports.
const minOwnHolderInterval = 30 * time.Millisecond

// ownHolders finds out how much of the own chain two nodes of one peer hold durably. A restore hears from two nodes of
// every peer, so it cannot miss those blocks. A peer's advertisement speaks for one node, and precedes its fsync.
type ownHolders struct {
	self    block.MemberID
	queries *peerQueries

	// sequence is the last own block that a peer has confirmed.
	sequence atomic.Uint64
	// confirmed is that block. reported is the last that a sibling has reported, which counts once the node holds it.
	confirmed, reported block.ID
	// target is an earlier head, which stays until it is confirmed. Under load, no peer ever holds the current one.
	target  block.ID
	askedAt time.Time
	// lastHolder is the peer that has confirmed the last block, and peerPosition the turn of the others.
	lastHolder   block.MemberID
	peerPosition int
}

// IsHeldByPeer reports whether two nodes of another organization hold id, a durable own block, so that it survives a
// restore of all three nodes. Otherwise it asks the peers, and the caller should poll. It is also true if no other
// organization can receive the block, because all of them are barred or this one is.
func (t *Tracker) IsHeldByPeer(id block.ID) bool {
	holders, documents := &t.ownHolders, t.options.Registry.State()
	if id.Sequence <= holders.sequence.Load() || documents.IsBarred(holders.self) {
		return true
	}
	for _, member := range documents.Roster.Members() {
		if member.ID != holders.self && !documents.IsBarred(member.ID) {
			t.options.Post(func() { holders.askPeers(id) })
			return false
		}
	}
	return true
}

// GetSequenceHeldByPeer returns the last own block that two nodes of another organization are known to hold.
func (t *Tracker) GetSequenceHeldByPeer() uint64 { return t.ownHolders.sequence.Load() }

// askPeers asks about the target and about requested. Each heartbeat calls it too, so that a node which is cut off
// can still export all but its newest blocks.
func (h *ownHolders) askPeers(requested ...block.ID) {
	h.adoptReported()
	head, now := h.queries.durable.Head(h.self), h.queries.loop.Now()
	if head.Sequence <= h.sequence.Load() || now.Sub(h.askedAt).Abs() < minOwnHolderInterval {
		return
	}
	if h.target.Sequence <= h.sequence.Load() {
		h.target = head
	}
	h.askedAt = now
	ids := append(requested, h.target)
	query := wire.HolderQuery{Blocks: ids, NeedsSecondHolder: true}
	peers := h.queries.links.peers
	if len(requested) == 0 {
		peers = h.selectHeartbeatPeers()
	}
	h.queries.sendQuery(query, peers, func(peer block.MemberID, areDurable []bool) {
		for index, id := range ids {
			if areDurable[index] && id.Sequence > h.confirmed.Sequence {
				h.lastHolder = peer
				h.recordConfirmed(id)
			}
		}
	})
}

// selectHeartbeatPeers returns the last holder and the next peer in turn. Queries of all peers would be a third of the
// packets on quiet links.
func (h *ownHolders) selectHeartbeatPeers() (selected []*Link) {
	peers := h.queries.links.peers
	h.peerPosition++
	for index, peer := range peers {
		if index == h.peerPosition%len(peers) || peer.Link.Peer().Member == h.lastHolder {
			selected = append(selected, peer)
		}
	}
	return selected
}

func (h *ownHolders) recordConfirmed(id block.ID) {
	if id.Sequence > h.confirmed.Sequence {
		h.confirmed = id
		h.sequence.Store(id.Sequence)
	}
}

// recordReported takes a sibling's confirmed block, so that a restart loses nothing while the peers are unreachable.
func (h *ownHolders) recordReported(id block.ID) {
	if id.Creator == h.self && id.Sequence > h.reported.Sequence {
		h.reported = id
	}
}

func (h *ownHolders) adoptReported() {
	if h.reported.Sequence > h.confirmed.Sequence {
		if isHeld, _ := h.queries.durable.WithArchiveBudget().Contains(h.reported); isHeld {
			h.recordConfirmed(h.reported)
		}
	}
}
