package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// MaxStaleness is the age up to which a reached frontier lets a node report an absence.
const MaxStaleness = 3 * time.Second

// probeInterval is the least time between two probes of a link. An idle node probes with each heartbeat.
const probeInterval = 250 * time.Millisecond

// A node lags when a sibling's probe has been open for lagThreshold, and for lagMemory afterwards. A healthy probe
// takes up to two advertiseIntervals: one until its report, and one until the update that closes it.
const (
	lagThreshold = 600 * time.Millisecond
	lagMemory    = time.Second
)

// ErrStale is wrapped by the errors of CheckCurrent.
var ErrStale = errors.New("the node may lack blocks that its organization holds")

// probe is the state of one link's probes. One is open at a time: from when it is sent until the node has reached
// the frontier that answers it.
type probe struct {
	isOpen bool
	sentAt time.Time
	// frontier answers the open probe, and proves what the neighbor held at provenAt. It is nil until then.
	frontier   routing.Frontier
	provenAt   time.Time
	reportedAt time.Time
	// answeredAt is the sentAt of the last answered probe.
	answeredAt time.Time
	// reachedAt is the provenAt of the last frontier that the node has reached.
	reachedAt        time.Time
	hasSeenDocuments bool // since the last report
	hasPeers         bool
}

// freshnessState is immutable.
type freshnessState struct {
	// currentAt is the latest time at which the node is known to have held everything that its neighbors did.
	currentAt time.Time
	reason    string
}

// freshnessTracker measures how far the node is behind its neighbors, in time. Whatever delays a block delays this
// measure too: a queue, a slow link, the gate or a blocked fsync.
type freshnessTracker struct {
	durable blockstore.View
	table   *routing.Table
	links   *linkSet

	state       atomic.Pointer[freshnessState]
	peersLostAt time.Time
	// siblingReachedAt outlives a link, so that the node stays current while it turns to its peers.
	siblingReachedAt time.Time
	laggedAt         time.Time

	heads        []uint64 // durable, by creator index
	headsVersion blockstore.Version
	changedHeads block.Frontier
}

func newFreshnessTracker(
	durable blockstore.View,
	table *routing.Table,
	links *linkSet,
	now time.Time,
) *freshnessTracker {
	tracker := &freshnessTracker{durable: durable, table: table, links: links, peersLostAt: now}
	tracker.state.Store(&freshnessState{reason: "no neighbor has reported"})
	return tracker
}

// CheckCurrent returns nil if the node may report that a block, a roster update or a proof is absent. Call it before
// the lookup that finds nothing. It does not depend on the loop, so it also fails when the loop is blocked.
func (r *Replica) CheckCurrent() error {
	if !r.IsRecovered() {
		return fmt.Errorf("%w: it is recovering", ErrStale)
	}
	state := r.freshness.state.Load()
	if r.options.Loop.Now().Sub(state.currentAt).Abs() > MaxStaleness {
		return fmt.Errorf("%w: %s", ErrStale, state.reason)
	}
	return nil
}

// sendProbe probes the neighbor if that is due. An idle link to a peer stays idle while the siblings report.
func (t *freshnessTracker) sendProbe(recipient *connection, isLinkActive bool, now time.Time) {
	state := &recipient.probe
	isIncomplete := state.reachedAt.Before(state.sentAt) && recipient.source.State.IsRecovered
	if state.isOpen || !isIncomplete && now.Sub(state.sentAt).Abs() < probeInterval {
		return
	}
	if recipient.neighbor.IsSibling() || isLinkActive || now.Sub(t.siblingReachedAt) > MaxStaleness/2 {
		state.isOpen, state.sentAt = true, now
		recipient.Send(&wire.Probe{})
	}
}

// handleReport returns the reported frontier, or nil if the report proves nothing.
func (t *freshnessTracker) handleReport(sender *connection, report *wire.Report, now time.Time) routing.Frontier {
	state, neighbor := &sender.probe, sender.neighbor
	if !state.isOpen || state.frontier != nil {
		return nil
	}
	state.hasPeers = report.HasPeers
	// A disk that was wiped or rolled back can lack admissions too. A neighbor
	// advertises those members' blocks only after this node has announced them.
	if sender.source.State.MemberCount != uint64(t.table.CreatorCount()) || neighbor.HasUnknownMembers() {
		state.isOpen = false
		return nil
	}
	// An offered document is requested before the next probe, and so arrives before the next report.
	state.provenAt = state.sentAt
	if state.hasSeenDocuments {
		state.provenAt = state.answeredAt
	}
	// A neighbor that is recovering may have lost blocks. Its frontier can show this node to be behind, but not current.
	if !sender.source.State.IsRecovered {
		state.provenAt = state.reachedAt
	}
	state.answeredAt, state.hasSeenDocuments = state.sentAt, false
	state.frontier, state.reportedAt = neighbor.CopyFrontier(), now
	return state.frontier
}

