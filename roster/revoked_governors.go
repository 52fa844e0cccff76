package roster

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
)

// mayRemoveGovernor reports whether amendment can be among the removals beside authority. A revocation without a change
// of governors can, because a concurrent change may have seated its member. Votes must order it then, and none names a
// position beside the genesis or a legacy authority.
func (s *updateSet) mayRemoveGovernor(amendment *Amendment, authority block.Hash) bool {
	return amendment.isRemoval() || amendment.crossesEpochs() && amendment.ChangeGovernors == nil &&
		authority != amendment.Network && !s.isLegacyAuthority(authority)
}

// isLateRevocation reports whether update is a revocation without a change of governors that would drop some of them.
func (s *standing) isLateRevocation(updates *updateSet, update *heldUpdate) bool {
	if update.isRemoval() || !updates.mayRemoveGovernor(update.Amendment, s.authority) ||
		!s.isApplicable(updates, update) {
		return false
	}
	return len(updates.applyRemoval(s.governance, s.position, update).Governors) < len(s.governance.Governors)
}

// matchRevokedKeys returns a test for the root keys of the members that a revocation of version 3, or one that it
// ratifies, revokes. Those are each member's first key, and the replacements that the position builds on, since other
// amendments differ among the nodes.
func (s *updateSet) matchRevokedKeys(removal *Amendment, at position) func(Key) bool {
	if !removal.crossesEpochs() {
		return func(Key) bool { return false }
	}
	revocations := []*Amendment{removal}
	if removal.ChangeGovernors != nil {
		for _, hash := range removal.ChangeGovernors.Ratified {
			if ratified := s.findAmendment(hash); ratified != nil {
				revocations = append(revocations, ratified.Amendment)
			}
		}
	}
	isRevoked, isReplacement := map[block.MemberID]bool{}, map[Key]bool{}
	for _, revocation := range revocations {
		if revocation.crossesEpochs() {
			isRevoked[revocation.Revoke.LastGood.Creator] = true
		}
	}
	for _, update := range s.listClosure(s.listDependencies(&Amendment{Authority: at.authority, Removals: at.removals})) {
		if change := update.ReplaceRootKey; change != nil && isRevoked[change.Member] {
			isReplacement[change.RootKey] = true
		}
	}
	return func(key Key) bool { return isReplacement[key] || isRevoked[block.DeriveMemberID(block.PublicKey(key))] }
}

// ListRevokedGovernors returns the governors whose key is a root key of a revoked member. There are none, unless an
// earlier release, or a program that skips CheckSubmission, has passed one of the amendments.
func (r *Roster) ListRevokedGovernors() []Governor {
	return slices.DeleteFunc(slices.Clone(r.governance.Governors), func(governor Governor) bool {
		return !r.isRevokedKey(governor.Key)
	})
}

func (s *standing) isRevokedKey(key Key) bool {
	return slices.ContainsFunc(s.members, func(member *Member) bool {
		return member.Revocation != nil && !member.HasVoidAdmission && member.hasRootKey(block.PublicKey(key))
	})
}

// checkNoRevokedGovernor refuses a new set of governors with a revoked member, and a revocation that leaves its
// member among the governors in office.
func (r *Roster) checkNoRevokedGovernor(amendment *Amendment) error {
	var target *Member
	if amendment.Revoke != nil {
		target = r.memberByID[amendment.Revoke.LastGood.Creator]
	}
	governance := r.governance
	if amendment.startsEpoch() {
		governance = amendment.ChangeGovernors.Governance
	} else if r.mayRemoveGovernor(amendment, r.authority) {
		signers, err := r.FindSigners(amendment)
		if err != nil {
			return err
		}
		removal := &heldUpdate{Amendment: amendment, epoch: r.getEpoch(amendment.Authority), signers: signers}
		governance = r.applyRemoval(governance, r.position, removal)
	}
	for _, governor := range governance.Governors {
		if target.hasRootKey(block.PublicKey(governor.Key)) || amendment.startsEpoch() && r.isRevokedKey(governor.Key) {
			const format = "the amendment would leave a revoked member's key among the governors, as %q; " +
				"propose it again from the current roster"
			return fmt.Errorf(format, governor.Name)
		}
	}
	return nil
}
