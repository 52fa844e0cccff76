package block

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// DeriveMemberID returns the ID of the member whose first root key is rootKey.
func DeriveMemberID(rootKey PublicKey) MemberID {
	digest := sha256.Sum256(append([]byte(memberDomain), rootKey[:]...))
	return MemberID(digest[:len(MemberID{})])
}

// Compare orders member IDs by their bytes.
func (m MemberID) Compare(other MemberID) int {
	return cmp.Compare(binary.BigEndian.Uint64(m[:]), binary.BigEndian.Uint64(other[:]))
}

// ID identifies and locates a block. Sequence 0 with the network ID as Hash
// denotes the start of a chain.
type ID struct {
	Creator  MemberID
	Sequence uint64
	Hash     Hash
}

// minEncodedIDSize is the size of an encoded ID with a one-byte sequence.
const minEncodedIDSize = len(MemberID{}) + 1 + len(Hash{})

// ParseID parses "creator:sequence:hash".
func ParseID(text string) (ID, error) {
	fields := strings.SplitN(text, ":", 4)
	if len(fields) != 3 {
		return ID{}, fmt.Errorf("%w: block ID %.120q is not creator:sequence:hash", ErrMalformed, text)
	}
	creator, err := ParseMemberID(fields[0])
	if err != nil {
		return ID{}, fmt.Errorf("block ID %.120q: %w", text, err)
	}
	sequence, err := strconv.ParseUint(fields[1], 10, 64)
	if err != nil || sequence > MaxSequence {
		return ID{}, fmt.Errorf("%w: sequence of block ID %.120q is not a decimal number below 2^62", ErrMalformed, text)
	}
	hash, err := ParseHash(fields[2])
	if err != nil {
		return ID{}, fmt.Errorf("block ID %.120q: %w", text, err)
	}
	return ID{creator, sequence, hash}, nil
}

func (id ID) String() string {
	var buffer [128]byte // keeps the intermediate text on the stack
	text := append(hex.AppendEncode(buffer[:0], id.Creator[:]), ':')
	text = append(strconv.AppendUint(text, id.Sequence, 10), ':')
	return string(hex.AppendEncode(text, id.Hash[:]))
}

// MarshalText returns "creator:sequence:hash".
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses "creator:sequence:hash".
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// Compare orders IDs by creator, sequence and hash.
func (id ID) Compare(other ID) int {
	if order := cmp.Or(id.Creator.Compare(other.Creator), cmp.Compare(id.Sequence, other.Sequence)); order != 0 {
		return order
	}
	return bytes.Compare(id.Hash[:], other.Hash[:])
}

// AppendEncoding appends the creator, the sequence as a varint and the hash.
func (id ID) AppendEncoding(dst []byte) []byte {
	return append(binary.AppendUvarint(append(dst, id.Creator[:]...), id.Sequence), id.Hash[:]...)
}

// DecodeID decodes the ID at the start of data.
func DecodeID(data []byte) (id ID, rest []byte, err error) {
	reader := binenc.NewReader(data)
	id = readID(&reader)
	return id, reader.Rest(), reader.Err()
}

func readID(reader *binenc.Reader) (id ID) {
	reader.ReadInto("creator", id.Creator[:])
	id.Sequence = reader.ReadUvarint("sequence", 0, MaxSequence)
	reader.ReadInto("hash", id.Hash[:])
	return id
}

// appendFixed appends the 48-byte form used in signed and authenticated messages.
func (id ID) appendFixed(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(dst, id.Creator[:]...), id.Sequence), id.Hash[:]...)
}
