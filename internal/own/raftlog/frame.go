package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/base/checksum"
)

// The log file is a sequence of frames followed by zeros. Integers are little-endian.
//
//	checksum        4  of the rest of the prefix        -+
//	index           8                                    |
//	term            8                                    | prefix: never changes
//	data length     4                                    |
//	command length  4  -+                                |
//	command             | Entry.Data; absent in a       -+
//	content            -+ leader's first entry           erasure overwrites it
//	checksum        4  of the content as it was written; detects a torn write
//
// A committed entry has the same offset and the same prefix on all three nodes.
const (
	headerBytes        = 24
	commandLengthBytes = 4
	trailerBytes       = 4

	// MaxDataBytes limits the data of one entry.
	MaxDataBytes = 64 << 20
)

// ErrChecksum reports bytes of the log that differ from what was written.
var ErrChecksum = errors.New("log region fails its checksum")

// Extent is a region of the log with the CRC-32C of its bytes.
type Extent struct {
	Offset   int64
	Length   uint32
	Checksum uint32
}

// End returns the offset after the extent.
func (e Extent) End() int64 { return e.Offset + int64(e.Length) }

// Verify fails with ErrChecksum unless data is the extent's content.
func (e Extent) Verify(data []byte) error {
	if len(data) != int(e.Length) || checksum.Compute(data) != e.Checksum {
		return fmt.Errorf("%w: %d bytes at offset %d", ErrChecksum, e.Length, e.Offset)
	}
	return nil
}

// EncodeData returns the data of an entry whose command and content are the
// concatenations of the given parts.
func EncodeData(commandParts, contentParts [][]byte) []byte {
	length := binary.LittleEndian.AppendUint32(nil, uint32(sumLengths(commandParts)))
	return bytes.Join(slices.Concat([][]byte{length}, commandParts, contentParts), nil) // Unlike make, it clears nothing.
}

func sumLengths(parts [][]byte) (total int) {
	for _, part := range parts {
		total += len(part)
	}
	return total
}

// SplitData is the inverse of EncodeData. Empty data has neither part.
func SplitData(data []byte) (command, content []byte, err error) {
	if len(data) == 0 {
		return nil, nil, nil
	}
	if len(data) < commandLengthBytes || len(data) > MaxDataBytes ||
		int64(binary.LittleEndian.Uint32(data)) > int64(len(data)-commandLengthBytes) {
		return nil, nil, fmt.Errorf("entry data of %d bytes has an invalid command length", len(data))
	}
	commandEnd := commandLengthBytes + int(binary.LittleEndian.Uint32(data))
	return data[commandLengthBytes:commandEnd], data[commandEnd:], nil
}

// location is the slot of one entry in the entry index.
type location struct {
	prefix     Extent
	term       uint64
	frameBytes uint32
}

const locationSlotBytes = 32

func (l location) getEnd() int64 { return l.prefix.Offset + int64(l.frameBytes) }

func (l location) encode() []byte {
	slot := make([]byte, 0, locationSlotBytes)
	slot = binary.LittleEndian.AppendUint64(slot, uint64(l.prefix.Offset))
	slot = binary.LittleEndian.AppendUint32(slot, l.prefix.Length)
	slot = binary.LittleEndian.AppendUint32(slot, l.prefix.Checksum)
	slot = binary.LittleEndian.AppendUint64(slot, l.term)
	return binary.LittleEndian.AppendUint32(slot, l.frameBytes)[:locationSlotBytes]
}

func decodeLocation(slot []byte) location {
	order := binary.LittleEndian
	return location{
		prefix:     Extent{int64(order.Uint64(slot)), order.Uint32(slot[8:]), order.Uint32(slot[12:])},
		term:       order.Uint64(slot[16:]),
		frameBytes: order.Uint32(slot[24:]),
	}
}

// appendFrame appends the frame of entry, which will be stored at offset.
func appendFrame(dst []byte, entry *raftpb.Entry, offset int64) ([]byte, location, error) {
	_, content, err := SplitData(entry.GetData())
	if err != nil {
		return dst, location{}, fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
	}
	start := len(dst)
	dst = append(dst, 0, 0, 0, 0)
	dst = binary.LittleEndian.AppendUint64(dst, entry.GetIndex())
	dst = binary.LittleEndian.AppendUint64(dst, entry.GetTerm())
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(entry.GetData())))
	dst = append(dst, entry.GetData()...)
	dst = binary.LittleEndian.AppendUint32(dst, checksum.Compute(content))
	frame := dst[start:]
	prefix := frame[:len(frame)-trailerBytes-len(content)]
	binary.LittleEndian.PutUint32(prefix, checksum.Compute(prefix[4:]))
	return dst, locateFrame(frame, len(prefix), offset), nil
}

func locateFrame(frame []byte, prefixBytes int, offset int64) location {
	return location{
		prefix:     Extent{offset, uint32(prefixBytes), checksum.Compute(frame[:prefixBytes])},
		term:       binary.LittleEndian.Uint64(frame[12:]),
		frameBytes: uint32(len(frame)),
	}
}

func hasIntactContent(frame []byte, prefixBytes int) bool {
	contentEnd := len(frame) - trailerBytes
	return binary.LittleEndian.Uint32(frame[contentEnd:]) == checksum.Compute(frame[prefixBytes:contentEnd])
}

func getFrameData(frame []byte) []byte { return frame[headerBytes : len(frame)-trailerBytes] }

func getCommandOffset(frameOffset int64) int64 { return frameOffset + headerBytes + commandLengthBytes }
