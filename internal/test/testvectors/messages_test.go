package testvectors

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

func TestVersion4IsFrozen(t *testing.T) {
	t.Run("mesh", func(t *testing.T) { checkVersion4(t, "version-4-mesh.jsonl", wire.Append, wire.Decode) })
	t.Run("cluster", func(t *testing.T) {
		checkVersion4(t, "version-4-cluster.jsonl", clusterwire.Append, clusterwire.Decode)
	})
}

// checkVersion4 compares a codec with a message of each type that the release of protocol.V4 has encoded.
func checkVersion4[Message any](
	t *testing.T,
	fileName string,
	encode func([]byte, protocol.Version, Message) []byte,
	decode func([]byte, protocol.Version) (Message, []byte, error),
) {
	data, err := os.ReadFile("../../../testdata/compatibility/" + fileName)
	if err != nil {
		t.Fatal(err)
	}
	var isReleased [256]bool
	for line := range bytes.Lines(data) {
		var vector struct {
			Encoding, Type string
			Fields         json.RawMessage
		}
		if err := json.Unmarshal(line, &vector); err != nil {
			t.Fatal(err)
		}
		expected, _ := hex.DecodeString(vector.Encoding)
		isReleased[expected[0]] = true
		decoded, rest, err := decode(expected, protocol.V4)
		if err != nil || len(rest) > 0 || reflect.TypeOf(decoded).String() != vector.Type {
			t.Errorf("%s decodes as %T with %d remaining bytes and error %v", vector.Type, decoded, len(rest), err)
			continue
		}
		built := reflect.New(reflect.TypeOf(decoded).Elem()).Interface().(Message)
		if err := json.Unmarshal(vector.Fields, built); err != nil {
			t.Fatalf("fields of %s: %v", vector.Type, err)
		}
		for _, message := range []Message{decoded, built} {
			if actual := encode(nil, protocol.V4, message); !bytes.Equal(actual, expected) {
				t.Errorf("%s %+v encodes as %x, expected %x", vector.Type, message, actual, expected)
			}
		}
	}
	for typeByte := range isReleased {
		if isReleased[typeByte] {
			continue
		}
		frame := append([]byte{byte(typeByte)}, make([]byte, 1024)...)
		if message, _, err := decode(frame, protocol.V4); err == nil {
			t.Errorf("version 4 accepts the later message %T", message)
		}
		if message, _, err := decode(frame, protocol.Current); err == nil && len(encode(nil, protocol.V4, message)) > 0 {
			t.Errorf("version 4 sends the later message %T", message)
		}
	}
}
