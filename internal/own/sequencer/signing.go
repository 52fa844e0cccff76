package sequencer

import (
	"crypto"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/signer"
)

const (
	// receiptsPerJob spreads the signatures of a large batch over the cores.
	receiptsPerJob = 16
	// maxLoopReceipts take about 0.5 ms. Jobs would end sooner only on idle cores, and send a packet each.
	maxLoopReceipts = 40
)

// keySelector finds the key of an own block in the node's keyring.
type keySelector struct {
	member  block.MemberID
	chain   *ownchain.Chain
	keyring Keyring
	// secrets caches the last result of recovery.DeriveKeySecret.
	secrets map[block.PublicKey]*block.Salt
}

// findFirstCredential returns a credential for block 1, or nil.
func (k *keySelector) findFirstCredential() *block.Credential {
	for _, credential := range k.keyring.Credentials() {
		if credential.FirstSequence == 1 && credential.Member == k.member {
			return &credential
		}
	}
	return nil
}

// getSigner returns the signer of the block at sequence, or of the next block.
func (k *keySelector) getSigner(sequence uint64) (crypto.Signer, error) {
	key := k.chain.GetSigningKey(sequence).Key
	if k.chain.Head().Sequence == 0 {
		credential := k.findFirstCredential()
		if credential == nil {
			return nil, fmt.Errorf("%w: the node has no signing key with a credential from sequence 1", ErrUnavailable)
		}
		key = credential.Key
	}
	held, isHeld := k.keyring.Signer(key)
	if !isHeld {
		return nil, fmt.Errorf("%w: the node lacks signing key %s, or cannot use it", ErrUnavailable, key)
	}
	return held, nil
}

// hasNextSigner reports whether this node can use the key of the next block.
func (k *keySelector) hasNextSigner() bool {
	_, err := k.getSigner(k.chain.Head().Sequence + 1)
	return err == nil
}

// receiptSigner signs the receipts of committed blocks.
type receiptSigner struct {
	networkID block.Hash
	loop      eventloop.Loop
	chain     *ownchain.Chain
	keys      *keySelector

	// queue has the batches of the current callback.
	queue []*appendBatch
	// tokenMutex keeps the jobs that wait for a token out of its own queue, where a job cannot give up, and where
	// publication would wait for all of them.
	tokenMutex sync.Mutex
	// slots has an element for each job that signs in memory. Goroutines run in order of arrival, so without it every tick
	// and watch would wait for the whole backlog of receipts.
	slots chan struct{}
}

// enqueue chooses the key of each receipt of a batch, for startJobs.
func (r *receiptSigner) enqueue(batch *appendBatch) {
	batch.signers = make([]crypto.Signer, len(batch.results))
	currentKey := r.chain.GetSigningKey(r.chain.Head().Sequence)
	for i := range batch.results {
		result := &batch.results[i]
		if result.Err != nil {
			continue
		}
		key, err := r.keys.getSigner(result.ID.Sequence)
		isSignatureOptional := result.IsDuplicate && r.chain.GetSigningKey(result.ID.Sequence) != currentKey
		if err != nil && !isSignatureOptional {
			*result = AppendResult{Err: err}
		}
		if key != nil && !batch.records[i].omitsSignature {
			batch.signers[i] = key
			batch.signatureCount++
		}
	}
	batch.records = nil
	r.queue = append(r.queue, batch)
}

// startJobs signs the queue. Small batches share a job and complete together, so their responses share a packet.
func (r *receiptSigner) startJobs() {
	batches := r.queue
	r.queue = nil
	if isCheap(batches) {
		r.signShare(batches, 0, 1)
		completeBatches(batches)
		return
	}
	for len(batches) > 0 {
		count, receiptCount := 1, batches[0].signatureCount
		for ; count < len(batches) && receiptCount+batches[count].signatureCount <= receiptsPerJob; count++ {
			receiptCount += batches[count].signatureCount
		}
		r.offloadBatches(batches[:count], receiptCount)
		batches = batches[count:]
	}
}

// isCheap reports whether signing batches on the loop delays it less than a hand-off to another thread delays them.
func isCheap(batches []*appendBatch) bool {
	receiptCount := 0
	for _, batch := range batches {
		receiptCount += batch.signatureCount
		if receiptCount > maxLoopReceipts || batch.mayBlock() {
			return false
		}
	}
	return true
}

// mayBlock reports whether a receipt needs a key in a token.
func (b *appendBatch) mayBlock() bool {
	return slices.ContainsFunc(b.signers, func(key crypto.Signer) bool { return key != nil && !signer.IsInMemory(key) })
}

// offloadBatches signs and completes batches, which are either one or fit one job.
func (r *receiptSigner) offloadBatches(batches []*appendBatch, receiptCount int) {
	var remainingJobs atomic.Int64
	jobCount := max((receiptCount+receiptsPerJob-1)/receiptsPerJob, 1)
	mayBlock := slices.ContainsFunc(batches, (*appendBatch).mayBlock)
	if mayBlock {
		jobCount = 1 // A token signs in order of arrival, so more jobs would only delay other batches and publication.
	}
	remainingJobs.Store(int64(jobCount))
	for job := range jobCount {
		r.loop.Offload(func() {
			if !mayBlock {
				r.slots <- struct{}{}
				defer func() { <-r.slots }()
				runtime.Gosched() // The previous job has passed on its time slice.
			}
			r.signShare(batches, job, jobCount)
			if remainingJobs.Add(-1) == 0 {
				completeBatches(batches)
			}
		}, nil)
	}
}

// signShare signs the receipts of each batch whose index is job modulo jobCount. It skips a batch that has timed out,
// whose signatures would only delay its retry.
func (r *receiptSigner) signShare(batches []*appendBatch, job, jobCount int) {
	for _, batch := range batches {
		for i := job; i < len(batch.results) && !batch.operation.IsFinished(); i += jobCount {
			if batch.signers[i] != nil {
				r.signInTurn(batch, i)
			}
		}
	}
}

// signInTurn signs the receipt at index, unless its batch times out while other jobs use the token.
func (r *receiptSigner) signInTurn(batch *appendBatch, index int) {
	key := batch.signers[index]
	if !signer.IsInMemory(key) {
		r.tokenMutex.Lock()
		defer r.tokenMutex.Unlock()
	}
	if !batch.operation.IsFinished() {
		r.signReceipt(key, &batch.results[index])
		batch.operation.hasNewReceipt.Store(true)
	}
}

func completeBatches(batches []*appendBatch) {
	for _, batch := range batches {
		if batch.operation.finish() {
			batch.done(batch.results)
		}
	}
}

func (r *receiptSigner) signReceipt(key crypto.Signer, result *AppendResult) {
	var err error
	result.Signature, err = block.SignBlock(key, r.networkID, result.ID)
	if err != nil {
		*result = AppendResult{
			Err: fmt.Errorf("%w: block %s is committed, but its receipt failed: %w", ErrUnavailable, result.ID, err),
		}
	}
}
