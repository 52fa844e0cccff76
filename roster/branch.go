package roster

import (
	"fmt"
	"math"
)

// Branch collects one neighbor's updates after Merge has returned ErrRetiredGovernors. A change of governors
// precedes its votes, so the limit on amendments without effect could otherwise keep the winner out.
type Branch struct {
	roster     *Roster
	addedBytes int
}

// StartBranch returns a Branch without updates of its own.
func (r *Roster) StartBranch() *Branch { return &Branch{roster: r} }

// Add verifies an update. Once the branch's governors win, it returns current with
// their amendments and votes. Until then it returns current.
func (b *Branch) Add(update []byte, current *Roster) (*Roster, error) {
	if b.addedBytes > maxVoidBytes {
		return nil, fmt.Errorf("%w, and its branch exceeds %d bytes", ErrRetiredGovernors, maxVoidBytes)
	}
	extended, err := b.roster.merge(update, math.MaxInt)
	if err != nil || extended == b.roster {
		return current, err
	}
	b.roster = extended
	b.addedBytes += len(update)
	if amendment, err := DecodeUpdate(update); err == nil && amendment.IsAmendment() {
		b.addedBytes += max(minVoidAmendmentBytes-len(update), 0)
	}
	if current.leadsTo(extended.position, current.position) {
		return current, nil
	}
	next := *current
	for _, held := range extended.held {
		if (extended.isInEffect[held.encoded.Hash] || extended.isVoteInEffect(held)) && next.isNew(held) {
			next.updateSet = next.copyWith(held)
		}
	}
	if next.updateStanding(); !next.leadsTo(extended.position, next.position) {
		return current, nil
	}
	return &next, nil
}

// isVoteInEffect reports whether update is an established key's vote for an amendment in effect.
func (s *standing) isVoteInEffect(update *heldUpdate) bool {
	return update.Vote != nil && s.isInEffect[update.Vote.Amendment] && s.isEstablished[update.Vote.getVoter()]
}
