package quorum

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// MaxStaleness is the age up to which a reached frontier keeps a node ready, and lets it keep a wait or a watch silent.
const MaxStaleness = 3 * time.Second

// probeInterval is the least time between two probes of a link. An idle node probes with each heartbeat.
const probeInterval = 250 * time.Millisecond

// A node lags when a sibling's probe has been open for lagThreshold, and for lagHoldDuration afterwards. A healthy
// probe takes up to two advertiseIntervals: one until its report, and one until the update that closes it.
const (
	lagThreshold    = 600 * time.Millisecond
	lagHoldDuration = time.Second
)

// ErrStale is wrapped by the errors of CheckCurrent and AwaitSiblingFrontier.
var ErrStale = errors.New("the node may lack blocks that its organization holds")

type probePhase int

const (
	probeClosed probePhase = iota
	// probeSent lasts until the Report.
	probeSent
	// probeReported lasts until the node has reached the reported frontier.
	probeReported
)

// probe is the state of one link's probes. One is open at a time: from when it is sent until the node has reached
// the frontier that answers it.
type probe struct {
	phase  probePhase
	sentAt time.Time
	// frontier answers the open probe, and proves what the neighbor held at provenAt.
	frontier   routing.Frontier
	provenAt   time.Time
	reportedAt time.Time
	// answeredAt is the sentAt of the last answered probe.
	answeredAt time.Time
	// reachedAt is the provenAt of the last frontier that the node has reached.
	reachedAt time.Time
	// holds name the creators that the next frontier omits, so that no flood makes a node stale. isPartial is set if the
	// last one omits any. completeAt is the reachedAt of the last that omits none.
	holds      []wire.Hold
	isPartial  bool
	completeAt time.Time
	// closedLateAt is when the last probe closed, if reaching its frontier took over MaxStaleness, and otherwise zero.
	closedLateAt     time.Time
	hasSeenDocuments bool // since the last report
	hasPeers         bool
}

// freshnessState is immutable.
type freshnessState struct {
	// currentAt is the latest time at which the node is known to have held everything that its siblings did.
	currentAt time.Time
	reason    string
	// completeAt is the latest time at which it held everything that both siblings and half of its peers did.
	completeAt time.Time
}

// freshnessTracker measures how far the node is behind its neighbors, in time. Whatever delays a block delays this
// measure too: a queue, a slow link, the gate or a blocked fsync.
type freshnessTracker struct {
	durable blockstore.View
	table   *routing.Table
	links   *linkSet

	state       atomic.Pointer[freshnessState]
	peersLostAt time.Time
	// siblingReachedAt outlives a link, so that the node stays current while that reopens.
	siblingReachedAt time.Time
	// surveyedAt is the time of the last StartSurvey.
	surveyedAt time.Time
	laggedAt   time.Time

	heads        []uint64 // durable, by creator index
	headsVersion blockstore.Version
	changedHeads block.Frontier
}

func (t *freshnessTracker) initialize(durable blockstore.View, table *routing.Table, links *linkSet, now time.Time) {
	t.durable, t.table, t.links, t.peersLostAt = durable, table, links, now
	t.state.Store(&freshnessState{reason: "no sibling has reported"})
}

// CheckCurrent returns nil if the node holds what its siblings held MaxStaleness ago, apart from floods of old
// pointers. That bounds the lag of a silent
// watch, but permits no negative answer; see FrontierBarrier. It also fails when the loop is blocked.
func (t *Tracker) CheckCurrent() error {
	if err := t.checkRecovered(true); err != nil || t.recovery.isAlone() {
		return err
	}
	if state := t.freshness.state.Load(); t.options.Loop.Now().Sub(state.currentAt).Abs() > MaxStaleness {
		return fmt.Errorf("%w: %s", ErrStale, state.reason)
	}
	return nil
}

// StartSurvey probes every neighbor for MaxStaleness. isComplete reports whether the node holds everything that
// both siblings and half of the peers held at the start. A block that it then lacks is lost to its organization.
func (t *Tracker) StartSurvey() (isComplete func() bool) {
	startedAt := t.options.Loop.Now()
	t.options.Post(func() { t.freshness.surveyedAt = startedAt })
	return func() bool { return !t.freshness.state.Load().completeAt.Before(startedAt) }
}

// IsLagging reports that the node has recently been slow to reach a sibling's frontier.
func (t *Tracker) IsLagging(now time.Time) bool {
	return now.Sub(t.freshness.laggedAt).Abs() < lagHoldDuration
}

