package replica

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/link/network"
)

// An honest member needs a request for each of its nodes' heads. An importer's chain would advance by one range per
// round trip, and keep packs from being fetched meanwhile.
const maxTargetRequestCount, targetRequestPeriod = network.NodeCount, 5 * time.Second

// targetFetcher asks by hash for the blocks that no subscription delivers.
type targetFetcher struct {
	loop     eventloop.Loop
	view     blockstore.View
	links    *linkSet
	peers    *peerSet
	table    *routing.Table
	quorum   *quorum.Tracker
	gate     *causal.Gate
	ingester *ingester
	fetcher  *catchup.Fetcher
	// post is Replica.post.
	post func(callback func())

	requests map[block.MemberID]targetRequests
}

// targetRequests counts the requests by hash for one creator's pending ranges since startedAt.
type targetRequests struct {
	last      block.ID
	startedAt time.Time
	count     int
}

// requestSponsoredTargets asks once for each barred or deferred block that a pending range lacks, at a neighbor that
// holds the range. If that fails, or the creator needs too many requests, a fetch of packs follows.
func (f *targetFetcher) requestSponsoredTargets(now time.Time) {
	if f.ingester.isPaused() {
		return
	}
	for creator, missing := range f.gate.Missing() {
		if !f.ingester.needsSponsor(missing) {
			continue
		}
		requests := f.requests[creator]
		if now.Sub(requests.startedAt).Abs() > targetRequestPeriod {
			requests.startedAt, requests.count = now, 0
		}
		if requests.last == missing || requests.count == maxTargetRequestCount {
			continue
		}
		entry := f.gate.FindPending(creator, f.view.Head(creator).Sequence+1)
		if entry != nil && f.fetchPastFromHolder(entry.Range, missing, now) {
			f.requests[creator] = targetRequests{missing, requests.startedAt, requests.count + 1}
		}
	}
}

// fetchPastFromHolder skips the creator of missing, whose own forks get no sponsor.
func (f *targetFetcher) fetchPastFromHolder(
	signed *block.HashedRange,
	missing block.ID,
	now time.Time,
) (isStarted bool) {
	index, _ := f.table.FindCreator(signed.Creator)
	siblings, peers := f.links.partition()
	return slices.ContainsFunc(append(siblings, peers...), func(open *connection) bool {
		if open.link.Peer().Member == missing.Creator && !open.neighbor.IsSibling() {
			return false
		}
		isCreator := open.link.Peer().Member == signed.Creator && !open.neighbor.IsSibling()
		return (isCreator || open.neighbor.Advertised(index) >= signed.Last()) && !open.isClosed &&
			f.fetcher.FetchPast(open.source, []*block.HashedRange{signed}, now)
	})
}
