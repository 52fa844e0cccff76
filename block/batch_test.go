package block

import (
	"crypto/ed25519"
	"slices"
	"testing"
)

// Verify falls back on single checks, which would hide a batch that refuses valid signatures.
func TestBatchWithRepeatedKeysAcceptsExactlyTheValidOnes(t *testing.T) {
	for _, count := range []int{6, 400} { // the library has two multiplication algorithms
		checker, _ := NewVerifier(Hash{1}, RuleZIP215).(*verifier)
		checks := make([]SignatureCheck, count)
		for index := range checks {
			signer, check := ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(index % 3)}, ed25519.SeedSize)), &checks[index]
			check.ID.Sequence = uint64(index + 1)
			check.Key, _ = PublicKeyOf(signer)
			check.Signature, _ = SignBlock(signer, Hash{1}, check.ID)
		}
		for name, corrupt := range map[string]func(batch []SignatureCheck){
			"another message": func(batch []SignatureCheck) { batch[count-1].ID.Sequence++ },
			"another key":     func(batch []SignatureCheck) { batch[0].Key = batch[1].Key },
			// Both have one key, so the errors would cancel without the random coefficients.
			"exchanged scalars": func(batch []SignatureCheck) {
				copy(batch[0].Signature[32:], checks[3].Signature[32:])
				copy(batch[3].Signature[32:], checks[0].Signature[32:])
			},
		} {
			batch := slices.Clone(checks)
			if !checker.verifyBatch(batch) {
				t.Errorf("a batch of %d valid signatures is refused", count)
			}
			if corrupt(batch); checker.verifyBatch(batch) {
				t.Errorf("a batch of %d signatures with %s is accepted", count, name)
			}
		}
	}
}
