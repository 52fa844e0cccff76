package apiserver

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
)

// jsonCodec encodes pages of blocks with writePageJSON.
type jsonCodec struct{ *connectproto.JSONCodec }

func newJSONCodec() jsonCodec {
	codec := connectproto.NewJSONCodec()
	codec.MarshalOptions.UseProtoNames = true
	codec.MarshalOptions.EmitDefaultValues = true
	// A misspelled field, such as the idempotency key, must not be dropped silently.
	codec.UnmarshalOptions.DiscardUnknown = false
	return jsonCodec{codec}
}

func (c jsonCodec) MarshalWrite(ctx context.Context, destination io.Writer, message any) error {
	buffer, isBuffer := destination.(*bytes.Buffer)
	if page, isPage := message.(blockPage); isPage && isBuffer {
		return writePageJSON(buffer, c.MarshalOptions, page)
	}
	return c.JSONCodec.MarshalWrite(ctx, destination, message)
}

// blockPage is a response whose first field is a list of blocks. protojson takes several times as
// long for a block as reading it does, so encoding/json encodes that list, to the same text.
type blockPage interface {
	proto.Message
	GetBlocks() []*lacev1.Block
}

type jsonBlock struct {
	ID               string          `json:"id"`
	Creator          string          `json:"creator"`
	CreatorName      string          `json:"creator_name"`
	Sequence         uint64          `json:"sequence,string"`
	PreviousHash     string          `json:"previous_hash"`
	Commitment       string          `json:"commitment"`
	Pointers         []jsonPointer   `json:"pointers"`
	Tags             []string        `json:"tags"`
	Credential       []byte          `json:"credential"`
	Empty            bool            `json:"empty"`
	ExposedAt        json.RawMessage `json:"exposed_at,omitempty"`
	CreatorConvicted bool            `json:"creator_convicted"`
	Metadata         json.RawMessage `json:"metadata,omitempty"`
	Revoked          bool            `json:"revoked"`
	MayRepeat        bool            `json:"may_repeat"`
}

type jsonPointer struct {
	ID   string `json:"id"`
	Kind string `json:"kind"`
}

// writePageJSON appends to buffer what options.Marshal would return for page, apart from white space.
func writePageJSON(buffer *bytes.Buffer, options protojson.MarshalOptions, page blockPage) error {
	const opening = `{"blocks":[`
	outline := page.ProtoReflect().New()
	page.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Name() != "blocks" {
			outline.Set(field, value)
		}
		return true
	})
	encodedOutline, err := options.Marshal(outline.Interface())
	if err != nil {
		return err
	}
	rest, found := bytes.CutPrefix(encodedOutline, []byte(opening))
	if !found {
		return fmt.Errorf("JSON of %s does not start with %s", outline.Descriptor().Name(), opening)
	}
	buffer.WriteString(opening)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	converter := blockConverter{
		options:   options,
		converted: jsonBlock{Pointers: []jsonPointer{}, Tags: []string{}, Credential: []byte{}},
	}
	for index, source := range page.GetBlocks() {
		if index > 0 {
			buffer.WriteByte(',')
		}
		if err := errors.Join(converter.convertBlock(source), encoder.Encode(&converter.converted)); err != nil {
			return err
		}
		buffer.Truncate(buffer.Len() - len("\n"))
	}
	buffer.Write(rest)
	return nil
}

// blockConverter reuses one jsonBlock. Its slices are never nil, which would be encoded as null.
type blockConverter struct {
	options   protojson.MarshalOptions
	converted jsonBlock
	// exposedAt is the source of converted.ExposedAt. The blocks of a range share it.
	exposedAt *timestamppb.Timestamp
}

func (c *blockConverter) convertBlock(source *lacev1.Block) (err error) {
	previous := c.converted
	c.converted = jsonBlock{
		ID:               source.GetId(),
		Creator:          source.GetCreator(),
		CreatorName:      source.GetCreatorName(),
		Sequence:         source.GetSequence(),
		PreviousHash:     source.GetPreviousHash(),
		Commitment:       source.GetCommitment(),
		Pointers:         previous.Pointers[:0],
		Tags:             append(previous.Tags[:0], source.GetTags()...),
		Credential:       append(previous.Credential[:0], source.GetCredential()...),
		Empty:            source.GetEmpty(),
		ExposedAt:        previous.ExposedAt,
		CreatorConvicted: source.GetCreatorConvicted(),
		Revoked:          source.GetRevoked(),
		MayRepeat:        source.GetMayRepeat(),
	}
	for _, pointer := range source.GetPointers() {
		c.converted.Pointers = append(
			c.converted.Pointers,
			jsonPointer{pointer.GetId(), lacev1.PointerKind_name[int32(pointer.GetKind())]},
		)
	}
	if source.GetExposedAt() != c.exposedAt {
		c.exposedAt = source.GetExposedAt()
		c.converted.ExposedAt, err = c.encodeOptional(c.exposedAt)
	}
	if err == nil {
		c.converted.Metadata, err = c.encodeOptional(source.GetMetadata())
	}
	return err
}

func (c *blockConverter) encodeOptional(message proto.Message) (json.RawMessage, error) {
	if !message.ProtoReflect().IsValid() {
		return nil, nil
	}
	return c.options.Marshal(message)
}
