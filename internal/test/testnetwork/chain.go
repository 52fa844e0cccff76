package testnetwork

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
)

// Chain builds one branch of a member's chain. It keeps every block, about 80
// bytes each, unless Discard is called.
type Chain struct {
	member *Member
	// branch makes the commitments of forks differ.
	branch    uint64
	forkCount uint64
	// base stands for sequence 0, the parent of blocks[0].
	base        block.ID
	blocks      []chainBlock
	bodies      []byte
	keys        []chainKey
	signedUntil uint64
}

type chainBlock struct {
	hash    block.Hash
	bodyEnd int
}

type chainKey struct {
	sequence   uint64 // of the block that carries the credential
	key        ed25519.PrivateKey
	credential block.Credential
}

// NewChain returns an empty chain. Two chains of one member yield the same
// blocks for the same calls; use Fork for a conflicting branch.
func (m *Member) NewChain() *Chain {
	return &Chain{
		member: m,
		base:   block.ID{Creator: m.ID, Hash: m.network.ID},
		keys:   []chainKey{{1, m.SigningKey, m.Credential}},
	}
}

// Head returns the last block, or sequence 0 with the network ID.
func (c *Chain) Head() block.ID { return c.IDAt(uint64(len(c.blocks))) }

// IDAt returns the ID of the block at sequence.
func (c *Chain) IDAt(sequence uint64) block.ID {
	if sequence == 0 {
		return c.base
	}
	return block.ID{Creator: c.base.Creator, Sequence: sequence, Hash: c.blocks[sequence-1].hash}
}

// AppendHeader appends a block with the Commitment, Pointers, Tags and Empty
// fields of header, and returns the completed header.
func (c *Chain) AppendHeader(header block.Header) block.Header {
	head := c.Head()
	header.Creator, header.Sequence, header.PreviousHash = head.Creator, head.Sequence+1, head.Hash
	if key := &c.keys[len(c.keys)-1]; key.sequence == header.Sequence {
		header.Credential = &key.credential
	}
	check(header.Validate())
	c.bodies = header.AppendBody(c.bodies)
	c.blocks = append(c.blocks, chainBlock{header.Hash(), len(c.bodies)})
	return header
}

// Append appends a block with a pseudorandom commitment and the given tip pointers.
func (c *Chain) Append(tips ...block.ID) block.ID {
	var header block.Header
	var seed [24]byte
	copy(seed[:], c.member.ID[:])
	binary.BigEndian.PutUint64(seed[8:], c.branch)
	binary.BigEndian.PutUint64(seed[16:], c.Head().Sequence)
	header.Commitment = sha256.Sum256(seed[:])
	for _, tip := range tips {
		header.Pointers = append(header.Pointers, block.Pointer{ID: tip, Kind: block.PointerTip})
	}
	c.AppendHeader(header)
	return c.Head()
}

// Extend appends blockCount blocks, the first with the given tips, and returns Publish().
func (c *Chain) Extend(blockCount int, tips ...block.ID) *block.HashedRange {
	for range blockCount {
		c.Append(tips...)
		tips = nil
	}
	return c.Publish()
}

// AppendMinimal appends blockCount empty blocks without pointers, each of which takes one byte of a range.
func (c *Chain) AppendMinimal(blockCount int) block.ID {
	for range blockCount {
		c.AppendHeader(block.Header{Empty: true})
	}
	return c.Head()
}

// Publish signs the blocks appended since the last Publish or the fork point.
func (c *Chain) Publish() *block.HashedRange {
	first := c.signedUntil + 1
	c.signedUntil = c.Head().Sequence
	return c.SignRange(first, c.signedUntil)
}

// SignRange signs the blocks from first to last, with any boundaries.
func (c *Chain) SignRange(first, last uint64) *block.HashedRange {
	return Must(block.HashRange(block.Range{
		Creator: c.base.Creator, First: first, Count: int(last - first + 1), PreviousHash: c.IDAt(first - 1).Hash,
		Bodies:    slices.Clone(c.bodies[c.getBodyEnd(first-1):c.getBodyEnd(last)]),
		Signature: Must(block.SignBlock(c.findKey(last).key, c.member.network.ID, c.IDAt(last))),
	}))
}

// Attest returns the attestation of the blocks from first to last.
func (c *Chain) Attest(first, last uint64) block.Attestation {
	return block.Attestation{Range: c.SignRange(first, last).Range, Credential: c.CredentialAt(last)}
}

// CredentialAt returns the credential in effect at sequence.
func (c *Chain) CredentialAt(sequence uint64) block.Credential { return c.findKey(sequence).credential }

// RotateKey makes the next block carry the credential of a new signing key.
func (c *Chain) RotateKey() {
	sequence := c.Head().Sequence + 1
	key := c.member.network.DeriveKey(fmt.Sprintf("%s signing %d %d", c.member.ID, c.branch, sequence))
	c.keys = append(c.keys, chainKey{sequence, key, c.member.Certify(key, sequence)})
}

// Fork returns a branch that shares the blocks up to sequence and whose later
// blocks differ from those of every other branch.
func (c *Chain) Fork(sequence uint64) *Chain {
	c.forkCount++
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d", c.branch, c.forkCount))
	return &Chain{
		member: c.member, branch: binary.BigEndian.Uint64(digest[:]), base: c.base, signedUntil: sequence,
		// Clipping makes the fork copy the shared prefix at its first append.
		blocks: slices.Clip(c.blocks[:sequence]),
		bodies: slices.Clip(c.bodies[:c.getBodyEnd(sequence)]),
		keys:   slices.DeleteFunc(slices.Clone(c.keys), func(key chainKey) bool { return key.sequence > max(sequence, 1) }),
	}
}

func (c *Chain) getBodyEnd(sequence uint64) int {
	if sequence == 0 {
		return 0
	}
	return c.blocks[sequence-1].bodyEnd
}

func (c *Chain) findKey(sequence uint64) *chainKey {
	index := len(c.keys) - 1
	for c.keys[index].sequence > sequence {
		index--
	}
	return &c.keys[index]
}
