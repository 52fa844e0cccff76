package replica

import (
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/maintenance"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/link/network"
)

// Counters are totals since the replica started.
type Counters struct {
	// ReceivedBlocks counts blocks from neighbors, live and in packs, with repeats.
	ReceivedBlocks  uint64
	CommittedBlocks uint64
	Signatures      uint64
	// GateChecks counts the gate's searches for a pointer's target.
	GateChecks uint64
	// Repairs counts subscriptions opened because a neighbor stayed ahead.
	Repairs uint64
	// Hedges counts the subscriptions opened because a parent's frame was late, and Failovers the times that
	// routes left a neighbor whose frames stayed late.
	Hedges, Failovers uint64
	Fetches           uint64
	// InvalidFrames counts links closed for a protocol violation.
	InvalidFrames uint64
	// ImportedForkRanges counts committed ranges outside their creator's main branch.
	ImportedForkRanges uint64
	// RestoredRanges counts the repaired segments.
	RestoredRanges uint64
	Syncs          uint64
	Stalls         uint64
}

// LinkStatus describes one open link.
type LinkStatus struct {
	Peer      network.Peer
	Version   protocol.Version
	IsStandby bool
	RoundTrip time.Duration
	// LagBlocks is how many blocks the peer advertises that this node lacks.
	LagBlocks uint64
	// SubscriptionCount is the number of creators taken from the peer.
	SubscriptionCount int
}

// CatchUpStatus describes a running fetch.
type CatchUpStatus struct {
	Active bool
	Source network.Peer
	// RemainingBlocks is the largest lag behind any neighbor.
	RemainingBlocks uint64
	BlocksPerSecond float64
	// IsTailing means that the node is short of CPU time, and takes all blocks from TailedSibling.
	IsTailing     bool
	TailedSibling network.Peer
}

// CreatorStatus describes what the node knows of one member's chain.
type CreatorStatus struct {
	ID block.MemberID
	// ReceivedBlocks is the member's share of Counters.ReceivedBlocks.
	ReceivedBlocks uint64
	// AdvertisedSequence is the highest sequence that this node or a neighbor holds. A peer can overstate it.
	AdvertisedSequence uint64
	// UnreachableSince is zero while a neighbor advertises a route to the member.
	UnreachableSince time.Time
}

// CreatorCount is a number of blocks of one creator.
type CreatorCount struct {
	Creator    block.MemberID
	BlockCount uint64
}

// Status is a snapshot, at most about 100 ms old while anything changes.
type Status struct {
	Archive maintenance.ArchiveStatus
	Links   []LinkStatus
	// ClosedLinks has when each link closed that has not reopened. A link in neither has been down since StartedAt.
	ClosedLinks map[network.Peer]time.Time
	StartedAt   time.Time
	// PeersLostAt is since when neither this node nor a sibling has a link to another organization, or zero.
	PeersLostAt  time.Time
	CatchUp      CatchUpStatus
	Stall        Stall
	PendingBytes int
	LongestWait  causal.Wait
	// DamagedRangeCount is the number of segments that await a repair.
	DamagedRangeCount int
	// WaitingFor names what recovery waits for; it is empty once recovered.
	WaitingFor string
	Counters   Counters
	// Creators and Links are up to a second old.
	Creators []CreatorStatus
	// ReceivedBlocksByCreator divides Counters.ReceivedBlocks.
	ReceivedBlocksByCreator []CreatorCount
	// Quotas is as old as Creators.
	Quotas []quota.Usage
	// WithheldHeadCount is the number of barred members' heads that the own allowance cannot bring to other members.
	WithheldHeadCount int

	takenAt        time.Time
	detailsTakenAt time.Time
	peerReports    []PeerReport
}

// statusReporter takes the snapshots of Status.
type statusReporter struct {
	logger     *slog.Logger
	store      *blockstore.Store
	links      *linkSet
	table      *routing.Table
	quotas     *quota.Ledger
	quorum     *quorum.Tracker
	gate       *causal.Gate
	ingester   *ingester
	fetcher    *catchup.Fetcher
	syncer     *syncer
	maintainer *maintenance.Maintainer
	tips       *tipSelector
	ownChain   *ownChainReports
	counters   *Counters
	startedAt  time.Time

	stall stallState
	// status is safe for concurrent use.
	status atomic.Pointer[Status]
}

// Status returns the latest snapshot. The caller must not modify its slices.
func (r *Replica) Status() Status { return *r.reporter.status.Load() }

