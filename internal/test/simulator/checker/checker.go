// Package checker verifies what simulated nodes sign, expose and accuse. It
// recomputes hashes, signatures and causal closure without the product's code.
// Every error that it returns is a broken promise.
package checker

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
)

// Block is a block that some node has exposed.
type Block struct {
	ID block.ID
	// Commitment is zero for a block without a record.
	Commitment block.Hash
	// Predecessors holds the creator's previous block and then the pointers.
	Predecessors []block.ID
	Tags         []block.Tag

	index      int
	references []block.ID
	credential *block.Credential
	key        block.PublicKey // in effect at this block
}

// Checker holds the history of one network. It is not safe for concurrent use.
type Checker struct {
	networkID       block.Hash
	organizations   map[block.MemberID]*organization
	blocks          []*Block
	blocksByID      map[block.ID]*Block
	verifiedRanges  map[rangeKey]verifiedRange
	validSignatures map[block.SignatureCheck]bool
}

type organization struct {
	rootKeys []block.PublicKey
	isHonest bool
	nodes    []*Node
	// peerSets has each set of peers that one of the nodes has had.
	peerSets [][]block.MemberID
	// chain has the hashes that an honest organization has signed or exposed.
	chain map[uint64]block.Hash
}

type rangeKey struct {
	parent    block.ID
	count     int
	signature block.Signature
}

type verifiedRange struct {
	bodies []byte
	blocks []*Block
}

// New returns a Checker for a network without members.
func New(networkID block.Hash) *Checker {
	return &Checker{
		networkID: networkID, organizations: map[block.MemberID]*organization{}, blocksByID: map[block.ID]*Block{},
		verifiedRanges: map[rangeKey]verifiedRange{}, validSignatures: map[block.SignatureCheck]bool{},
	}
}

// AddMember registers a member and its root key.
func (c *Checker) AddMember(member block.MemberID, rootKey block.PublicKey, isHonest bool) {
	c.organizations[member] = &organization{isHonest: isHonest, chain: map[uint64]block.Hash{}}
	c.AddRootKey(member, rootKey)
}

// AddRootKey registers a further root key of a member.
func (c *Checker) AddRootKey(member block.MemberID, rootKey block.PublicKey) {
	c.organizations[member].rootKeys = append(c.organizations[member].rootKeys, rootKey)
}

// FindBlock returns a block that some node has exposed, or nil.
func (c *Checker) FindBlock(id block.ID) *Block { return c.blocksByID[id] }

// HasTag reports whether some node has exposed a block with tag, up to lastSequence.
func (c *Checker) HasTag(tag block.Tag, lastSequence uint64) bool {
	return slices.ContainsFunc(c.blocks, func(exposed *Block) bool {
		return exposed.ID.Sequence <= lastSequence && slices.Contains(exposed.Tags, tag)
	})
}

// IsOneChain reports whether exposed blocks of one creator and their ancestors
// form one chain up to lastSequence.
func (c *Checker) IsOneChain(ids []block.ID, lastSequence uint64) bool {
	findAncestor := func(id block.ID, sequence uint64) block.ID {
		for id.Sequence > sequence {
			id = c.blocksByID[id].Predecessors[0]
		}
		return id
	}
	ids = slices.SortedFunc(slices.Values(ids), block.ID.Compare)
	for index := 1; index < len(ids); index++ {
		sequence := min(ids[index-1].Sequence, lastSequence)
		if findAncestor(ids[index-1], sequence) != findAncestor(ids[index], sequence) {
			return false
		}
	}
	return true
}

// CheckSigning records a message that a member's key is about to sign, and
// fails if an honest member thereby equivocates.
func (c *Checker) CheckSigning(message []byte) error {
	return c.extendChain(decodeSignedID(message))
}

// CheckReceipt verifies that one of keys signed an acknowledged block.
func (c *Checker) CheckReceipt(id block.ID, signature block.Signature, keys []block.PublicKey) (err error) {
	for _, key := range slices.Backward(keys) {
		if err = c.verifySignature(block.SignatureCheck{Key: key, ID: id, Signature: signature}); err == nil {
			return c.extendChain(id)
		}
	}
	return fmt.Errorf("P1: invalid receipt: %w", err)
}

