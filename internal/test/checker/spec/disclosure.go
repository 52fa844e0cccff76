package spec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// Part is an opened part of a record.
type Part struct {
	Salt    Hash   `json:"salt"`
	Content []byte `json:"content,omitempty"`
}

// Disclosure opens some parts of one record.
type Disclosure struct {
	Block    ID      `json:"block"`
	Digests  [3]Hash `json:"digests"`
	Metadata *Part   `json:"metadata,omitempty"`
	Terms    *Part   `json:"terms,omitempty"`
	Payload  *Part   `json:"payload,omitempty"`
}

// ComputeCommitment checks each opened part against its digest and returns the commitment of the digests.
func (d *Disclosure) ComputeCommitment() (Hash, error) {
	creator := d.Block.Creator[:]
	for index, part := range []*Part{d.Metadata, d.Terms, d.Payload} {
		if part != nil && computeHash("part", creator, []byte{byte(index)}, part.Salt[:], part.Content) != d.Digests[index] {
			return Hash{}, fmt.Errorf("part %d of %s does not yield its digest", index, d.Block)
		}
	}
	return computeHash("commitment", creator, d.Digests[0][:], d.Digests[1][:], d.Digests[2][:]), nil
}

// DecodeKind returns the kind in the content of a metadata part.
func DecodeKind(metadata []byte) (string, error) {
	input := decoder{data: metadata}
	input.readBytes(16) // recorded_at and effective_at
	kind := input.readBytes(input.readVarint())
	if input.failed || len(input.data) > 0 {
		return "", errors.New("metadata is truncated or has trailing bytes")
	}
	return string(kind), nil
}

// DecodeRecordedAt returns the time in the content of a metadata part that DecodeKind accepts.
func DecodeRecordedAt(metadata []byte) time.Time {
	return time.UnixMicro(int64(binary.BigEndian.Uint64(metadata))).UTC()
}

// ComputeErasureTag returns the tag that records the erasure of the block at sequence.
func ComputeErasureTag(metadataSalt Hash, sequence uint64) Hash {
	return computeErasureTagFromKey(computeHMAC(metadataSalt, "erasure-key"), sequence)
}

func computeErasureTagFromKey(key Hash, sequence uint64) Hash {
	return computeHMAC(key, "erasure", encodeUint64(sequence))
}

// ComputeVerdictTag returns the tag of member's verdict, from 1 to 5, on proposal.
func ComputeVerdictTag(termsSalt Hash, proposal ID, member Member, verdict byte) Hash {
	return computeHMAC(termsSalt, "verdict", proposal.encodeFixed(), member[:], []byte{verdict})
}
