// Package equivocation builds proofs of equivocation from a store. A proof is
// two signed ranges that attest different hashes at one sequence; package
// roster verifies it.
package equivocation

import (
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// AttestMainBranch returns the attestation of a creator's main-branch block at sequence.
func AttestMainBranch(view blockstore.View, creator block.MemberID, sequence uint64) (block.Attestation, error) {
	stored, err := view.ReadRangeAt(creator, sequence)
	if err != nil {
		return block.Attestation{}, fmt.Errorf("read block %d of %s: %w", sequence, creator, err)
	}
	return attest(view, stored.Range)
}

// attest adds to a stored range the credential of the key that signed it.
func attest(view blockstore.View, stored block.Range) (block.Attestation, error) {
	hashed, err := block.HashRange(stored)
	if err != nil {
		return block.Attestation{}, err
	}
	credential, err := view.CredentialAt(hashed.LastID())
	if err != nil {
		return block.Attestation{}, fmt.Errorf("read the credential of %s: %w", hashed.LastID(), err)
	}
	return block.Attestation{Range: stored, Credential: credential}, nil
}

// FindConflict returns the attestation of the main-branch block at id's
// sequence if that block differs from id, and otherwise nil.
func FindConflict(view blockstore.View, id block.ID) (*block.Attestation, error) {
	if id.Sequence == 0 || id.Sequence > view.Head(id.Creator).Sequence {
		return nil, nil
	}
	if hash, err := view.HashAt(id.Creator, id.Sequence); err != nil || hash == id.Hash {
		return nil, err
	}
	attestation, err := AttestMainBranch(view, id.Creator, id.Sequence)
	if err != nil {
		return nil, err
	}
	return &attestation, nil
}

// ProveBranch returns the proof that a held block outside its creator's main
// branch amounts to. Neither that block nor the main head is an ancestor of
// the other, so the two branches differ at the lower of their sequences.
func ProveBranch(view blockstore.View, id block.ID) (*block.EquivocationProof, error) {
	sequence := min(id.Sequence, view.Head(id.Creator).Sequence)
	stored, err := view.ReadRange(id)
	for err == nil && stored.First-1 > sequence {
		stored, err = view.ReadRange(block.ID{Creator: id.Creator, Sequence: stored.First - 1, Hash: stored.PreviousHash})
	}
	if err != nil {
		return nil, fmt.Errorf("read the branch of %s: %w", id, err)
	}
	var proof block.EquivocationProof
	if proof.First, err = AttestMainBranch(view, id.Creator, sequence); err != nil {
		return nil, err
	}
	if proof.Second, err = attest(view, stored.Range); err != nil {
		return nil, err
	}
	return &proof, nil
}
