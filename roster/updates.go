package roster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
)

// heldUpdate is a verified update.
type heldUpdate struct {
	*Amendment
	encoded Update
	// epoch is that of an amendment's authority.
	epoch block.Hash
	// signers is the result of FindSigners.
	signers Governance
}

// memberKey is one root key of one member.
type memberKey struct {
	member block.MemberID
	key    Key
}

// slot names what an update is about. A roster keeps one update per slot, which
// bounds what a member can add by itself. Each amendment has a slot of its own.
type slot struct {
	kind byte
	// amendment is an amendment's own hash, or that of the root key change that a vote accepts.
	amendment block.Hash
	// signer is the root key behind an endpoint update or a vote.
	signer     memberKey
	generation uint64
}

// updateSet holds the verified updates, whether or not they are in effect.
type updateSet struct {
	// held is in the order of arrival, so every update follows those that it depends on.
	held   []*heldUpdate
	bySlot map[slot]*heldUpdate
}

func (s *updateSet) findAmendment(hash block.Hash) *heldUpdate {
	return s.bySlot[slot{amendment: hash}]
}

// listDependencies returns the amendments that a held amendment names.
func (s *updateSet) listDependencies(amendment *Amendment) (dependencies []*heldUpdate) {
	hashes := append([]block.Hash{amendment.Authority}, amendment.Removals...)
	if amendment.ChangeGovernors != nil {
		hashes = append(hashes, amendment.ChangeGovernors.Ratified...)
	}
	for _, hash := range hashes {
		if dependency := s.findAmendment(hash); dependency != nil { // nil for the network ID
			dependencies = append(dependencies, dependency)
		}
	}
	return dependencies
}

// listClosure returns the given amendments and all that they name, directly or not, once each.
func (s *updateSet) listClosure(roots []*heldUpdate) (closure []*heldUpdate) {
	isListed := map[block.Hash]bool{}
	for pending := slices.Clone(roots); len(pending) > 0; pending = pending[1:] {
		if update := pending[0]; !isListed[update.encoded.Hash] {
			isListed[update.encoded.Hash] = true
			closure, pending = append(closure, update), append(pending, s.listDependencies(update.Amendment)...)
		}
	}
	return closure
}

func (u *heldUpdate) getSlot() slot {
	switch {
	case u.UpdateEndpoints != nil:
		state := &u.UpdateEndpoints.RootState
		return slot{kind: kindUpdateEndpoints, signer: memberKey{state.Member, state.RootKey}, generation: state.Generation}
	case u.Vote != nil:
		return makeVoteSlot(u.Vote)
	}
	return slot{amendment: u.encoded.Hash}
}

// compareSerials orders two endpoint updates or two votes. The greater one counts.
func compareSerials(a, b *heldUpdate) int {
	return cmp.Or(cmp.Compare(a.getSerial(), b.getSerial()), compareHashes(a.encoded.Hash, b.encoded.Hash))
}

func (u *heldUpdate) getSerial() uint64 {
	switch {
	case u.UpdateEndpoints != nil:
		return u.UpdateEndpoints.Serial
	case u.Vote != nil:
		return u.Vote.Serial
	}
	return 0
}

// isNew reports whether the update is neither held nor superseded. An amendment
// is also new if it has another signer, who may stay in office when the others leave.
func (s *updateSet) isNew(update *heldUpdate) bool {
	previous := s.bySlot[update.getSlot()]
	if previous == nil || !update.IsAmendment() {
		return previous == nil || compareSerials(update, previous) > 0
	}
	return len(previous.joinSignatures(update).Signatures) > len(previous.Signatures)
}

// joinSignatures returns the amendment with the signers of another copy added.
func (u *heldUpdate) joinSignatures(other *heldUpdate) *heldUpdate {
	amendment := *u.Amendment
	amendment.Signatures = slices.Clone(other.Signatures)
	for _, endorsement := range u.Signatures {
		amendment.AddSignature(endorsement)
	}
	return &heldUpdate{&amendment, Update{u.encoded.Hash, amendment.AppendEncoding(nil)}, u.epoch, u.signers}
}

// copyWith returns the set with update in its slot.
func (s *updateSet) copyWith(update *heldUpdate) updateSet {
	target := update.getSlot()
	next := updateSet{held: slices.Clone(s.held), bySlot: maps.Clone(s.bySlot)}
	switch previous := s.bySlot[target]; {
	case previous == nil:
		next.held = append(next.held, update)
	case update.IsAmendment():
		update = previous.joinSignatures(update)
		next.held[slices.Index(next.held, previous)] = update
	default:
		next.held = append(slices.DeleteFunc(next.held, func(other *heldUpdate) bool { return other == previous }), update)
	}
	next.bySlot[target] = update
	return next
}

// Updates returns every update to keep and spread, in effect or not. Applying them in order to
// the genesis roster yields r. The amendments in effect and their votes come first, so a node
// that receives the list in parts never prefers a competing branch in between.
func (r *Roster) Updates() []Update {
	var groups [4][]Update
	for _, update := range r.held {
		group := 3
		switch {
		case r.isInEffect[update.encoded.Hash]:
			group = 0
		case r.isVoteInEffect(update):
			group = 1
		case update.IsAmendment():
			group = 2
		}
		groups[group] = append(groups[group], update.encoded)
	}
	return slices.Concat(groups[:]...)
}

// Amendments returns the amendments in effect, in an order that Apply accepts.
func (r *Roster) Amendments() []Update { return slices.Clip(r.amendments) }

// ListEffectiveUpdates returns Amendments, followed by the endpoint updates in effect.
func (r *Roster) ListEffectiveUpdates() []Update {
	return slices.Concat(r.amendments, r.endpointUpdates)
}

// ListVoidAmendments returns the well-signed amendments that have no effect: those that a change of governors
// has omitted, those of a branch that the members have outvoted, and those that depend on a removed governor.
func (r *Roster) ListVoidAmendments() (updates []Update) {
	for _, update := range r.held {
		if update.IsAmendment() && !r.isInEffect[update.encoded.Hash] {
			updates = append(updates, update.encoded)
		}
	}
	return updates
}
