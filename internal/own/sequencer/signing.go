package sequencer

import (
	"crypto"
	"fmt"
	"sync/atomic"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// receiptsPerJob spreads the signatures of a large batch over the cores.
const receiptsPerJob = 16

// findFirstCredential returns a credential for block 1, or nil.
func (s *Sequencer) findFirstCredential() *block.Credential {
	for _, credential := range s.options.Keyring.Credentials() {
		if credential.FirstSequence == 1 && credential.Member == s.options.Self.Member {
			return &credential
		}
	}
	return nil
}

// getSigner returns the signer of the block at sequence, or of the next block.
func (s *Sequencer) getSigner(sequence uint64) (crypto.Signer, error) {
	key := s.chain.GetSigningKey(sequence).Key
	if s.chain.Head().Sequence == 0 {
		credential := s.findFirstCredential()
		if credential == nil {
			return nil, fmt.Errorf("%w: the node has no signing key with a credential from sequence 1", ErrUnavailable)
		}
		key = credential.Key
	}
	signer, isHeld := s.options.Keyring.Signer(key)
	if !isHeld {
		return nil, fmt.Errorf("%w: the node lacks signing key %s", ErrUnavailable, key)
	}
	return signer, nil
}

// signReceipts queues the committed blocks of a batch for startSigning.
func (s *Sequencer) signReceipts(batch *appendBatch) {
	if !s.maySign() {
		batch.operation.fail(s.checkReady())
		return
	}
	batch.records = nil
	results, signers := batch.results, make([]crypto.Signer, len(batch.results))
	for i := range results {
		if result := &results[i]; result.Err == nil {
			var err error
			isKeyRetired := s.chain.GetSigningKey(result.ID.Sequence) != s.chain.GetSigningKey(s.chain.Head().Sequence)
			if signers[i], err = s.getSigner(result.ID.Sequence); err != nil && (!result.IsDuplicate || !isKeyRetired) {
				*result = AppendResult{Err: err}
			}
		}
	}
	batch.signers = signers
	s.unsignedBatches = append(s.unsignedBatches, batch)
}

// startSigning signs the receipts of the last callback off the loop. Small
// batches share a job and complete together, so their responses share a packet.
func (s *Sequencer) startSigning() {
	batches := s.unsignedBatches
	for s.unsignedBatches = nil; len(batches) > 0; {
		count, receiptCount := 1, len(batches[0].results)
		for ; count < len(batches) && receiptCount+len(batches[count].results) <= receiptsPerJob; count++ {
			receiptCount += len(batches[count].results)
		}
		s.offloadReceipts(batches[:count], receiptCount)
		batches = batches[count:]
	}
}

// offloadReceipts signs and completes batches, which are either one or fit one job.
func (s *Sequencer) offloadReceipts(batches []*appendBatch, receiptCount int) {
	var remainingJobs atomic.Int64
	jobCount := max((receiptCount+receiptsPerJob-1)/receiptsPerJob, 1)
	remainingJobs.Store(int64(jobCount))
	for job := range jobCount {
		s.options.Loop.Offload(func() {
			for _, batch := range batches {
				for i := job; i < len(batch.results); i += jobCount {
					if batch.signers[i] != nil {
						s.signReceipt(batch.signers[i], &batch.results[i])
					}
				}
			}
			if remainingJobs.Add(-1) > 0 {
				return
			}
			for _, batch := range batches {
				if batch.operation.finish() {
					batch.done(batch.results)
				}
			}
		}, func() {})
	}
}

func (s *Sequencer) signReceipt(signer crypto.Signer, result *AppendResult) {
	var err error
	if result.Signature, err = block.SignBlock(signer, s.options.NetworkID, result.ID); err != nil {
		*result = AppendResult{
			Err: fmt.Errorf("%w: block %s is committed, but its receipt failed: %w", ErrUnavailable, result.ID, err),
		}
	}
}

// rotation is a call of RotateKey that waits for the siblings' answers.
type rotation struct {
	operation   *operation
	credential  block.Credential
	answerCount int
	done        func(error)
}

// RotateKey appends an empty block with credential, whose key signs from that
// block on. All three nodes must be reachable and hold the key.
func (s *Sequencer) RotateKey(credential block.Credential, done func(error)) {
	s.startOperation(0, done, func(request *operation) {
		s.awaitBarrier(request, func() {
			if err := s.checkRotation(&credential); err != nil {
				request.fail(err)
				return
			}
			if s.chain.GetSigningKey(s.chain.Head().Sequence).Key == credential.Key {
				request.succeed(done)
				return
			}
			pending := &rotation{operation: request, credential: credential, done: done}
			for _, peer := range s.siblings {
				if peer.link == nil {
					request.fail(
						fmt.Errorf("%w: node %d is unreachable and may lack key %s", ErrUnavailable, peer.nodeIndex, credential.Key),
					)
					return
				}
				peer.keyQueries = append(peer.keyQueries, pending)
				peer.sendFields(messageKeyQuery, credential.Key[:])
			}
		})
	})
}

func (s *Sequencer) checkRotation(credential *block.Credential) error {
	if err := s.options.Graph.Roster().VerifyCredential(credential); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if next := s.chain.Head().Sequence + 1; credential.Member != s.options.Self.Member || credential.FirstSequence > next {
		return fmt.Errorf("%w: the credential is for member %s from sequence %d, and the next block is %s:%d",
			ErrInvalid, credential.Member, credential.FirstSequence, s.options.Self.Member, next)
	}
	if _, isHeld := s.options.Keyring.Signer(credential.Key); !isHeld {
		return newMissingKeyError(s.options.Self.NodeIndex, credential.Key)
	}
	return nil
}

func newMissingKeyError(nodeIndex int, key block.PublicKey) error {
	return fmt.Errorf("%w: node %d lacks signing key %s; install it on all three nodes first", ErrInvalid, nodeIndex, key)
}

// handleKeyQuery reads a public key. The answer has whether the node holds it, and the key.
func (s *Sequencer) handleKeyQuery(peer *sibling, body *binenc.Reader) {
	var key block.PublicKey
	body.ReadInto("key", key[:])
	_, isHeld := s.options.Keyring.Signer(key)
	peer.sendFields(messageKeyAnswer, key[:], encodeBool(isHeld))
}

func (s *Sequencer) handleKeyAnswer(peer *sibling, body *binenc.Reader) {
	var isHeld uint64
	var key block.PublicKey
	readFields(body, &isHeld)
	body.ReadInto("key", key[:])
	queries := peer.keyQueries
	peer.keyQueries = nil
	for _, pending := range queries {
		switch {
		case pending.operation.isFinished.Load():
		case pending.credential.Key != key:
			peer.keyQueries = append(peer.keyQueries, pending)
		case isHeld == 0:
			pending.operation.fail(newMissingKeyError(peer.nodeIndex, key))
		default:
			if pending.answerCount++; pending.answerCount == len(s.siblings) {
				item := ownchain.Item{Kind: ownchain.ItemEmpty, Header: block.Header{Empty: true, Credential: &pending.credential}}
				s.proposeItems(pending.operation, [][]byte{item.Encode()}, pending.done)
			}
		}
	}
}
