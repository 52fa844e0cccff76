package roster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
)

// Propose returns an unsigned amendment for the current governors. It completes
// the change with the fields that follow from the roster: the generation of a
// RootKeyChange, the root key, generation and serial of an EndpointUpdate, and
// the ratified list of a GovernorChange. If a revocation or a RootKeyChange
// concerns a governor's key, it adds the GovernorChange that removes the key.
func (r *Roster) Propose(change Change) (*Amendment, error) {
	amendment := &Amendment{Network: r.networkID, Authority: r.authority, Change: change}
	if err := r.completeAmendment(amendment); err != nil {
		return nil, err
	}
	if amendment.ChangeGovernors != nil {
		amendment.ChangeGovernors.Ratified = r.listCurrentAmendments()
	}
	if err := amendment.Validate(); err != nil {
		return nil, err
	}
	return amendment, nil
}

func (r *Roster) completeAmendment(amendment *Amendment) error {
	if amendment.Admit != nil {
		return r.checkNameIsFree(amendment.Admit)
	}
	subject, hasSubject := amendment.findSubject()
	if !hasSubject {
		return nil
	}
	member, err := r.requireMember(subject)
	if err != nil {
		return err
	}
	switch {
	case amendment.Revoke != nil:
		return r.removeGovernor(amendment, member, nil)
	case amendment.ReplaceRootKey != nil:
		amendment.ReplaceRootKey.Generation = member.RootGeneration + 1
		return r.removeGovernor(amendment, member, &amendment.ReplaceRootKey.RootKey)
	case amendment.UpdateEndpoints != nil:
		update := amendment.UpdateEndpoints
		update.RootKey, update.Generation = Key(member.CurrentRootKey()), member.RootGeneration
		update.Serial = max(update.Serial, member.EndpointSerial+1)
		amendment.Authority = r.networkID
	}
	return nil
}

// removeGovernor adds a change of governors without the member's root keys, if one of them governs.
// replacement, unless it is nil, governs instead. A threshold that was the smallest majority stays that.
func (r *Roster) removeGovernor(amendment *Amendment, member *Member, replacement *Key) error {
	previous := r.Governance()
	isMemberKey := func(governor Governor) bool { return member.hasRootKey(block.PublicKey(governor.Key)) }
	index := slices.IndexFunc(previous.Governors, isMemberKey)
	if index < 0 || amendment.ChangeGovernors != nil {
		return nil
	}
	governors := slices.DeleteFunc(slices.Clone(previous.Governors), isMemberKey)
	if replacement != nil {
		governors = append(governors, Governor{previous.Governors[index].Name, *replacement})
	}
	if len(governors) == 0 {
		return errors.New("the member is the only governor; change the governors first")
	}
	next := NewGovernance(governors)
	if previous.Threshold > NewGovernance(previous.Governors).Threshold {
		next.Threshold = min(previous.Threshold, len(governors))
	}
	amendment.ChangeGovernors = &GovernorChange{Governance: next}
	return nil
}

// listCurrentAmendments returns the amendments that the current governors signed.
func (r *Roster) listCurrentAmendments() (hashes []block.Hash) {
	for _, update := range r.held {
		if update.IsAmendment() && update.Authority == r.authority {
			hashes = append(hashes, update.encoded.Hash)
		}
	}
	return hashes
}

// CheckSubmission is for the node at which an operator submits an update. It refuses the mistakes that
// Merge cannot refuse without depending on order: those of Apply, and an admission under a member's name.
func (r *Roster) CheckSubmission(update []byte) error {
	next, err := r.Apply(update)
	if err != nil || next == r {
		return err
	}
	amendment, err := DecodeUpdate(update)
	if err != nil || amendment.Admit == nil {
		return err
	}
	return r.checkNameIsFree(amendment.Admit)
}

// checkNameIsFree lets an admission reuse a name only if its predecessor has that name.
func (r *Roster) checkNameIsFree(admission *Admission) (err error) {
	for _, member := range r.members {
		isSameName := EqualNames(member.Name, admission.Member.Name)
		if !isSameName || member.ID == admission.Member.ID() || member.HasVoidAdmission {
			continue
		}
		if admission.Predecessor != nil && *admission.Predecessor == member.ID {
			return nil
		}
		err = fmt.Errorf("%w: %q is member %s", ErrNameInUse, member.Name, member.ID)
	}
	return err
}
