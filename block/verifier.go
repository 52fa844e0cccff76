package block

import (
	"crypto/ed25519"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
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
	return &verifier{networkID: networkID, rule: rule, keys: map[PublicKey]*expandedKey{}}
}

type verifier struct {
	networkID Hash
	rule      SignatureRule
	batches   sync.Pool // of *signatureBatch

	mutex sync.RWMutex
	keys  map[PublicKey]*expandedKey // keys that passed Validate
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
		message = AppendSignedMessage(message[:0], v.networkID, check.ID)
		switch {
		case key == nil:
		case v.rule == RuleZIP215:
			results[i] = voi.VerifyExpandedWithOptions(key.single, message, check.Signature[:], zip215Options)
		default:
			results[i] = ed25519.Verify(check.Key[:], message, check.Signature[:])
		}
	}
	return results
}

// verifyBatch reports whether all checks are valid under RuleZIP215.
func (v *verifier) verifyBatch(checks []SignatureCheck) bool {
	batch, ok := v.batches.Get().(*signatureBatch)
	if !ok {
		batch = &signatureBatch{}
	}
	defer v.batches.Put(batch)
	batch.reset(len(checks))
	message := make([]byte, 0, signedMessageSize)
	for i := range checks {
		key := v.expandKey(checks[i].Key)
		message = AppendSignedMessage(message[:0], v.networkID, checks[i].ID)
		if key == nil || !batch.add(key, message, &checks[i].Signature) {
			return false
		}
	}
	return batch.verify()
}

// expandedKey is a valid key with multiplication tables for single and for batch verification.
type expandedKey struct {
	encoding PublicKey
	single   *voi.ExpandedPublicKey
	point    *curve.ExpandedEdwardsPoint
}

// expandKey returns nil if the key is invalid.
func (v *verifier) expandKey(key PublicKey) *expandedKey {
	v.mutex.RLock()
	expanded := v.keys[key]
	v.mutex.RUnlock()
	if expanded != nil || key.Validate() != nil {
		return expanded
	}
	single, err := voi.NewExpandedPublicKey(append([]byte(nil), key[:]...))
	if err != nil {
		return nil
	}
	point, err := curve.NewEdwardsPoint().SetCompressedY(new(curve.CompressedEdwardsY(key)))
	if err != nil {
		return nil
	}
	expanded = &expandedKey{encoding: key, single: single, point: curve.NewExpandedEdwardsPoint(point)}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.keys) >= maxCachedKeys {
		clear(v.keys)
	}
	v.keys[key] = expanded
	return expanded
}
