package roster

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/salvora/blocklace/block"
)

// Propose returns an unsigned amendment for the current governors. It completes
// the change with the fields that follow from the roster: the generation of a
// RootKeyChange, the root key, generation and serial of an EndpointUpdate, and
// the ratified list of a GovernorChange.
func (r *Roster) Propose(change Change) (*Amendment, error) {
	amendment := &Amendment{Network: r.networkID, Authority: r.authority, Change: change}
	var member *Member
	var err error
	switch {
	case change.Admit != nil:
		err = r.checkNameIsFree(change.Admit)
	case change.Revoke != nil:
		_, err = r.requireMember(change.Revoke.LastGood.Creator)
	case change.ReplaceRootKey != nil:
		if member, err = r.requireMember(change.ReplaceRootKey.Member); err == nil {
			change.ReplaceRootKey.Generation = member.RootGeneration + 1
		}
	case change.UpdateEndpoints != nil:
		if member, err = r.requireMember(change.UpdateEndpoints.Member); err == nil {
			update := change.UpdateEndpoints
			update.RootKey, update.Generation = Key(member.CurrentRootKey()), member.RootGeneration
			update.Serial = max(update.Serial, member.EndpointSerial+1)
			amendment.Authority = r.networkID
		}
	case change.ChangeGovernors != nil:
		change.ChangeGovernors.Ratified = r.listCurrentAmendments()
	}
	if err == nil {
		err = amendment.Validate()
	}
	if err != nil {
		return nil, err
	}
	return amendment, nil
}

// listCurrentAmendments returns the amendments that the current governors signed.
func (r *Roster) listCurrentAmendments() (hashes []block.Hash) {
	for _, update := range r.updates {
		if authority, ok := r.authorityByAmendment[update.Hash]; ok && authority == r.authority {
			hashes = append(hashes, update.Hash)
		}
	}
	return hashes
}

// CheckSubmission is for the node at which an operator submits an update. On
// top of Apply's checks, it refuses two mistakes that Apply cannot refuse without
// depending on order: an admission under a member's name, and a governor change
// that omits an amendment of r, which nodes that lack it could then never obtain.
func (r *Roster) CheckSubmission(update []byte) error {
	next, err := r.Apply(update)
	if err != nil || next == r {
		return err
	}
	amendment, err := DecodeUpdate(update)
	if err != nil {
		return err
	}
	if amendment.Admit != nil {
		return r.checkNameIsFree(amendment.Admit)
	}
	if change := amendment.ChangeGovernors; change != nil {
		for _, hash := range r.listCurrentAmendments() {
			if !slices.Contains(change.Ratified, hash) {
				return fmt.Errorf("governor change does not ratify amendment %s; propose it again from the current roster", hash)
			}
		}
	}
	return nil
}

// checkNameIsFree lets an admission reuse a name only if its predecessor has that name.
func (r *Roster) checkNameIsFree(admission *Admission) (err error) {
	for _, member := range r.members {
		if strings.EqualFold(member.Name, admission.Member.Name) && member.ID != admission.Member.ID() {
			if admission.Predecessor != nil && *admission.Predecessor == member.ID {
				return nil
			}
			err = fmt.Errorf("%w: %q is member %s", ErrNameInUse, member.Name, member.ID)
		}
	}
	return err
}

// ApplyAll applies updates in any order that satisfies their dependencies.
func (r *Roster) ApplyAll(updates [][]byte) (*Roster, error) {
	for len(updates) > 0 {
		var deferred [][]byte
		var lastErr error
		for _, update := range updates {
			next, err := r.Apply(update)
			switch {
			case errors.Is(err, ErrMissingDependency):
				deferred, lastErr = append(deferred, update), err
			case err != nil:
				return nil, err
			default:
				r = next
			}
		}
		if len(deferred) == len(updates) {
			return nil, lastErr
		}
		updates = deferred
	}
	return r, nil
}
