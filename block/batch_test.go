package block

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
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
			corrupt(batch)
			if checker.verifyBatch(batch) {
				t.Errorf("a batch of %d signatures with %s is accepted", count, name)
			}
		}
	}
}

func TestBatchGivesTheResultOfEachEdgeCaseVector(t *testing.T) {
	var vectors []struct {
		Name      string
		Key       PublicKey
		Message   string
		Signature Signature
		ZIP215    bool
	}
	data, err := os.ReadFile("../testdata/vectors/signatures.json")
	if err = errors.Join(err, json.Unmarshal(data, &vectors)); err != nil || len(vectors) == 0 {
		t.Fatalf("read %d vectors: %v", len(vectors), err)
	}
	checks := make([]SignatureCheck, len(vectors))
	for index, vector := range vectors {
		// A message ends with the sequence and the hash. Its other fields are zero.
		message, _ := hex.DecodeString(vector.Message)
		sequence := binary.BigEndian.Uint64(message[len(message)-len(Hash{})-8:])
		checks[index] = SignatureCheck{Key: vector.Key, Signature: vector.Signature, ID: ID{Sequence: sequence}}
	}
	checker, _ := NewVerifier(Hash{}, RuleZIP215).(*verifier)
	for _, count := range []int{2, 100, 300, 600, 900} { // both algorithms, and each digit width of the second
		for index, vector := range vectors {
			// Repeats of the vector share the terms of its key.
			for _, filler := range []int{0, index} {
				actual := checker.verifyBatch(append(slices.Repeat(checks[filler:filler+1], count), checks[index]))
				if actual != vector.ZIP215 {
					t.Errorf(
						"%q after %d times %q: result is %t, expected %t",
						vector.Name,
						count,
						vectors[filler].Name,
						actual,
						vector.ZIP215,
					)
				}
			}
		}
	}
}
