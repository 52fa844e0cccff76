package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/salvora/blocklace/internal/link/network"
)

func encodeFrame(frameLane lane, frame []byte) (encoding []byte) {
	for len(frame) > 0 {
		encoding, frame = appendChunk(encoding, frameLane, frame)
	}
	return encoding
}

func TestDecoderRefusesInvalidChunks(t *testing.T) {
	testCases := map[string]struct {
		input    []byte
		expected error
	}{
		"unknown lane":          {[]byte{3, 0, 1, 0}, errMalformedChunk},
		"empty chunk":           {[]byte{1, 0, 0}, errMalformedChunk},
		"oversized chunk":       {[]byte{1, 0xff, 0xff}, errMalformedChunk},
		"short continued chunk": {[]byte{1 | flagContinued, 0, 1, 0}, errMalformedChunk},
		"oversized keepalive": {
			encodeFrame(laneKeepalive, make([]byte, keepaliveBytes+MaxReportBytes+1)),
			errMalformedChunk,
		},
		"oversized live frame": {encodeFrame(laneLive, make([]byte, network.MaxFrameBytes+1)), errMalformedChunk},
		"oversized bulk frame": {encodeFrame(laneBulk, make([]byte, network.MaxBulkFrameBytes+1)), errMalformedChunk},
		"truncated payload":    {[]byte{1, 0, 2, 0}, io.ErrUnexpectedEOF},
	}
	for name, testCase := range testCases {
		decoder := frameDecoder{reader: bytes.NewReader(testCase.input)}
		if _, _, err := decoder.readFrame(); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, testCase.expected)
		}
	}
}

// FuzzFrameDecoder checks that the decoder neither loses nor invents bytes.
// continuedLanes prepends full chunks, which are too long for the fuzzer to find.
func FuzzFrameDecoder(f *testing.F) {
	f.Add([]byte{}, encodeFrame(laneLive, []byte("frame")))
	f.Add([]byte{2, 1, 2}, append(encodeFrame(laneLive, []byte("live")), encodeFrame(laneBulk, []byte("bulk"))...))
	f.Add([]byte{0}, encodeFrame(laneKeepalive, make([]byte, keepaliveBytes)))
	f.Fuzz(func(t *testing.T, continuedLanes, suffix []byte) {
		var input []byte
		for _, laneByte := range continuedLanes[:min(len(continuedLanes), 20)] {
			input, _ = appendChunk(input, lane(laneByte)%laneCount, make([]byte, maxChunkBytes+1))
		}
		input = append(input, suffix...)
		reader := bytes.NewReader(input)
		decoder := frameDecoder{reader: reader}
		for decodedBytes := 0; ; {
			frameLane, frame, err := decoder.readFrame()
			if err != nil {
				return
			}
			if len(frame) == 0 || len(frame) > maxFrameBytes[frameLane] {
				t.Fatalf("frame on lane %d has %d bytes", frameLane, len(frame))
			}
			consumed := input[:len(input)-reader.Len()]
			lastChunkBytes := (len(frame)-1)%maxChunkBytes + 1
			if !bytes.HasSuffix(consumed, frame[len(frame)-lastChunkBytes:]) {
				t.Fatal("frame does not end with the last chunk read")
			}
			decodedBytes += len(encodeFrame(frameLane, frame))
			partialBytes := 0
			for _, chunks := range decoder.partial {
				partialBytes += len(chunks) * (chunkHeaderBytes + maxChunkBytes)
			}
			if decodedBytes+partialBytes != len(consumed) {
				t.Fatalf("consumed %d bytes, but decoded %d and holds %d", len(consumed), decodedBytes, partialBytes)
			}
		}
	})
}
