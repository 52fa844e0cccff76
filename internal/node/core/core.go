// Package core connects the deterministic components of one node: block store,
// replica and sequencer. A real node and the simulator both run it, with their
// own loops, file system and links.
package core

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/maintenance"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/roster"
)

// Options configures a Core. A field that repeats an option of a component has
// that option's meaning and default.
type Options struct {
	ReplicaLoop   eventloop.Loop
	SequencerLoop eventloop.Loop
	FS            vfs.FS
	// Directory is the data directory.
	Directory string
	// Roster is the roster before the updates that the data directory holds.
	Roster  *roster.Roster
	Self    network.Peer
	Keyring sequencer.Keyring
	Logger  *slog.Logger

	// UpdatePeers runs during Open and then, on the replica's loop, after each
	// change of the roster or the evidence. It returns the peer organizations.
	UpdatePeers func(*replica.Replica) (peers []block.MemberID)
	// OnFailure runs after a storage error, at most once per component. The
	// caller then closes the Core and may open it again.
	OnFailure func(error)

	Space *diskspace.Budget

	Archive          *archive.Archive
	WindowBytes      int64
	SegmentBytes     int64
	ArchiveDirectory string
	RunArchiveLookup func(lookup func()) (isDone bool)

	ReplicaRandom *rand.Rand
	Verifier      block.Verifier
	FlushInterval time.Duration
	GetCPULoad    func() float64
	PackJobLimit  int
	SingleEntry   bool
	Stages        *stagetrace.Recorder
	// GraphMemory, like Process, is shared by the successive Cores of one process. It may be nil.
	GraphMemory *quorum.Memory

	Process         *cluster.Process
	SequencerRandom io.Reader
	Bootstrap       bool
	Sites           cluster.Sites
	PublishInterval time.Duration
	CheckpointBytes int64
	StagedBytes     int
	UnknownPeerWait time.Duration
}

// Core is the running components. Replica handles the mesh channel and
// Sequencer the cluster channel.
type Core struct {
	Store     *blockstore.Store
	Replica   *replica.Replica
	Sequencer *sequencer.Sequencer
	// Finalized is the version that the organization has finalized.
	Finalized *protocol.Finalized

	keyring     sequencer.Keyring
	graphMemory *quorum.Memory
	votes       *voter
}

// Open recovers the data directory and starts the components on their loops.
// After an error, the caller must still stop the loops and then close the
// returned Core, which holds the components that did open.
func Open(options Options) (*Core, error) {
	options.GraphMemory = cmp.Or(options.GraphMemory, &quorum.Memory{})
	c := &Core{keyring: options.Keyring, graphMemory: options.GraphMemory, Finalized: &protocol.Finalized{}}
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	marks := datadir.Marks{FS: options.FS, Path: options.Directory}
	isDiscarded, err := marks.DiscardIfDue()
	if err != nil {
		return c, err
	} else if isDiscarded {
		*options.GraphMemory = quorum.Memory{}
		logger.Error("the data directory was not of the siblings' cluster, so the node recovers as an empty one",
			"has_discarded_data", marks.HasDiscardedData())
	}
	chain := ownchain.Options{
		FS: options.FS, Directory: filepath.Join(options.Directory, datadir.Own),
		NetworkID: options.Roster.NetworkID(), Member: options.Self.Member,
	}
	// This comes next, so that no component touches the files of a later release. Other errors recur below.
	finalized, err := ownchain.ReadFinalized(chain)
	if errors.Is(err, raftlog.ErrLaterFormat) {
		return c, err
	}
	c.Finalized.Raise(finalized)
	if c.Store, err = openStore(&options, chain, marks.IsRestored(), logger.With("component", "store")); err != nil {
		return c, fmt.Errorf("open block store: %w", err)
	}
	if c.Replica, err = c.openReplica(options, logger.With("component", "replica")); err != nil {
		return c, fmt.Errorf("open replica: %w", err)
	}
	c.Sequencer, err = sequencer.New(sequencer.Options{
		Loop: options.SequencerLoop, FS: options.FS, Directory: filepath.Join(options.Directory, datadir.Own),
		NetworkID: options.Roster.NetworkID(), Self: options.Self, Store: c.Store, Graph: c.Replica,
		Keyring: options.Keyring, Random: options.SequencerRandom, Logger: logger.With("component", "sequencer"),
		Bootstrap: options.Bootstrap, IsRestored: marks.IsRestored(), Marks: marks, PublishInterval: options.PublishInterval,
		StagedBytes: options.StagedBytes, Stages: options.Stages,
		CheckpointBytes: options.CheckpointBytes, OnFailure: options.OnFailure, Process: options.Process,
		UnknownPeerWait: options.UnknownPeerWait, Sites: options.Sites, Space: options.Space, Finalized: c.Finalized,
	})
	if err != nil {
		return c, fmt.Errorf("open own chain: %w", err)
	}
	c.Replica.StartArchiver(c.Sequencer)
	c.votes = &voter{
		options: &options, replica: c.Replica, logger: logger.With("component", "voter"),
		failingSince: map[block.PublicKey]time.Time{},
	}
	options.ReplicaLoop.Post(c.votes.scheduleVotes)
	return c, nil
}

