package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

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

var maxFrameBytes = [laneCount]int{keepaliveBytes, network.MaxFrameBytes, network.MaxBulkFrameBytes}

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

// frameDecoder reassembles frames from chunks.
type frameDecoder struct {
	reader  io.Reader
	header  [chunkHeaderBytes]byte
	partial [laneCount][][]byte // the chunks of each lane's incomplete frame, from chunkPool
}

// readFrame returns the next complete frame, which the caller owns.
func (d *frameDecoder) readFrame() (lane, []byte, error) {
	for {
		frameLane, length, isContinued, err := d.readHeader()
		if err != nil {
			return 0, nil, err
		}
		chunks := d.partial[frameLane]
		if !isContinued && len(chunks) == 0 {
			frame := make([]byte, length)
			_, err := io.ReadFull(d.reader, frame)
			return frameLane, frame, err
		}
		chunk := chunkPool.Get().(*[maxChunkBytes]byte)[:length]
		if _, err := io.ReadFull(d.reader, chunk); err != nil {
			return 0, nil, err
		}
		chunks = append(chunks, chunk)
		if isContinued {
			d.partial[frameLane] = chunks
			continue
		}
		frame := bytes.Join(chunks, nil)
		for _, chunk := range chunks {
			chunkPool.Put((*[maxChunkBytes]byte)(chunk[:maxChunkBytes]))
		}
		d.partial[frameLane] = nil
		return frameLane, frame, nil
	}
}

func (d *frameDecoder) readHeader() (frameLane lane, length int, isContinued bool, err error) {
	if _, err := io.ReadFull(d.reader, d.header[:]); err != nil {
		return 0, 0, false, err
	}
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
