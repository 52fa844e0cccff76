package checker

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
)

// This file implements docs/format.md a second time on purpose: it uses the
// types of package block, but none of its parsing, hashing or verification.

const (
	headerDomain     = "lace/1/header\x00"
	signatureDomain  = "lace/1/signature\x00"
	credentialDomain = "lace/1/credential\x00"
	partDomain       = "lace/1/part\x00"
	commitmentDomain = "lace/1/commitment\x00"

	flagEmpty      = 1 << 0
	flagPointers   = 1 << 1
	flagTags       = 1 << 2
	flagCredential = 1 << 3
)

// bodyReader consumes the bodies of a range. Past their end it yields zeros.
type bodyReader struct {
	data        []byte
	isTruncated bool
}

func (r *bodyReader) readBytes(count int) []byte {
	if count > len(r.data) {
		r.isTruncated = true
		return make([]byte, count)
	}
	field := r.data[:count]
	r.data = r.data[count:]
	return field
}

func (r *bodyReader) readVarint() uint64 {
	value, length := binary.Uvarint(r.data)
	r.readBytes(max(length, 1))
	return value
}

func (r *bodyReader) readBlock(parent block.ID) *Block {
	start := r.data
	parsed := &Block{Predecessors: []block.ID{parent}}
	flags := r.readBytes(1)[0]
	if flags&flagEmpty == 0 {
		parsed.Commitment = block.Hash(r.readBytes(32))
	}
	if flags&flagPointers != 0 {
		for range r.readBytes(1)[0] {
			pointer := block.ID{
				Creator:  block.MemberID(r.readBytes(8)),
				Sequence: r.readVarint() >> 1,
				Hash:     block.Hash(r.readBytes(32)),
			}
			parsed.Predecessors = append(parsed.Predecessors, pointer)
		}
	}
	if flags&flagTags != 0 {
		for range r.readBytes(1)[0] {
			parsed.Tags = append(parsed.Tags, block.Tag(r.readBytes(32)))
		}
	}
	if flags&flagCredential != 0 {
		parsed.credential = &block.Credential{
			Member: block.MemberID(r.readBytes(8)), Key: block.PublicKey(r.readBytes(32)),
			FirstSequence: binary.BigEndian.Uint64(r.readBytes(8)),
			RootKey:       block.PublicKey(r.readBytes(32)), Signature: block.Signature(r.readBytes(64)),
		}
	}
	parsed.ID = block.ID{Creator: parent.Creator, Sequence: parent.Sequence + 1, Hash: parent.Hash}
	parsed.ID.Hash = sha256.Sum256(
		slices.Concat([]byte(headerDomain), encodeID(parsed.ID), start[:len(start)-len(r.data)]),
	)
	return parsed
}

func encodeID(id block.ID) []byte {
	return slices.Concat(id.Creator[:], binary.BigEndian.AppendUint64(nil, id.Sequence), id.Hash[:])
}

// decodeSignedID returns the block that a signed message names.
func decodeSignedID(message []byte) block.ID {
	fields := bodyReader{data: message[len(signatureDomain)+len(block.Hash{}):]}
	return block.ID{
		Creator:  block.MemberID(fields.readBytes(8)),
		Sequence: binary.BigEndian.Uint64(fields.readBytes(8)),
		Hash:     block.Hash(fields.readBytes(32)),
	}
}

func getParentID(signed *block.Range) block.ID {
	return block.ID{Creator: signed.Creator, Sequence: signed.First - 1, Hash: signed.PreviousHash}
}

func parseRange(signed *block.Range) ([]*Block, error) {
	reader, parent := bodyReader{data: signed.Bodies}, getParentID(signed)
	blocks := make([]*Block, signed.Count)
	for index := range blocks {
		blocks[index] = reader.readBlock(parent)
		parent = blocks[index].ID
	}
	if reader.isTruncated || len(reader.data) > 0 || len(blocks) == 0 {
		return nil, fmt.Errorf("bodies of %d bytes do not hold %d blocks", len(signed.Bodies), signed.Count)
	}
	return blocks, nil
}

func (c *Checker) verifyCredential(credential *block.Credential, creator block.MemberID) error {
	message := slices.Concat([]byte(credentialDomain), c.networkID[:], creator[:], credential.Key[:],
		binary.BigEndian.AppendUint64(nil, credential.FirstSequence), credential.RootKey[:])
	if rootKey := c.organizations[creator].rootKey; !ed25519.Verify(rootKey[:], message, credential.Signature[:]) {
		return errors.New("the creator's root key did not sign the credential")
	}
	return nil
}

func (c *Checker) verifySignature(check block.SignatureCheck) error {
	if c.validSignatures[check] {
		return nil
	}
	if !ed25519.Verify(
		check.Key[:],
		slices.Concat([]byte(signatureDomain), c.networkID[:], encodeID(check.ID)),
		check.Signature[:],
	) {
		return fmt.Errorf("key %v did not sign %v", check.Key, check.ID)
	}
	c.validSignatures[check] = true
	return nil
}

// ComputeCommitment returns the commitment of a creator's record.
func ComputeCommitment(creator block.MemberID, record *block.Record) block.Hash {
	input := slices.Concat([]byte(commitmentDomain), creator[:])
	for part, opening := range []block.Opening{record.Metadata, record.Terms, record.Payload} {
		digest := sha256.Sum256(
			slices.Concat([]byte(partDomain), creator[:], []byte{byte(part)}, opening.Salt[:], opening.Content),
		)
		input = append(input, digest[:]...)
	}
	return sha256.Sum256(input)
}
