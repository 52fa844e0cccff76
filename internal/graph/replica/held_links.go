package replica

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
)

// heldLinks are the links that the replica neither reads nor writes yet. A restore can have discarded its last own
// blocks and signed their sequences again, and any neighbor that saw one would convict the organization. That goes
// for a disk that starts, and for a process that was suspended or cut off during the restore.
type heldLinks struct {
	links []heldLink
	// isHoldingAll is the argument of SetLinksHeld.
	isHoldingAll bool
	// verify is the argument of SetLinkVerifier. round is its last argument, and verifiedRound that of ConfirmLinks.
	verify               func(round uint64, ownHead block.ID)
	round, verifiedRound uint64
}

type heldLink struct {
	link network.Link
	// round is the verification that the link waits for, or 0.
	round uint64
}

func (h *heldLinks) remove(link network.Link) (wasHeld bool) {
	count := len(h.links)
	h.links = slices.DeleteFunc(h.links, func(held heldLink) bool { return held.link == link })
	return len(h.links) < count
}

// HandleOpen implements network.Handler.
func (r *Replica) HandleOpen(link network.Link) {
	r.post(func() {
		state, held := &r.heldLinks, heldLink{link: link}
		if !state.isHoldingAll && state.verify != nil && r.hasUnspreadOwnBlocks() {
			state.round++
			held.round = state.round
			state.verify(held.round, r.view.Head(r.options.Self.Member))
		}
		state.links = append(state.links, held)
		r.openUnblockedLinks()
	})
}

// SetLinksHeld holds the links that open from now on, or ends that.
func (r *Replica) SetLinksHeld(isHeld bool) {
	r.post(func() {
		r.heldLinks.isHoldingAll = isHeld
		r.openUnblockedLinks()
	})
}

// SetLinkVerifier makes a node with own blocks that no peer is known to hold call verify for each new link, and hold
// the link until ConfirmLinks has that round. verify must not block.
func (r *Replica) SetLinkVerifier(verify func(round uint64, ownHead block.ID)) {
	r.post(func() { r.heldLinks.verify = verify })
}

// ConfirmLinks reports that a sibling has accepted the ownHead of the verifier's call with round.
func (r *Replica) ConfirmLinks(round uint64) {
	r.post(func() {
		r.heldLinks.verifiedRound = max(r.heldLinks.verifiedRound, round)
		r.openUnblockedLinks()
	})
}

// hasUnspreadOwnBlocks reports whether a restore could have lost the last own block without the operator's override.
// A barred member's can be that of a stolen key.
func (r *Replica) hasUnspreadOwnBlocks() bool {
	self := r.options.Self.Member
	spreadSequence := max(r.quorum.GetSequenceHeldByPeer(), r.holdings.GetSequenceAtAnyPeer(self))
	return r.view.Head(self).Sequence > spreadSequence && !r.quorum.IsOverridden() && !r.IsBarred(self)
}

func (r *Replica) openUnblockedLinks() {
	state := &r.heldLinks
	if state.isHoldingAll || len(state.links) == 0 {
		return
	}
	isVerificationNeeded, links := r.hasUnspreadOwnBlocks(), state.links
	state.links = nil
	for _, held := range links {
		if isVerificationNeeded && held.round > state.verifiedRound {
			state.links = append(state.links, held)
		} else {
			r.openLink(held.link)
		}
	}
}
