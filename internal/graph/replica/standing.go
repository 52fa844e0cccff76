package replica

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// barredMembers tracks convicted and revoked members. Their blocks arrive only
// in packs, so siblings compare a digest of their heads to notice a difference.
type barredMembers struct {
	view            blockstore.View
	members         []block.MemberID
	digest          block.Hash
	isDigestCurrent bool
	// requested maps a creator to the last barred block that was requested by hash for its pending ranges.
	requested map[block.MemberID]block.ID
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
// range. If that fails, a fetch of packs follows.
func (r *Replica) requestBarredTargets(now time.Time) {
	if len(r.barred.members) == 0 || r.isIngestPaused() {
		return
	}
	for creator, missing := range r.gate.Missing() {
		if r.barred.requested[creator] == missing || !slices.Contains(r.barred.members, missing.Creator) {
			continue
		}
		entry := r.gate.FindPending(creator, r.view.Head(creator).Sequence+1)
		index, _ := r.table.FindCreator(creator)
		siblings, peers := r.links.partition()
		for _, open := range append(siblings, peers...) {
			isCreator := open.link.Peer().Member == creator && !open.neighbor.IsSibling()
			isHolder := entry != nil && (isCreator || open.neighbor.Advertised(index) >= entry.Range.Last())
			if isHolder && !open.isClosed && r.fetcher.FetchPast(open.source, []*block.HashedRange{entry.Range}, now) {
				r.barred.requested[creator] = missing
				break
			}
		}
	}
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
	r.barred.requested = map[block.MemberID]block.ID{}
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
