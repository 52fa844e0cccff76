// Package replica keeps a node's copy of the shared graph. One loop receives
// ranges from its neighbors, verifies them in batches, passes them through the
// causal gate, appends them to the store, forwards them and starts the fsync
// that exposes them to clients.
package replica

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/equivocation"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/roster"
)

// DefaultFlushInterval is the default of Options.FlushInterval.
const DefaultFlushInterval = 15 * time.Millisecond

// ErrStopped is returned once a storage error has stopped the replica.
var ErrStopped = errors.New("the replica has stopped after a storage error")

// Options configures a Replica.
type Options struct {
	Loop eventloop.Loop
	// FS and Directory locate roster updates and equivocation proofs.
	FS        vfs.FS
	Directory string
	Store     *blockstore.Store
	// Roster is the genesis roster.
	Roster *roster.Roster
	Self   network.Peer
	// Verifier replaces the roster's verifier if it is not nil.
	Verifier block.Verifier
	Random   *rand.Rand
	Logger   *slog.Logger
	// FlushInterval is the least time between two steps of the loop, each of
	// which sends at most one frame per link and starts at most one fsync.
	FlushInterval time.Duration
	// PackJobLimit is how many packs are built, and verified, at once. The default is 1.
	PackJobLimit int
	// RedundantEntry lets several nodes of an organization take the same creator
	// from other organizations, which saves the hop between siblings on some
	// paths. It is off because it multiplies the bytes received from outside;
	// turn it on when the nodes are in distant data centers. See
	// journal/organization-entry.md.
	RedundantEntry bool
	// OnFailure runs once, on the loop, after a storage error. The replica does nothing afterwards.
	OnFailure func(error)
	// OnMembershipChange runs on the loop when the roster or the evidence has changed.
	OnMembershipChange func()
}

// Replica is the mesh's network.Handler. Its exported methods are safe for concurrent use.
type Replica struct {
	options Options
	view    blockstore.View // committed
	trigger *eventloop.Trigger
	tips    *tipSelector

	isRecovered atomic.Bool
	peerCount   atomic.Int64
	status      atomic.Pointer[Status]
	publication publication
	pacing      pacing

	// The fields below belong to the loop, except that registry.State is safe anywhere.
	registry    *membership.Registry
	table       *routing.Table
	gate        *causal.Gate
	fetcher     *catchup.Fetcher
	server      *catchup.Server
	connections []*connection
	staged      []stagedRange
	stagedTails map[int]uint64 // the last staged sequence, by creator
	recovery    recovery
	restorer    restorer
	barred      barredMembers
	counters    Counters
	imports     equivocation.ImportTracker
	// conflictingPointers counts, for each member, the pointers that imports has found.
	conflictingPointers map[block.MemberID]uint64
	// earlyDrainCount is the number of this step's ranges that exceeded a quota of the gate.
	earlyDrainCount int
	// receivedCounts has the blocks received of each creator, with repeats.
	receivedCounts []uint64

	hasFailed           bool
	hasUnsyncedBlocks   bool
	isSyncing           bool
	isBacklogStepPosted bool
	isPollScheduled     bool
	hasChanged          bool // something happened since the last housekeeping
	nextHousekeeping    time.Time
}

// New returns a running replica.
func New(options Options) (*Replica, error) {
	options.FlushInterval = cmp.Or(options.FlushInterval, DefaultFlushInterval)
	options.PackJobLimit = max(options.PackJobLimit, 1)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Verifier == nil {
		options.Verifier = options.Roster.Verifier()
	}
	r := &Replica{
		options: options,
		view:    options.Store.Committed(),
		table:   routing.NewTable(options.Self, options.RedundantEntry),
	}
	var err error
	r.registry, err = membership.Open(membership.Options{
		Loop: options.Loop, FS: options.FS, Directory: options.Directory, Genesis: options.Roster, Logger: options.Logger,
		OnChange: r.handleMembershipChange, OnFailure: r.fail,
	})
	if err != nil {
		return nil, err
	}
	r.stagedTails, r.conflictingPointers = map[int]uint64{}, map[block.MemberID]uint64{}
	r.recovery.firstDisagreements = map[block.MemberID]time.Time{}
	settings := options.Roster.Settings()
	r.trigger = eventloop.NewTrigger(options.Loop, options.FlushInterval, r.step)
	r.tips = newTipSelector(options.Random, options.Loop.Now())
	r.gate = causal.NewGate(r.view, settings.MaxGroupBytes)
	r.server = catchup.NewServer(options.Loop, r.view, settings, options.PackJobLimit, options.Logger)
	r.fetcher = catchup.NewFetcher(catchup.FetcherOptions{
		Loop: options.Loop, Store: options.Store, Verifier: options.Verifier, Host: (*fetchHost)(r),
		Self: options.Self, JobLimit: options.PackJobLimit, Logger: options.Logger,
	})
	r.applyMembership()
	r.publishStatus(options.Loop.Now())
	options.Loop.Post(r.runHeartbeat)
	return r, nil
}

// Roster returns the current roster.
func (r *Replica) Roster() *roster.Roster { return r.registry.State().Roster }

// Evidence returns one durable proof per convicted member. The caller must not modify it.
func (r *Replica) Evidence() []*block.EquivocationProof { return r.registry.State().Proofs }

// IsBarred reports whether member is convicted or revoked.
func (r *Replica) IsBarred(member block.MemberID) bool { return r.registry.State().IsBarred(member) }

// SubmitUpdate verifies a roster update and calls done once it is durable and in effect.
func (r *Replica) SubmitUpdate(update []byte, done func(error)) {
	r.options.Loop.Post(func() {
		if r.hasFailed {
			done(ErrStopped)
		} else {
			r.registry.SubmitUpdate(update, done)
		}
	})
}

// HandleOpen implements network.Handler.
func (r *Replica) HandleOpen(link network.Link) {
	r.post(func() {
		opened := &connection{link: link}
		opened.neighbor = r.table.AddNeighbor(link, opened)
		opened.source = r.fetcher.AddSource(link, opened.neighbor)
		opened.exchange = r.registry.NewExchange(opened)
		r.connections = append(r.connections, opened)
		r.closeIfBarred(opened)
	})
}

// HandleClose implements network.Handler.
func (r *Replica) HandleClose(link network.Link) {
	r.post(func() {
		index := slices.IndexFunc(r.connections, func(open *connection) bool { return open.link == link })
		closed := r.connections[index]
		r.connections = slices.Delete(r.connections, index, index+1)
		closed.isClosed, closed.unread = true, nil
		r.server.RemoveLink(link)
		r.fetcher.RemoveSource(closed.source)
		r.table.RemoveNeighbor(closed.neighbor, r.options.Loop.Now())
	})
}

// post runs callback on the loop and schedules a step.
func (r *Replica) post(callback func()) {
	r.options.Loop.Post(func() {
		if !r.hasFailed {
			callback()
			r.hasChanged = true
			r.trigger.Fire()
		}
	})
}

// fail stops the replica. Its links close, so that neighbors turn elsewhere at once.
func (r *Replica) fail(err error) {
	if r.hasFailed {
		return
	}
	r.hasFailed = true
	for _, open := range r.connections {
		open.close(err)
	}
	r.options.OnFailure(err)
}
