package sequencer

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
	// peerQueryDelay exceeds the time that a live block needs to become durable on a sibling, so peers are asked
	// only while the siblings lag.
	peerQueryDelay = 50 * time.Millisecond
	// maxTargetsPerTick bounds the blocks about which the peers are asked at one tick. The oldest queries come first.
	maxTargetsPerTick = 8 * wire.MaxHolderQueryCount
)

// peerTarget is one block of a query.
type peerTarget struct {
	query *pointerQuery
	index int
}

// askPeers asks the peers about the references that the siblings have not confirmed. It names only blocks that a
// node holds, so a client cannot send data of its choice out of the organization.
func (p *pointerChecker) askPeers() {
	var targets []peerTarget
	for _, serial := range slices.Sorted(maps.Keys(p.queries)) {
		query := p.queries[serial]
		if query.startedAt.IsZero() || p.executor.Now().Sub(query.startedAt) < peerQueryDelay {
			continue
		}
		for i := range query.IDs {
			if len(targets) < maxTargetsPerTick && query.holders[i].nodes != 0 && !p.isDecided(query, i) {
				targets = append(targets, peerTarget{query, i})
			}
		}
	}
	for chunk := range slices.Chunk(targets, wire.MaxHolderQueryCount) {
		ids := make([]block.ID, len(chunk))
		for i, target := range chunk {
			ids[i] = target.query.IDs[target.index]
		}
		p.graph.AskPeers(ids, func(peer block.MemberID, areDurable []bool) {
			p.executor.Post(func() error { return p.handlePeerAnswer(chunk, peer, areDurable) })
		})
	}
}

func (p *pointerChecker) handlePeerAnswer(targets []peerTarget, peer block.MemberID, areDurable []bool) error {
	peers := slices.DeleteFunc(slices.Clone(p.graph.ListPeers()), p.graph.IsBarred)
	for i, target := range targets {
		query := target.query
		query.holders[target.index].recordPeer(peer, query.IDs[target.index].Creator, areDurable[i], peers)
		if i+1 < len(targets) && targets[i+1].query == query {
			continue
		}
		if err := p.finishIfDecided(query); err != nil {
			return err
		}
	}
	return nil
}

// holderSet is who has stated that it holds one block durably.
type holderSet struct {
	// nodes has a bit per node index of this organization.
	nodes uint8
	// isConfirmed means that this node holds the block, and a sibling has pushed it.
	isConfirmed bool
	// peers tells for each peer that has answered whether it holds the block.
	peers map[block.MemberID]bool
	// isAtMostPeers lets the peers stand in for a second node: most of them hold the block, and two besides its
	// creator, so that one false answer cannot leave the block on one disk.
	isAtMostPeers bool
	// isAtThirdOfPeers means that over a third of the peers besides its creator hold the block. Nodes admit such a
	// block whatever its creator's quota.
	isAtThirdOfPeers bool
	// isDeniedByPeers means that too many peers lack the block for that.
	isDeniedByPeers bool
	// isUnbarredAtSibling means that a sibling has answered, and has not barred the block's creator.
	isUnbarredAtSibling bool
}

// recordPeer records whether peer holds a block of creator. Only unbarredPeers count.
func (h *holderSet) recordPeer(peer, creator block.MemberID, isHeld bool, unbarredPeers []block.MemberID) {
	if h.peers == nil {
		h.peers = map[block.MemberID]bool{}
	}
	h.peers[peer] = h.peers[peer] || isHeld
	var holderCount, otherCount, otherHolderCount, denierCount int
	for _, member := range unbarredPeers {
		isHolder, hasAnswered := h.peers[member]
		if isHolder {
			holderCount++
		}
		if member == creator {
			continue
		}
		otherCount++
		if isHolder {
			otherHolderCount++
		} else if hasAnswered {
			denierCount++
		}
	}
	quorum := quota.ComputePeerQuorum(otherCount)
	h.isAtMostPeers = 2*holderCount > len(unbarredPeers) && otherHolderCount >= 2
	h.isAtThirdOfPeers, h.isDeniedByPeers = otherHolderCount >= quorum, otherCount-denierCount < quorum
}
