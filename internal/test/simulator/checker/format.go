package checker

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/checker/spec"
)

// This file uses the types of package block, but on purpose none of its parsing, hashing or verification.
// The parser is that of the independent check.

const (
	signatureDomain  = "lace/1/signature\x00"
	credentialDomain = "lace/1/credential\x00"
	partDomain       = "lace/1/part\x00"
	commitmentDomain = "lace/1/commitment\x00"
)

func convertID(id spec.ID) block.ID {
	return block.ID{Creator: block.MemberID(id.Creator), Sequence: id.Sequence, Hash: block.Hash(id.Hash)}
}

func convertBlock(parent block.ID, header *spec.Header, id spec.ID) *Block {
	converted := &Block{ID: convertID(id), Predecessors: []block.ID{parent}, Commitment: block.Hash(header.Commitment)}
	for _, pointer := range header.Pointers {
		converted.Predecessors = append(converted.Predecessors, convertID(pointer.ID))
		if pointer.Kind == spec.PointerReference {
			converted.references = append(converted.references, convertID(pointer.ID))
		}
	}
	for _, tag := range header.Tags {
		converted.Tags = append(converted.Tags, block.Tag(tag))
	}
	if fields := header.Credential; fields != nil {
		converted.credential = &block.Credential{
			Member: block.MemberID(fields), Key: block.PublicKey(fields[8:]),
			FirstSequence: binary.BigEndian.Uint64(fields[40:]),
			RootKey:       block.PublicKey(fields[48:]), Signature: block.Signature(fields[80:]),
		}
	}
	return converted
}

func encodeID(id block.ID) []byte {
	return slices.Concat(id.Creator[:], binary.BigEndian.AppendUint64(nil, id.Sequence), id.Hash[:])
}

// decodeSignedID returns the block that a signed message names.
func decodeSignedID(message []byte) block.ID {
	fields := message[len(signatureDomain)+len(block.Hash{}):]
	return block.ID{
		Creator: block.MemberID(fields), Sequence: binary.BigEndian.Uint64(fields[8:]), Hash: block.Hash(fields[16:]),
	}
}

func getParentID(signed *block.Range) block.ID {
	return block.ID{Creator: signed.Creator, Sequence: signed.First - 1, Hash: signed.PreviousHash}
}

func parseRange(signed *block.Range) ([]*Block, error) {
	parent := getParentID(signed)
	specParent := spec.ID{Creator: spec.Member(parent.Creator), Sequence: parent.Sequence, Hash: spec.Hash(parent.Hash)}
	headers, ids, err := spec.DecodeBodies(specParent, uint64(signed.Count), signed.Bodies)
	if err != nil || len(ids) == 0 {
		return nil, errors.Join(fmt.Errorf("bodies of %d bytes do not hold %d blocks", len(signed.Bodies), signed.Count), err)
	}
	blocks := make([]*Block, len(ids))
	for index, id := range ids {
		blocks[index] = convertBlock(parent, &headers[index], id)
		parent = blocks[index].ID
	}
	return blocks, nil
}

func (c *Checker) verifyCredential(credential *block.Credential, creator block.MemberID) error {
	message := slices.Concat([]byte(credentialDomain), c.networkID[:], creator[:], credential.Key[:],
		binary.BigEndian.AppendUint64(nil, credential.FirstSequence), credential.RootKey[:])
	if !slices.Contains(c.organizations[creator].rootKeys, credential.RootKey) ||
		!ed25519.Verify(credential.RootKey[:], message, credential.Signature[:]) {
		return errors.New("the creator's root key did not sign the credential")
	}
	return nil
}

func (c *Checker) verifySignature(check block.SignatureCheck) error {
	if c.validSignatures[check] {
		return nil
	}
	message := slices.Concat([]byte(signatureDomain), c.networkID[:], encodeID(check.ID))
	if !ed25519.Verify(check.Key[:], message, check.Signature[:]) {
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
