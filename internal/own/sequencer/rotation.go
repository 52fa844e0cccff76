package sequencer

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// RotateKey appends an empty block with credential, whose key signs from that
// block on. All three nodes must be reachable and hold the key.
func (s *Sequencer) RotateKey(credential block.Credential, done func(error)) {
	s.startOperation(0, done, func(request *operation) error {
		if err := s.checkReady(); err != nil {
			request.fail(err)
			return nil
		}
		s.node.AwaitBarrier(request, func() error {
			s.rotator.start(&rotation{operation: request, credential: credential, done: done})
			return nil
		})
		return nil
	})
}

// keyRotator proposes a new signing key once both siblings have said that they hold it.
type keyRotator struct {
	member       block.MemberID
	selfIndex    int
	node         clusterNode
	chain        *ownchain.Chain
	graph        Graph
	keyring      Keyring
	proposer     *proposer
	reservations *quotaReservations
	// checkUnsignedBlocks returns an error if a rotation could not be published.
	checkUnsignedBlocks func() error
	pending             []*rotation
}

// rotation is a call of RotateKey.
type rotation struct {
	operation  *operation
	credential block.Credential
	// awaitedNodes are the siblings that have not answered.
	awaitedNodes []int
	done         func(error)
}

func (k *keyRotator) start(request *rotation) {
	key := request.credential.Key
	if err := k.checkCredential(&request.credential); err != nil {
		request.operation.fail(err)
		return
	}
	if k.chain.GetSigningKey(k.chain.Head().Sequence).Key == key {
		request.operation.succeed(request.done)
		return
	}
	if err := k.checkUnsignedBlocks(); err != nil {
		request.operation.fail(err)
		return
	}
	for _, nodeIndex := range k.node.SiblingIndexes() {
		if !k.node.IsLinked(nodeIndex) {
			request.operation.fail(fmt.Errorf("%w: node %d is unreachable and may lack key %s", ErrUnavailable, nodeIndex, key))
			return
		}
		request.awaitedNodes = append(request.awaitedNodes, nodeIndex)
	}
	k.pending = append(k.pending, request)
	k.node.Broadcast(&clusterwire.KeyQuery{Key: key})
}

// propose reserves the quota only now, since a reservation lasts while any earlier block is unsigned.
func (k *keyRotator) propose(request *rotation) {
	// A key shares the erasures' reserve, so that an organization whose appends are refused can still replace a leaked one.
	if room := k.graph.GetQuotaRoom(); room.KeyBytes > room.ErasureBytes {
		request.operation.fail(fmt.Errorf("%w: a signing key takes %d bytes of it, and one request may now take %d; "+
			"wait for its refill", ErrQuotaExhausted, room.KeyBytes, room.ErasureBytes))
	} else if room.KeyDelay > 0 {
		request.operation.fail(fmt.Errorf("%w: further signing keys could end the appends; repeat the rotation in %.1f s",
			ErrQuotaExhausted, room.KeyDelay.Seconds()))
	} else if k.reservations.reserve(request.operation, room.KeyBytes, room.ErasureBytes) {
		item := ownchain.Item{Kind: ownchain.ItemEmpty, Header: block.Header{Empty: true, Credential: &request.credential}}
		k.proposer.proposeItems(request.operation, [][]byte{item.Encode()}, request.done)
	}
}

func (k *keyRotator) checkCredential(credential *block.Credential) error {
	if err := k.graph.Roster().VerifyCredential(credential); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if next := k.chain.Head().Sequence + 1; credential.Member != k.member || credential.FirstSequence > next {
		return fmt.Errorf("%w: the credential is for member %s from sequence %d, and the next block is %s:%d",
			ErrInvalid, credential.Member, credential.FirstSequence, k.member, next)
	}
	if _, isHeld := k.keyring.Signer(credential.Key); !isHeld {
		return newMissingKeyError(k.selfIndex, credential.Key)
	}
	return nil
}

func newMissingKeyError(nodeIndex int, key block.PublicKey) error {
	return fmt.Errorf("%w: node %d lacks signing key %s; install it on all three nodes first", ErrInvalid, nodeIndex, key)
}

func (k *keyRotator) handleQuery(nodeIndex int, query *clusterwire.KeyQuery) {
	_, isHeld := k.keyring.Signer(query.Key)
	k.node.Send(nodeIndex, &clusterwire.KeyAnswer{Key: query.Key, IsHeld: isHeld})
}

func (k *keyRotator) handleAnswer(nodeIndex int, answer *clusterwire.KeyAnswer) {
	for _, request := range k.pending {
		position := slices.Index(request.awaitedNodes, nodeIndex)
		if request.credential.Key != answer.Key || position < 0 {
			continue
		}
		if !answer.IsHeld {
			request.operation.fail(newMissingKeyError(nodeIndex, answer.Key))
			continue
		}
		request.awaitedNodes = slices.Delete(request.awaitedNodes, position, position+1)
		if len(request.awaitedNodes) == 0 && !request.operation.IsFinished() {
			k.propose(request)
		}
	}
	k.pending = slices.DeleteFunc(k.pending, func(request *rotation) bool {
		return len(request.awaitedNodes) == 0 || request.operation.IsFinished()
	})
}

// findRotation returns the credential of a proposal of RotateKey, or nil.
func findRotation(proposal *ownchain.Proposal) *block.Credential {
	if ownchain.GetItemKind(proposal.Items[0]) != ownchain.ItemEmpty {
		return nil
	}
	item, _ := ownchain.DecodeItem(proposal.Items[0]) // The proposal is valid.
	return item.Header.Credential
}

// isRotationUnpublished reports whether the last applied block is a rotation that the block store lacks.
func (p *publisher) isRotationUnpublished() bool {
	head := p.chain.Head().Sequence
	if p.chain.GetSigningKey(head).FirstSequence != head || p.getStoreHead().Sequence >= head {
		return false
	}
	// Block 1 always has a credential, also if it is an ordinary record.
	_, state, err := p.chain.ReadItem(head)
	return err != nil || state == ContentEmpty
}

// checkUnsignedBlocks returns an error if the unpublished blocks whose key this node cannot use leave no room for a
// rotation in their range. Its key would then sign nothing.
func (p *publisher) checkUnsignedBlocks() error {
	const maxRotationBytes = 256
	if p.keys.hasNextSigner() {
		return nil
	}
	head := p.chain.Head().Sequence
	ranges, err := p.readRanges(p.getStoreHead().Sequence+1, head)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	for _, unsigned := range ranges {
		isFull := unsigned.Last() < head || unsigned.Count == p.graph.Roster().Settings().MaxBlocksPerSignature ||
			len(unsigned.Bodies)+maxRotationBytes > block.MaxRangeBytes
		if _, err := p.keys.getSigner(unsigned.Last()); err != nil && isFull {
			return fmt.Errorf("%w; blocks %d to %d need it, since one signature of a new key cannot cover them all",
				err, unsigned.First, head)
		}
	}
	return nil
}

// isRotationToMissingKey reports whether this node can sign the block before sequence, but not that block.
func (k *keySelector) isRotationToMissingKey(sequence uint64) bool {
	if sequence == 1 || k.chain.GetSigningKey(sequence).FirstSequence != sequence {
		return false
	}
	_, errBefore := k.getSigner(sequence - 1)
	_, err := k.getSigner(sequence)
	return errBefore == nil && err != nil
}
