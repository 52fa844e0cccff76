package recovery

import (
	"crypto"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// A record that a restore has lost has no metadata salt for block.ErasureTag, but another backup can return it. So its
// erasure has a tag from each secret that the nodes may have then too: the salt of the chain's first record, which a
// bootstrap loses, and one from the signing key, which a rotation retires.

// ComputeLostErasureTag returns the tag that erases the lost record at sequence.
func ComputeLostErasureTag(secret *block.Salt, sequence uint64) block.Tag {
	mac := hmac.New(sha256.New, secret[:])
	mac.Write(binary.BigEndian.AppendUint64([]byte("lace/1/lost-erasure\x00"), sequence))
	return block.Tag(mac.Sum(nil))
}

// FindFirstSalt returns the metadata salt of the chain's first record, or nil if that is lost. It can fail with a
// *ownchain.DamageError or ownchain.ErrSearchIncomplete.
func FindFirstSalt(chain *ownchain.Chain) (*block.Salt, error) {
	sequence, err := chain.FindFirstRecord()
	if sequence == 0 {
		return nil, err
	}
	item, _, err := chain.ReadItem(sequence)
	if err != nil || item.Kind != ownchain.ItemRecord {
		return nil, err
	}
	return &item.Metadata.Salt, nil
}

// DeriveKeySecret hashes a signature that is never shown. Ed25519 is deterministic, and works in a hardware module, for
// which the call can block.
func DeriveKeySecret(key crypto.Signer) (*block.Salt, error) {
	signature, err := block.SignMessage(key, []byte("lace/1/lost-erasure-key\x00"))
	if err != nil {
		return nil, fmt.Errorf("derive the secret for erasures of lost records: %w", err)
	}
	return new(block.Salt(sha256.Sum256(signature[:]))), nil
}

func (a *adopter) listInstalledKeys() (keys []block.PublicKey) {
	for _, credential := range a.Keyring.Credentials() {
		keys = append(keys, credential.Key)
	}
	return keys
}

// findSiblingWithMissingKey returns a sibling that has the chain's current key while this node lacks it, or
// cluster.NoNode. A scan here would miss the erasures that only that key's secret identifies. If no node has the key, it
// is lost, and the chain must be confirmed before another can replace it.
func (c *Confirmer) findSiblingWithMissingKey() int {
	key := c.options.Chain.GetSigningKey(c.options.Chain.Head().Sequence).Key
	if c.IsBarred() || slices.Contains(c.adopter.listInstalledKeys(), key) {
		return cluster.NoNode
	}
	for _, nodeIndex := range c.options.Node.SiblingIndexes() {
		if slices.Contains(c.reports.getSiblingQuery(nodeIndex).SigningKeys, key) {
			return nodeIndex
		}
	}
	return cluster.NoNode
}

// deriveKeySecrets passes the secrets of the node's keys to done. It fails only if the node has the chain's current key
// and cannot use it, since a retired one may be destroyed.
func (a *adopter) deriveKeySecrets(done func([]*block.Salt, error) error) {
	credentials, currentKey := a.Keyring.Credentials(), a.Chain.GetSigningKey(a.Chain.Head().Sequence).Key
	var secrets []*block.Salt
	var failure error
	a.Executor.Offload(func() error {
		for _, credential := range credentials {
			secret, err := (*block.Salt)(nil), fmt.Errorf("the node cannot use signing key %s", credential.Key)
			if key, isHeld := a.Keyring.Signer(credential.Key); isHeld {
				secret, err = DeriveKeySecret(key)
			}
			if err == nil {
				secrets = append(secrets, secret)
			} else if credential.Key == currentKey {
				failure = err
			}
		}
		return nil
	}, func() error { return done(secrets, failure) })
}
