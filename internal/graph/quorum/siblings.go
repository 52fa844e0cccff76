// Package quorum tracks what a node and its siblings hold together. It gives reads their two guarantees: whatever a
// node shows is durable on two nodes, and no node denies what another has shown. See journal/read-barriers.md and
// journal/pushed-heads.md.
//
// Methods belong to the replica's loop unless they say that they are safe for concurrent use.
package quorum

import (
	"sync/atomic"

	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// Sibling is the state of one link to another node of the organization.
type Sibling struct {
	link      network.Link
	nodeIndex int
	outbox    wire.Outbox
	flush     func()

	pushes  pushState
	queries queryState
	// round is nil unless the link's intersection awaits a confirmation.
	round *round
}

// admission has the arguments of SetExcluded.
type admission struct {
	excludedMask uint32
	processIDs   [network.NodeCount]uint64
}

// Siblings has the linked siblings, and tells with which of them the node forms a quorum.
type Siblings struct {
	// linked is indexed by node index.
	linked     [network.NodeCount]*Sibling
	linkedMask atomic.Uint32
	admission  atomic.Pointer[admission]
}

// SetExcluded reports, with a bit per node index, the siblings with which this node is no quorum. A block that only
// such a pair holds could be denied by the other two processes.
//
// processIDs has the Link.ProcessID of each sibling that the cluster channel admits. Any other process at that node
// index may have been replaced, so its frontier is of no use either. SetExcluded is safe for concurrent use.
func (s *Siblings) SetExcluded(mask uint32, processIDs [network.NodeCount]uint64) (hasChanged bool) {
	if *s.admission.Load() == (admission{mask, processIDs}) {
		return false
	}
	s.admission.Store(&admission{mask, processIDs})
	return true
}

// IsAdmitted reports whether the cluster channel admits the process on link. It is safe for concurrent use.
func (s *Siblings) IsAdmitted(link network.Link) bool { return s.admission.Load().admitsProcess(link) }

// IsCounted reports whether this node and the sibling on link count as two holders. It is safe for concurrent use.
func (s *Siblings) IsCounted(link network.Link) bool { return s.admission.Load().counts(link) }

// HasCountedLink reports whether a linked sibling can be a second holder. It is safe for concurrent use.
func (s *Siblings) HasCountedLink() bool {
	return s.linkedMask.Load()&^s.admission.Load().excludedMask != 0
}

func (a *admission) admitsProcess(link network.Link) bool {
	return a.processIDs[link.Peer().NodeIndex] == link.ProcessID()
}

func (a *admission) counts(link network.Link) bool {
	return a.excludedMask&(1<<link.Peer().NodeIndex) == 0 && a.admitsProcess(link)
}

// all yields the linked siblings.
func (s *Siblings) all(yield func(*Sibling) bool) {
	for _, sibling := range s.linked {
		if sibling != nil && !yield(sibling) {
			return
		}
	}
}

// findThird returns the linked sibling other than sibling, or nil.
func (s *Siblings) findThird(sibling *Sibling) *Sibling {
	for other := range s.all {
		if other != sibling {
			return other
		}
	}
	return nil
}

func (s *Siblings) isLinked(sibling *Sibling) bool { return s.linked[sibling.nodeIndex] == sibling }
