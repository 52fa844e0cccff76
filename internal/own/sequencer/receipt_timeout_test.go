package sequencer

import (
	"crypto"
	"crypto/ed25519"
	"io"
	"slices"
	"testing"
	"time"
)

// observedSigner calls onSign before each signature.
type observedSigner struct {
	ed25519.PrivateKey
	onSign func()
}

func (s observedSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	s.onSign()
	return s.PrivateKey.Sign(random, message, options)
}

func TestSigningStopsAtTheTimeoutOfItsBatch(t *testing.T) {
	const receiptCount = 8
	operations := operationTable{getTime: time.Now}
	batch := &appendBatch{operation: operations.addInternal(), results: make([]AppendResult, receiptCount)}
	signatureCount := 0
	key := observedSigner{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), func() {
		signatureCount++
		batch.operation.fail(ErrUnavailable)
	}}
	batch.signers = slices.Repeat([]crypto.Signer{key}, receiptCount)
	new(receiptSigner).signShare([]*appendBatch{batch}, 0, 1)
	if signatureCount != 1 {
		t.Errorf("the key has made %d signatures, expected 1", signatureCount)
	}
}
