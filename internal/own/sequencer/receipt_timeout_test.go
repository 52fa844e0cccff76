package sequencer

import (
	"crypto"
	"crypto/ed25519"
	"io"
	"slices"
	"sync"
	"sync/atomic"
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

func TestBatchOutlivesItsTimeoutWhileItsReceiptsAreSigned(t *testing.T) {
	const receiptCount = 700
	left := make(chan struct{})
	close(left)
	for name, test := range map[string]struct {
		signatureTime                 time.Duration
		abandoned                     <-chan struct{}
		hasAlarm, isExpectedToSucceed bool
	}{
		"slow token":       {signatureTime: 20 * time.Millisecond, isExpectedToSucceed: true},
		"shared token":     {signatureTime: 4 * time.Second, isExpectedToSucceed: true},
		"overloaded token": {signatureTime: 6 * time.Second},
		"caller has left":  {signatureTime: 20 * time.Millisecond, abandoned: left},
		"signing alarm":    {signatureTime: 20 * time.Millisecond, hasAlarm: true},
	} {
		var now time.Time
		var failure error
		operations := operationTable{getTime: func() time.Time { return now }}
		request := operations.add(0, func(err error) { failure = err })
		request.abandoned = test.abandoned
		key := observedSigner{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), func() {
			now = now.Add(test.signatureTime)
			operations.expire(!test.hasAlarm)
		}}
		batch := &appendBatch{operation: request, results: make([]AppendResult, receiptCount)}
		batch.signers = slices.Repeat([]crypto.Signer{key}, receiptCount)
		new(receiptSigner).signShare([]*appendBatch{batch}, 0, 1)
		if (failure == nil) != test.isExpectedToSucceed {
			t.Errorf("%s: the batch's error is %v, expected success %t", name, failure, test.isExpectedToSucceed)
		}
		// A key that stops signing ends the batch.
		for range 2 {
			now = now.Add(requestTimeout)
			operations.expire(true)
		}
		if failure == nil {
			t.Errorf("%s: the batch has outlived two timeouts without a signature", name)
		}
	}
}

func TestBatchesThatTimeOutInTheQueueOfATokenTakeNoSignature(t *testing.T) {
	operations, receipts := operationTable{getTime: time.Now}, new(receiptSigner)
	var batches []*appendBatch
	var signatureCount atomic.Int32
	key := observedSigner{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), func() {
		signatureCount.Add(1)
		time.Sleep(50 * time.Millisecond) // The other jobs start meanwhile.
		operations.failAll(ErrUnavailable)
	}}
	for range 8 {
		batches = append(batches, &appendBatch{
			operation: operations.addInternal(), results: make([]AppendResult, 1), signers: []crypto.Signer{key},
		})
	}
	var jobs sync.WaitGroup
	for index := range batches {
		jobs.Go(func() { receipts.signShare(batches[index:index+1], 0, 1) })
	}
	jobs.Wait()
	if count := signatureCount.Load(); count != 1 {
		t.Errorf("the key has made %d signatures, expected 1", count)
	}
}
