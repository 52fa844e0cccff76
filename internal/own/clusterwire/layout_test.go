package clusterwire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
)

// fillValue gives every field below value a distinct value that is not zero.
func fillValue(value reflect.Value, counter *uint64) {
	*counter++
	switch value.Kind() {
	case reflect.String:
		value.SetString("certificate")
	case reflect.Bool:
		value.SetBool(true)
	case reflect.Int, reflect.Int64:
		value.SetInt(int64(*counter))
		if value.Type() == reflect.TypeFor[clusterid.State]() {
			value.SetInt(int64(clusterid.Member))
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0), counter)
	case reflect.Array:
		for index := range value.Len() {
			fillValue(value.Index(index), counter)
		}
	case reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index), counter)
		}
	case reflect.Uint32:
		value.SetUint(*counter)
		if value.Type() == reflect.TypeFor[protocol.Version]() {
			value.SetUint(uint64(protocol.Current))
		}
	case reflect.Pointer:
		value.Set(reflect.ValueOf(&raftpb.Message{Term: new(*counter), Entries: []*raftpb.Entry{{Data: []byte("data")}}}))
	default:
		value.SetUint(*counter)
	}
}

// createSamples returns a message of each type, so a new type or field is covered without an edit.
func createSamples() (samples []Message) {
	for _, prototype := range prototypes {
		sample := reflect.New(reflect.TypeOf(prototype).Elem())
		fillValue(sample.Elem(), new(uint64))
		// Only protocol version 4 has these.
		for _, name := range []string{"FirstTerm", "HasNoData", "IsUndisputed", "DrawnHistory"} {
			if field := sample.Elem().FieldByName(name); field.IsValid() {
				field.SetZero()
			}
		}
		samples = append(samples, sample.Interface().(Message))
	}
	return samples
}

func areEqual(first, second Message) bool {
	firstStaged, isFirstStaged := first.(*StagedAppend)
	if secondStaged, isSecondStaged := second.(*StagedAppend); isFirstStaged && isSecondStaged {
		return areEqual(&firstStaged.Raft, &secondStaged.Raft) &&
			slices.Equal(firstStaged.ContentIDs, secondStaged.ContentIDs) &&
			slices.Equal(firstStaged.ReferencedCreators, secondStaged.ReferencedCreators)
	}
	firstRaft, isFirstRaft := first.(*Raft)
	secondRaft, isSecondRaft := second.(*Raft)
	if isFirstRaft && isSecondRaft {
		return proto.Equal(firstRaft.Message, secondRaft.Message)
	}
	return reflect.DeepEqual(first, second)
}

func TestEveryFieldSurvivesEncodingAndEveryTruncationFails(t *testing.T) {
	for _, sample := range createSamples() {
		encoding := Append(nil, protocol.Current, sample)
		decoded, rest, err := Decode(append(encoding, 0xaa), protocol.Current)
		if err != nil || !areEqual(decoded, sample) || !bytes.Equal(rest, []byte{0xaa}) {
			t.Errorf("%T decodes as %+v with rest %x and error %v, expected %+v", sample, decoded, rest, err, sample)
		}
		for length := range encoding {
			if _, _, err := Decode(encoding[:length], protocol.Current); err == nil {
				t.Errorf("%d of the %d bytes of %T decode", length, len(encoding), sample)
			}
		}
	}
}

func TestEveryTruncationFailsInThePreviousVersion(t *testing.T) {
	for _, sample := range createSamples() {
		encoding := Append(nil, protocol.Previous, sample)
		if _, rest, err := Decode(encoding, protocol.Previous); len(encoding) > 0 && (err != nil || len(rest) > 0) {
			t.Errorf("%T decodes with rest %x and error %v", sample, rest, err)
		}
		for length := range encoding {
			if _, _, err := Decode(encoding[:length], protocol.Previous); err == nil {
				t.Errorf("%d of the %d bytes of %T decode", length, len(encoding), sample)
			}
		}
	}
}

func TestMessagesContinueAcrossFrames(t *testing.T) {
	for size := network.MaxFrameBytes - 12; size < network.MaxFrameBytes+4; size++ {
		expected := []Message{&Proposal{Term: 1, Data: bytes.Repeat([]byte{7}, size)}, &BarrierQuery{Round: 2}}
		writer := FrameWriter{Version: protocol.Current}
		reader := FrameReader{Version: protocol.Current}
		var actual []Message
		for _, message := range expected {
			writer.Add(message)
		}
		writer.Flush(func(frame []byte) {
			messages, err := reader.Read(frame)
			if err != nil || len(frame) > network.MaxFrameBytes {
				t.Fatalf("frame of %d bytes has error %v", len(frame), err)
			}
			actual = append(actual, messages...)
		})
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("a proposal of %d bytes and a query arrive as %d other messages", size, len(actual))
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, sample := range createSamples() {
		f.Add(Append(nil, protocol.Current, sample))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, _, err := Decode(data, protocol.Current)
		if err != nil {
			return
		}
		decoded, rest, err := Decode(Append(nil, protocol.Current, message), protocol.Current)
		if err != nil || len(rest) > 0 || !areEqual(decoded, message) {
			t.Errorf("%+v decodes as %+v with rest %x and error %v", message, decoded, rest, err)
		}
	})
}
