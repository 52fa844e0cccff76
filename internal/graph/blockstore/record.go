package blockstore

import (
	"encoding/binary"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// A log record holds one signed range:
//
//	record length (3) | flags (1) | stored at, Unix ns (8) |
//	[branch (4) | parent branch (4), on a fork] | [start digest (8)] | [fork pointers] |
//	[earlier times] | range encoding | CRC-32C (4)
//
// The checksum is seeded with the record's position.
const (
	recordHeaderBytes = 12
	// maxRecordBytes is an upper bound on a record's length. A fork pointer is smaller than the pointer in the range.
	maxRecordBytes = 2*block.MaxRangeBytes + 256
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
	// flagStartDigest marks the first record of a segment.
	flagStartDigest
	// flagForkPointers marks a record that lists fork pointers.
	flagForkPointers
	// flagListsForkPointers marks a record that would list them if it had any. Format 1 does not.
	flagListsForkPointers
	// flagEarlierTimes marks a merged record whose blocks have several stored times, and the first record of a
	// merged segment.
	flagEarlierTimes
)

// recordHeader is what the store adds to a range.
type recordHeader struct {
	flags    recordFlags
	storedAt int64
	// branch is 0 for the main branch. parentBranch matters only in the first
	// record of a fork branch.
	branch, parentBranch uint32
	// startDigest is graph.digest before the segment. It ties the segment's files to the history that they continue.
	startDigest  uint64
	forkPointers []forkPointer
	// earlierTimes is StoredTimes.earlier.
	earlierTimes []byte
}

// appendOptionalFields appends the fields that records and descriptors encode alike.
func (h *recordHeader) appendOptionalFields(dst []byte) []byte {
	if h.flags&flagStartDigest != 0 {
		dst = binary.BigEndian.AppendUint64(dst, h.startDigest)
	}
	if h.flags&flagForkPointers != 0 {
		dst = appendForkPointers(dst, h.forkPointers)
	}
	if h.flags&flagEarlierTimes != 0 {
		dst = binenc.AppendPrefixed(dst, h.earlierTimes)
	}
	return dst
}

func (h *recordHeader) readOptionalFields(fields *binenc.Reader) {
	if h.flags&flagStartDigest != 0 {
		h.startDigest = fields.ReadUint64("start digest")
	}
	if h.flags&flagForkPointers != 0 {
		h.forkPointers = readForkPointers(fields)
	}
	if h.flags&flagEarlierTimes != 0 {
		h.earlierTimes = fields.ReadPrefixed("earlier times", maxRecordBytes)
	}
}

func (h *recordHeader) addForkPointers(added ...forkPointer) {
	if len(added) > 0 {
		h.flags, h.forkPointers = h.flags|flagForkPointers, append(h.forkPointers, added...)
	}
}

func (p position) getChecksumSeed() uint32 { return p.segment*0x9e3779b1 ^ p.offset }

func getRecordLength(header *recordHeader, signed *block.Range) int {
	length := recordHeaderBytes + len(header.appendOptionalFields(nil)) + signed.EncodedSize() + checksumBytes
	if header.flags&flagFork != 0 {
		length += 8
	}
	return length
}

func appendRecord(dst []byte, at position, header *recordHeader, signed *block.Range) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(getRecordLength(header, signed))|uint32(header.flags)<<24)
	dst = binary.BigEndian.AppendUint64(dst, uint64(header.storedAt))
	if header.flags&flagFork != 0 {
		dst = binary.LittleEndian.AppendUint32(dst, header.branch)
		dst = binary.LittleEndian.AppendUint32(dst, header.parentBranch)
	}
	dst = signed.AppendEncoding(header.appendOptionalFields(dst))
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
	if !r.readLength(data) {
		return false
	}
	_, isIntact := stripChecksum(data[:r.length], at.getChecksumSeed())
	return isIntact && r.parse(data)
}

// isPlausibleRecord reports whether data starts with the fields of a record. A search through corrupt bytes tests
// this first, since a checksum of a random length at each offset would take quadratic time.
func isPlausibleRecord(data []byte) bool {
	var candidate record
	return candidate.readLength(data) && candidate.length <= maxRecordBytes && candidate.parse(data)
}

// readLength reports whether data can hold the record at its start.
func (r *record) readLength(data []byte) bool {
	if len(data) < recordHeaderBytes {
		return false
	}
	r.length = binary.LittleEndian.Uint32(data) & (1<<24 - 1)
	return int(r.length) <= len(data) && r.length >= recordHeaderBytes+8+checksumBytes
}

// parse reads the fields of a record after readLength, and ignores its checksum.
func (r *record) parse(data []byte) bool {
	data = data[:r.length-checksumBytes]
	r.recordHeader = recordHeader{flags: recordFlags(data[3]), storedAt: int64(binary.BigEndian.Uint64(data[4:]))}
	data = data[recordHeaderBytes:]
	if r.flags&flagFork != 0 {
		r.branch, r.parentBranch = binary.LittleEndian.Uint32(data), binary.LittleEndian.Uint32(data[4:])
		data = data[8:]
	}
	if r.flags&(flagStartDigest|flagForkPointers|flagEarlierTimes) != 0 {
		fields := binenc.NewReader(data)
		r.readOptionalFields(&fields)
		if fields.Err() != nil {
			return false
		}
		data = fields.Rest()
	}
	var err error
	r.signed, data, err = block.DecodeRange(data)
	return err == nil && len(data) == 0
}