// countMissing returns how many blocks of frontier were not durable at the last update.
func (t *freshnessTracker) countMissing(frontier routing.Frontier) uint64 {
	return t.table.CountMissing(frontier, func(creator int) uint64 { return t.heads[creator] })
}

func (t *freshnessTracker) updateHeads() {
	if len(t.heads) != t.table.CreatorCount() {
		t.heads, t.headsVersion = make([]uint64, t.table.CreatorCount()), 0
	}
	t.changedHeads, t.headsVersion = t.durable.AppendChangedHeads(t.changedHeads[:0], t.headsVersion)
	for _, head := range t.changedHeads {
		if creator, isKnown := t.table.FindCreator(head.Creator); isKnown {
			t.heads[creator] = max(t.heads[creator], head.Sequence)
		}
	}
}

// update closes the probes whose frontier is reached, and publishes the result.
func (t *freshnessTracker) update(areDocumentsDurable bool, now time.Time) {
	t.updateHeads()
	for _, open := range t.links.open {
		state := &open.probe
		if state.frontier != nil && areDocumentsDurable && t.countMissing(state.frontier) == 0 {
			state.isOpen, state.frontier, state.reachedAt = false, nil, state.provenAt
		}
	}
	siblings, peers := t.links.partition()
	t.state.Store(t.computeState(siblings, peers, now))
	if isBehindSiblings(siblings, now) {
		t.laggedAt = now
	}

	hasPeers := func(sibling *connection) bool { return sibling.probe.hasPeers }
	if len(peers) > 0 || slices.ContainsFunc(siblings, hasPeers) {
		t.peersLostAt = time.Time{}
	} else if t.peersLostAt.IsZero() {
		t.peersLostAt = now
	}
}

func (t *freshnessTracker) computeState(siblings, peers []*connection, now time.Time) *freshnessState {
	for _, sibling := range siblings {
		if sibling.probe.reachedAt.After(t.siblingReachedAt) {
			t.siblingReachedAt = sibling.probe.reachedAt
		}
	}
	state := &freshnessState{
		currentAt: t.siblingReachedAt,
		reason:    "no neighbor has reported a frontier that it has reached",
	}
	if len(peers) > 0 && now.Sub(t.siblingReachedAt) > MaxStaleness/2 {
		// Half of the peers suffice, since a dishonest one can report any frontier.
		slices.SortFunc(peers, func(a, b *connection) int { return a.probe.reachedAt.Compare(b.probe.reachedAt) })
		if reachedAt := peers[len(peers)/2].probe.reachedAt; reachedAt.After(state.currentAt) {
			state.currentAt = reachedAt
		}
	}
	// One sibling that is just as stale must not hide that the other is ahead.
	for _, sibling := range siblings {
		if open := &sibling.probe; open.frontier != nil && !open.sentAt.After(state.currentAt) {
			state.currentAt, state.reason = open.sentAt, describeLag(sibling.link.Peer(), t.countMissing(open.frontier))
		}
	}
	return state
}

func describeLag(sibling network.Peer, missingCount uint64) string {
	return fmt.Sprintf("it has not exposed %d blocks that node %d holds", missingCount, sibling.NodeIndex)
}

func (t *freshnessTracker) isLagging(now time.Time) bool {
	return now.Sub(t.laggedAt).Abs() < lagMemory
}

// isBehindSiblings reports whether a sibling's frontier is overdue, or the reports of both. One overdue report may
// be that sibling's fault.
func isBehindSiblings(siblings []*connection, now time.Time) bool {
	overdueCount := 0
	for _, sibling := range siblings {
		state := &sibling.probe
		if !state.isOpen || now.Sub(state.sentAt) < lagThreshold+sibling.link.RoundTrip() {
			continue
		}
		if state.frontier != nil && now.Sub(state.reportedAt) > lagThreshold/2 {
			return true
		}
		overdueCount++
	}
	return overdueCount == network.NodeCount-1
}
