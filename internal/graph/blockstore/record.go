package blockstore

import (
	"encoding/binary"

	"github.com/salvora/blocklace/block"
)

// A log record holds one signed range:
//
//	record length (3) | flags (1) | stored at, Unix ns (8) |
//	[branch (4) | parent branch (4), on a fork] | range encoding | CRC-32C (4)
//
// The checksum is seeded with the record's position.
const (
	recordHeaderBytes = 12
	// maxRecordBytes is an upper bound on a record's length.
	maxRecordBytes = block.MaxRangeBytes + 256
)

type recordFlags uint8

const (
	// flagGroupEnd marks the last record of an atomic group.
	flagGroupEnd recordFlags = 1 << iota
	// flagSegmentEnd marks the last record of a segment.
	flagSegmentEnd
	// flagFork marks a record that is not on its creator's main branch.
	flagFork
	// flagCredentials marks a descriptor that lists credentials. Records do not
	// use it.
	flagCredentials
)

// recordHeader is what the store adds to a range.
type recordHeader struct {
	flags    recordFlags
	storedAt int64
	// branch is 0 for the main branch. parentBranch matters only in the first
	// record of a fork branch.
	branch, parentBranch uint32
}

func (p position) getChecksumSeed() uint32 { return p.segment*0x9e3779b1 ^ p.offset }

func getRecordLength(flags recordFlags, signed *block.Range) int {
	length := recordHeaderBytes + signed.EncodedSize() + checksumBytes
	if flags&flagFork != 0 {
		length += 8
	}
	return length
}

func appendRecord(dst []byte, at position, header *recordHeader, signed *block.Range) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(getRecordLength(header.flags, signed))|uint32(header.flags)<<24)
	dst = binary.BigEndian.AppendUint64(dst, uint64(header.storedAt))
	if header.flags&flagFork != 0 {
		dst = binary.LittleEndian.AppendUint32(dst, header.branch)
		dst = binary.LittleEndian.AppendUint32(dst, header.parentBranch)
	}
	dst = signed.AppendEncoding(dst)
	return appendChecksum(dst, start, at.getChecksumSeed())
}

// record is a decoded log record. Its bodies alias the decoded bytes.
type record struct {
	recordHeader
	signed block.Range
	length uint32
}

// decode reads the record at the start of data and reports whether it is intact.
func (r *record) decode(data []byte, at position) bool {
	if len(data) < recordHeaderBytes {
		return false
	}
	r.length = binary.LittleEndian.Uint32(data) & (1<<24 - 1)
	if int(r.length) > len(data) || r.length < recordHeaderBytes+8+checksumBytes {
		return false
	}
	data, ok := stripChecksum(data[:r.length], at.getChecksumSeed())
	if !ok {
		return false
	}
	r.recordHeader = recordHeader{flags: recordFlags(data[3]), storedAt: int64(binary.BigEndian.Uint64(data[4:]))}
	data = data[recordHeaderBytes:]
	if r.flags&flagFork != 0 {
		r.branch, r.parentBranch = binary.LittleEndian.Uint32(data), binary.LittleEndian.Uint32(data[4:])
		data = data[8:]
	}
	var err error
	r.signed, data, err = block.DecodeRange(data)
	return err == nil && len(data) == 0
}
