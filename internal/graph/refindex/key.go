package refindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
)

// Key is what blocks are looked up by. Shared prefixes and trailing zeros take no space.
type Key [16]byte

var maxKey = Key(bytes.Repeat([]byte{0xff}, len(Key{})))

// compare works on words, because a call of bytes.Compare takes several times as long for a key.
func (k *Key) compare(other *Key) int {
	for offset := 0; offset < len(k); offset += wordBytes {
		if own, others := k.getWord(offset), other.getWord(offset); own != others {
			return cmp.Compare(own, others)
		}
	}
	return 0
}

const wordBytes = 8

func (k *Key) getWord(offset int) uint64 { return binary.BigEndian.Uint64(k[offset:]) }

// getLength returns the length without trailing zeros.
func (k *Key) getLength() int {
	for offset := len(k) - wordBytes; offset >= 0; offset -= wordBytes {
		if word := k.getWord(offset); word != 0 {
			return offset + wordBytes - bits.TrailingZeros64(word)/8
		}
	}
	return 0
}

// getSharedLength returns the length of the common prefix.
func (k *Key) getSharedLength(other *Key) int {
	for offset := 0; offset < len(k); offset += wordBytes {
		if difference := k.getWord(offset) ^ other.getWord(offset); difference != 0 {
			return offset + bits.LeadingZeros64(difference)/8
		}
	}
	return len(k)
}

// hash depends on a random seed, so that no member can choose keys that collide. Summaries store its results.
func (k *Key) hash(seed uint64) uint64 {
	return mixWords(mixWords(k.getWord(0)^seed, 0x9e3779b97f4a7c15)^k.getWord(wordBytes), 0xd6e8feb86659fd93)
}

// mixWords spreads each bit of value over the result.
func mixWords(value, multiplier uint64) uint64 {
	high, low := bits.Mul64(value, multiplier)
	high, low = bits.Mul64(high^low, multiplier)
	return high ^ low
}
