package blockstore

import (
	"encoding/binary"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// descriptor is everything about a record except its bodies. Applying it to the
// graph needs no other data. The journal of an unsealed segment holds them in log order:
//
//	length of the fields (3) | fields | CRC-32C (4)
//
// The checksum is seeded with the segment number.
type descriptor struct {
	recordHeader
	creator        block.MemberID
	last           uint64
	count          uint32
	offset, length uint32
	lastHash       block.Hash
	signature      block.Signature
	keyChanges     []keyChange
	// hashes has one element per block. The journal keeps them only on a fork,
	// where blocks are indexed by hash.
	hashes []block.Hash
}

const (
	descriptorPrefixBytes = 3
	// maxCorrectedBytes covers a main-branch descriptor with one credential.
	maxCorrectedBytes = 384
)

func (d *descriptor) getFirst() uint64 { return d.last - uint64(d.count) + 1 }

// describeRange returns the descriptor of a record. It aliases hashed.
func describeRange(header recordHeader, offset uint32, hashed *block.HashedRange) descriptor {
	var keyChanges []keyChange
	for i, sequence := range hashed.CredentialSequences {
		keyChanges = append(keyChanges, keyChange{sequence, hashed.Credentials[i]})
	}
	return descriptor{
		recordHeader: header,
		creator:      hashed.Creator,
		last:         hashed.Last(),
		count:        uint32(hashed.Count),
		offset:       offset,
		length:       uint32(getRecordLength(&header, &hashed.Range)),
		lastHash:     hashed.Hashes[hashed.Count-1],
		signature:    hashed.Signature,
		keyChanges:   keyChanges,
		hashes:       hashed.Hashes,
	}
}

func appendDescriptor(dst []byte, segmentNumber uint32, d *descriptor) []byte {
	start := len(dst)
	flags := d.flags &^ flagEarlierTimes
	if len(d.keyChanges) > 0 {
		flags |= flagCredentials
	}
	dst = append(dst, 0, 0, 0, byte(flags))
	dst = append(dst, d.creator[:]...)
	dst = appendUvarints(dst, d.last, uint64(d.count), uint64(d.offset), uint64(d.length))
	dst = binary.BigEndian.AppendUint64(dst, uint64(d.storedAt))
	dst = append(dst, d.lastHash[:]...)
	dst = append(dst, d.signature[:]...)
	header := d.recordHeader
	header.flags = flags
	dst = header.appendOptionalFields(dst)
	if flags&flagCredentials != 0 {
		dst = appendKeyChanges(dst, d.keyChanges)
	}
	if flags&flagFork != 0 {
		dst = appendUvarints(dst, uint64(d.branch), uint64(d.parentBranch), uint64(len(d.hashes)))
		for i := range d.hashes {
			dst = append(dst, d.hashes[i][:]...)
		}
	}
	length := len(dst) - start - descriptorPrefixBytes
	dst[start], dst[start+1], dst[start+2] = byte(length), byte(length>>8), byte(length>>16)
	return appendChecksum(dst, start, segmentNumber)
}

// decode reads the descriptor at the start of data and returns its encoded
// length, or 0 if it is not intact.
func (d *descriptor) decode(data []byte, segmentNumber uint32) int {
	if len(data) < descriptorPrefixBytes+checksumBytes {
		return 0
	}
	fieldBytes := getFieldBytes(data)
	length := descriptorPrefixBytes + fieldBytes + checksumBytes
	// Only forks and credentials make a descriptor long.
	flags := recordFlags(data[descriptorPrefixBytes])
	if fieldBytes == 0 || length > len(data) || flags&flagEarlierTimes != 0 ||
		(length > maxCorrectedBytes && flags&(flagFork|flagForkPointers|flagCredentials) == 0) {
		return 0
	}
	data, ok := stripChecksum(data[:length], segmentNumber)
	if !ok {
		return 0
	}
	*d = descriptor{recordHeader: recordHeader{flags: flags &^ flagCredentials}}
	fields := binenc.NewReader(data[descriptorPrefixBytes+1:])
	fields.ReadInto("creator", d.creator[:])
	d.last, d.count = readSequence(&fields), readUvarint32(&fields, "block count")
	d.offset, d.length = readUvarint32(&fields, "offset"), readUvarint32(&fields, "length")
	d.storedAt = int64(fields.ReadUint64("time"))
	fields.ReadInto("last hash", d.lastHash[:])
	fields.ReadInto("signature", d.signature[:])
	d.readOptionalFields(&fields)
	if flags&flagCredentials != 0 {
		d.keyChanges = readKeyChanges(&fields)
	}
	if flags&flagFork != 0 {
		d.branch, d.parentBranch = readUvarint32(&fields, "branch"), readUvarint32(&fields, "parent branch")
		d.hashes = make([]block.Hash, fields.ReadCount("hash count", block.MaxRangeBlocks, len(block.Hash{})))
		for i := range d.hashes {
			fields.ReadInto("hash", d.hashes[i][:])
		}
	}
	if fields.Finish() != nil {
		return 0
	}
	return length
}

// isPlausibleDescriptor is isPlausibleRecord for a journal: the descriptor's length must fit its record's.
func isPlausibleDescriptor(data []byte) bool {
	const varintsOffset = descriptorPrefixBytes + 1 + len(block.MemberID{})
	if len(data) < varintsOffset {
		return false
	}
	var varints [4]uint64 // last sequence, block count, offset and length
	rest := data[varintsOffset:]
	for i := range varints {
		value, size := binary.Uvarint(rest)
		if size <= 0 {
			return false
		}
		varints[i], rest = value, rest[size:]
	}
	blockCount, recordBytes := varints[1], varints[3]
	fieldBytes := uint64(getFieldBytes(data))
	// Per block, only a hash and a key change's sequence are not in the record.
	const blockBytes = uint64(len(block.Hash{}) + binary.MaxVarintLen64)
	return blockCount <= block.MaxRangeBlocks && recordBytes <= maxRecordBytes &&
		fieldBytes <= maxCorrectedBytes+recordBytes+blockCount*blockBytes
}

// countDescriptors returns the number of descriptors in intact data.
func countDescriptors(data []byte) (count int) {
	for ; len(data) > descriptorPrefixBytes; count++ {
		length := descriptorPrefixBytes + getFieldBytes(data) + checksumBytes
		data = data[min(length, len(data)):]
	}
	return count
}

func getFieldBytes(data []byte) int { return int(binary.LittleEndian.Uint32(data) & (1<<24 - 1)) }

// decodeCorrected is decode for a descriptor with one flipped bit. CRC-32C has
// a Hamming distance of at least 6 at these lengths, so the correction is unique.
func (d *descriptor) decodeCorrected(data []byte, segmentNumber uint32) int {
	candidate := slices.Clone(data[:min(len(data), maxCorrectedBytes)])
	for bit := range 8 * len(candidate) {
		candidate[bit/8] ^= 1 << (bit % 8)
		if length := d.decode(candidate, segmentNumber); length > 0 {
			return length
		}
		candidate[bit/8] ^= 1 << (bit % 8)
	}
	return 0
}

// journalReader iterates over the descriptors that survive in a journal file.
type journalReader struct {
	data          []byte
	segmentNumber uint32
	current       descriptor
	// sawCorruption is set once a descriptor was corrected or skipped.
	sawCorruption bool
}

func newJournalReader(file []byte, segmentNumber uint32) *journalReader {
	return &journalReader{data: file[min(len(file), fileHeaderBytes):], segmentNumber: segmentNumber}
}

// readNext reads the next surviving descriptor into current.
func (r *journalReader) readNext() bool {
	for isAligned := true; len(r.data) > 0; isAligned, r.data = false, r.data[1:] {
		if !isAligned && !isPlausibleDescriptor(r.data) {
			continue
		}
		length := r.current.decode(r.data, r.segmentNumber)
		if length == 0 && isAligned {
			r.sawCorruption = true
			length = r.current.decodeCorrected(r.data, r.segmentNumber)
		}
		if length > 0 {
			r.data = r.data[length:]
			return true
		}
	}
	return false
}

// seek advances to the first descriptor at or after a log offset, and reports
// whether one exists. Offsets must not decrease between calls.
func (r *journalReader) seek(offset uint32) bool {
	for r.current.offset < offset {
		if !r.readNext() {
			return false
		}
	}
	return true
}
