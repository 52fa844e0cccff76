package roster

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
)

// ListRevokedGovernors returns the governors whose key is a root key of a revoked member. There are none, unless a
// change of governors has seated that member concurrently with its revocation.
func (r *Roster) ListRevokedGovernors() []Governor {
	return slices.DeleteFunc(slices.Clone(r.governance.Governors), func(governor Governor) bool {
		return !r.isRevokedKey(governor.Key)
	})
}

func (r *Roster) isRevokedKey(key Key) bool {
	return slices.ContainsFunc(r.members, func(member *Member) bool {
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
	} else if amendment.isRemoval() {
		signers, err := r.FindSigners(amendment)
		if err != nil {
			return err
		}
		removal := &heldUpdate{Amendment: amendment, epoch: r.getEpoch(amendment.Authority), signers: signers}
		governance = governance.applyRemoval(removal, r.getEpoch(r.authority))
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
