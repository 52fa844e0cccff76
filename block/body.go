package block

import (
	"encoding/binary"
	"fmt"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// A body is
//
//	flags        1 byte: version in bits 7-5, bit 4 zero, then the flags below
//	commitment   32 bytes, unless flagEmpty
//	pointers     if flagPointers: count byte; per pointer the creator,
//	             the varint sequence<<1|kind, and the hash
//	tags         if flagTags: count byte; 32 bytes per tag
//	credential   if flagCredential
const (
	flagEmpty = 1 << iota
	flagPointers
	flagTags
	flagCredential
	flagReserved

	versionShift = 5

	// plainFlags is the first byte of a body that holds only a commitment.
	plainFlags    = FormatVersion << versionShift
	plainBodySize = 1 + len(Hash{})
)

// validateBody checks the body at the start of data. The other functions of this file require bodies that passed it.
func validateBody(data []byte, creator MemberID, sequence uint64) (size, referenceAndTagCount int, _ error) {
	reader := binenc.NewReader(data)
	flags := reader.ReadUint8("flags")
	if version := flags >> versionShift; version != FormatVersion && reader.Err() == nil {
		return 0, 0, fmt.Errorf("block %s:%d: %w %d", creator, sequence, ErrUnsupportedVersion, version)
	}
	if flags&flagReserved != 0 {
		reader.Failf("flags %#x set the reserved bit", flags)
	}
	if flags&flagEmpty == 0 {
		reader.ReadBytes("commitment", len(Hash{}))
	}
	if flags&flagPointers != 0 {
		for range reader.ReadUvarint("pointer count", 1, MaxPointers) {
			var target MemberID
			reader.ReadInto("pointer creator", target[:])
			sequenceAndKind := reader.ReadUvarint("pointer sequence and kind", 1<<1, MaxSequence<<1|1)
			reader.ReadBytes("pointer hash", len(Hash{}))
			if PointerKind(sequenceAndKind&1) == PointerReference {
				referenceAndTagCount++
			}
			if targetSequence := sequenceAndKind >> 1; target == creator && targetSequence >= sequence {
				reader.Failf("pointer to the creator's own sequence %d", targetSequence)
			}
		}
	}
	if flags&flagTags != 0 {
		tagCount := int(reader.ReadUvarint("tag count", 1, MaxTags))
		reader.ReadBytes("tags", tagCount*len(Tag{}))
		referenceAndTagCount += tagCount
	}
	if flags&flagCredential != 0 {
		if credential := readCredential(&reader); reader.Err() == nil {
			if err := credential.checkApplies(creator, sequence); err != nil {
				return 0, 0, err
			}
		}
	} else if sequence == 1 {
		reader.Failf("first block has no credential")
	}
	if err := reader.Err(); err != nil {
		return 0, 0, fmt.Errorf("block %s:%d: %w", creator, sequence, err)
	}
	return len(data) - len(reader.Rest()), referenceAndTagCount, nil
}

// parseBody fills the body fields of header and returns the bytes after the body.
func parseBody(data []byte, header *Header) []byte {
	flags := data[0]
	data = data[1:]
	header.Empty = flags&flagEmpty != 0
	if !header.Empty {
		header.Commitment, data = Hash(data), data[len(Hash{}):]
	}
	if flags&flagPointers != 0 {
		header.Pointers, data = make([]Pointer, data[0]), data[1:]
		for i := range header.Pointers {
			header.Pointers[i], data = parsePointer(data)
		}
	}
	if flags&flagTags != 0 {
		header.Tags, data = make([]Tag, data[0]), data[1:]
		for i := range header.Tags {
			header.Tags[i], data = Tag(data), data[len(Tag{}):]
		}
	}
	if flags&flagCredential != 0 {
		credential := parseCredential(data)
		header.Credential, data = &credential, data[CredentialSize:]
	}
	return data
}

func parsePointer(data []byte) (Pointer, []byte) {
	sequenceAndKind, size := binary.Uvarint(data[len(MemberID{}):])
	hash := data[len(MemberID{})+size:]
	return Pointer{
		ID{MemberID(data), sequenceAndKind >> 1, Hash(hash)},
		PointerKind(sequenceAndKind & 1),
	}, hash[len(Hash{}):]
}

func parseCredential(data []byte) Credential {
	reader := binenc.NewReader(data)
	return readCredential(&reader)
}

// skipBody returns the bytes after the body at the start of data. It passes
// the bytes from each pointer on to visit, and returns false as soon as visit does.
func skipBody(data []byte, visit func([]byte) bool) ([]byte, bool) {
	_, rest, isComplete := cutBody(data, visit)
	return rest, isComplete
}

// cutBody is skipBody that also returns the body's tags.
func cutBody(data []byte, visit func([]byte) bool) (tags, rest []byte, isComplete bool) {
	flags := data[0]
	data = data[1:]
	if flags&flagEmpty == 0 {
		data = data[len(Hash{}):]
	}
	if flags&flagPointers != 0 {
		count := data[0]
		data = data[1:]
		for range count {
			if !visit(data) {
				return nil, nil, false
			}
			_, size := binary.Uvarint(data[len(MemberID{}):])
			data = data[len(MemberID{})+size+len(Hash{}):]
		}
	}
	if flags&flagTags != 0 {
		end := 1 + int(data[0])*len(Tag{})
		tags, data = data[1:end], data[end:]
	}
	if flags&flagCredential != 0 {
		data = data[CredentialSize:]
	}
	return tags, data, true
}
