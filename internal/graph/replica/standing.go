package replica

import (
	"slices"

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
	r.targets.requests = map[block.MemberID]targetRequests{}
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
		self: r.options.Self.Member, members: r.barred.members,
		branchLimit: r.quotas.GetOwnBranchLimit(), byteBudget: r.quotas,
		hasSecondHolder: func(id block.ID) bool { return len(r.SelectWithoutSecondHolder([]block.ID{id})) == 0 },
	})
	r.links.closeBarred(state)
	r.ingester.reviewPending(r.options.Loop.Now())
}