// openStore continues an empty graph from the archive after a restore, so that its time does not grow with the history.
func openStore(
	options *Options, chain ownchain.Options, isRestored bool, logger *slog.Logger,
) (*blockstore.Store, error) {
	storeOptions := blockstore.Options{
		FS:               options.FS,
		Directory:        filepath.Join(options.Directory, datadir.Graph),
		NetworkID:        options.Roster.NetworkID(),
		SegmentBytes:     options.SegmentBytes,
		Archive:          options.Archive,
		WindowBytes:      options.WindowBytes,
		ArchiveDirectory: options.ArchiveDirectory,
		RunArchiveLookup: options.RunArchiveLookup,
		Logger:           logger,
	}
	store, err := blockstore.Open(storeOptions)
	if err != nil || !isRestored || options.Archive == nil || len(store.Committed().MainHeads()) > 0 {
		return store, err
	}
	encoding, readErr := ownchain.ReadArchiveCheckpoint(chain)
	checkpoint, decodeErr := archive.DecodeCheckpoint(encoding)
	isRequested := false
	if err = errors.Join(readErr, decodeErr); err == nil {
		reader := options.Archive.NewReader(checkpoint)
		isRequested, err = maintenance.RequestRestoredSkip(store, reader, options.Self.Member, options.WindowBytes)
	}
	if err != nil {
		logger.Warn("the restored graph cannot skip to the archive, and fetches its blocks", "error", err)
	}
	if !isRequested {
		return store, nil
	}
	if err := store.Close(); err != nil {
		return nil, err
	}
	return blockstore.Open(storeOptions)
}

// openReplica sets the peers before it returns, because a sequencer that
// saw no peers would not wait for them to confirm its chain.
func (c *Core) openReplica(options Options, logger *slog.Logger) (*replica.Replica, error) {
	var opened atomic.Pointer[replica.Replica]
	var barredOnce sync.Once
	updatePeers := func() {
		r := opened.Load()
		if r == nil {
			return
		}
		r.SetPeers(options.UpdatePeers(r))
		if r.IsBarred(options.Self.Member) {
			barredOnce.Do(func() { returnUnwitnessedBlocks(&options, r, logger) })
		}
	}
	r, err := replica.New(replica.Options{
		Archive: options.Archive, WindowBytes: options.WindowBytes, Finalized: c.Finalized,
		Loop: options.ReplicaLoop, FS: options.FS, Directory: filepath.Join(options.Directory, datadir.Membership),
		Store: c.Store, Roster: options.Roster, Self: options.Self, Verifier: options.Verifier,
		Random: options.ReplicaRandom, Stages: options.Stages, Logger: logger, FlushInterval: options.FlushInterval,
		GetCPULoad:   options.GetCPULoad,
		PackJobLimit: options.PackJobLimit, SingleEntry: options.SingleEntry, Memory: *options.GraphMemory,
		OnFailure: options.OnFailure, OnMembershipChange: updatePeers, Space: options.Space,
		IsRestored: datadir.Marks{FS: options.FS, Path: options.Directory}.IsRestored(),
	})
	if err != nil {
		return nil, err
	}
	opened.Store(r)
	updatePeers()
	return r, nil
}

// Close releases the components' files. Both loops must have stopped.
func (c *Core) Close() error {
	var err error
	if c.Sequencer != nil {
		err = c.Sequencer.Close()
	}
	if c.Replica != nil {
		*c.graphMemory = c.Replica.GetMemory()
	}
	if c.Store != nil {
		err = errors.Join(err, c.Store.Close())
	}
	return err
}
