package blockstore

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"

	"github.com/salvora/blocklace/block"
)

// fingerprint is a keyed universal hash of a whole block hash: the upper half of the dot product, modulo 2^128, of its
// four words and fingerprintKey. Two different hashes, however they were chosen, have the same fingerprint with a
// probability of at most 2^-63. That needs the key to be secret, so no fingerprint may be stored, logged or sent.
type fingerprint uint64

// fingerprintKey holds one random 128-bit multiplier per word of a hash.
var fingerprintKey = generateFingerprintKey()

func generateFingerprintKey() (key [2 * len(block.Hash{})]byte) {
	_, _ = rand.Read(key[:]) // It never fails.
	return key
}

func computeFingerprint(hash *block.Hash) fingerprint {
	var sumHigh, sumLow, carry uint64
	for offset := 0; offset < len(hash); offset += 8 {
		word, multiplier := binary.LittleEndian.Uint64(hash[offset:]), fingerprintKey[2*offset:]
		high, low := bits.Mul64(word, binary.LittleEndian.Uint64(multiplier))
		sumLow, carry = bits.Add64(sumLow, low, 0)
		sumHigh += high + carry + word*binary.LittleEndian.Uint64(multiplier[8:])
	}
	return fingerprint(sumHigh)
}