func (s *statusReporter) publishStatus(isBusy bool, now time.Time) {
	status := &Status{
		Archive:           s.maintainer.GetArchiveStatus(),
		ClosedLinks:       maps.Clone(s.links.closedAt),
		StartedAt:         s.startedAt,
		PeersLostAt:       s.quorum.GetPeersLostAt(),
		Stall:             s.stall.current,
		PendingBytes:      s.gate.PendingBytes(),
		LongestWait:       s.gate.FindLongestWait(),
		DamagedRangeCount: len(s.store.Damage()),
		WithheldHeadCount: s.tips.countWithheldHeads(),
		WaitingFor:        s.quorum.DescribeWait(),
		Counters:          s.collectCounters(),
		takenAt:           now,
		peerReports:       s.ownChain.collectReports(s.links.open),
	}
	if creators := s.gate.ListArchiveBacklogs(); len(creators) > 0 && status.Archive.Problem == "" {
		status.Archive.Problem = "member " + creators[0].String() + " references archived blocks faster than they are read"
	}
	previous := s.status.Load()
	// The details cost a pass over every route. A node that ticks continuously will soon be back.
	const intervalPerCreator = 250 * time.Microsecond
	interval := min(time.Duration(s.table.CreatorCount())*intervalPerCreator, heartbeatInterval)
	if isBusy {
		interval = heartbeatInterval
	}
	if previous != nil && now.Sub(previous.detailsTakenAt).Abs() < interval {
		status.Links, status.Creators, status.detailsTakenAt = previous.Links, previous.Creators, previous.detailsTakenAt
		status.Quotas, status.ReceivedBlocksByCreator = previous.Quotas, previous.ReceivedBlocksByCreator
	} else {
		status.Links, status.Creators, status.detailsTakenAt = s.describeLinks(), s.describeCreators(now), now
		status.Quotas = s.quotas.ListUsage()
		for _, creator := range status.Creators {
			status.ReceivedBlocksByCreator = append(
				status.ReceivedBlocksByCreator,
				CreatorCount{creator.ID, creator.ReceivedBlocks},
			)
		}
	}
	status.CatchUp = s.describeCatchUp(status, previous)
	s.status.Store(status)
}

func (s *statusReporter) collectCounters() Counters {
	counters := *s.counters
	counters.GateChecks = s.gate.CountChecks()
	counters.Repairs = s.table.RepairCount
	counters.Hedges, counters.Failovers = s.table.HedgeCount, s.table.FailoverCount
	counters.Fetches = s.fetcher.FetchCount
	counters.InvalidFrames = s.links.violationCount
	counters.RestoredRanges = s.maintainer.GetRestoredCount()
	counters.Syncs = s.syncer.syncCount
	return counters
}

func (s *statusReporter) describeLinks() []LinkStatus {
	links := make([]LinkStatus, len(s.links.open))
	for index, open := range s.links.open {
		subscriptionCount := open.neighbor.CountSubscriptions()
		links[index] = LinkStatus{
			Peer:              open.link.Peer(),
			Version:           open.link.Version(),
			IsStandby:         open.link.IsStandby(),
			RoundTrip:         open.link.RoundTrip(),
			LagBlocks:         open.neighbor.Lead(),
			SubscriptionCount: subscriptionCount,
		}
	}
	return links
}

func (s *statusReporter) describeCatchUp(current, previous *Status) (catchUp CatchUpStatus) {
	catchUp.Source, catchUp.Active = s.fetcher.FindActiveSource()
	catchUp.TailedSibling, catchUp.IsTailing = s.fetcher.FindTailedSibling()
	if previous != nil && current.takenAt.After(previous.takenAt) {
		const smoothing = 0.1
		blockCount := current.Counters.CommittedBlocks - previous.Counters.CommittedBlocks
		rate := float64(blockCount) / current.takenAt.Sub(previous.takenAt).Seconds()
		catchUp.BlocksPerSecond = previous.CatchUp.BlocksPerSecond*(1-smoothing) + rate*smoothing
	}
	if catchUp.Active {
		for _, link := range current.Links {
			catchUp.RemainingBlocks = max(catchUp.RemainingBlocks, link.LagBlocks)
		}
	}
	return catchUp
}

func (s *statusReporter) describeCreators(now time.Time) []CreatorStatus {
	creators := make([]CreatorStatus, s.table.CreatorCount())
	for index := range creators {
		creator := &creators[index]
		creator.ID = s.table.CreatorID(index)
		creator.ReceivedBlocks = s.ingester.getInflow(index).receivedCount
		creator.AdvertisedSequence, creator.UnreachableSince = s.table.SampleRoutes(index, now)
	}
	return creators
}
