package quorum

import (
	"slices"
	"sync/atomic"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// Outbox collects the messages of a link's next frame.
type Outbox interface {
	wire.Outbox
	// Flush sends the frame.
	Flush()
	IsClosed() bool
}

// LinkOptions has the parts of a link that the replica owns.
type LinkOptions struct {
	Link network.Link
	Outbox
	Neighbor *routing.Neighbor
	Exchange *membership.Exchange
	// State and Pace are always the neighbor's last ones, and SentPace the last that it was sent.
	State          *wire.State
	Pace, SentPace *wire.Pace
}

// Link is the Tracker's state of one link.
type Link struct {
	LinkOptions
	nodeIndex int

	probe    probe
	isProbed bool // the neighbor awaits a Report
	// sentBarredDigest is that of the last State sent, or nil.
	sentBarredDigest *block.Hash
	// receivedQueries are unanswered. The first is being looked up.
	receivedQueries []*wire.HolderQuery

	// The other fields concern only siblings.

	pushes  pushState
	queries queryState
	// round is nil unless the link's intersection awaits a confirmation.
	round            *round
	frontiers        frontierLink
	isReadingAnchors bool
}

func (l *Link) isSibling() bool { return l.Neighbor.IsSibling() }

// admission has the arguments of SetExcludedSiblings.
type admission struct {
	excludedMask uint32
	processIDs   [network.NodeCount]uint64
}

func (a *admission) admitsProcess(sibling *Link) bool {
	return a.processIDs[sibling.nodeIndex] == sibling.Link.ProcessID()
}

func (a *admission) counts(sibling *Link) bool {
	return a.excludedMask&(1<<sibling.nodeIndex) == 0 && a.admitsProcess(sibling)
}

// linkSet has the open links, and tells with which siblings the node forms a quorum.
type linkSet struct {
	siblings, peers []*Link
	// siblingMask has a bit for the node index of each of siblings.
	siblingMask atomic.Uint32
	admission   atomic.Pointer[admission]
}

func (s *linkSet) add(added *Link) {
	if !added.isSibling() {
		s.peers = append(s.peers, added)
		return
	}
	s.siblings = append(s.siblings, added)
	s.siblingMask.Or(1 << added.nodeIndex)
}

func (s *linkSet) remove(removed *Link) {
	isRemoved := func(open *Link) bool { return open == removed }
	s.siblings, s.peers = slices.DeleteFunc(s.siblings, isRemoved), slices.DeleteFunc(s.peers, isRemoved)
	if removed.isSibling() {
		s.siblingMask.And(^uint32(1 << removed.nodeIndex))
	}
}

// isCounted reports whether this node and sibling count as two holders. It is safe for concurrent use.
func (s *linkSet) isCounted(sibling *Link) bool { return s.admission.Load().counts(sibling) }

// hasCountedSibling reports whether a linked sibling can be a second holder. It is safe for concurrent use.
func (s *linkSet) hasCountedSibling() bool {
	return s.siblingMask.Load()&^s.admission.Load().excludedMask != 0
}

// findThird returns the linked sibling other than sibling, or nil.
func (s *linkSet) findThird(sibling *Link) *Link {
	for _, other := range s.siblings {
		if other != sibling {
			return other
		}
	}
	return nil
}
