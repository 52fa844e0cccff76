package inbox

import (
	"crypto/aes"
	"encoding/binary"
)

// Probe tests the address of a block under several keys. It holds the arguments of cipher.Block, which escape, so a search
// that keeps one allocates nothing. It is not safe for concurrent use.
type Probe struct {
	digest, encrypted [aes.BlockSize]byte
	address           uint64
}

// Load selects the block with tags, and returns p.
func (p *Probe) Load(tags *Tags) *Probe {
	p.digest, p.address = [aes.BlockSize]byte(tags[0][:]), binary.NativeEndian.Uint64(tags[1].GetSuffix()[:])
	return p
}

func (p *Probe) computeAddress(key *PairKey) []byte {
	key.addressCipher.Encrypt(p.encrypted[:], p.digest[:])
	return p.encrypted[:addressBytes]
}

// IsAddressed reports, in constant time, whether the block is a proposal under key.
func (p *Probe) IsAddressed(key *PairKey) bool {
	return binary.NativeEndian.Uint64(p.computeAddress(key)) == p.address
}
