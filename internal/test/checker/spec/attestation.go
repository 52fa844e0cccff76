package spec

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
)

const credentialSize = 144

// decoder reads the binary notation. After the first error it returns zeros.
type decoder struct {
	data   []byte
	failed bool
}

func (d *decoder) readBytes(size uint64) []byte {
	if size > uint64(len(d.data)) {
		d.failed, d.data = true, nil
		return make([]byte, min(size, credentialSize))
	}
	value := d.data[:size]
	d.data = d.data[size:]
	return value
}

func (d *decoder) readVarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 || size > 1 && d.data[size-1] == 0 {
		d.failed, d.data = true, nil
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readCount() byte {
	count := d.readBytes(1)[0]
	d.failed = d.failed || count < 1 || count > 64
	return count
}

// readBody fills the fields of header that follow previous_hash.
func (d *decoder) readBody(header *Header) {
	flags := d.readBytes(1)[0]
	d.failed = d.failed || flags&0xf0 != flagsVersion1
	if header.Empty = flags&flagEmpty != 0; !header.Empty {
		header.Commitment = Hash(d.readBytes(32))
	}
	if flags&flagPointers != 0 {
		for range d.readCount() {
			creator, position := Member(d.readBytes(8)), d.readVarint()
			id := ID{creator, position / 2, Hash(d.readBytes(32))}
			d.failed = d.failed || id.Sequence == 0 || creator == header.Creator && id.Sequence >= header.Sequence
			header.Pointers = append(header.Pointers, Pointer{id, []string{PointerTip, PointerReference}[position%2]})
		}
	}
	if flags&flagTags != 0 {
		for range d.readCount() {
			header.Tags = append(header.Tags, Hash(d.readBytes(32)))
		}
	}
	if flags&flagCredential != 0 {
		header.Credential = d.readBytes(credentialSize)
	}
	d.failed = d.failed || header.Sequence == 1 && header.Credential == nil
}

// DecodeBodies returns the headers and the IDs of the count blocks that follow parent, whose bodies are concatenated.
func DecodeBodies(parent ID, count uint64, bodies []byte) (headers []Header, ids []ID, err error) {
	input := decoder{data: bodies}
	for range count {
		header := Header{Creator: parent.Creator, Sequence: parent.Sequence + 1, PreviousHash: parent.Hash}
		input.readBody(&header)
		if input.failed {
			return nil, nil, fmt.Errorf("body of block %s:%d is malformed", header.Creator, header.Sequence)
		}
		parent = header.ComputeID()
		headers = append(headers, header)
		ids = append(ids, parent)
	}
	if len(input.data) > 0 {
		return nil, nil, fmt.Errorf("range that ends at %s has trailing body bytes", parent)
	}
	return headers, ids, nil
}

// Attestation is a verified signed range.
type Attestation struct {
	Blocks     []ID
	Credential []byte
}

// VerifyAttestation decodes an attestation, hashes its blocks and verifies its credentials and signature.
func (n *Network) VerifyAttestation(encoding []byte) (*Attestation, error) {
	return n.verifyAttestation(encoding, func(ID, Header) {})
}

// verifyAttestation also passes each block to visit, before it has verified the signature.
func (n *Network) verifyAttestation(encoding []byte, visit func(ID, Header)) (*Attestation, error) {
	input := decoder{data: encoding}
	creator, first, count := Member(input.readBytes(8)), input.readVarint(), input.readVarint()
	previousHash := Hash(input.readBytes(32))
	bodies := input.readBytes(input.readVarint())
	signature, credential := input.readBytes(ed25519.SignatureSize), input.readBytes(credentialSize)
	switch {
	case input.failed || len(input.data) > 0:
		return nil, errors.New("attestation is truncated or has trailing bytes")
	case first == 0 || count == 0 || count > n.MaxBlocksPerSignature:
		return nil, fmt.Errorf("attestation has first %d and count %d", first, count)
	case first == 1 && previousHash != n.ID:
		return nil, errors.New("previous_hash of block 1 is not the network ID")
	}
	headers, ids, err := DecodeBodies(ID{creator, first - 1, previousHash}, count, bodies)
	if err != nil {
		return nil, err
	}
	attestation := &Attestation{Blocks: ids, Credential: credential}
	lastCredential := credential
	for index, header := range headers {
		id := ids[index]
		visit(id, header)
		if header.Credential != nil {
			if err := n.verifyCredential(header.Credential, id); err != nil {
				return nil, err
			}
			lastCredential = header.Credential
		}
	}
	last := attestation.Blocks[count-1]
	switch {
	case !bytes.Equal(lastCredential, credential):
		return nil, fmt.Errorf("credential of the attestation of %s differs from the last one in its bodies", last)
	case !n.VerifySignature(credential, last, signature):
		return nil, fmt.Errorf("signature of %s is invalid", last)
	}
	return attestation, n.verifyCredential(credential, last)
}

// VerifySignature reports whether the signing key of credential signed id.
// It applies the cofactorless rule, which every honestly made signature meets under both rules.
func (n *Network) VerifySignature(credential []byte, id ID, signature []byte) bool {
	return len(credential) == credentialSize &&
		verifyOnce(credential[8:40], encodeMessage("signature", n.ID[:], id.encodeFixed()), signature)
}

// GetSigningKey returns the key that a valid credential certifies.
func GetSigningKey(credential []byte) PublicKey { return PublicKey(credential[8:40]) }

func (n *Network) verifyCredential(credential []byte, id ID) error {
	firstSequence, rootKey := binary.BigEndian.Uint64(credential[40:]), credential[48:80]
	if Member(credential[:8]) != id.Creator || firstSequence == 0 || firstSequence > id.Sequence ||
		!bytes.Equal(rootKey, n.RootKeys[id.Creator]) ||
		!verifyOnce(rootKey, encodeMessage("credential", n.ID[:], credential[:80]), credential[80:]) {
		return fmt.Errorf("credential %x is invalid for %s", credential[:80], id)
	}
	return nil
}

// validSignatures holds the digest of each key, signature and message that has verified. A trace repeats them often.
var validSignatures sync.Map

func verifyOnce(key, message, signature []byte) bool {
	digest := sha256.Sum256(slices.Concat(key, signature, message))
	if _, ok := validSignatures.Load(digest); ok {
		return len(signature) == ed25519.SignatureSize
	}
	isValid := ed25519.Verify(key, message, signature)
	if isValid {
		validSignatures.Store(digest, true)
	}
	return isValid
}
