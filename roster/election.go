package roster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
)

// The changes of governors take effect one at a time, and the members' votes select each. A direct change names
// exactly the current position, and becomes the authority. A late one is a removal that was proposed at another
// position, and is applied beside the path. See journal/ordered-governor-changes.md.

// position identifies a governor set.
type position struct {
	// authority is the network ID, or the hash of the last change on the path.
	authority block.Hash
	// removals are in effect beside the path, in that order.
	removals []block.Hash
}

func (p position) equals(other position) bool {
	return p.authority == other.authority && slices.Equal(p.removals, other.removals)
}

// getPosition returns the position at which the amendment was proposed.
func (a *Amendment) getPosition() position { return position{a.Authority, a.Removals} }

// isLegacyAuthority reports whether authority is a removal of version 1 or 2. Stored documents and bundles keep
// their meaning under it: a revocation needs fewer signers, and the votes do not order the late removals.
func (s *updateSet) isLegacyAuthority(authority block.Hash) bool {
	change := s.findAmendment(authority)
	return change != nil && change.isRemoval() && change.Version != orderedVersion
}

// HasLegacyAuthority reports whether the last change on the path is a removal of version 1 or 2. Until the
// next change, half of the governors can pass a revocation with the removed key.
func (r *Roster) HasLegacyAuthority() bool { return r.isLegacyAuthority(r.authority) }

// isDirect reports whether amendment is a change of governors that would become the next authority.
func (s *standing) isDirect(updates *updateSet, amendment *Amendment) bool {
	return amendment.ChangeGovernors != nil && amendment.Authority == s.authority &&
		(slices.Equal(amendment.Removals, s.removals) || updates.isLegacyAuthority(s.authority))
}

// isLate reports whether update would be appended to the removals.
func (s *standing) isLate(updates *updateSet, update *heldUpdate) bool {
	if !update.isRemoval() {
		return s.isLateRevocation(updates, update)
	}
	// An export has a ratified revocation first, so that order must be the only one.
	isPending := func(hash block.Hash) bool { return s.isLateRevocation(updates, updates.findAmendment(hash)) }
	return s.isApplicable(updates, update) && !slices.ContainsFunc(update.ChangeGovernors.Ratified, isPending)
}

// findNextChange reports whether current is target or on the way to it. In the latter case, it also
// returns the change that follows current.
func (s *updateSet) findNextChange(current, target position) (next block.Hash, isOnWay bool) {
	for target.authority != current.authority {
		change := s.findAmendment(target.authority)
		if change == nil {
			return block.Hash{}, false
		}
		next, target = target.authority, change.getPosition()
	}
	switch count := len(current.removals); {
	case s.isLegacyAuthority(current.authority) || current.equals(target):
		return next, true
	case len(target.removals) > count && slices.Equal(target.removals[:count], current.removals):
		return target.removals[count], true
	}
	return block.Hash{}, false
}

// leadsTo reports whether current is target or on the way to it.
func (s *updateSet) leadsTo(current, target position) bool {
	_, isOnWay := s.findNextChange(current, target)
	return isOnWay
}

// selectGovernorChange returns the change of governors that follows s, or nil. It prefers the pinned one,
// then the most votes, a direct one, the most signers in office, and the lowest hash. Without the number of
// signers, a key could act before its own removal while no votes are in.
func (r *Roster) selectGovernorChange(s *standing) *heldUpdate {
	const directRank = MaxGovernors + 1
	pinned, _ := r.findNextChange(s.position, r.pinned)
	var candidates []*heldUpdate
	ranks := map[*heldUpdate]int{}
	for _, update := range r.held {
		switch {
		case s.isDirect(&r.updateSet, update.Amendment):
			ranks[update] = directRank
		case s.isLate(&r.updateSet, update):
			ranks[update] = s.governance.countSigners(update.Amendment)
		default:
			continue
		}
		if update.encoded.Hash == pinned {
			return update
		}
		candidates = append(candidates, update)
	}
	switch len(candidates) {
	case 0:
		return nil
	case 1:
		return candidates[0]
	}
	voteCounts := s.countVotes(&r.updateSet)
	return slices.MinFunc(candidates, func(a, b *heldUpdate) int {
		return cmp.Or(
			cmp.Compare(voteCounts[b.encoded.Hash], voteCounts[a.encoded.Hash]),
			cmp.Compare(ranks[b], ranks[a]),
			compareHashes(a.encoded.Hash, b.encoded.Hash),
		)
	})
}

// countVotes returns the votes of the unrevoked members of s, by the change that they make follow s.
// A member also votes under the root keys that it has accepted since, because it destroys its earlier signing keys.
func (s *standing) countVotes(updates *updateSet) map[block.Hash]int {
	electorate := standing{memberByID: maps.Clone(s.memberByID)}
	electorate.addAcceptedRootKeys(updates)
	voteCounts := map[block.Hash]int{}
	for _, member := range electorate.memberByID {
		if vote := updates.findLatestVote(member); vote != nil && member.Revocation == nil {
			next, _ := updates.findNextChange(s.position, vote.getVotedPosition())
			voteCounts[next]++
		}
	}
	return voteCounts
}

// Pin returns the roster in which the changes of governors that have won so far
// keep winning, whatever later updates say.
func (r *Roster) Pin() *Roster {
	next := *r
	next.pinned = r.position
	return &next
}

// PinConfigured is Pin without the trailing replacements of root keys. An operator configures such an amendment
// before its submission, when another change can still precede it.
func (r *Roster) PinConfigured() *Roster {
	next, pinned := *r, r.position
	for {
		last, previous := r.findLastChange(pinned)
		if last == nil || !last.isRemoval() || last.ReplaceRootKey == nil {
			next.pinned = pinned
			return &next
		}
		pinned = previous
	}
}

// CheckPin returns ErrPinOutvoted if only the pin keeps the roster on its branch, and the unrevoked members
// other than self prefer another. Revoked ones do not count, since a pin exists to withstand them.
func (r *Roster) CheckPin(self block.MemberID) error {
	if r.pinned.authority == (block.Hash{}) {
		return nil
	}
	supportingCount, opposingCount := 0, 0
	for _, member := range r.members {
		vote := r.findLatestVote(member)
		switch {
		case vote == nil || member.ID == self || member.Revocation != nil:
		case r.leadsTo(r.pinned, vote.getVotedPosition()):
			supportingCount++
		case !r.leadsTo(vote.getVotedPosition(), r.pinned):
			opposingCount++
		}
	}
	unpinned := *r
	unpinned.pinned = position{}
	if opposingCount <= supportingCount || r.leadsTo(r.pinned, unpinned.resolveStanding().position) {
		return nil
	}
	return fmt.Errorf("%w, by %d to %d; replace the files in `amendments` with another member's export, and restart",
		ErrPinOutvoted, opposingCount, supportingCount)
}
