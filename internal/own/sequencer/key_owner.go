package sequencer

import (
	"crypto/sha256"
	"slices"

	"github.com/salvora/blocklace/block"
)

const (
	keyOwnerDomain = "lace key owner"
	// keyOwnerBytes leaves a salt 192 random bits.
	keyOwnerBytes = 8
)

// bindKeyOwner returns salt with its end replaced by a digest of its start and keyOwner, or unchanged if keyOwner is
// empty. A metadata salt that this function leaves unchanged was thus drawn for keyOwner. That salt commits with the
// idempotency key, and survives erasure and backups as the key does.
func bindKeyOwner(salt block.Salt, keyOwner string) block.Salt {
	if keyOwner != "" {
		const randomBytes = len(salt) - keyOwnerBytes
		digest := sha256.Sum256(slices.Concat([]byte(keyOwnerDomain), salt[:randomBytes], []byte(keyOwner)))
		copy(salt[randomBytes:], digest[:])
	}
	return salt
}
