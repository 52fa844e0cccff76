package apiserver

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
)

// setField gives one field of message, and every field below it, a value other than its default.
func setField(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	newValue := func(empty protoreflect.Value) protoreflect.Value {
		if field.Message() != nil {
			for index := range field.Message().Fields().Len() {
				setField(empty.Message(), field.Message().Fields().Get(index))
			}
			return empty
		}
		return protoreflect.ValueOf(map[protoreflect.Kind]any{
			protoreflect.StringKind: string(field.Name()) + ` "é<\` + "\n", protoreflect.BytesKind: []byte{0xff, 0xfe},
			protoreflect.BoolKind:   true,
			protoreflect.Uint64Kind: uint64(1 << 60), protoreflect.Int64Kind: int64(1e9), protoreflect.Int32Kind: int32(1e6),
			protoreflect.EnumKind: protoreflect.EnumNumber(1),
		}[field.Kind()])
	}
	if !field.IsList() {
		message.Set(field, newValue(message.NewField(field)))
		return
	}
	for list := message.Mutable(field).List(); list.Len() < 2; {
		list.Append(newValue(list.NewElement()))
	}
}

// The blocks come from the descriptor, so a field that jsonBlock lacks fails the test.
func TestPageJSONEqualsProtoJSON(t *testing.T) {
	blocks := []*lacev1.Block{{}}
	fields := blocks[0].ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		single := &lacev1.Block{}
		setField(single.ProtoReflect(), fields.Get(index))
		blocks = append(blocks, single, single)
	}
	codec := newJSONCodec()
	for _, page := range []blockPage{
		&lacev1.ListBlocksResponse{},
		&lacev1.ListBlocksResponse{Blocks: blocks, Cursor: "a", HasMore: true, Attestations: []*lacev1.Attestation{{}}},
		&lacev1.WatchBlocksResponse{Blocks: blocks, Evidence: []*lacev1.Evidence{{}}},
	} {
		var actual, general, expected bytes.Buffer
		err := errors.Join(
			codec.MarshalWrite(t.Context(), &actual, page),
			codec.JSONCodec.MarshalWrite(t.Context(), &general, page),
			json.Compact(&expected, general.Bytes()),
		)
		var compact bytes.Buffer
		err = errors.Join(err, json.Compact(&compact, actual.Bytes()))
		if err != nil || compact.String() != expected.String() {
			t.Errorf("error is %v and JSON is\n%s\nexpected\n%s", err, &compact, &expected)
		}
	}
}

func BenchmarkPageJSON(b *testing.B) {
	hash, exposedAt, page := strings.Repeat("a", 64), timestamppb.Now(), &lacev1.ListBlocksResponse{}
	for sequence := range uint64(1000) {
		if sequence%10 == 0 {
			exposedAt = timestamppb.Now()
		}
		page.Blocks = append(page.Blocks, &lacev1.Block{
			Id:           hash[:24] + hash,
			Creator:      hash[:16],
			CreatorName:  "member",
			Sequence:     sequence,
			PreviousHash: hash,
			Commitment:   hash,
			ExposedAt:    exposedAt,
		})
	}
	codec := newJSONCodec()
	var buffer bytes.Buffer
	for name, marshal := range map[string]func() error{
		"page":      func() error { return codec.MarshalWrite(b.Context(), &buffer, page) },
		"protojson": func() error { return codec.JSONCodec.MarshalWrite(b.Context(), &buffer, page) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				buffer.Reset()
				if marshal() != nil {
					b.Fatal("encoding failed")
				}
			}
		})
	}
}
