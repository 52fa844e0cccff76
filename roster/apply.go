package roster

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
)

// Updates returns the updates to keep and spread: every amendment, and at most
// one endpoint update per member. Applying them in order to the genesis roster
// yields r.
func (r *Roster) Updates() []Update { return slices.Clip(r.updates) }

// Amendments returns Updates without the endpoint updates.
func (r *Roster) Amendments() []Update {
	return slices.DeleteFunc(slices.Clone(r.updates), func(update Update) bool {
		_, isAmendment := r.authorityByAmendment[update.Hash]
		return !isAmendment
	})
}

// Apply verifies an update and returns the roster with it. It returns r itself
// if the update is known or superseded, and does not retain update.
//
// The result does not depend on the order of updates, with one exception that
// makes replacing governors effective: an amendment that a GovernorChange fails
// to ratify is applied before that change and gets ErrRetiredGovernors after it.
func (r *Roster) Apply(update []byte) (*Roster, error) {
	amendment, err := DecodeUpdate(update)
	if err != nil {
		return nil, err
	}
	hash := amendment.Hash()
	isNew, err := r.checkNew(amendment, hash)
	if err == nil && !isNew {
		return r, nil
	}
	if err == nil {
		err = r.CheckSignatures(amendment)
	}
	if err != nil {
		return nil, fmt.Errorf("update %s: %w", hash, err)
	}
	next := *r
	next.members, next.memberByID = slices.Clone(r.members), maps.Clone(r.memberByID)
	next.updates = append(slices.Clip(r.updates), Update{hash, bytes.Clone(update)})
	if amendment.UpdateEndpoints == nil {
		next.authorityByAmendment = maps.Clone(r.authorityByAmendment)
		next.authorityByAmendment[hash] = amendment.Authority
		next.topologies = &topologyCache{}
	}
	if err := amendment.listActions()[0].apply(&next, hash); err != nil {
		return nil, fmt.Errorf("update %s: %w", hash, err)
	}
	return &next, nil
}

// checkNew reports whether the update is neither known nor superseded.
func (r *Roster) checkNew(amendment *Amendment, hash block.Hash) (bool, error) {
	if err := r.checkNetwork(amendment); err != nil {
		return false, err
	}
	update := amendment.UpdateEndpoints
	if update == nil {
		_, isKnown := r.authorityByAmendment[hash]
		return !isKnown, nil
	}
	member, err := r.requireMember(update.Member)
	if err != nil {
		return false, err
	}
	order := compareRootKey(&update.RootState, member)
	if order > 0 {
		return false, fmt.Errorf(
			"%w %s of member %s at generation %d",
			ErrUnknownRootKey,
			update.RootKey,
			member.ID,
			update.Generation,
		)
	}
	return cmp.Or(
		order,
		cmp.Compare(update.Serial, member.EndpointSerial),
		compareHashes(hash, member.endpointUpdate),
	) > 0, nil
}

func (r *Roster) checkNetwork(amendment *Amendment) error {
	if amendment.Network != r.networkID {
		return fmt.Errorf("amendment is for network %s, expected %s", amendment.Network, r.networkID)
	}
	return nil
}

// compareRootKey orders a root key against the member's current one.
func compareRootKey(state *RootState, member *Member) int {
	return cmp.Or(
		cmp.Compare(state.Generation, member.RootGeneration),
		compareKeys(state.RootKey, Key(member.CurrentRootKey())),
	)
}

// FindSigners returns those who may sign an update: the governors of its
// authority, or the root key that an endpoint update names.
func (r *Roster) FindSigners(amendment *Amendment) (Governance, error) {
	if err := r.checkNetwork(amendment); err != nil {
		return Governance{}, err
	}
	if update := amendment.UpdateEndpoints; update != nil {
		if amendment.Authority != r.networkID {
			return Governance{}, fmt.Errorf(
				"%w: authority of an endpoint update is %s, expected the network ID",
				block.ErrMalformed,
				amendment.Authority,
			)
		}
		return NewGovernance([]Governor{{"the member's root key", update.RootKey}}), nil
	}
	governance, ok := r.governanceByAuthority[amendment.Authority]
	if !ok {
		return Governance{}, fmt.Errorf("%w: governor change %s", ErrMissingDependency, amendment.Authority)
	}
	if _, isHeld := r.authorityByAmendment[amendment.Hash()]; !isHeld && amendment.Authority != r.authority {
		return Governance{}, ErrRetiredGovernors
	}
	return governance, nil
}

