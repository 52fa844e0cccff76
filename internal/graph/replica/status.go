package replica

import (
	"maps"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
)

// Counters are totals since the replica started.
type Counters struct {
	// ReceivedBlocks counts blocks from neighbors, live and in packs, with repeats.
	ReceivedBlocks  uint64
	CommittedBlocks uint64
	Signatures      uint64
	// Repairs counts subscriptions opened because a neighbor stayed ahead.
	Repairs uint64
	Fetches uint64
	// InvalidFrames counts links closed for a protocol violation.
	InvalidFrames uint64
	// ImportedForkRanges counts committed ranges outside their creator's main branch.
	ImportedForkRanges uint64
	// RestoredRanges counts corrupted ranges restored from neighbors.
	RestoredRanges uint64
	Syncs          uint64
}

// LinkStatus describes one open link.
type LinkStatus struct {
	Peer      network.Peer
	IsStandby bool
	RoundTrip time.Duration
	// LagBlocks is how many blocks the peer claims that this node lacks.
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
}

// CreatorCount is a number of blocks of one creator.
type CreatorCount struct {
	Creator    block.MemberID
	BlockCount uint64
}

// Status is a snapshot, at most about 100 ms old while anything changes.
type Status struct {
	Links        []LinkStatus
	CatchUp      CatchUpStatus
	PendingBytes int
	// DamagedRangeCount is the number of corrupted ranges not yet restored.
	DamagedRangeCount int
	// WaitingFor names what recovery waits for; it is empty once recovered.
	WaitingFor string
	Counters   Counters
	// ReceivedBlocksByCreator divides Counters.ReceivedBlocks.
	ReceivedBlocksByCreator []CreatorCount
	// ConflictingPointers counts, by the member that signed them, the pointers to another fork branch
	// than that member's previous one. It reveals who imports forks.
	ConflictingPointers map[block.MemberID]uint64

	takenAt           time.Time
	agreeingPeerCount int
}

// Status returns the latest snapshot. The caller must not modify its slices.
func (r *Replica) Status() Status { return *r.status.Load() }

// IsCatchingUp reports that a fetch delivers blocks at over twice the consortium's peak rate, so
// background work should yield. A neighbor cannot feign that, as it could a lead.
func (r *Replica) IsCatchingUp() bool {
	const minBlocksPerSecond = 90_000
	catchUp := r.status.Load().CatchUp
	return catchUp.Active && catchUp.BlocksPerSecond > minBlocksPerSecond
}

func (r *Replica) publishStatus(now time.Time) {
	r.counters.Repairs, r.counters.Fetches = r.table.RepairCount, r.fetcher.FetchCount
	status := &Status{
		Links:                   make([]LinkStatus, len(r.connections)),
		PendingBytes:            r.gate.PendingBytes(),
		DamagedRangeCount:       len(r.options.Store.Damage()),
		WaitingFor:              r.recovery.waitingFor,
		Counters:                r.counters,
		ReceivedBlocksByCreator: make([]CreatorCount, len(r.receivedCounts)),
		ConflictingPointers:     maps.Clone(r.conflictingPointers),
		takenAt:                 now,
		agreeingPeerCount:       r.countAgreeingPeers(now),
	}
	for creator, count := range r.receivedCounts {
		status.ReceivedBlocksByCreator[creator] = CreatorCount{r.table.CreatorID(creator), count}
	}
	var largestLag uint64
	for index, open := range r.connections {
		link := LinkStatus{
			Peer:      open.link.Peer(),
			IsStandby: open.link.IsStandby(),
			RoundTrip: open.link.RoundTrip(),
			LagBlocks: open.neighbor.Lead(),
		}
		link.SubscriptionCount, _ = open.neighbor.CountSubscriptions()
		status.Links[index], largestLag = link, max(largestLag, link.LagBlocks)
	}
	status.CatchUp.Source, status.CatchUp.Active = r.fetcher.FindActiveSource()
	if previous := r.status.Load(); previous != nil && now.After(previous.takenAt) {
		const smoothing = 0.1
		rate := float64(
			status.Counters.CommittedBlocks-previous.Counters.CommittedBlocks,
		) / now.Sub(
			previous.takenAt,
		).Seconds()
		status.CatchUp.BlocksPerSecond = previous.CatchUp.BlocksPerSecond*(1-smoothing) + rate*smoothing
	}
	if status.CatchUp.Active {
		status.CatchUp.RemainingBlocks = largestLag
	}
	r.status.Store(status)
}
