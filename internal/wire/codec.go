package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/salvora/blocklace/block"
)

// ErrMalformed is wrapped by every error of Decode.
var ErrMalformed = errors.New("malformed frame")

// Append appends the encoding of message to frame.
func Append(frame []byte, message Message) []byte {
	c := codec{data: append(frame, message.messageType())}
	message.code(&c)
	return c.data
}

// Decode returns the first message of frame and the bytes after it. The message
// may alias frame. Decode allocates in proportion to the bytes that it consumes.
func Decode(frame []byte) (message Message, rest []byte, err error) {
	if len(frame) == 0 {
		return nil, nil, fmt.Errorf("%w: no message", ErrMalformed)
	}
	messageType := int(frame[0])
	if messageType >= len(constructors) || constructors[messageType] == nil {
		return nil, nil, fmt.Errorf("%w: unknown message type %d", ErrMalformed, messageType)
	}
	message = constructors[messageType]()
	c := codec{data: frame[1:], isDecoding: true}
	if message.code(&c); c.err != nil {
		return nil, nil, fmt.Errorf("%w: %T: %w", ErrMalformed, message, c.err)
	}
	return message, c.data, nil
}

// codec appends fields to data or, when decoding, consumes them from it.
// Encoding never writes to a field. After an error, decoding yields zeros.
type codec struct {
	data       []byte
	isDecoding bool
	err        error
}

func (c *codec) fail(err error) {
	if c.err == nil {
		c.err = err
	}
	c.data = nil
}

func (c *codec) codeInteger(value *uint64) {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, *value)
		return
	}
	decoded, length := binary.Uvarint(c.data)
	if length <= 0 {
		c.fail(errors.New("truncated or oversized integer"))
		return
	}
	*value, c.data = decoded, c.data[length:]
}

func (c *codec) codeBounded(value *uint64, limit uint64, name string) {
	if c.codeInteger(value); c.isDecoding && *value > limit {
		c.fail(fmt.Errorf("%s %d exceeds %d", name, *value, limit))
		*value = 0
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
func (c *codec) codeSlice(slice *[]byte, length uint64) {
	switch {
	case !c.isDecoding:
		c.data = append(c.data, *slice...)
	case length > uint64(len(c.data)):
		c.fail(io.ErrUnexpectedEOF)
	default:
		*slice, c.data = c.data[:length:length], c.data[length:]
	}
}

func (c *codec) codeArray(array []byte) {
	coded := array
	if c.codeSlice(&coded, uint64(len(array))); c.isDecoding {
		copy(array, coded)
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
		c.data = encode(value, c.data)
		return
	}
	var err error
	if *value, c.data, err = decode(c.data); err != nil {
		c.fail(err)
	}
}

// codeList codes a count and that many elements. A decoded list grows as its
// elements are read, so a false count allocates nothing.
func codeList[T any](c *codec, list *[]T, limit uint64, codeElement func(*T)) {
	count := uint64(len(*list))
	c.codeBounded(&count, limit, "element count")
	for index := uint64(0); index < count && c.err == nil; index++ {
		if c.isDecoding {
			*list = append(*list, *new(T))
		}
		codeElement(&(*list)[index])
	}
}