// CheckSignatures verifies every signature of an update against FindSigners. If
// all are valid but too few, the error wraps ErrBelowThreshold.
func (r *Roster) CheckSignatures(amendment *Amendment) error {
	signers, err := r.FindSigners(amendment)
	if err != nil {
		return err
	}
	message := amendment.buildSignedMessage()
	hasSigned := map[Key]bool{}
	for _, endorsement := range amendment.Signatures {
		if _, ok := signers.FindGovernor(endorsement.Key); !ok {
			return fmt.Errorf(
				"%w: key %s is not among those that may sign this update",
				block.ErrInvalidSignature,
				endorsement.Key,
			)
		}
		if !r.settings.SignatureRule.Verify(block.PublicKey(endorsement.Key), message, endorsement.Signature) {
			return fmt.Errorf("key %s: %w", endorsement.Key, block.ErrInvalidSignature)
		}
		hasSigned[endorsement.Key] = true
	}
	if len(hasSigned) < signers.Threshold {
		return fmt.Errorf("%w: %d of %d", ErrBelowThreshold, len(hasSigned), signers.Threshold)
	}
	return nil
}

// editMember replaces a member with a copy that may be modified.
func (r *Roster) editMember(id block.MemberID) (*Member, error) {
	member, err := r.requireMember(id)
	if err != nil {
		return nil, err
	}
	edited := *member
	r.putMember(&edited)
	return &edited, nil
}

// Among several admissions of one member, the lowest hash wins.
func (a *Admission) apply(r *Roster, hash block.Hash) error {
	admitted := newMember(&a.Member)
	member, isKnown := r.Member(admitted.ID)
	switch {
	case !isKnown:
	case !slices.Contains(member.RootKeys, admitted.CurrentRootKey()):
		return fmt.Errorf("member ID %s belongs to %q, which has another root key", member.ID, member.Name)
	case compareHashes(hash, member.admission) > 0:
		return nil
	default:
		merged := *member
		merged.Name, merged.Role = admitted.Name, admitted.Role
		if merged.RootGeneration == 0 && merged.EndpointSerial == 0 {
			merged.Endpoints = admitted.Endpoints
		}
		admitted = &merged
	}
	admitted.Predecessor, admitted.admission = a.Predecessor, hash
	r.putMember(admitted)
	return nil
}

// Among several revocations of one member, the earliest block wins.
func (r *Revocation) apply(roster *Roster, _ block.Hash) error {
	member, err := roster.editMember(r.LastGood.Creator)
	if err == nil && (member.Revocation == nil || r.LastGood.Compare(*member.Revocation) < 0) {
		member.Revocation = &r.LastGood
	}
	return err
}

// The highest (generation, key, hash) is current.
func (c *RootKeyChange) apply(r *Roster, hash block.Hash) error {
	member, err := r.editMember(c.Member)
	if err != nil {
		return err
	}
	current := member.CurrentRootKey()
	order := compareRootKey(&c.RootState, member)
	if order > 0 {
		r.dropEndpointUpdate(member)
	}
	if cmp.Or(order, compareHashes(hash, member.rootKeyChange)) > 0 {
		current, member.RootGeneration, member.rootKeyChange = block.PublicKey(c.RootKey), c.Generation, hash
		if member.EndpointSerial == 0 {
			member.Endpoints = c.Endpoints
		}
	}
	retired := slices.DeleteFunc(append(slices.Clone(member.RootKeys), block.PublicKey(c.RootKey)),
		func(key block.PublicKey) bool { return key == current })
	slices.SortFunc(retired, func(a, b block.PublicKey) int { return compareKeys(Key(a), Key(b)) })
	member.RootKeys = append(slices.Compact(retired), current)
	return nil
}

func (u *EndpointUpdate) apply(r *Roster, hash block.Hash) error {
	member, err := r.editMember(u.Member)
	if err != nil {
		return err
	}
	r.dropEndpointUpdate(member)
	member.Endpoints, member.EndpointSerial, member.endpointUpdate = u.Endpoints, u.Serial, hash
	return nil
}

func (r *Roster) dropEndpointUpdate(member *Member) {
	r.updates = slices.DeleteFunc(r.updates, func(update Update) bool { return update.Hash == member.endpointUpdate })
	member.EndpointSerial, member.endpointUpdate = 0, block.Hash{}
}

func (c *GovernorChange) apply(r *Roster, hash block.Hash) error {
	for _, ratified := range c.Ratified {
		if _, ok := r.authorityByAmendment[ratified]; !ok {
			return fmt.Errorf("%w: amendment %s", ErrMissingDependency, ratified)
		}
	}
	r.authority, r.governanceByAuthority = hash, maps.Clone(r.governanceByAuthority)
	r.governanceByAuthority[hash] = c.Governance
	return nil
}

func (a *FormatActivation) apply(r *Roster, _ block.Hash) error {
	r.formatVersion = max(r.formatVersion, a.Version)
	return nil
}
