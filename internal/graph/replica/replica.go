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
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/maintenance"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/graph/timebudget"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/roster"
)

// DefaultFlushInterval is the default of Options.FlushInterval.
const DefaultFlushInterval = 20 * time.Millisecond

// ErrStopped is returned once a storage error has stopped the replica.
var ErrStopped = errors.New("the replica has stopped after a storage error")

// Options configures a Replica.
type Options struct {
	Loop eventloop.Loop
	// FS and Directory locate roster updates, equivocation proofs and quota balances.
	FS        vfs.FS
	Directory string
	Store     *blockstore.Store
	// Finalized is the organization's. It may be nil.
	Finalized *protocol.Finalized
	// Archive is that of Store, or nil. With one, about WindowBytes of the graph stay local.
	Archive     *archive.Archive
	WindowBytes int64
	// Space bounds what is added to Store. It may be nil.
	Space *diskspace.Budget
	// Roster is the genesis roster.
	Roster *roster.Roster
	Self   network.Peer
	// IsRestored is set if the data directory has the mark of a restore.
	IsRestored bool
	// Verifier replaces the roster's verifier if it is not nil.
	Verifier block.Verifier
	Random   *rand.Rand
	Logger   *slog.Logger
	// FlushInterval is the time between the ticks of a node without spare CPU time. A tick sends at most one frame per
	// link and starts at most one fsync.
	FlushInterval time.Duration
	// GetCPULoad returns a value below 1 while the machine has CPU time to spare. If it is nil, none is spare.
	GetCPULoad func() float64
	// IgnoresLoad keeps the highest speed, and names the rate of ranges that the neighbors do. It is for a replica that
	// stands in for many members of a benchmark.
	IgnoresLoad bool
	// PackJobLimit is how many packs are built, and verified, at once. The default is 1.
	PackJobLimit int
	// SingleEntry takes each creator into the organization through one node instead of two, which halves the bytes
	// received. It is off because every stall of a relay then delays blocks, by 70 ms at the p99 on busy VMs; turn it on
	// where bandwidth is dearer than that. See journal/hedged-subscriptions.md.
	SingleEntry bool
	// Stages may be nil.
	Stages *stagetrace.Recorder
	// Memory is the result of GetMemory of the process's previous replica.
	Memory quorum.Memory
	// OnFailure runs once, on the loop, after a storage error. The replica does nothing afterwards.
	OnFailure func(error)
	// OnMembershipChange runs on the loop when the roster or the evidence has changed.
	OnMembershipChange func()
}

// Replica is the mesh's network.Handler. Its exported methods are safe for concurrent use.
type Replica struct {
	quorum.Barriers

	options     Options
	view        blockstore.View    // committed, for the loop
	trigger     *eventloop.Trigger // starts a tick
	tips        *tipSelector
	oldPointers *quota.OldPointerPacer

	peers        peerSet
	ticker       ticker
	pacing       pacing
	tailer       tailer
	heldLinks    heldLinks
	archiveWaits archiveWaits

	// The components belong to the loop, except for the methods that say otherwise.
	registry   *membership.Registry
	quotas     *quota.Ledger
	holdings   *holdings
	quorum     *quorum.Tracker
	hashes     *hashFetcher
	table      *routing.Table
	gate       *causal.Gate
	links      *linkSet
	ingester   *ingester
	forks      *forkDetector
	fetcher    *catchup.Fetcher
	server     *catchup.Server
	syncer     *syncer
	maintainer *maintenance.Maintainer
	targets    *targetFetcher
	reporter   *statusReporter
	barred     barredMembers
	counters   Counters

	startedAt       time.Time
	hasFailed       bool
	hasChanged      bool // something happened since the last maintenance
	nextMaintenance time.Time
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
		options:   options,
		startedAt: options.Loop.Now(),
		view:      options.Store.Committed().WithArchiveBudget(),
		table:     routing.NewTable(options.Self, !options.SingleEntry),
	}
	var err error
	r.registry, err = membership.Open(membership.Options{
		Loop: options.Loop, FS: options.FS, Directory: options.Directory, Genesis: options.Roster, Logger: options.Logger,
		Self: options.Self.Member, OnChange: r.handleMembershipChange, OnFailure: r.fail,
	})
	if err != nil {
		return nil, err
	}
	r.peers.self, r.peers.registry = options.Self.Member, r.registry
	budget := timebudget.New(timebudget.MessageLimits, options.Self.Member, options.Loop.Now, options.Logger)
	r.links = newLinkSet(options.Logger, budget)
	if err := r.openQuotas(); err != nil {
		return nil, err
	}
	r.createComponents()
	r.createTicker()
	r.createReporter()
	r.applyMembership()
	r.reporter.publishStatus(false, r.startedAt)
	options.Loop.Post(r.runHeartbeat)
	return r, nil
}

func (r *Replica) handleAppend(group []*block.HashedRange, isLive bool) {
	r.syncer.hasUnsyncedBlocks, r.hasChanged = true, true
	r.quotas.Charge(group, isLive)
	r.tips.recordGroup(group, r.options.Self.Member)
	for _, signed := range group {
		r.barred.recordCommit(signed.Creator)
		r.oldPointers.RecordRange(signed)
	}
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

func (r *Replica) openLink(link network.Link) {
	opened := &connection{link: link}
	opened.neighbor = r.table.AddNeighbor(link, opened)
	opened.source = r.fetcher.AddSource(link, opened.neighbor)
	opened.exchange = r.registry.NewExchange(opened)
	opened.exchange.IsSibling = opened.neighbor.IsSibling()
	if !opened.neighbor.IsSibling() {
		opened.pendingSequence = r.gate.Tail(link.Peer().Member).Sequence
	}
	r.addQuorumLink(opened)
	r.links.add(opened)
	r.links.closeBarred(r.registry.State())
}

// HandleReadable implements network.Handler.
func (r *Replica) HandleReadable(link network.Link) {
	if link.Peer().Member == r.options.Self.Member {
		r.ticker.siblingTrigger.Fire()
	} else {
		r.trigger.Fire()
	}
}

// HandleClose implements network.Handler.
func (r *Replica) HandleClose(link network.Link) {
	r.post(func() {
		if r.heldLinks.remove(link) {
			return
		}
		closed := r.links.remove(link, r.options.Loop.Now())
		r.quorum.RemoveLink(closed.quorum)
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
	for _, open := range r.links.open {
		open.close(err)
	}
	r.options.OnFailure(err)
}
