package replica

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/routing"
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

// applyMembership brings routing, tips, links and the pending set in line with the registry.
func (r *Replica) applyMembership() {
	state := r.registry.State()
	members := state.Roster.Members()
	ids := make([]block.MemberID, len(members))
	for index, member := range members {
		ids[index] = member.ID
	}
	r.table.AddCreators(ids)

	r.barred.members, r.barred.isDigestCurrent = nil, false
	var eligible []block.MemberID
	for _, member := range members {
		creator, _ := r.table.FindCreator(member.ID)
		switch {
		case state.IsConvicted(member.ID):
			r.table.SetLimit(creator, 0)
		case member.Revocation != nil:
			r.table.SetLimit(creator, member.Revocation.Sequence)
		default:
			// A revocation can lose its effect in a change of governors.
			r.table.SetLimit(creator, routing.Unlimited)
			if member.ID != r.options.Self.Member {
				eligible = append(eligible, member.ID)
			}
			continue
		}
		r.barred.members = append(r.barred.members, member.ID)
	}
	r.tips.setCreators(eligible, r.options.Store.Durable())
	r.links.closeBarred(state)
	r.ingester.reviewPending(r.options.Loop.Now())
}
