// Package stagetrace times the stages that appends and live ranges pass at a node. It always keeps a histogram of each
// Span, and streams the single events of ranges while a reader is attached.
package stagetrace

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/latency"
	"github.com/salvora/blocklace/internal/link/network"
)

// Stage is the kind of an Event.
type Stage uint8

// Verified and Committed describe a range. The others describe the node, and cover all ranges that preceded them.
const (
	// Verified means that the range has entered the causal gate, and is queued for its subscribers.
	Verified Stage = iota
	// Committed means that the range has left the gate for the store.
	Committed
	SentToPeers
	SyncStarted
	SyncEnded
	StageCount
)

const (
	// EventBytes is the size of an encoded Event.
	EventBytes    = 2 + 2*len(block.MemberID{}) + 4*8
	writeInterval = 500 * time.Millisecond
	// maxBufferedBytes is about 20 s of events at the peak load.
	maxBufferedBytes = 8 << 20
)

// Errors of Stream.
var (
	ErrBusy     = errors.New("another reader is attached to the stage trace")
	ErrOverflow = errors.New("the reader of the stage trace is too slow")
)

// Event is one stage of one range, or of the node.
type Event struct {
	Stage       Stage
	At          time.Time
	Creator     block.MemberID
	First, Last uint64
	// ReadAt and Sender are set for Verified. The sender of a publication is the node itself.
	ReadAt time.Time
	Sender network.Peer
	// VerifiedAt, for Committed, is what Record has returned for Verified. It is not streamed.
	VerifiedAt latency.Instant
}

func (e *Event) appendTo(data []byte) []byte {
	data = append(data, byte(e.Stage), byte(e.Sender.NodeIndex))
	data = append(append(data, e.Creator[:]...), e.Sender.Member[:]...)
	for _, value := range [...]uint64{e.First, e.Last, uint64(e.At.UnixMicro()), uint64(e.ReadAt.UnixMicro())} {
		data = binary.LittleEndian.AppendUint64(data, value)
	}
	return data
}

// DecodeEvent decodes an event that Stream has written. Its times have a resolution of one microsecond.
func DecodeEvent(encoded *[EventBytes]byte) (event Event) {
	event.Stage, event.Sender.NodeIndex = Stage(encoded[0]), int(encoded[1])
	data := encoded[2:]
	data = data[copy(event.Creator[:], data):]
	data = data[copy(event.Sender.Member[:], data):]
	getValue := func(index int) uint64 { return binary.LittleEndian.Uint64(data[8*index:]) }
	event.First, event.Last = getValue(0), getValue(1)
	event.At, event.ReadAt = time.UnixMicro(int64(getValue(2))), time.UnixMicro(int64(getValue(3)))
	return event
}

// Recorder passes events to at most one reader. It is safe for concurrent use, and a nil Recorder records nothing.
type Recorder struct {
	spans     [SpanCount]spanState
	hasReader atomic.Bool
	mutex     sync.Mutex
	buffer    []byte
}

// Record adds an event that happens now, and returns that time.
func (r *Recorder) Record(event Event) latency.Instant {
	if r == nil {
		return 0
	}
	now := latency.Now()
	r.observeEvent(&event, now)
	if r.hasReader.Load() {
		r.bufferEvent(&event)
	}
	return now
}

func (r *Recorder) bufferEvent(event *Event) {
	event.At = time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.buffer) < maxBufferedBytes {
		r.buffer = event.appendTo(r.buffer)
	}
}

// Stream writes the events from now on to output, until ctx ends or an event would be lost. The first write is empty.
func (r *Recorder) Stream(ctx context.Context, output io.Writer) error {
	if r.hasReader.Swap(true) {
		return ErrBusy
	}
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.buffer = nil
		r.hasReader.Store(false)
	}()
	var events []byte
	for {
		if _, err := output.Write(events); err != nil {
			return err
		}
		if len(events) >= maxBufferedBytes {
			return ErrOverflow
		}
		if !ctxtime.Sleep(ctx, writeInterval) {
			return ctx.Err()
		}
		r.mutex.Lock()
		events, r.buffer = r.buffer, events[:0]
		r.mutex.Unlock()
	}
}