// GetPeersLostAt returns since when neither this node nor a sibling has a link to another organization, or zero.
func (t *Tracker) GetPeersLostAt() time.Time { return t.freshness.peersLostAt }

// GetDurableSequences returns each creator's durable head at the last Update, by its index in the routing table.
func (t *Tracker) GetDurableSequences() []uint64 { return t.freshness.heads }

// IsProbed reports that the neighbor awaits a Report.
func (l *Link) IsProbed() bool { return l.isProbed }

// RecordDocumentMessage follows each message of the link's document exchange.
func (l *Link) RecordDocumentMessage() { l.probe.hasSeenDocuments = true }

// QueueProbes adds the Report and the Probe that are due to the link's frame. They must follow a current Progress, and
// sentState.
func (t *Tracker) QueueProbes(recipient *Link, sentState *wire.State, hasUnsentDocuments bool, now time.Time) {
	recipient.sentBarredDigest = &sentState.BarredDigest
	if recipient.isProbed && !hasUnsentDocuments {
		recipient.isProbed = false
		if recipient.isSibling() && recipient.Link.Version() >= protocol.V5 {
			if holds := t.options.OldPointers.ListHolds(); len(holds) > 0 {
				recipient.Send(&wire.HeldCreators{Holds: holds})
			}
		}
		recipient.Send(t.freshness.buildReport(recipient, now))
	}
	t.freshness.sendProbe(recipient, now)
}

// sendProbe probes the neighbor if that is due. A peer is probed only for a survey.
func (t *freshnessTracker) sendProbe(recipient *Link, now time.Time) {
	state := &recipient.probe
	isIncomplete := state.reachedAt.Before(state.sentAt) && recipient.State.IsRecovered
	if state.phase != probeClosed || !isIncomplete && now.Sub(state.sentAt).Abs() < probeInterval {
		return
	}
	if recipient.isSibling() || now.Sub(t.surveyedAt).Abs() < MaxStaleness {
		state.phase, state.sentAt = probeSent, now
		recipient.Send(&wire.Probe{})
	}
}

func (t *freshnessTracker) buildReport(recipient *Link, now time.Time) *wire.Report {
	if recipient.isSibling() {
		return &wire.Report{HasPeers: len(t.links.peers) > 0}
	}
	age := uint64(now.Sub(t.siblingReachedAt).Abs().Milliseconds())
	return &wire.Report{EvidenceAgeMilliseconds: min(age, wire.MaxEvidenceAgeMilliseconds)}
}

