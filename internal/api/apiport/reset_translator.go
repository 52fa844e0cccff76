package apiport

import (
	"bytes"
	"encoding/binary"
)

// From RFC 9113, sections 6.4 and 7.
const (
	resetFrameType                       = 3
	internalErrorCode, refusedStreamCode = 2, 7
)

// resetTranslator follows the frames that an HTTP/2 server writes. At a write deadline, net/http resets the stream with
// INTERNAL_ERROR, which gRPC clients report as the final error "internal". They report only REFUSED_STREAM as
// "unavailable". That code lets a client repeat the request by itself, so it suits only calls that store nothing.
type resetTranslator struct {
	header       [frameHeaderBytes]byte
	headerLength int
	// remainingBytes precede the next frame's header.
	remainingBytes int
}

// translateFrames returns the server's next bytes, which may begin and end within a frame. With isEnabled, it returns
// a copy if it has to replace a code.
func (t *resetTranslator) translateFrames(data []byte, isEnabled bool) []byte {
	for offset, isCopy := 0, false; offset < len(data); {
		if t.remainingBytes == 0 {
			count := copy(t.header[t.headerLength:], data[offset:])
			if offset, t.headerLength = offset+count, t.headerLength+count; t.headerLength == frameHeaderBytes {
				t.headerLength, t.remainingBytes = 0, getPayloadBytes(&t.header)
			}
			continue
		}
		count := min(t.remainingBytes, len(data)-offset)
		offset, t.remainingBytes = offset+count, t.remainingBytes-count
		// All codes fit into the frame's last byte.
		if isEnabled && t.remainingBytes == 0 && t.header[3] == resetFrameType && data[offset-1] == internalErrorCode {
			if !isCopy {
				data, isCopy = bytes.Clone(data), true
			}
			data[offset-1] = refusedStreamCode
		}
	}
	return data
}

func getPayloadBytes(header *[frameHeaderBytes]byte) int {
	return int(binary.BigEndian.Uint32(header[:]) >> 8)
}
