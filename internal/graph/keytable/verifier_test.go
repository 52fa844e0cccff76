package keytable

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"

	"github.com/salvora/blocklace/block"
)

func signChecks(keyCount, checkCount int) []block.SignatureCheck {
	checks := make([]block.SignatureCheck, checkCount)
	for index := range checks {
		signer := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(index%keyCount)))
		check := &checks[index]
		check.ID.Sequence = uint64(index + 1)
		check.Key, _ = block.PublicKeyOf(signer)
		check.Signature, _ = block.SignBlock(signer, block.Hash{}, check.ID)
	}
	return checks
}

// newTestVerifier returns a verifier with a table for each valid key of checks.
func newTestVerifier(t testing.TB, windowBits, maxTableCount int, checks []block.SignatureCheck) *Verifier {
	t.Helper()
	v, err := newVerifier(block.Hash{}, block.NewVerifier(block.Hash{}, block.RuleZIP215), windowBits, maxTableCount)
	if err != nil {
		t.Fatal(err)
	}
	for _, check := range checks {
		if check.Key.Validate() == nil && v.tables[check.Key] == nil {
			v.buildTable(check.Key)
		}
	}
	return v
}

// The fallback would hide a table that rejects valid signatures.
func TestTableAgreesWithStandardLibraryOnEveryFlippedBit(t *testing.T) {
	checks := signChecks(3, 2*8*len(block.Signature{}))
	for bit := range len(checks) / 2 {
		checks[2*bit].Signature[bit/8] ^= 1 << (bit % 8)
	}
	expected := block.NewVerifier(block.Hash{}, block.RuleCofactorless).Verify(checks)
	for windowBits := minKeyWindowBits; windowBits <= maxKeyWindowBits; windowBits++ {
		if actual := newTestVerifier(t, windowBits, 3, checks).verifyWithTables(checks); !slices.Equal(actual, expected) {
			t.Errorf("with %d bits, the results are %v, expected %v", windowBits, actual, expected)
		}
	}
}

func TestVerifierGivesTheResultOfEachEdgeCaseVector(t *testing.T) {
	var vectors []struct {
		Name, Message        string
		Key                  block.PublicKey
		Signature            block.Signature
		ZIP215, Cofactorless bool
	}
	data, err := os.ReadFile("../../../testdata/vectors/signatures.json")
	if err = errors.Join(err, json.Unmarshal(data, &vectors)); err != nil || len(vectors) == 0 {
		t.Fatalf("read %d vectors: %v", len(vectors), err)
	}
	checks := make([]block.SignatureCheck, len(vectors))
	for index, vector := range vectors {
		// A message ends with the sequence and the hash. Its other fields are zero.
		message, _ := hex.DecodeString(vector.Message)
		sequence := binary.BigEndian.Uint64(message[len(message)-len(block.Hash{})-8:])
		checks[index] = block.SignatureCheck{Key: vector.Key, Signature: vector.Signature, ID: block.ID{Sequence: sequence}}
	}
	v := newTestVerifier(t, minKeyWindowBits, len(checks), checks)
	tableResults, results := v.verifyWithTables(checks), v.Verify(checks)
	for index, vector := range vectors {
		if tableResults[index] != vector.Cofactorless || results[index] != vector.ZIP215 {
			t.Errorf("%q: the table gives %t and Verify %t, expected %t and %t",
				vector.Name, tableResults[index], results[index], vector.Cofactorless, vector.ZIP215)
		}
	}
}

func TestOnlyValidSignaturesEarnATableAndOnlyAnIdleTableIsReplaced(t *testing.T) {
	checks := signChecks(2, 2)
	v, forged := newTestVerifier(t, minKeyWindowBits, 1, nil), checks[0]
	forged.ID.Sequence++
	expectTables := func(check block.SignatureCheck, count int, expected ...bool) {
		t.Helper()
		v.checkCount.Add(uint64(countEntries(minKeyWindowBits)))
		v.Verify(slices.Repeat([]block.SignatureCheck{check}, count))
		if actual := v.verifyWithTables(checks); !slices.Equal(actual, expected) {
			t.Fatalf("the tables accept %v, expected %v", actual, expected)
		}
	}
	expectTables(forged, minValidCount, false, false)
	expectTables(checks[0], minValidCount-1, false, false)
	v.PauseBuilds(true)
	expectTables(checks[0], 1, false, false)
	v.PauseBuilds(false)
	expectTables(checks[0], 1, true, false)
	expectTables(checks[1], minValidCount, true, false)
	v.checkCount.Add(minIdleCount)
	expectTables(checks[1], minValidCount, false, true)
}

func TestConcurrentCallsBuildTablesAndAgree(t *testing.T) {
	checks := signChecks(4, 2*minValidCount)
	checks[5].ID.Sequence++
	v := newTestVerifier(t, minKeyWindowBits, 3, nil)
	expected := v.fallback.Verify(checks)
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for range 8 {
				v.checkCount.Add(minIdleCount)
				if actual := v.Verify(checks); !slices.Equal(actual, expected) {
					t.Errorf("results are %v, expected %v", actual, expected)
				}
			}
		})
	}
	callers.Wait()
}

// BenchmarkVerify takes a tick's signatures after other work has evicted the caches.
func BenchmarkVerify(b *testing.B) {
	const keyCount, batchLength = 300, 30
	checks, otherMemory := signChecks(keyCount, 10*keyCount), make([]byte, 48<<20)
	v := newTestVerifier(b, 7, keyCount, checks)
	for name, verifier := range map[string]block.Verifier{"tables": v, "batch": v.fallback} {
		verifier.Verify(checks)
		b.Run(name, func(b *testing.B) {
			for start := 0; b.Loop(); start = (start + batchLength) % len(checks) {
				b.StopTimer()
				for index := 0; index < len(otherMemory); index += 64 {
					otherMemory[index]++
				}
				b.StartTimer()
				verifier.Verify(checks[start : start+batchLength])
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchLength), "ns/signature")
		})
	}
}

func BenchmarkBuildTable(b *testing.B) {
	checks := signChecks(1, 1)
	v := newTestVerifier(b, 7, 1, checks)
	for b.Loop() {
		v.tables[checks[0].Key].fill(edwards25519.NewGeneratorPoint())
	}
}
