package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
)

// These checks are for the governors who sign an amendment, and for the node at which an operator submits it.
// They refuse the mistakes that Merge cannot refuse without depending on order.

// CheckSubmission returns nil if the update takes effect in r and voids no amendment. It returns
// ErrVotesPending if that holds only once the changes of governors in effect have a vote.
func (r *Roster) CheckSubmission(update []byte) error {
	merged, err := r.Merge(update)
	if err != nil {
		return err
	}
	amendment, err := DecodeUpdate(update)
	if err != nil {
		return err
	}
	if err := r.checkActivation(update[0]); err != nil {
		return err
	}
	if moved := amendment.UpdateEndpoints; moved != nil && !merged.hasEndpoints(moved) {
		return fmt.Errorf("update %s would be without effect, since a later one or a new root key has replaced it; "+
			"propose it again from the current roster", amendment.Hash())
	}
	if held := merged.findAmendment(amendment.Hash()); held != nil {
		amendment = held.Amendment // It also has the signatures of earlier copies.
	}
	if err := r.checkFollows(amendment); err != nil {
		return fmt.Errorf("update %s: %w", amendment.Hash(), err)
	}
	expected, err := r.Apply(update)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(expected.amendments, func(update Update) bool { return !merged.isInEffect[update.Hash] }) {
		return ErrVotesPending
	}
	return nil
}

func (s *standing) hasEndpoints(moved *EndpointUpdate) bool {
	member, ok := s.memberByID[moved.Member]
	return ok && slices.Equal(member.Endpoints, moved.Endpoints)
}

func (r *Roster) checkFollows(amendment *Amendment) error {
	if r.isInEffect[amendment.Hash()] {
		return nil
	}
	if err := r.CheckAuthority(amendment); err != nil {
		return err
	}
	if subject, ok := amendment.findSubject(); ok {
		if _, err := r.requireMember(subject); err != nil {
			return err
		}
	}
	if amendment.startsEpoch() {
		for _, hash := range r.listUnratified() {
			if !slices.Contains(amendment.ChangeGovernors.Ratified, hash) {
				return fmt.Errorf("governor change does not ratify amendment %s; propose it again from the current roster", hash)
			}
		}
	}
	if assignment := amendment.AssignRegions; assignment != nil && assignment.Serial <= r.regions.Serial {
		return fmt.Errorf("the regions have serial %d, and those in effect %d; propose them again from the current roster",
			assignment.Serial, r.regions.Serial)
	}
	if amendment.Admit != nil {
		if err := r.checkAdmission(amendment.Admit); err != nil {
			return err
		}
	}
	return r.CheckThreshold(amendment)
}

// CheckAuthority returns ErrRetiredGovernors unless the amendment is in effect, or its authority lets it take effect:
// a change that ends the epoch must be direct, and any other amendment must be of the current epoch or outlast its own.
func (r *Roster) CheckAuthority(amendment *Amendment) error {
	isCurrent := amendment.crossesEpochs() || r.getEpoch(amendment.Authority) == r.getEpoch(r.authority)
	isVoid := func(hash block.Hash) bool { return r.findAmendment(hash) != nil && !r.isInEffect[hash] }
	isCurrent = isCurrent && !isVoid(amendment.Authority) && !slices.ContainsFunc(amendment.Removals, isVoid)
	if amendment.startsEpoch() {
		isCurrent = r.isDirect(&r.updateSet, amendment)
	}
	if isCurrent || !amendment.IsAmendment() || r.isInEffect[amendment.Hash()] {
		return nil
	}
	return ErrRetiredGovernors
}

// CheckThreshold is CheckSignatures, but also requires enough signers who are still governors.
// Before that, it refuses a change of governors that would give removed keys any weight.
func (r *Roster) CheckThreshold(amendment *Amendment) error {
	if !amendment.IsAmendment() || r.isInEffect[amendment.Hash()] {
		return r.CheckSignatures(amendment)
	}
	if err := cmp.Or(r.checkGovernorChange(amendment), r.checkNoRevokedGovernor(amendment)); err != nil {
		return err
	}
	if err := r.CheckSignatures(amendment); err != nil {
		return err
	}
	return r.governance.checkSigners(amendment, false)
}

func (s *standing) checkGovernorChange(amendment *Amendment) error {
	// A removal would become a legacy authority, and a revocation would not cross epochs.
	if (amendment.isRemoval() || amendment.Revoke != nil) && amendment.Version != orderedVersion {
		return errors.New("the amendment revokes a member or removes a governor's key by the rules of an earlier release; " +
			"propose it again")
	}
	if amendment.ChangeGovernors == nil {
		return nil
	}
	// Whatever a change names takes effect with it, whoever has signed that.
	for _, hash := range slices.Concat(amendment.Removals, amendment.ChangeGovernors.Ratified) {
		if !s.isInEffect[hash] {
			return fmt.Errorf("%w: the change of governors names amendment %s, which is not in effect",
				ErrMissingDependency, hash)
		}
	}
	return nil
}

// CheckRatifiedSigners is for a governor whose roster comes from files. Those carry no votes, so whoever supplies them
// chooses what is in effect. It refuses a change of governors that would put an amendment into effect unless the change
// builds on it anyway, or the governors have passed it or a change that ratifies it. Both the change's signers and the
// governors of r must have, so it suffices that one of the two sets is really in office.
func (r *Roster) CheckRatifiedSigners(change *Amendment) error {
	if change.ChangeGovernors == nil {
		return nil
	}
	signers, err := r.FindSigners(change)
	if err != nil {
		return err
	}
	listPosition := func(amendment *Amendment) []*heldUpdate {
		return r.listClosure(r.listDependencies(&Amendment{Authority: amendment.Authority, Removals: amendment.Removals}))
	}
	isConfirmed := map[block.Hash]bool{}
	isUnconfirmed := func(update *heldUpdate) bool {
		return r.isInEffect[update.encoded.Hash] && !isConfirmed[update.encoded.Hash]
	}
	for _, update := range listPosition(change) {
		isConfirmed[update.encoded.Hash] = true
	}
	for _, update := range r.held {
		if !r.isInEffect[update.encoded.Hash] ||
			signers.checkSigners(update.Amendment, r.isLegacyAuthority(change.Authority)) != nil ||
			r.governance.checkSigners(update.Amendment, r.isLegacyAuthority(r.authority)) != nil {
			continue
		}
		isConfirmed[update.encoded.Hash] = true
		// Its signers have not checked what it builds on, and their check of what it ratifies relied on that.
		if update.ChangeGovernors != nil && !slices.ContainsFunc(listPosition(update.Amendment), isUnconfirmed) {
			for _, hash := range update.ChangeGovernors.Ratified {
				isConfirmed[hash] = true
			}
		}
	}
	closure := r.listClosure(r.listDependencies(change))
	if index := slices.IndexFunc(closure, isUnconfirmed); index >= 0 {
		return fmt.Errorf("the change of governors ratifies amendment %s, which too few of the governors in office have "+
			"signed; if your own nodes have it in effect, add signatures to its file and submit it again, and otherwise "+
			"propose this again from their export", closure[index].encoded.Hash)
	}
	return nil
}
