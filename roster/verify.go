package roster

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
)

// VerifyCredential checks that one of the member's RootKeys signed the
// credential. An error that wraps ErrMissingDependency may go away with a later
// roster; no other result does. Revocation has no effect on validity.
func (r *Roster) VerifyCredential(credential *block.Credential) error {
	member, err := r.requireMember(credential.Member)
	if err != nil {
		return err
	}
	// The signature comes first so that only a well-signed credential can wait for an update.
	if err := credential.Verify(r.networkID, r.genesis.Settings.SignatureRule); err != nil {
		return err
	}
	if !slices.Contains(member.RootKeys, credential.RootKey) {
		return fmt.Errorf("%w %s of member %s", ErrUnknownRootKey, credential.RootKey, member.ID)
	}
	return nil
}

// HasVoidRootKey reports whether neither the genesis nor an amendment in effect gives the root key of credential.
// A reader who has just Amendments cannot verify a block under that credential.
func (r *Roster) HasVoidRootKey(credential *block.Credential) bool {
	member := r.memberByID[credential.Member]
	return !member.hasRootKey(credential.RootKey) || member.HasVoidAdmission ||
		slices.Contains(member.voidRootKeys, credential.RootKey)
}

// VerifyCredentials is VerifyCredential for each of credentials. It verifies one signature if a root key is unknown,
// and a repeated credential once.
func (r *Roster) VerifyCredentials(credentials []block.Credential) error {
	if err := r.checkRootKeys(credentials); err != nil {
		return err
	}
	for i := range credentials {
		if i > 0 && credentials[i] == credentials[i-1] {
			continue
		}
		if err := r.VerifyCredential(&credentials[i]); err != nil {
			return err
		}
	}
	return nil
}

// checkRootKeys returns the error of the first credential whose root key is unknown. Such an error is no fault of
// the sender, who must therefore not cause much work before it.
func (r *Roster) checkRootKeys(credentials []block.Credential) error {
	for i := range credentials {
		member, isKnown := r.Member(credentials[i].Member)
		if !isKnown || !slices.Contains(member.RootKeys, credentials[i].RootKey) {
			return r.VerifyCredential(&credentials[i])
		}
	}
	return nil
}

// CheckRange checks the rules for a range that depend on the genesis: its
// length, and that block 1 follows the network ID.
func (r *Roster) CheckRange(signed *block.Range) error {
	if signed.Count > r.genesis.Settings.MaxBlocksPerSignature {
		return fmt.Errorf("%w: range of member %s has %d blocks, max_blocks_per_signature is %d",
			block.ErrMalformed, signed.Creator, signed.Count, r.genesis.Settings.MaxBlocksPerSignature)
	}
	if signed.First == 1 && signed.PreviousHash != r.networkID {
		return fmt.Errorf(
			"%w: block %s:1 follows %s, expected network ID %s",
			block.ErrMalformed,
			signed.Creator,
			signed.PreviousHash,
			r.networkID,
		)
	}
	return nil
}

// VerifyAttestation checks the range, all its credentials and its signature.
func (r *Roster) VerifyAttestation(attestation *block.Attestation) (*block.HashedRange, error) {
	hashed, err := r.verifyRangeSignature(attestation)
	if err == nil {
		err = r.VerifyCredentials(listCredentials(attestation, hashed))
	}
	if err != nil {
		return nil, err
	}
	return hashed, nil
}

func (r *Roster) verifyRangeSignature(attestation *block.Attestation) (*block.HashedRange, error) {
	if err := r.CheckRange(&attestation.Range); err != nil {
		return nil, err
	}
	hashed, err := attestation.HashRange()
	if err != nil {
		return nil, err
	}
	check := block.SignatureCheck{Key: attestation.Credential.Key, ID: hashed.LastID(), Signature: hashed.Signature}
	if !r.verifier.Verify([]block.SignatureCheck{check})[0] {
		return nil, fmt.Errorf("block %s: %w", check.ID, block.ErrInvalidSignature)
	}
	return hashed, nil
}

func listCredentials(attestation *block.Attestation, hashed *block.HashedRange) []block.Credential {
	if len(hashed.Credentials) == 0 {
		return []block.Credential{attestation.Credential}
	}
	return hashed.Credentials
}

// VerifyEquivocation checks that the proof convicts its offender.
func (r *Roster) VerifyEquivocation(proof *block.EquivocationProof) error {
	_, err := r.FindEquivocation(proof)
	return err
}

// FindEquivocation verifies the proof and returns its two blocks at the lowest
// sequence where they differ.
func (r *Roster) FindEquivocation(proof *block.EquivocationProof) (conflict [2]block.ID, err error) {
	var ranges [2]*block.HashedRange
	var credentials [2][]block.Credential
	// The credentials come last, since a range can have hundreds.
	for i, attestation := range []*block.Attestation{&proof.First, &proof.Second} {
		if ranges[i], err = r.verifyRangeSignature(attestation); err == nil {
			credentials[i] = listCredentials(attestation, ranges[i])
			err = r.checkRootKeys(credentials[i])
		}
		if err != nil {
			return conflict, fmt.Errorf("attestation %d of the proof: %w", i+1, err)
		}
	}
	sequence, found := block.FindConflict(ranges[0], ranges[1])
	if !found {
		return conflict, fmt.Errorf("%w: %s and %s", block.ErrNoConflict, ranges[0].LastID(), ranges[1].LastID())
	}
	for i, hashed := range ranges {
		if err := r.VerifyCredentials(credentials[i]); err != nil {
			return [2]block.ID{}, fmt.Errorf("attestation %d of the proof: %w", i+1, err)
		}
		hash, _ := hashed.HashAt(sequence)
		conflict[i] = block.ID{Creator: hashed.Creator, Sequence: sequence, Hash: hash}
	}
	return conflict, nil
}
