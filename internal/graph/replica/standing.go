package replica

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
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

// barredMembers tracks convicted and revoked members. Their blocks arrive only
// in packs, so siblings compare a digest of their heads to notice a difference.
type barredMembers struct {
	view            blockstore.View
	members         []block.MemberID
	digest          block.Hash
	isDigestCurrent bool
	requests        map[block.MemberID]targetRequests
}

func (b *barredMembers) recordCommit(creator block.MemberID) {
	b.isDigestCurrent = b.isDigestCurrent && !slices.Contains(b.members, creator)
}

func (b *barredMembers) updateDigest() {
	if b.isDigestCurrent {
		return
	}
	b.digest, _ = b.view.GetDigest(b.members)
	b.isDigestCurrent = true
}

// requestBarredTargets asks for each barred block that a pending range lacks, once, and from a neighbor that holds the
// range. If that fails, or the creator needs too many requests, a fetch of packs follows.
func (r *Replica) requestBarredTargets(now time.Time) {
	if len(r.barred.members) == 0 || r.isIngestPaused() {
		return
	}
	for creator, missing := range r.gate.Missing() {
		requests := r.barred.requests[creator]
		if now.Sub(requests.startedAt).Abs() > targetRequestPeriod {
			requests.startedAt, requests.count = now, 0
		}
		if requests.last == missing || requests.count == maxTargetRequestCount ||
			!slices.Contains(r.barred.members, missing.Creator) {
			continue
		}
		entry := r.gate.FindPending(creator, r.view.Head(creator).Sequence+1)
		if entry != nil && r.fetchPastFromHolder(entry.Range, now) {
			r.barred.requests[creator] = targetRequests{missing, requests.startedAt, requests.count + 1}
		}
	}
}

func (r *Replica) fetchPastFromHolder(signed *block.HashedRange, now time.Time) (isStarted bool) {
	index, _ := r.table.FindCreator(signed.Creator)
	siblings, peers := r.links.partition()
	return slices.ContainsFunc(append(siblings, peers...), func(open *connection) bool {
		isCreator := open.link.Peer().Member == signed.Creator && !open.neighbor.IsSibling()
		return (isCreator || open.neighbor.Advertised(index) >= signed.Last()) && !open.isClosed &&
			r.fetcher.FetchPast(open.source, []*block.HashedRange{signed}, now)
	})
}

func (r *Replica) handleMembershipChange() {
	if r.hasFailed {
		return
	}
	r.applyMembership()
	r.hasChanged = true
	r.trigger.Fire()
	if r.options.OnMembershipChange != nil {
		r.options.OnMembershipChange()
	}
}

// applyMembership brings quotas, routing, tips, links and the pending set in line with the registry.
func (r *Replica) applyMembership() {
	state := r.registry.State()
	members := state.Roster.Members()
	ids := make([]block.MemberID, len(members))
	for index, member := range members {
		ids[index] = member.ID
	}
	r.table.AddCreators(ids)

	r.barred.members, r.barred.isDigestCurrent = nil, false
	r.barred.requests = map[block.MemberID]targetRequests{}
	var eligible []block.MemberID
	for _, member := range members {
		if state.IsBarred(member.ID) {
			r.barred.members = append(r.barred.members, member.ID)
		} else if member.ID != r.options.Self.Member {
			eligible = append(eligible, member.ID)
		}
	}
	r.quotas.SetMembers(state.Roster, state.IsConvicted)
	r.tips.setCreators(eligible, r.options.Store.Durable())
	r.tips.setBarred(barredTipRules{
		self: r.options.Self.Member, members: r.barred.members, others: eligible,
		branchLimit: r.quotas.GetOwnBranchLimit(),
	})
	r.links.closeBarred(state)
	r.ingester.reviewPending(r.options.Loop.Now())
}
