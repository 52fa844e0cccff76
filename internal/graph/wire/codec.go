package wire

import (
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// Append appends the encoding of message to frame.
func Append(frame []byte, message Message) []byte {
	c := codec{binenc.Codec{Output: append(frame, message.messageType())}}
	message.code(&c)
	return c.Output
}

// Decode returns the first message of frame and the bytes after it. The message
// may alias frame. Decode allocates in proportion to the bytes that it consumes.
func Decode(frame []byte) (message Message, rest []byte, err error) {
	c := codec{binenc.Codec{Input: binenc.NewReader(frame), IsDecoding: true}}
	messageType := int(c.Input.ReadUint8("message type"))
	if messageType >= len(constructors) || constructors[messageType] == nil {
		return nil, nil, fmt.Errorf("%w: unknown message type %d", binenc.ErrMalformed, messageType)
	}
	message = constructors[messageType]()
	message.code(&c)
	if c.Input.Err() != nil {
		return nil, nil, fmt.Errorf("decode %T: %w", message, c.Input.Err())
	}
	return message, c.Input.Rest(), nil
}

// codec adds the fields of this protocol to binenc.Codec.
type codec struct{ binenc.Codec }

func (c *codec) codeIndex(index *int) {
	binenc.CodeNumber(&c.Codec, index, MaxMemberCount-1, "member index")
}

func (c *codec) codeMemberID(id *block.MemberID) { c.CodeArray(id[:]) }

func (c *codec) codeID(id *block.ID) {
	c.codeMemberID(&id.Creator)
	c.CodeInteger(&id.Sequence)
	c.CodeArray(id.Hash[:])
}

func (c *codec) codeDocumentKind(kind *DocumentKind) {
	c.CodeBounded((*uint64)(kind), uint64(EquivocationProof), "document kind")
}

func (c *codec) codeDocumentKey(key *DocumentKey) {
	c.codeDocumentKind(&key.Kind)
	c.CodeArray(key.Name[:])
}

func (c *codec) codeRange(signed *block.Range) {
	binenc.CodeNested(&c.Codec, signed, (*block.Range).AppendEncoding, block.DecodeRange)
}

func (c *codec) codeAttestation(attestation *block.Attestation) {
	binenc.CodeNested(&c.Codec, attestation, (*block.Attestation).AppendEncoding, block.DecodeAttestation)
}
