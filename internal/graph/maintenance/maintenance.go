// Package maintenance looks after a node's block store in the background. It merges, moves and scrubs segments,
// repairs damaged ones from neighbors, and serves the neighbors' repairs. Everything runs on the replica's loop.
package maintenance

import (
	"log/slog"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// Neighbor is an open link. Two values for the same link are equal.
type Neighbor interface {
	Peer() network.Peer
	IsSibling() bool
	IsClosed() bool
	// IsFull reports whether the link's queue should take no more replies.
	IsFull() bool
	QueuedBytes() int
	// SendNow sends message without waiting for a tick.
	SendNow(message wire.Message)
	// IsKnownToLack reports whether the neighbor has not advertised id, or would not serve it.
	IsKnownToLack(id block.ID) bool
}

// Options are the dependencies of the package's components.
type Options struct {
	Loop     eventloop.Loop
	Store    *blockstore.Store
	Registry *membership.Registry
	Logger   *slog.Logger
	// Space may be nil.
	Space *diskspace.Budget

	ListNeighbors func() (siblings, peers []Neighbor)
	// GetMeshRate returns the blocks per second that the node receives.
	GetMeshRate  func() float64
	IsOverloaded func() bool
	IsLowOnSpace func() bool
	// OwnsNodeIndex reports that this process is the current one of its node index, whose archive directory a replaced
	// machine shares with its successor.
	OwnsNodeIndex func() bool
	// OnRestored runs after a segment has been repaired.
	OnRestored func()
	OnFailure  func(error)
}

// mayCopySegment reports whether the disk has room for a merge or an unpacking, which can both wait.
func (o *Options) mayCopySegment() bool {
	return !o.IsLowOnSpace() && o.Space.HasSurplus(2*blockstore.DefaultSegmentBytes)
}

// mustFreeSpace reports that moving segments to the archive precedes the work that it otherwise yields to.
func (o *Options) mustFreeSpace() bool { return !o.mayCopySegment() }

// Maintainer runs the package's components.
type Maintainer struct {
	*Options
	scheduler
	repairer
	restoreServer
}

// New returns a Maintainer that starts its work at the first RunHeartbeat.
func New(options *Options) *Maintainer {
	return &Maintainer{options, scheduler{Options: options}, repairer{Options: options}, restoreServer{Options: options}}
}

// RunHeartbeat starts the work that is due.
func (m *Maintainer) RunHeartbeat() {
	m.restoreDamage()
	m.startDueJobs()
}
