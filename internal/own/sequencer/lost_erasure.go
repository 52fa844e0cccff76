package sequencer

import (
	"crypto"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// A record that a restore has lost has no metadata salt for block.ErasureTag, but another backup can return it. So its
// erasure has a tag from each secret that the nodes may have then too: the salt of the chain's first record, which a
// bootstrap loses, and one from the signing key, which a rotation retires.

// errKeySecretRequired asks for a retry with the result of deriveKeySecret.
var errKeySecretRequired = errors.New("the erasure of a lost record needs the secret of the signing key")

func computeLostErasureTag(secret *block.Salt, sequence uint64) block.Tag {
	mac := hmac.New(sha256.New, secret[:])
	mac.Write(binary.BigEndian.AppendUint64([]byte("lace/1/lost-erasure\x00"), sequence))
	return block.Tag(mac.Sum(nil))
}

// findFirstSalt returns the metadata salt of the chain's first record, or nil if that is lost. It can fail with a
// *ownchain.DamageError or ownchain.ErrSearchIncomplete.
func findFirstSalt(chain *ownchain.Chain) (*block.Salt, error) {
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

// deriveKeySecret hashes a signature that is never shown. Ed25519 is deterministic, and works in a hardware module, for
// which the call can block.
func deriveKeySecret(key crypto.Signer) (*block.Salt, error) {
	signature, err := block.SignMessage(key, []byte("lace/1/lost-erasure-key\x00"))
	if err != nil {
		return nil, fmt.Errorf("%w: derive the secret for erasures of lost records: %w", ErrUnavailable, err)
	}
	return new(block.Salt(sha256.Sum256(signature[:]))), nil
}

// withKeySecret calls next with the secret of the current signing key, or fails request.
func (s *Sequencer) withKeySecret(request *operation, next func(*block.Salt) error) {
	key, err := s.publisher.keys.getSigner(s.chain.Head().Sequence + 1)
	if err != nil {
		request.fail(err)
		return
	}
	var secret *block.Salt
	s.executor.Offload(func() error {
		secret, err = deriveKeySecret(key)
		return nil
	}, func() error {
		if err != nil {
			request.fail(err)
		}
		if request.IsFinished() {
			return nil
		}
		return next(secret)
	})
}

// listLostErasureSecrets returns the secrets for the tags of lost records. A barred member publishes none.
func (s *Sequencer) listLostErasureSecrets(keySecret *block.Salt) ([]*block.Salt, error) {
	if s.confirmer.isBarred() {
		return nil, nil
	}
	if keySecret == nil {
		return nil, errKeySecretRequired
	}
	firstSalt, err := findFirstSalt(s.chain)
	if firstSalt == nil {
		return []*block.Salt{keySecret}, err
	}
	return []*block.Salt{keySecret, firstSalt}, nil
}

func (a *adopter) listInstalledKeys() (keys []block.PublicKey) {
	for _, credential := range a.keyring.Credentials() {
		keys = append(keys, credential.Key)
	}
	return keys
}

// findSiblingWithMissingKey returns a sibling that has the chain's current key while this node lacks it, or
// cluster.NoNode. A scan here would miss the erasures that only that key's secret identifies. If no node has the key, it
// is lost, and the chain must be confirmed before another can replace it.
func (c *confirmer) findSiblingWithMissingKey() int {
	key := c.chain.GetSigningKey(c.chain.Head().Sequence).Key
	if c.isBarred() || slices.Contains(c.adopter.listInstalledKeys(), key) {
		return cluster.NoNode
	}
	for _, nodeIndex := range c.node.SiblingIndexes() {
		if slices.Contains(c.reports.getSiblingQuery(nodeIndex).SigningKeys, key) {
			return nodeIndex
		}
	}
	return cluster.NoNode
}

// deriveKeySecrets passes the secrets of the node's keys to done. It fails only if the node has the chain's current key
// and cannot use it, since a retired one may be destroyed.
func (a *adopter) deriveKeySecrets(done func([]*block.Salt, error) error) {
	credentials, currentKey := a.keyring.Credentials(), a.chain.GetSigningKey(a.chain.Head().Sequence).Key
	var secrets []*block.Salt
	var failure error
	a.executor.Offload(func() error {
		for _, credential := range credentials {
			secret, err := (*block.Salt)(nil), fmt.Errorf("the node cannot use signing key %s", credential.Key)
			if key, isHeld := a.keyring.Signer(credential.Key); isHeld {
				secret, err = deriveKeySecret(key)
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

// CheckLostErasures reports whether the erasure of a record that a restore has lost is recorded in a way that outlives
// the signing key.
func (s *Sequencer) CheckLostErasures(done func(areRecorded bool, err error)) {
	s.startOperation(0, func(err error) { done(false, err) }, func(request *operation) error {
		return s.checkLostErasures(request, done)
	})
}

func (s *Sequencer) checkLostErasures(request *operation, done func(bool, error)) error {
	firstSalt, err := findFirstSalt(s.chain)
	if err != nil {
		return s.handleReadError(err, request, func() error { return s.checkLostErasures(request, done) })
	}
	if request.finish() {
		done(firstSalt != nil && !s.confirmer.isBarred(), nil)
	}
	return nil
}
