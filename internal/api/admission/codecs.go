package admission

import (
	"bytes"
	"context"
	"io"
	"net"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/salvora/blocklace/api/lacev1"
)

// Two bytes encode an empty record, so a request's length does not bound its decoded size.
// The codecs count its elements, and reserve their memory before they decode it.
const (
	// MessageElementBytes covers a nested message and, for a record, its result.
	MessageElementBytes = 512
	scalarElementBytes  = 32
	// maxElementBytes is more than the 13 MiB of a full batch whose records have every reference.
	maxElementBytes = 16 << 20
)

// NewCodecs returns codecs that reserve the fields of a request before they decode it.
// json must encode and decode JSON.
func NewCodecs(json connect.Codec) []connect.Codec {
	return []connect.Codec{binaryCodec{connectproto.NewBinaryCodec()}, jsonCodec{json}}
}

type binaryCodec struct{ *connectproto.BinaryCodec }

func (c binaryCodec) UnmarshalRead(ctx context.Context, source io.Reader, message any) error {
	data, err := readMessage(source)
	request, _ := message.(proto.Message)
	if err == nil {
		err = reserveElements(ctx, measureBinaryElements(data, request.ProtoReflect().Descriptor()))
	}
	if err != nil {
		return err
	}
	return c.UnmarshalOptions.Unmarshal(data, request)
}

func (c binaryCodec) MarshalWrite(ctx context.Context, destination io.Writer, message any) error {
	defer shrinkBuffer(destination)
	if call := GetCall(ctx); call != nil && len(call.encodedFields) > 0 {
		fields, byteCount := net.Buffers(call.encodedFields), 0
		call.encodedFields = nil
		for _, field := range fields {
			byteCount += len(field)
		}
		if buffer, isBuffer := destination.(*bytes.Buffer); isBuffer {
			response, _ := message.(proto.Message)
			buffer.Grow(byteCount + proto.Size(response))
		}
		if _, err := fields.WriteTo(destination); err != nil {
			return err
		}
	}
	return c.BinaryCodec.MarshalWrite(ctx, destination, message)
}

// SetEncodedFields adds fields in the binary format to the next response, without a copy before the marshaling. The
// call must have reserved their memory.
func (c *Call) SetEncodedFields(fields [][]byte) { c.encodedFields = fields }

type jsonCodec struct{ connect.Codec }

func (c jsonCodec) UnmarshalRead(ctx context.Context, source io.Reader, message any) error {
	data, err := readMessage(source)
	if err == nil {
		err = reserveElements(ctx, measureJSONElements(data))
	}
	if err != nil {
		return err
	}
	return c.Codec.UnmarshalRead(ctx, bytes.NewReader(data), message)
}

func (c jsonCodec) MarshalWrite(ctx context.Context, destination io.Writer, message any) error {
	defer shrinkBuffer(destination)
	return c.Codec.MarshalWrite(ctx, destination, message)
}

// shrinkBuffer keeps a small response to a slow client from holding a large buffer of Connect's pool.
func shrinkBuffer(destination io.Writer) {
	if buffer, isBuffer := destination.(*bytes.Buffer); isBuffer && buffer.Cap() > 2*buffer.Len()+SmallCallBytes {
		*buffer = *bytes.NewBuffer(bytes.Clone(buffer.Bytes()))
	}
}

// readMessage returns the rest of source, without a copy if Connect has buffered it.
func readMessage(source io.Reader) ([]byte, error) {
	if buffer, isBuffer := source.(*bytes.Buffer); isBuffer {
		return buffer.Next(buffer.Len()), nil
	}
	return io.ReadAll(source)
}

func reserveElements(ctx context.Context, size int) error {
	call := GetCall(ctx)
	err := lacev1.CheckLimit("decoded size of the request's records and fields in bytes", size, maxElementBytes)
	if err == nil {
		call.lastRequest.Elements, err = call.elements.Reserve(ctx, int64(size))
	}
	call.decodingRefusal = err
	return err
}

// measureBinaryElements stops at a malformed field, as decoding does. No request type is recursive.
func measureBinaryElements(data []byte, descriptor protoreflect.MessageDescriptor) (size int) {
	fields := descriptor.Fields()
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			break
		}
		if field := fields.ByNumber(number); wireType == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tagLength := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagLength:])
			size += MessageElementBytes + measureBinaryElements(nested, field.Message())
		} else {
			size += scalarElementBytes
		}
		data = data[length:]
	}
	return size
}

// measureJSONElements counts the objects and the commas outside strings.
func measureJSONElements(data []byte) (size int) {
	for index, isInString := 0, false; index < len(data); index++ {
		switch character := data[index]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			index++
		case isInString:
		case character == '{':
			size += MessageElementBytes
		case character == ',':
			size += scalarElementBytes
		}
	}
	return size
}