func (t *freshnessTracker) handleReport(sender *Link, report *wire.Report, now time.Time) {
	state, neighbor := &sender.probe, sender.Neighbor
	holds := state.holds
	if state.holds = nil; state.phase != probeSent {
		return
	}
	state.hasPeers = report.HasPeers
	// A disk that was wiped or rolled back can lack admissions too. A neighbor
	// advertises those members' blocks only after this node has announced them.
	if sender.State.MemberCount != uint64(t.table.CreatorCount()) || neighbor.HasUnknownMembers() {
		state.phase = probeClosed
		return
	}
	// An offered document is requested before the next probe, and so arrives before the next report.
	state.provenAt = state.sentAt
	if state.hasSeenDocuments {
		state.provenAt = state.answeredAt
	}
	// A peer that has lost its siblings may be as stale as this node.
	if !neighbor.IsSibling() {
		evidenceAge := time.Duration(report.EvidenceAgeMilliseconds) * time.Millisecond
		state.provenAt = selectEarlier(state.provenAt, state.sentAt.Add(-evidenceAge))
	}
	// A neighbor that is recovering may have lost blocks. Its frontier can show this node to be behind, but not current.
	if !sender.State.IsRecovered {
		state.provenAt = state.reachedAt
	}
	state.answeredAt, state.hasSeenDocuments = state.sentAt, false
	state.phase, state.frontier, state.reportedAt = probeReported, neighbor.CopyFrontier(), now
	state.isPartial = len(holds) > 0
	for _, hold := range holds {
		id := hold.Creator
		if creator, isKnown := t.table.FindCreator(id); isKnown && creator < len(state.frontier) {
			state.frontier[creator] = 0
		}
	}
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

// update closes the probes whose frontier is reached, and publishes the result. peerCount includes
// the peers that are down.
func (t *freshnessTracker) update(areDocumentsDurable bool, peerCount int, now time.Time) {
	t.updateHeads()
	siblings, peers := t.links.siblings, t.links.peers
	for _, open := range slices.Concat(siblings, peers) {
		state := &open.probe
		if state.phase == probeReported && areDocumentsDurable && t.countMissing(state.frontier) == 0 {
			state.phase, state.frontier, state.reachedAt, state.closedLateAt = probeClosed, nil, state.provenAt, time.Time{}
			if !state.isPartial {
				state.completeAt = state.reachedAt
			}
			if now.Sub(state.reportedAt) > MaxStaleness {
				state.closedLateAt = now
			}
		}
	}
	state := t.computeState(siblings, now)
	state.completeAt = findTimeReachedAtBoth(siblings)
	if peerCount > 0 {
		state.completeAt = selectEarlier(state.completeAt, findTimeReachedAtHalf(peers, peerCount))
	}
	t.state.Store(state)
	if isBehindSiblings(siblings, now) {
		t.laggedAt = now
	}

	hasPeers := func(sibling *Link) bool { return sibling.probe.hasPeers }
	if len(peers) > 0 || slices.ContainsFunc(siblings, hasPeers) {
		t.peersLostAt = time.Time{}
	} else if t.peersLostAt.IsZero() {
		t.peersLostAt = now
	}
}

func (t *freshnessTracker) computeState(siblings []*Link, now time.Time) *freshnessState {
	for _, sibling := range siblings {
		t.siblingReachedAt = selectLater(t.siblingReachedAt, sibling.probe.reachedAt)
	}
	state := &freshnessState{currentAt: t.siblingReachedAt, reason: "it has reached no recent frontier of a sibling"}
	// One sibling that is just as stale must not hide that the other is ahead, nor between two of its probes.
	for _, sibling := range siblings {
		open := &sibling.probe
		switch {
		case !open.closedLateAt.IsZero() && (open.phase == probeReported || now.Sub(open.closedLateAt) < MaxStaleness):
			state.currentAt = selectEarlier(state.currentAt, open.reachedAt)
			state.reason = fmt.Sprintf("it lags node %d by over %v", sibling.nodeIndex, MaxStaleness)
		case open.phase == probeReported && !open.sentAt.After(state.currentAt):
			state.currentAt, state.reason = open.sentAt, describeLag(sibling.Link.Peer(), t.countMissing(open.frontier))
		}
	}
	return state
}

// findTimeReachedAtBoth returns the latest time at which the node held all that both siblings did. A frontier
// omits forks, so it returns zero while their digests differ.
func findTimeReachedAtBoth(siblings []*Link) time.Time {
	hasOtherForks := func(sibling *Link) bool {
		return sibling.sentBarredDigest == nil || *sibling.sentBarredDigest != sibling.State.BarredDigest
	}
	if len(siblings) < network.NodeCount-1 || slices.ContainsFunc(siblings, hasOtherForks) {
		return time.Time{}
	}
	return selectEarlier(siblings[0].probe.completeAt, siblings[1].probe.completeAt)
}

// findTimeReachedAtHalf returns the latest reachedAt that half of peerCount peers have, of which only some are linked.
// Half suffice, since a dishonest peer can report any frontier.
func findTimeReachedAtHalf(linked []*Link, peerCount int) time.Time {
	linked = slices.Clone(linked)
	slices.SortFunc(linked, func(a, b *Link) int { return b.probe.reachedAt.Compare(a.probe.reachedAt) })
	isCounted := map[block.MemberID]bool{}
	for _, peer := range linked {
		if isCounted[peer.Link.Peer().Member] = true; 2*len(isCounted) >= peerCount {
			return peer.probe.reachedAt
		}
	}
	return time.Time{}
}

func selectEarlier(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}

func selectLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}

func describeLag(sibling network.Peer, missingCount uint64) string {
	return fmt.Sprintf("it has not exposed %d blocks that node %d holds", missingCount, sibling.NodeIndex)
}

// isBehindSiblings reports whether a sibling's frontier is overdue, or the reports of both. One overdue report may
// be that sibling's fault.
func isBehindSiblings(siblings []*Link, now time.Time) bool {
	overdueCount := 0
	for _, sibling := range siblings {
		state := &sibling.probe
		if state.phase == probeClosed || now.Sub(state.sentAt) < lagThreshold+sibling.Link.RoundTrip() {
			continue
		}
		if state.phase == probeReported && now.Sub(state.reportedAt) > lagThreshold/2 {
			return true
		}
		overdueCount++
	}
	return overdueCount == network.NodeCount-1
}
