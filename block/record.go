package block

import (
	"crypto/sha256"
	"fmt"
	"io"
)

// Part indexes the three separately salted parts of a record.
type Part uint8

// Record parts.
const (
	// PartMetadata holds an encoded Metadata.
	PartMetadata Part = iota
	// PartTerms holds what counterparties agree on. It may be empty.
	PartTerms
	// PartPayload holds the organization's internal deliberation.
	PartPayload

	// PartCount is the number of parts.
	PartCount = 3
)

func (p Part) String() string {
	if p < PartCount {
		return [PartCount]string{"metadata", "terms", "payload"}[p]
	}
	return fmt.Sprintf("Part(%d)", uint8(p))
}

// Opening is the content of one part with the salt that hides it.
type Opening struct {
	Salt    Salt   `json:"salt"`
	Content []byte `json:"content,omitempty"`
}

// Digest returns the digest of the opening as the given part. It binds the
// creator, so that a member who copies the digests from a disclosure cannot open
// them as its own once it learns the content.
func (o *Opening) Digest(creator MemberID, part Part) (digest Hash) {
	var prefix [len(partDomain) + len(MemberID{}) + 1 + len(Salt{})]byte
	hasher := sha256.New()
	input := append(append(prefix[:0], partDomain...), creator[:]...)
	hasher.Write(append(append(input, byte(part)), o.Salt[:]...))
	hasher.Write(o.Content)
	hasher.Sum(digest[:0])
	return digest
}

// Digests holds the digest of each part, indexed by Part. Digests reveal
// nothing about content. They must outlive an erasure, because a disclosure of
// the metadata needs all three.
type Digests [PartCount]Hash

// Commitment returns the value for Header.Commitment.
func (d Digests) Commitment(creator MemberID) Hash {
	var buffer [len(commitmentDomain) + len(MemberID{}) + PartCount*len(Hash{})]byte
	input := append(append(buffer[:0], commitmentDomain...), creator[:]...)
	for i := range d {
		input = append(input, d[i][:]...)
	}
	return sha256.Sum256(input)
}

// Record is the private content of a block.
type Record struct{ Metadata, Terms, Payload Opening }

// NewRecord draws three salts from random, which must be a cryptographic
// source outside tests. The record aliases terms and payload.
func NewRecord(random io.Reader, metadata Metadata, terms, payload []byte) (*Record, error) {
	if err := metadata.Validate(); err != nil {
		return nil, err
	}
	const saltSize = len(Salt{})
	salts := make([]byte, PartCount*saltSize)
	if _, err := io.ReadFull(random, salts); err != nil {
		return nil, fmt.Errorf("read salts: %w", err)
	}
	return &Record{
		Metadata: Opening{Salt(salts), metadata.AppendEncoding(nil)},
		Terms:    Opening{Salt(salts[saltSize:]), terms},
		Payload:  Opening{Salt(salts[2*saltSize:]), payload},
	}, nil
}

// Digests hashes the three parts.
func (r *Record) Digests(creator MemberID) Digests {
	return Digests{
		r.Metadata.Digest(creator, PartMetadata),
		r.Terms.Digest(creator, PartTerms),
		r.Payload.Digest(creator, PartPayload),
	}
}

// Commitment is r.Digests(creator).Commitment(creator).
func (r *Record) Commitment(creator MemberID) Hash { return r.Digests(creator).Commitment(creator) }

// Disclose opens the given parts of the record of block id. The disclosure aliases r.
func (r *Record) Disclose(id ID, parts ...Part) *Disclosure {
	disclosure := &Disclosure{Block: id, Digests: r.Digests(id.Creator)}
	for _, part := range parts {
		switch part {
		case PartMetadata:
			disclosure.Metadata = &r.Metadata
		case PartTerms:
			disclosure.Terms = &r.Terms
		case PartPayload:
			disclosure.Payload = &r.Payload
		}
	}
	return disclosure
}
