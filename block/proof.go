package block

import (
	"errors"
	"fmt"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// ErrNoConflict reports an equivocation proof whose ranges can belong to one chain.
var ErrNoConflict = errors.New("ranges do not conflict")

// Attestation proves that a member signed the blocks of a range. With the
// roster it verifies without any other block.
type Attestation struct {
	Range Range
	// Credential is the one in effect at the last block of Range.
	Credential Credential
}

// AppendEncoding appends the range and the credential.
func (a *Attestation) AppendEncoding(dst []byte) []byte {
	return a.Credential.AppendEncoding(a.Range.AppendEncoding(dst))
}

// DecodeAttestation decodes the attestation at the start of data.
func DecodeAttestation(data []byte) (a Attestation, rest []byte, err error) {
	a.Range, rest, err = DecodeRange(data)
	if err == nil {
		a.Credential, rest, err = DecodeCredential(rest)
	}
	if err != nil {
		return Attestation{}, nil, fmt.Errorf("decode attestation: %w", err)
	}
	return a, rest, nil
}

// HashRange hashes the range and checks that the credential applies to it. It
// verifies no signature; see roster.Roster.VerifyAttestation.
func (a *Attestation) HashRange() (*HashedRange, error) {
	hashed, err := HashRange(a.Range)
	if err != nil {
		return nil, err
	}
	if count := len(hashed.Credentials); count > 0 && hashed.Credentials[count-1] != a.Credential {
		return nil, fmt.Errorf(
			"%w: credential differs from the one in block %s:%d",
			ErrMalformed,
			hashed.Creator,
			hashed.CredentialSequences[count-1],
		)
	}
	if err := a.Credential.checkApplies(hashed.Creator, hashed.Last()); err != nil {
		return nil, err
	}
	return hashed, nil
}

// EquivocationProof shows that one creator signed two chains that have
// different hashes at one sequence.
type EquivocationProof struct{ First, Second Attestation }

// Offender returns the accused member.
func (p *EquivocationProof) Offender() MemberID { return p.First.Range.Creator }

// AppendEncoding appends both attestations.
func (p *EquivocationProof) AppendEncoding(dst []byte) []byte {
	return p.Second.AppendEncoding(p.First.AppendEncoding(dst))
}

// DecodeEquivocationProof decodes a proof that fills data.
func DecodeEquivocationProof(data []byte) (*EquivocationProof, error) {
	var proof EquivocationProof
	var err error
	proof.First, data, err = DecodeAttestation(data)
	if err == nil {
		proof.Second, data, err = DecodeAttestation(data)
	}
	if err == nil {
		reader := binenc.NewReader(data)
		err = reader.Finish()
	}
	if err != nil {
		return nil, fmt.Errorf("decode equivocation proof: %w", err)
	}
	return &proof, nil
}

// FindConflict returns the lowest sequence at which two ranges of one creator
// attest different hashes. Sequence 0, the network ID, is not a block and does
// not count.
func FindConflict(first, second *HashedRange) (sequence uint64, found bool) {
	if first.Creator != second.Creator {
		return 0, false
	}
	for sequence := max(first.First-1, second.First-1, 1); sequence <= min(first.Last(), second.Last()); sequence++ {
		firstHash, _ := first.HashAt(sequence)
		if secondHash, _ := second.HashAt(sequence); firstHash != secondHash {
			return sequence, true
		}
	}
	return 0, false
}
