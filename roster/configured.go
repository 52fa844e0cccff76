package roster

import (
	"fmt"
	"maps"
	"slices"
)

// SplitPendingReplacement returns the roster without the last change of governors, and that change, if it replaces a
// root key and no other update builds on it. Otherwise it returns r and nil. An operator configures such an amendment
// before its submission, so it has passed no CheckSubmission.
func (r *Roster) SplitPendingReplacement() (_ *Roster, update []byte) {
	last, _ := r.findLastChange(r.position)
	if last == nil || !last.isRemoval() || last.ReplaceRootKey == nil {
		return r, nil
	}
	newKey := memberKey{last.ReplaceRootKey.Member, last.ReplaceRootKey.RootKey}
	isDependent := func(other *heldUpdate) bool {
		return other.UpdateEndpoints != nil && other.getSlot().signer == newKey ||
			other.Vote != nil || slices.Contains(r.listDependencies(other.Amendment), last)
	}
	if slices.ContainsFunc(r.held, isDependent) {
		return r, nil
	}
	next := *r
	next.held = slices.DeleteFunc(slices.Clone(r.held), func(other *heldUpdate) bool { return other == last })
	next.bySlot = maps.Clone(r.bySlot)
	delete(next.bySlot, last.getSlot())
	_, next.pinned = r.findLastChange(r.position)
	next.updateStanding()
	return &next, last.encoded.Encoding
}

// MergeWithoutLoss is Merge, except that it refuses an update that voids an amendment.
func (r *Roster) MergeWithoutLoss(update []byte) (*Roster, error) {
	merged, err := r.Merge(update)
	if err != nil {
		return nil, err
	}
	for _, amendment := range r.amendments {
		if !merged.isInEffect[amendment.Hash] {
			return nil, fmt.Errorf("amendment %s would lose its effect; collect more signatures for it", amendment.Hash)
		}
	}
	return merged, nil
}

// findLastChange returns the change of governors that leads to a position, or nil, and the position before it.
func (s *updateSet) findLastChange(at position) (last *heldUpdate, previous position) {
	if count := len(at.removals); count > 0 {
		return s.findAmendment(at.removals[count-1]), position{at.authority, at.removals[:count-1]}
	}
	if last = s.findAmendment(at.authority); last != nil {
		previous = last.getPosition()
	}
	return last, previous
}