// ForgetChainAfter lets a member reuse the sequences after last. That is safe
// once every copy of those blocks is destroyed.
func (c *Checker) ForgetChainAfter(member block.MemberID, last uint64) {
	maps.DeleteFunc(c.organizations[member].chain, func(sequence uint64, _ block.Hash) bool { return sequence > last })
}

// IsContradicting reports whether id's creator has signed another hash at its sequence.
func (c *Checker) IsContradicting(id block.ID) bool {
	known, isKnown := c.organizations[id.Creator].chain[id.Sequence]
	return isKnown && known != id.Hash
}

func (c *Checker) extendChain(id block.ID) error {
	creator := c.organizations[id.Creator]
	if creator.isHonest && c.IsContradicting(id) {
		return fmt.Errorf("P1: an honest chain has forked: %v conflicts with hash %v", id, creator.chain[id.Sequence])
	}
	creator.chain[id.Sequence] = id.Hash
	return nil
}

// verifyRange returns the blocks of a range whose parent is known.
func (c *Checker) verifyRange(signed *block.Range) ([]*Block, error) {
	key := rangeKey{getParentID(signed), signed.Count, signed.Signature}
	if known, isKnown := c.verifiedRanges[key]; isKnown && bytes.Equal(known.bodies, signed.Bodies) {
		return known.blocks, nil
	}
	blocks, err := parseRange(signed)
	if err != nil {
		return nil, err
	}
	check := block.SignatureCheck{ID: blocks[len(blocks)-1].ID, Signature: signed.Signature}
	if parent := c.blocksByID[key.parent]; parent != nil {
		check.Key = parent.key
	} else if key.parent.Sequence != 0 || key.parent.Hash != c.networkID {
		return nil, fmt.Errorf("previous block %v is unknown", key.parent)
	}
	for _, parsed := range blocks {
		if parsed.credential != nil {
			if err := c.verifyCredential(parsed.credential, signed.Creator); err != nil {
				return nil, err
			}
			check.Key = parsed.credential.Key
		}
		parsed.key = check.Key
	}
	if err := c.verifySignature(check); err != nil {
		return nil, err
	}
	for index, parsed := range blocks {
		if c.blocksByID[parsed.ID] == nil {
			parsed.index, c.blocks, c.blocksByID[parsed.ID] = len(c.blocks), append(c.blocks, parsed), parsed
		}
		blocks[index] = c.blocksByID[parsed.ID]
	}
	c.verifiedRanges[key] = verifiedRange{bytes.Clone(signed.Bodies), blocks}
	return blocks, nil
}

// CheckProof verifies that a proof convicts a dishonest member.
func (c *Checker) CheckProof(proof *block.EquivocationProof) error {
	offender := proof.First.Range.Creator
	if c.organizations[offender].isHonest {
		return fmt.Errorf("P4: honest member %v is accused", offender)
	}
	first, firstErr := c.listAttested(&proof.First, offender)
	second, secondErr := c.listAttested(&proof.Second, offender)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return fmt.Errorf("P4: proof against %v: %w", offender, err)
	}
	for sequence, hash := range first {
		if other, isAttested := second[sequence]; isAttested && other != hash && sequence > 0 {
			return nil
		}
	}
	return fmt.Errorf("P4: the ranges of the proof against %v do not conflict", offender)
}

// listAttested returns the hashes that creator has signed in an attestation, by sequence.
func (c *Checker) listAttested(attestation *block.Attestation, creator block.MemberID) (map[uint64]block.Hash, error) {
	signed := attestation.Range
	signed.Creator = creator
	blocks, err := parseRange(&signed)
	if err != nil {
		return nil, err
	}
	hashes := map[uint64]block.Hash{signed.First - 1: signed.PreviousHash}
	for _, parsed := range blocks {
		hashes[parsed.ID.Sequence] = parsed.ID.Hash
	}
	check := block.SignatureCheck{
		Key:       attestation.Credential.Key,
		ID:        blocks[len(blocks)-1].ID,
		Signature: signed.Signature,
	}
	return hashes, errors.Join(c.verifyCredential(&attestation.Credential, creator), c.verifySignature(check))
}
