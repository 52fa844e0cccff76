package block

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

// observedDigest counts writes, and can marshal its state under another identifier.
type observedDigest struct {
	marshalableDigest
	writeCount     int
	hasOtherLayout bool
}

func (d *observedDigest) Write(data []byte) (int, error) {
	d.writeCount++
	return d.marshalableDigest.Write(data)
}

func (d *observedDigest) AppendBinary(dst []byte) ([]byte, error) {
	if d.hasOtherLayout {
		dst = append(dst, "sha\xff"...)
	}
	return d.marshalableDigest.AppendBinary(dst)
}

func TestChainHasherEqualsSum256ForEveryPaddingLength(t *testing.T) {
	const sizeCount = 10 * sha256.BlockSize
	for _, hasOtherLayout := range []bool{false, true} {
		hasher := chainHasherPool.New().(*chainHasher)
		digest := &observedDigest{marshalableDigest: hasher.digest, hasOtherLayout: hasOtherLayout}
		hasher.digest = digest
		source, previousHash := rand.NewChaCha8([32]byte{}), &Hash{1}
		for _, size := range rand.New(source).Perm(sizeCount) {
			creator, sequence, body := MemberID{byte(size), 7: 1}, source.Uint64(), make([]byte, size)
			_, _ = source.Read(body)
			expected := Hash(sha256.Sum256(append(appendHashPrefix(nil, creator, sequence, *previousHash), body...)))
			if previousHash = hasher.hashBlock(creator, sequence, previousHash, body); *previousHash != expected {
				t.Fatalf("the hash of a body of %d bytes is %s, expected %s", size, previousHash, expected)
			}
		}
		if digest.writeCount != sizeCount || (hasher.state == nil) != hasOtherLayout {
			t.Errorf("with hasOtherLayout=%t, %d blocks took %d writes and left the state %x; expected one write each, "+
				"and a state only in the known layout", hasOtherLayout, sizeCount, digest.writeCount, hasher.state)
		}
	}
}
