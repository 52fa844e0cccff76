package wire

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// Append appends the encoding of message to frame.
func Append(frame []byte, message Message) []byte {
	c := codec{output: append(frame, message.messageType())}
	message.code(&c)
	return c.output
}

// Decode returns the first message of frame and the bytes after it. The message
// may alias frame. Decode allocates in proportion to the bytes that it consumes.
func Decode(frame []byte) (message Message, rest []byte, err error) {
	c := codec{input: binenc.NewReader(frame), isDecoding: true}
	messageType := int(c.input.ReadUint8("message type"))
	if messageType >= len(constructors) || constructors[messageType] == nil {
		return nil, nil, fmt.Errorf("%w: unknown message type %d", binenc.ErrMalformed, messageType)
	}
	message = constructors[messageType]()
	if message.code(&c); c.input.Err() != nil {
		return nil, nil, fmt.Errorf("decode %T: %w", message, c.input.Err())
	}
	return message, c.input.Rest(), nil
}

// codec appends fields to output or, when decoding, reads them from input.
// Encoding never writes to a field.
type codec struct {
	output     []byte
	input      binenc.Reader
	isDecoding bool
}

func (c *codec) codeInteger(value *uint64) { c.codeBounded(value, math.MaxUint64, "integer") }

func (c *codec) codeBounded(value *uint64, limit uint64, name string) {
	if c.isDecoding {
		*value = c.input.ReadUvarint(name, 0, limit)
	} else {
		c.output = binary.AppendUvarint(c.output, *value)
	}
}

func (c *codec) codeIndex(index *int) {
	value := uint64(*index)
	if c.codeBounded(&value, MaxMemberCount-1, "member index"); c.isDecoding {
		*index = int(value)
	}
}

func (c *codec) codeBool(flag *bool) {
	var value uint64
	if *flag {
		value = 1
	}
	if c.codeBounded(&value, 1, "flag"); c.isDecoding {
		*flag = value == 1
	}
}

// codeSlice codes bytes without a length prefix; length applies to decoding only.
func (c *codec) codeSlice(slice *[]byte, length int) {
	if c.isDecoding {
		*slice = c.input.ReadBytes("bytes", length)
	} else {
		c.output = append(c.output, *slice...)
	}
}

func (c *codec) codeArray(array []byte) {
	if c.isDecoding {
		c.input.ReadInto("array", array)
	} else {
		c.output = append(c.output, array...)
	}
}

func (c *codec) codeMemberID(id *block.MemberID) { c.codeArray(id[:]) }

func (c *codec) codeID(id *block.ID) {
	c.codeMemberID(&id.Creator)
	c.codeInteger(&id.Sequence)
	c.codeArray(id.Hash[:])
}

func (c *codec) codeDocumentKind(kind *DocumentKind) {
	c.codeBounded((*uint64)(kind), uint64(EquivocationProof), "document kind")
}

func (c *codec) codeDocumentKey(key *DocumentKey) {
	c.codeDocumentKind(&key.Kind)
	c.codeArray(key.Name[:])
}

func (c *codec) codeRange(signed *block.Range) {
	codeNested(c, signed, (*block.Range).AppendEncoding, block.DecodeRange)
}

func (c *codec) codeAttestation(attestation *block.Attestation) {
	codeNested(c, attestation, (*block.Attestation).AppendEncoding, block.DecodeAttestation)
}

// codeNested codes a value whose encoding package block defines.
func codeNested[T any](c *codec, value *T, encode func(*T, []byte) []byte, decode func([]byte) (T, []byte, error)) {
	if !c.isDecoding {
		c.output = encode(value, c.output)
		return
	}
	decoded, rest, err := decode(c.input.Rest())
	if err != nil {
		c.input.Failf("%v", err)
		return
	}
	*value = decoded
	c.input.ReadBytes("nested value", len(c.input.Rest())-len(rest))
}

// codeList codes a count and that many elements. A decoded list grows as its
// elements are read, so a false count allocates nothing.
func codeList[T any](c *codec, list *[]T, limit uint64, codeElement func(*T)) {
	count := uint64(len(*list))
	c.codeBounded(&count, limit, "element count")
	for index := uint64(0); index < count && c.input.Err() == nil; index++ {
		if c.isDecoding {
			*list = append(*list, *new(T))
		}
		codeElement(&(*list)[index])
	}
}
