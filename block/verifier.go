package block

import (
	"crypto/ed25519"
	"crypto/rand"
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// SignatureCheck asks whether Key signed the block ID.
type SignatureCheck struct {
	Key       PublicKey
	ID        ID
	Signature Signature
}

// Verifier verifies block signatures. It is safe for concurrent use.
type Verifier interface {
	// Verify returns the validity of each check. No result depends on the
	// other checks of the call.
	Verify(checks []SignatureCheck) []bool
}

const (
	// maxCachedKeys bounds the key cache, which is emptied when it is full.
	maxCachedKeys = 4096
	// minBatchSize is the number of signatures from which a batch is faster
	// than single verifications.
	minBatchSize = 3
)

// NewVerifier returns the verifier for a network.
func NewVerifier(networkID Hash, rule SignatureRule) Verifier {
	return &verifier{networkID: networkID, rule: rule, keys: map[PublicKey]*voi.ExpandedPublicKey{}}
}

type verifier struct {
	networkID Hash
	rule      SignatureRule
	batches   sync.Pool // of *voi.BatchVerifier

	mutex sync.RWMutex
	keys  map[PublicKey]*voi.ExpandedPublicKey // keys that passed Validate
}

func (v *verifier) Verify(checks []SignatureCheck) []bool {
	results := make([]bool, len(checks))
	if v.rule == RuleZIP215 && len(checks) >= minBatchSize && v.verifyBatch(checks) {
		for i := range results {
			results[i] = true
		}
		return results
	}
	message := make([]byte, 0, signedMessageSize)
	for i := range checks {
		check := &checks[i]
		key := v.expandKey(check.Key)
		message = appendSignedMessage(message[:0], v.networkID, check.ID)
		switch {
		case key == nil:
		case v.rule == RuleZIP215:
			results[i] = voi.VerifyExpandedWithOptions(key, message, check.Signature[:], zip215Options)
		default:
			results[i] = ed25519.Verify(check.Key[:], message, check.Signature[:])
		}
	}
	return results
}

// verifyBatch reports whether all checks are valid under RuleZIP215.
func (v *verifier) verifyBatch(checks []SignatureCheck) bool {
	batch, ok := v.batches.Get().(*voi.BatchVerifier)
	if !ok {
		batch = voi.NewBatchVerifier()
	}
	defer func() { v.batches.Put(batch.Reset()) }()
	message := make([]byte, 0, signedMessageSize)
	for i := range checks {
		key := v.expandKey(checks[i].Key)
		if key == nil {
			return false
		}
		message = appendSignedMessage(message[:0], v.networkID, checks[i].ID)
		batch.AddExpandedWithOptions(key, message, checks[i].Signature[:], zip215Options)
	}
	// The random coefficients do not affect the result, except with probability 2^-128.
	return batch.VerifyBatchOnly(rand.Reader)
}

// expandKey returns the decompressed key with its multiplication table, or nil
// if the key is invalid.
func (v *verifier) expandKey(key PublicKey) *voi.ExpandedPublicKey {
	v.mutex.RLock()
	expanded := v.keys[key]
	v.mutex.RUnlock()
	if expanded != nil || key.Validate() != nil {
		return expanded
	}
	expanded, err := voi.NewExpandedPublicKey(append([]byte(nil), key[:]...))
	if err != nil {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.keys) >= maxCachedKeys {
		clear(v.keys)
	}
	v.keys[key] = expanded
	return expanded
}
