package testvectors

import (
	"bytes"
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/salvora/blocklace/block"
)

type signatureVector struct {
	Name           string          `json:"name"`
	Key            block.PublicKey `json:"key"`
	Message        hexBytes        `json:"message"`
	Signature      block.Signature `json:"signature"`
	IsZIP215       bool            `json:"zip215"`
	IsCofactorless bool            `json:"cofactorless"`
}

// Each vector's message is that of a block signature, with a zero network ID,
// creator and hash, so that block.Verifier can check it too.
const signaturePrefix = "lace/1/signature\x00"

func buildMessage(sequence uint64) []byte {
	return slices.Concat(
		[]byte(signaturePrefix),
		make([]byte, 32+8),
		binary.BigEndian.AppendUint64(nil, sequence),
		make([]byte, 32),
	)
}

func (v *signatureVector) buildCheck() block.SignatureCheck {
	return block.SignatureCheck{
		Key:       v.Key,
		Signature: v.Signature,
		ID:        block.ID{Sequence: binary.BigEndian.Uint64(v.Message[len(signaturePrefix)+32+8:])},
	}
}

// encodePoint returns [factor]B plus the torsion point with the given index. Index 0 is the identity.
func encodePoint(factor uint64, torsionIndex int) [32]byte {
	var point curve.EdwardsPoint
	point.Add(
		point.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(factor)),
		curve.EIGHT_TORSION[torsionIndex],
	)
	return [32]byte(must(point.MarshalBinary()))
}

// craftSignature computes S = nonce + k*secret for arbitrary encodings of A and
// R. It searches for a message whose k is, or is not, a multiple of 8.
func craftSignature(name string, key, commitment [32]byte, secret, nonce uint64, isMultipleOf8 bool) signatureVector {
	for sequence := uint64(1); ; sequence++ {
		message := buildMessage(sequence)
		digest := sha512.Sum512(slices.Concat(commitment[:], key[:], message))
		k := must(scalar.NewFromBytesModOrderWide(digest[:]))
		if (must(k.MarshalBinary())[0]%8 == 0) == isMultipleOf8 {
			s := scalar.New().Add(scalar.New().Mul(k, scalar.NewFromUint64(secret)), scalar.NewFromUint64(nonce))
			return signatureVector{
				Name:      name,
				Key:       key,
				Message:   message,
				Signature: block.Signature(append(commitment[:], must(s.MarshalBinary())...)),
			}
		}
	}
}

func (v signatureVector) expect(isZIP215, isCofactorless bool) signatureVector {
	v.IsZIP215, v.IsCofactorless = isZIP215, isCofactorless
	return v
}

func addGroupOrder(v signatureVector) signatureVector {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := v.Signature[32:]
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
	return v
}

func buildSignatureVectors() []signatureVector {
	const secret, nonce = 123456789, 987654321
	key, commitment, identity := encodePoint(secret, 0), encodePoint(nonce, 0), encodePoint(0, 0)
	// y = p + 1 and a set sign bit with x = 0 both decode to the identity.
	unreducedIdentity := [32]byte(slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	negativeIdentity := identity
	negativeIdentity[31] |= 0x80
	offCurve := [32]byte{2}
	otherMessage := craftSignature("another message", key, commitment, secret, nonce, false)
	otherMessage.Message = buildMessage(0)

	return []signatureVector{
		craftSignature("ordinary", key, commitment, secret, nonce, false).expect(true, true),
		otherMessage,
		addGroupOrder(craftSignature("S is not reduced", key, commitment, secret, nonce, false)),
		craftSignature("R has a torsion component", key, encodePoint(nonce, 1), secret, nonce, false).expect(true, false),
		craftSignature("R is the identity", key, identity, secret, 0, false).expect(true, true),
		craftSignature("R has order 8", key, encodePoint(0, 1), secret, 0, false).expect(true, false),
		craftSignature("R has an unreduced y", key, unreducedIdentity, secret, 0, false).expect(true, false),
		craftSignature("R has a sign bit with x = 0", key, negativeIdentity, secret, 0, false).expect(true, false),
		craftSignature("R is not on the curve", key, offCurve, secret, nonce, false),
		craftSignature("A has a torsion component", encodePoint(secret, 1), commitment, secret, nonce, false).
			expect(true, false),
		craftSignature("A has a torsion component that k cancels", encodePoint(secret, 1), commitment, secret, nonce, true).
			expect(true, true),
		craftSignature("A is the identity", identity, commitment, 0, nonce, false),
		craftSignature("A has order 8", encodePoint(0, 1), commitment, 0, nonce, true),
		craftSignature("A has an unreduced y", unreducedIdentity, commitment, 0, nonce, false),
		craftSignature("A is not on the curve", offCurve, commitment, secret, nonce, false),
	}
}

// Every vector must get the same result alone and in a batch with every other.
func TestSignatures(t *testing.T) {
	vectors := syncVectors(t, "signatures.json", buildSignatureVectors())
	for _, rule := range []block.SignatureRule{block.RuleZIP215, block.RuleCofactorless} {
		isValid := func(v signatureVector) bool {
			if rule == block.RuleZIP215 {
				return v.IsZIP215
			}
			return v.IsCofactorless
		}
		verifier := block.NewVerifier(block.Hash{}, rule)
		checkBatch := func(name string, batch ...signatureVector) {
			var checks []block.SignatureCheck
			var expected []bool
			for _, vector := range batch {
				checks, expected = append(checks, vector.buildCheck()), append(expected, isValid(vector))
			}
			if actual := verifier.Verify(checks); !slices.Equal(actual, expected) {
				t.Errorf("%s, %s: results are %v, expected %v", rule, name, actual, expected)
			}
		}
		for _, vector := range vectors {
			if actual := rule.Verify(vector.Key, vector.Message, vector.Signature); actual != isValid(vector) {
				t.Errorf("%s, %s: Verify returned %t", rule, vector.Name, actual)
			}
			checkBatch(vector.Name, vector)
			for _, other := range vectors {
				checkBatch(vector.Name+" with "+other.Name, vector, other, vectors[0])
			}
			// The library changes its multiplication algorithm for large batches.
			checkBatch(vector.Name+" in a large batch", append(slices.Repeat(vectors[:1], 200), vector)...)
		}
	}
}
