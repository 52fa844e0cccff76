package wire

import (
	"fmt"
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
)

// Send sends message in a frame of its own, unless the link's version lacks it.
func Send(link network.Link, messages ...Message) {
	if frame := encodeFrame(link.Version(), messages); len(frame) > 0 {
		link.Send(frame)
	}
}

// SendBulk is Send on the bulk lane.
func SendBulk(link network.Link, messages ...Message) {
	if frame := encodeFrame(link.Version(), messages); len(frame) > 0 {
		link.SendBulk(frame)
	}
}

func encodeFrame(version protocol.Version, messages []Message) (frame []byte) {
	for _, message := range messages {
		frame = Append(frame, version, message)
	}
	return frame
}

// Append appends the encoding of message to frame. It appends nothing if version lacks the message.
func Append(frame []byte, version protocol.Version, message Message) []byte {
	messageType := message.messageType()
	if !hasType(version, messageType) {
		return frame
	}
	c := takeCodec(binenc.Codec{Output: append(frame, messageType), Version: version})
	defer c.release()
	message.code(c)
	return c.Output
}

// Decode returns the first message of frame and the bytes after it. The message
// may alias frame. Decode allocates in proportion to the bytes that it consumes.
func Decode(frame []byte, version protocol.Version) (message Message, rest []byte, err error) {
	c := takeCodec(binenc.Codec{Input: binenc.NewReader(frame), IsDecoding: true, Version: version})
	defer c.release()
	messageType := c.Input.ReadUint8("message type")
	if !hasType(version, messageType) {
		return nil, nil, fmt.Errorf("%w: version %d has no message type %d", binenc.ErrMalformed, version, messageType)
	}
	message = constructors[messageType]()
	message.code(c)
	if c.Input.Err() != nil {
		return nil, nil, fmt.Errorf("decode %T: %w", message, c.Input.Err())
	}
	return message, c.Input.Rest(), nil
}

// CutRange is Decode for a frame that starts with a Range, which it stores in signed. It allocates nothing. It returns
// false for any other frame, and for a malformed Range, whose error Decode reports.
func CutRange(frame []byte, signed *block.Range) (rest []byte, isRange bool) {
	if len(frame) == 0 || frame[0] != typeRange {
		return frame, false
	}
	var err error
	if *signed, rest, err = block.DecodeRange(frame[1:]); err != nil {
		return frame, false
	}
	return rest, true
}

func hasType(version protocol.Version, messageType byte) bool {
	isDefined := int(messageType) < len(constructors) && constructors[messageType] != nil
	return isDefined && (messageType <= lastVersion4Type || version >= protocol.V5)
}

// codec adds the fields of this protocol to binenc.Codec.
type codec struct{ binenc.Codec }

// codecPool saves an allocation per message, since a codec escapes through Message.
var codecPool = sync.Pool{New: func() any { return new(codec) }}

func takeCodec(state binenc.Codec) *codec {
	c, _ := codecPool.Get().(*codec)
	c.Codec = state
	return c
}

func (c *codec) release() {
	c.Codec = binenc.Codec{}
	codecPool.Put(c)
}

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
