package replica

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
)

// An honest member needs a request for each of its nodes' heads. An importer's chain would advance by one range per
// round trip, and keep packs from being fetched meanwhile.
const maxTargetRequestCount, targetRequestPeriod = network.NodeCount, 5 * time.Second

// targetRequests counts the requests by hash for one creator's pending ranges since startedAt.
type targetRequests struct {
	last      block.ID
	startedAt time.Time
	count     int
}

// requestSponsoredTargets asks once for each barred or deferred block that a pending range lacks, at a neighbor that
// holds the range. If that fails, or the creator needs too many requests, a fetch of packs follows.
func (r *Replica) requestSponsoredTargets(now time.Time) {
	if r.isIngestPaused() {
		return
	}
	for creator, missing := range r.gate.Missing() {
		if !r.ingester.needsSponsor(missing) {
			continue
		}
		requests := r.targetRequests[creator]
		if now.Sub(requests.startedAt).Abs() > targetRequestPeriod {
			requests.startedAt, requests.count = now, 0
		}
		if requests.last == missing || requests.count == maxTargetRequestCount {
			continue
		}
		entry := r.gate.FindPending(creator, r.view.Head(creator).Sequence+1)
		if entry != nil && r.fetchPastFromHolder(entry.Range, missing, now) {
			r.targetRequests[creator] = targetRequests{missing, requests.startedAt, requests.count + 1}
		}
	}
}

// fetchPastFromHolder skips the creator of missing, whose own forks get no sponsor.
func (r *Replica) fetchPastFromHolder(signed *block.HashedRange, missing block.ID, now time.Time) (isStarted bool) {
	index, _ := r.table.FindCreator(signed.Creator)
	siblings, peers := r.links.partition()
	return slices.ContainsFunc(append(siblings, peers...), func(open *connection) bool {
		if open.link.Peer().Member == missing.Creator && !open.neighbor.IsSibling() {
			return false
		}
		isCreator := open.link.Peer().Member == signed.Creator && !open.neighbor.IsSibling()
		return (isCreator || open.neighbor.Advertised(index) >= signed.Last()) && !open.isClosed &&
			r.fetcher.FetchPast(open.source, []*block.HashedRange{signed}, now)
	})
}
