// Package decisions keeps a member's joint decisions, and follows their verdicts.
//
// The source of truth is the own chain: a proposal, or the first record that answers or imports
// another member's, keeps the terms. Verdicts are found by their tags in the shared graph, so a
// decision's state is a function of that record and a Position, and is the same on all three nodes.
// The tracker stores each decision's answers and state in a database, from which lists and streams are served.
package decisions

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/statecopy"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/graph/stamps"
	"github.com/salvora/blocklace/roster"
)

// Replica is what a Service needs from a *replica.Replica.
type Replica interface {
	Roster() *roster.Roster
	Evidence() []*block.EquivocationProof
	IsRecovered() bool
	IsOverloaded() bool
}

// Options are the dependencies of a Service.
type Options struct {
	Self      block.MemberID
	Store     *blockstore.Store
	Replica   Replica
	Sequencer Sequencer
	// GetHistory returns a number that changes with sequencer.Status.ClusterID.
	GetHistory func() uint64
	// IsUpgradeFinalized reports whether no node of protocol.V4 can get a cursor or the file any more.
	IsUpgradeFinalized func() bool
	// AreBlocksLost reports whether neither the node nor its neighbors hold any of some blocks.
	AreBlocksLost func(context.Context, ...block.ID) (bool, error)
	// Index must take its keys from Matcher.AppendKeys.
	Index   *refindex.Index
	Matcher *Matcher
	Stamps  *stamps.Finder
	FS      vfs.FS
	// Directory holds the stored states, which are rebuilt if they are lost or corrupt.
	Directory string
	// FetchState, unless it is nil, spares that rebuild.
	FetchState statecopy.Fetcher
	// Space bounds that rebuild on a full disk. It may be nil.
	Space  *diskspace.Budget
	Logger *slog.Logger
	// OnSubmit, unless it is nil, receives the context of each call that may have put a record into the log.
	OnSubmit func(context.Context)

	// maxDueRows, unless it is 0, replaces defaultMaxDueRows in tests.
	maxDueRows int
}

// Service is safe for concurrent use. Its errors for clients are *connect.Error values.
type Service struct {
	evaluator
	replica  Replica
	chain    ownChain
	tracker  *tracker
	database *database
	space    *diskspace.Budget
	searches interruptedSearches
	sweeps   sweepPasses
	standing atomic.Pointer[cachedStanding]

	maxDueRows         int
	isUpgradeFinalized func() bool
	getHistory         func() uint64
	areBlocksLost      func(context.Context, ...block.ID) (bool, error)

	stop   context.CancelFunc
	worker sync.WaitGroup
}

// evaluator derives the states of decisions from the graph alone. It reads neither the own chain nor the database.
type evaluator struct {
	self   block.MemberID
	view   blockstore.View
	finder *finder
	stamps *stamps.Finder
}

// Start returns a Service that follows the open decisions until Close.
func Start(options Options) *Service {
	view := options.Store.Durable()
	s := &Service{
		replica:   options.Replica,
		space:     options.Space,
		database:  &database{fs: options.FS, directory: options.Directory},
		chain:     ownChain{options.Sequencer, options.OnSubmit, new(atomic.Bool)},
		evaluator: evaluator{self: options.Self, view: view, stamps: options.Stamps},
	}
	s.finder = &finder{self: options.Self, view: view, index: options.Index, loader: sourceLoader{view: view}}
	s.getHistory, s.areBlocksLost = options.GetHistory, options.AreBlocksLost
	s.isUpgradeFinalized, s.maxDueRows = options.IsUpgradeFinalized, cmp.Or(options.maxDueRows, defaultMaxDueRows)
	s.tracker = newTracker(s, options)
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	s.worker.Go(func() { s.tracker.run(ctx) })
	return s
}

// Close stops the background work. Call it before closing the index.
func (s *Service) Close() {
	s.stop()
	s.worker.Wait()
	_ = s.database.close() // every transaction is already synced
}
