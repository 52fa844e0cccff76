package clusterwire

import (
	"fmt"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
)

// A frame is one of these bytes and then messages. Messages that exceed one frame continue in the next.
const (
	frameEnds byte = iota
	frameContinues
	// frameIsBulk exists from protocol.V5. Such a frame is whole, and can arrive between the parts of another.
	frameIsBulk
)

// MaxBulkBytes limits the data of a message for EncodeBulkFrame.
const MaxBulkBytes = network.MaxBulkFrameBytes - 4<<10

// EncodeBulkFrame returns a frame with message for the bulk lane of a link of at least protocol.V5.
func EncodeBulkFrame(message Message) []byte {
	return Append([]byte{frameIsBulk}, protocol.V5, message)
}

// maxReusedBytes bounds the buffer that a FrameWriter keeps.
const maxReusedBytes = 256 << 10

// FrameWriter collects the messages that are sent together.
type FrameWriter struct {
	// Version is that of the link.
	Version protocol.Version
	frame   []byte
}

// Add appends a message, unless Version lacks it.
func (w *FrameWriter) Add(message Message) {
	if len(w.frame) == 0 {
		w.frame = append(w.frame, frameEnds)
	}
	if w.frame = Append(w.frame, w.Version, message); len(w.frame) == 1 {
		w.frame = w.frame[:0]
	}
}

// Size returns the number of bytes that Flush would send.
func (w *FrameWriter) Size() int { return len(w.frame) }

// Flush passes the messages to send as frames of at most network.MaxFrameBytes, which it must not retain.
func (w *FrameWriter) Flush(send func(frame []byte)) {
	frame := w.frame
	w.frame = nil
	if cap(frame) <= maxReusedBytes {
		w.frame = frame[:0]
	}
	for len(frame) > network.MaxFrameBytes {
		send(append([]byte{frameContinues}, frame[1:network.MaxFrameBytes]...))
		frame = frame[network.MaxFrameBytes-1:]
		frame[0] = frameEnds
	}
	if len(frame) > 0 {
		send(frame)
	}
}

// FrameReader decodes the frames of one link.
type FrameReader struct {
	// Version is that of the link.
	Version   protocol.Version
	continued []byte
}

// IsContinued reports that the frames so far end within a message.
func (r *FrameReader) IsContinued() bool { return len(r.continued) > 0 }

// Read returns the messages that a non-empty frame completes, or none if any of them is malformed.
func (r *FrameReader) Read(frame []byte) (messages []Message, err error) {
	marker, data := frame[0], frame[1:]
	isBulk := marker == frameIsBulk && r.Version >= protocol.V5 && len(data) > 0
	if marker > frameContinues && !isBulk {
		return nil, fmt.Errorf("a frame of %d bytes cannot start with byte %d", len(frame), marker)
	}
	if !isBulk && (marker == frameContinues || len(r.continued) > 0) {
		r.continued = append(r.continued, data...)
		if len(r.continued) > MaxMessageBytes {
			return nil, fmt.Errorf("continued frame exceeds %d bytes", MaxMessageBytes)
		}
		if marker == frameContinues {
			return nil, nil
		}
		data, r.continued = r.continued, nil
	}
	for len(data) > 0 {
		var message Message
		message, data, err = Decode(data, r.Version)
		if err != nil {
			return nil, err
		}
		messages = append(messages, message)
	}
	return messages, nil
}
