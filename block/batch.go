package block

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// coefficientBytes makes a batch with an invalid signature pass with probability 2^-128.
const coefficientBytes = 16

// signatureBatch checks the batch equation of ZIP 215, with a random coefficient z per signature:
//
//	[8]( -[Σ z·s]B + Σ [z]R + Σ [z·k]A ) = 0
//
// Unlike the library's batch verifier, it adds up the terms of each key A, which leaves only a
// half-length multiplication per signature, and it reuses its memory. It is not safe for concurrent use.
type signatureBatch struct {
	keyIndexes map[*expandedKey]int
	// keyPoints starts with the base point B.
	keyPoints    []*curve.ExpandedEdwardsPoint
	keyScalars   []scalar.Scalar
	nonces       []curve.EdwardsPoint
	coefficients []scalar.Scalar
	randomBytes  []byte

	scalarPointers []*scalar.Scalar
	noncePointers  []*curve.EdwardsPoint
}

var expandedBasePoint = curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)

// reset prepares for signatureCount calls of add.
func (b *signatureBatch) reset(signatureCount int) {
	clear(b.keyIndexes)
	if b.keyIndexes == nil {
		b.keyIndexes = map[*expandedKey]int{}
	}
	b.keyPoints, b.keyScalars = append(b.keyPoints[:0], expandedBasePoint), append(b.keyScalars[:0], scalar.Scalar{})
	b.nonces, b.coefficients = b.nonces[:0], b.coefficients[:0]
	b.randomBytes = slices.Grow(b.randomBytes[:0], signatureCount*coefficientBytes)[:signatureCount*coefficientBytes]
	_, _ = rand.Read(b.randomBytes) // It never fails.
}

// add returns false if the signature is malformed. As ZIP 215 requires, s must be
// canonical, and R may be any encoding of any point.
func (b *signatureBatch) add(key *expandedKey, message []byte, signature *Signature) bool {
	index := len(b.nonces)
	b.nonces, b.coefficients = append(b.nonces, curve.EdwardsPoint{}), append(b.coefficients, scalar.Scalar{})
	var s, k scalar.Scalar
	encodedNonce := curve.CompressedEdwardsY(signature[:32])
	_, nonceError := b.nonces[index].SetCompressedY(&encodedNonce)
	if nonceError != nil || !scalar.ScMinimalVartime(signature[32:]) {
		return false
	}
	var input [2*len(PublicKey{}) + signedMessageSize]byte
	digest := sha512.Sum512(append(append(append(input[:0], signature[:32]...), key.encoding[:]...), message...))
	var coefficient [scalar.ScalarSize]byte
	copy(coefficient[:coefficientBytes], b.randomBytes[index*coefficientBytes:])
	z := &b.coefficients[index]
	// These fail only on an input of another length.
	_, _ = s.SetBits(signature[32:])
	_, _ = k.SetBytesModOrderWide(digest[:])
	_, _ = z.SetBits(coefficient[:])

	keyIndex, isKnown := b.keyIndexes[key]
	if !isKnown {
		keyIndex = len(b.keyPoints)
		b.keyIndexes[key] = keyIndex
		b.keyPoints, b.keyScalars = append(b.keyPoints, key.point), append(b.keyScalars, scalar.Scalar{})
	}
	b.keyScalars[0].Sub(&b.keyScalars[0], s.Mul(&s, z))
	b.keyScalars[keyIndex].Add(&b.keyScalars[keyIndex], k.Mul(&k, z))
	return true
}

// verify reports whether all added signatures are valid.
func (b *signatureBatch) verify() bool {
	b.scalarPointers = appendPointers(appendPointers(b.scalarPointers[:0], b.keyScalars), b.coefficients)
	b.noncePointers = appendPointers(b.noncePointers[:0], b.nonces)
	keyCount := len(b.keyPoints)
	var sum curve.EdwardsPoint
	keyScalars, nonceScalars := b.scalarPointers[:keyCount], b.scalarPointers[keyCount:]
	return sum.ExpandedMultiscalarMulVartime(keyScalars, b.keyPoints, nonceScalars, b.noncePointers).IsSmallOrder()
}

func appendPointers[T any](pointers []*T, values []T) []*T {
	for index := range values {
		pointers = append(pointers, &values[index])
	}
	return pointers
}
