package roster

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
)

// An epoch is the genesis governors, or those of a change of governors, with all the sets that
// follow from them by removals (GovernorChange.KeepsEpoch). An amendment for any set of the current
// epoch takes effect if enough of its signers are still governors, so a removal voids only what
// depended on the removed key, and removed keys add no weight. See journal/converging-roster.md.

// isRemoval reports whether the change removes or replaces one governor within the epoch.
func (c *Change) isRemoval() bool { return c.ChangeGovernors != nil && c.ChangeGovernors.KeepsEpoch }

func (c *Change) startsEpoch() bool { return c.ChangeGovernors != nil && !c.ChangeGovernors.KeepsEpoch }

// getEpoch returns the first authority of the epoch that a held authority belongs to.
func (s *updateSet) getEpoch(authority block.Hash) block.Hash {
	if change := s.findAmendment(authority); change != nil && change.isRemoval() {
		return change.epoch
	}
	return authority
}

// applyUnratified applies the amendments of the current epoch that the governors in office have signed.
// Removals go first, because they decide whose signatures count: each time the one with the most signers
// in office, and then the lowest hash. By hash alone, a key could act before its own removal.
func (s *standing) applyUnratified(updates *updateSet) {
	epoch := updates.getEpoch(s.authority)
	candidates := slices.DeleteFunc(slices.Clone(updates.held), func(update *heldUpdate) bool {
		return !update.IsAmendment() || update.epoch != epoch || update.startsEpoch()
	})
	slices.SortFunc(candidates, func(a, b *heldUpdate) int { return compareHashes(a.encoded.Hash, b.encoded.Hash) })
	isVoid := func(hash block.Hash) bool { return hash != epoch && !s.isInEffect[hash] }
	isApplicable := func(update *heldUpdate) bool {
		return isVoid(update.encoded.Hash) && !isVoid(update.Authority) && !slices.ContainsFunc(update.Removals, isVoid) &&
			s.governance.checkSigners(update.Amendment) == nil
	}
	for {
		var removal *heldUpdate
		for _, update := range candidates {
			if update.isRemoval() && isApplicable(update) &&
				(removal == nil || s.governance.countSigners(update.Amendment) > s.governance.countSigners(removal.Amendment)) {
				removal = update
			}
		}
		if removal == nil {
			break
		}
		s.applyAmendment(updates, removal)
		s.governance, s.removals = s.governance.applyRemoval(removal), append(s.removals, removal.encoded.Hash)
	}
	candidates = slices.DeleteFunc(candidates, func(update *heldUpdate) bool { return !isApplicable(update) })
	s.applyAmendments(updates, candidates)
}

// applyListedRemovals returns the governors of an amendment's held authority after its Removals.
func (r *Roster) applyListedRemovals(amendment *Amendment) (Governance, error) {
	governance := r.getGovernance(amendment.Authority)
	for _, hash := range amendment.Removals {
		removal := r.findAmendment(hash)
		if removal != nil && (!removal.isRemoval() || removal.epoch != r.getEpoch(amendment.Authority)) {
			return Governance{}, fmt.Errorf("%w: amendment %s is no removal within the epoch", block.ErrMalformed, hash)
		}
		// A copy with more signers may still arrive.
		if removal == nil || governance.checkSigners(removal.Amendment) != nil {
			return Governance{}, fmt.Errorf("%w: removal %s, with enough signers", ErrMissingDependency, hash)
		}
		governance = governance.applyRemoval(removal)
	}
	return governance, nil
}

// checkSigners returns ErrBelowThreshold unless enough of these governors have signed. A revocation needs one
// fewer, but at least half of them, so that it outlasts the concurrent revocation of one of its signers.
func (g *Governance) checkSigners(amendment *Amendment) error {
	required, count := g.Threshold, g.countSigners(amendment)
	if amendment.Revoke != nil {
		required = max(required-1, (len(g.Governors)+1)/2)
	}
	if count < required {
		return fmt.Errorf("%w: %d of %d by the governors now in office", ErrBelowThreshold, count, required)
	}
	return nil
}

func (g *Governance) countSigners(amendment *Amendment) (count int) {
	for _, endorsement := range amendment.Signatures {
		if g.hasKey(endorsement.Key) {
			count++
		}
	}
	return count
}

func (g *Governance) hasKey(key Key) bool {
	_, isFound := g.FindGovernor(key)
	return isFound
}

// applyRemoval repeats on this set a removal that another set has signed. It never removes the last governor.
func (g *Governance) applyRemoval(removal *heldUpdate) Governance {
	before, after := &removal.signers, &removal.ChangeGovernors.Governance
	removed := slices.DeleteFunc(slices.Clone(before.Governors), func(old Governor) bool { return after.hasKey(old.Key) })
	// A key that was replaced meanwhile has passed its name on.
	isRemoved := func(governor Governor) bool {
		return slices.ContainsFunc(removed, func(old Governor) bool {
			return old.Key == governor.Key || old.Name == governor.Name && !before.hasKey(governor.Key)
		})
	}
	if next, _ := g.removeGovernors(isRemoved, removal.getReplacementKey()); len(next.Governors) > 0 {
		return next
	}
	return *g
}

// removeGovernors returns the set without the governors that isRemoved selects, and whether it had any.
// replacement, unless it is nil, governs instead. A threshold that was the smallest majority stays that.
func (g *Governance) removeGovernors(isRemoved func(Governor) bool, replacement *Key) (next Governance, ok bool) {
	index := slices.IndexFunc(g.Governors, isRemoved)
	if index < 0 {
		return *g, false
	}
	next.Governors = slices.DeleteFunc(slices.Clone(g.Governors), isRemoved)
	if replacement != nil && !next.hasKey(*replacement) {
		next.Governors = append(next.Governors, Governor{g.Governors[index].Name, *replacement})
	}
	next = NewGovernance(next.sortGovernors())
	if g.Threshold > NewGovernance(g.Governors).Threshold {
		next.Threshold = min(g.Threshold, len(next.Governors))
	}
	return next, true
}

// getReplacementKey returns the new root key of a ReplaceRootKey, and otherwise nil.
func (c *Change) getReplacementKey() *Key {
	if c.ReplaceRootKey == nil {
		return nil
	}
	return &c.ReplaceRootKey.RootKey
}
