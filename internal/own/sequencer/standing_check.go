package sequencer

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// standingCheck saves the round trip of pointerChecker. If pushes have confirmed each referenced block, all that a
// sibling must still state is that it has not barred their creators. The leader does that by accepting a follower's
// proposal, and a follower by accepting the leader's tentative entry. See journal/tentative-entries.md.
type standingCheck struct {
	creators []block.MemberID
	// onRefused takes the proposal's place if the leader has barred a creator, or no sibling can be asked.
	onRefused func() error
}

// listCreatorsForSibling returns the creators of the foreign blocks among ids, if only their standing is in question and
// a sibling can check it with the proposal.
func (a *appender) listCreatorsForSibling(ids []block.ID) (creators []block.MemberID, _ error) {
	if len(ids) == 0 || len(ids) > clusterwire.MaxReferencedCreators || !a.proposer.canSiblingCheckStanding() {
		return nil, nil
	}
	for _, id := range ids {
		if id.Creator == a.member {
			if isHeld, err := a.chain.Contains(id); !isHeld || err != nil {
				return nil, err
			}
		} else if !a.pointers.lacksOnlyStanding(id) {
			return nil, nil
		} else if !slices.Contains(creators, id.Creator) {
			creators = append(creators, id.Creator)
		}
	}
	return creators, nil
}

// lacksOnlyStanding reports whether checkReferences would accept id as soon as a sibling has not barred its creator.
func (p *pointerChecker) lacksOnlyStanding(id block.ID) bool {
	view := p.store.Durable().WithArchiveBudget()
	if view.NeedsArchive(id) {
		return false
	}
	if isHeld, err := view.Contains(id); !isHeld || err != nil {
		return false
	}
	query := &pointerQuery{holders: []holderSet{{nodes: 1 << p.selfIndex, isUnbarredAtSibling: true}}}
	query.IDs = []block.ID{id}
	p.recordConfirmations(query, []bool{true})
	return !p.isBarredReference(query, 0) && !p.isInFlood(query, 0) && !p.isDeferred(id) &&
		p.isDecided(query, 0)
}

func (p *proposer) canSiblingCheckStanding() bool {
	return p.canLeaderCheckStanding() || p.node.MayProposeTentative()
}

func (p *proposer) canLeaderCheckStanding() bool {
	leaderIndex := p.node.LeaderIndex()
	return leaderIndex != cluster.NoNode && leaderIndex != p.selfIndex && p.node.GetLinkVersion(leaderIndex) >= protocol.V5
}

// withdrawUncheckable returns the unsent proposals whose standingCheck no sibling can make to their batches.
func (p *proposer) withdrawUncheckable() {
	p.unsent = slices.DeleteFunc(p.unsent, func(pending *pendingProposal) bool {
		isWithdrawn := len(pending.standing.creators) > 0 && !p.canSiblingCheckStanding()
		if isWithdrawn {
			p.executor.Post(pending.standing.onRefused)
		}
		return isWithdrawn
	})
}

func (p *proposer) handleRefusal(refusal *clusterwire.ProposalRefusal) error {
	position := slices.IndexFunc(p.sent, func(pending *pendingProposal) bool {
		return len(pending.standing.creators) > 0 && pending.Origin == refusal.Origin && pending.Serial == refusal.Serial
	})
	if position < 0 {
		return nil
	}
	refused := p.sent[position]
	p.sent = slices.Delete(p.sent, position, position+1)
	return refused.standing.onRefused()
}
