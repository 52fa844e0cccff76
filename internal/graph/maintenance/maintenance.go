// Package maintenance looks after a node's block store in the background. It merges and scrubs segments,
// repairs damaged ones from neighbors, serves the neighbors' repairs, and keeps the history in the archive.
// Everything runs on the replica's loop.
package maintenance

import (
	"fmt"
	"log/slog"
	"math/rand/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/archive"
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
	Loop      eventloop.Loop
	Store     *blockstore.Store
	Registry  *membership.Registry
	Logger    *slog.Logger
	Finalized *protocol.Finalized
	Verifier  block.Verifier
	Random    *rand.Rand
	// Archive is that of Store, or nil. With one, about WindowBytes of the graph stay local.
	Archive     *archive.Archive
	WindowBytes int64
	// Space may be nil.
	Space *diskspace.Budget

	ListNeighbors func() (siblings, peers []Neighbor)
	// GetMeshRate returns the blocks per second that the node receives.
	GetMeshRate  func() float64
	IsOverloaded func() bool
	IsLowOnSpace func() bool
	IsCatchingUp func() bool
	// OnRestored runs when blocks that could not be read may have become readable.
	OnRestored func()
	OnFailure  func(error)
}

// mayCopySegment reports whether the disk has room for a merge or an unpacking, which can both wait.
func (o *Options) mayCopySegment() bool {
	return !o.IsLowOnSpace() && o.Space.HasSurplus(2*blockstore.DefaultSegmentBytes)
}

// mustFreeSpace reports that the disk is nearly full.
func (o *Options) mustFreeSpace() bool { return !o.mayCopySegment() }

// Maintainer runs the package's components.
type Maintainer struct {
	*Options
	scheduler
	restoreServer
	repairer repairer
	// archiver is nil without an archive.
	archiver *archiver
}

// New returns a Maintainer that starts its work at the first RunHeartbeat.
func New(options *Options) *Maintainer {
	m := &Maintainer{
		Options:       options,
		scheduler:     scheduler{Options: options},
		restoreServer: restoreServer{Options: options},
	}
	m.repairer.gapFiller = gapFiller{Options: options, onFilled: m.repairer.finishRepair}
	options.Store.OnArchiveMiss((&archiveLoader{Options: options, isPending: map[block.ID]bool{}}).postLoad)
	return m
}

// StartArchiver makes the node use Options.Archive, if that is set.
func (m *Maintainer) StartArchiver(log CheckpointLog) {
	if m.Archive != nil {
		m.archiver = newArchiver(m.Options, log)
	}
}

// GetRestoredCount returns how many local segments have been repaired.
func (m *Maintainer) GetRestoredCount() uint64 { return m.repairer.restoredCount }

// GetArchiveStatus returns the zero value for a node that neither has nor needs an archive.
func (m *Maintainer) GetArchiveStatus() (status ArchiveStatus) {
	if m.archiver != nil {
		return m.archiver.getStatus()
	}
	if _, status.FloorSegmentCount = m.Store.GetFloor(); status.FloorSegmentCount > 0 && m.Archive == nil {
		status.Problem = blockstore.ErrNoArchive.Error()
	}
	return status
}

// HandleRestoreReply ignores a reply that no repair has requested.
func (m *Maintainer) HandleRestoreReply(sender Neighbor, reply *wire.RestoreReply) {
	m.repairer.handleReply(sender, reply)
	if m.archiver != nil {
		m.archiver.scrubber.filler.handleReply(sender, reply)
	}
}

// HandleArchiveMessage returns an error for a message that no honest neighbor sends.
func (m *Maintainer) HandleArchiveMessage(sender Neighbor, message wire.Message) error {
	if !sender.IsSibling() {
		return fmt.Errorf("another organization has sent %T", message)
	}
	if m.archiver == nil {
		return nil
	}
	return m.archiver.handleMessage(sender, message)
}

// RunHeartbeat starts the work that is due.
func (m *Maintainer) RunHeartbeat() {
	m.repairer.restoreDamage()
	// A segment that an archive holds will be deleted, so merging it gains little.
	if m.archiver != nil {
		m.archiver.runHeartbeat()
		m.skipsMerges = m.archiver.committed.SegmentCount > 0
	}
	m.startDueJobs()
}
