package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/link/network"
)

// After the hellos, each direction is a sequence of chunks:
//
//	+-----------+-------------------------+---------+
//	| flags (1) | length (2, big-endian)  | payload |
//	+-----------+-------------------------+---------+
//
// The low bits of flags are the lane. A frame is any number of full chunks
// with flagContinued and then one non-empty chunk without it. Chunks of
// different lanes interleave. No field announces the length of a frame, so
// the receiver's memory follows the bytes that have arrived.
const (
	chunkHeaderBytes = 3
	// maxChunkBytes makes a full chunk exactly four full TLS records.
	maxChunkBytes = 64<<10 - chunkHeaderBytes
	flagContinued = 0x80
)

// lane is an ordered sequence of frames. A lower lane is transmitted first.
type lane byte

const (
	laneKeepalive lane = iota
	laneLive
	laneBulk
	laneCount
)

var maxFrameBytes = [laneCount]int{keepaliveBytes + MaxReportBytes, network.MaxFrameBytes, network.MaxBulkFrameBytes}

var errMalformedChunk = errors.New("malformed chunk")

// appendChunk appends the first chunk of frame and returns the rest of frame.
func appendChunk(dst []byte, frameLane lane, frame []byte) (encoding, rest []byte) {
	flags, length := byte(frameLane), len(frame)
	if length > maxChunkBytes {
		flags, length = flags|flagContinued, maxChunkBytes
	}
	dst = binary.BigEndian.AppendUint16(append(dst, flags), uint16(length))
	return append(dst, frame[:length]...), frame[length:]
}

var chunkPool = sync.Pool{New: func() any { return new([maxChunkBytes]byte) }}

// frameDecoder reassembles frames from chunks. After a temporary error of its reader it continues where it was.
type frameDecoder struct {
	reader  io.Reader
	header  [chunkHeaderBytes]byte
	payload []byte // nil until header is complete
	// filledBytes is how much has arrived of payload or, if that is nil, of header.
	filledBytes int
	partial     [laneCount][][]byte // the chunks of each lane's incomplete frame, from chunkPool
}

func (d *frameDecoder) fill(buffer []byte) error {
	count, err := io.ReadFull(d.reader, buffer[d.filledBytes:])
	d.filledBytes += count
	if err == nil {
		d.filledBytes = 0
	}
	return err
}

// countPartialBytes returns the payload bytes that have arrived of incomplete frames.
func (d *frameDecoder) countPartialBytes() (byteCount int) {
	if d.payload != nil {
		byteCount = d.filledBytes
	}
	for _, chunks := range d.partial {
		byteCount += len(chunks) * maxChunkBytes
	}
	return byteCount
}

// readFrame returns the next complete frame, which the caller owns.
func (d *frameDecoder) readFrame() (lane, []byte, error) {
	for {
		if d.payload == nil {
			if err := d.fill(d.header[:]); err != nil {
				return 0, nil, err
			}
		}
		frameLane, length, isContinued, err := d.parseHeader()
		if err != nil {
			return 0, nil, err
		}
		isWhole := !isContinued && len(d.partial[frameLane]) == 0
		if d.payload == nil && isWhole {
			d.payload = make([]byte, length)
		} else if d.payload == nil {
			d.payload = chunkPool.Get().(*[maxChunkBytes]byte)[:length]
		}
		if err := d.fill(d.payload); err != nil {
			return 0, nil, err
		}
		payload := d.payload
		d.payload = nil
		if isWhole {
			return frameLane, payload, nil
		}
		d.partial[frameLane] = append(d.partial[frameLane], payload)
		if !isContinued {
			return frameLane, d.joinChunks(frameLane), nil
		}
		yield.ToPoller()
	}
}

func (d *frameDecoder) joinChunks(frameLane lane) []byte {
	frame := bytes.Join(d.partial[frameLane], nil)
	for _, chunk := range d.partial[frameLane] {
		chunkPool.Put((*[maxChunkBytes]byte)(chunk[:maxChunkBytes]))
	}
	d.partial[frameLane] = nil
	return frame
}

func (d *frameDecoder) parseHeader() (frameLane lane, length int, isContinued bool, err error) {
	flags := d.header[0]
	frameLane, isContinued = lane(flags&^flagContinued), flags&flagContinued != 0
	length = int(binary.BigEndian.Uint16(d.header[1:]))
	switch {
	case frameLane >= laneCount, length == 0, length > maxChunkBytes, isContinued && length != maxChunkBytes:
		err = fmt.Errorf("%w: flags %#x, length %d", errMalformedChunk, flags, length)
	case len(d.partial[frameLane])*maxChunkBytes+length > maxFrameBytes[frameLane]:
		err = fmt.Errorf("%w: frame on lane %d exceeds %d bytes", errMalformedChunk, frameLane, maxFrameBytes[frameLane])
	}
	return frameLane, length, isContinued, err
}
