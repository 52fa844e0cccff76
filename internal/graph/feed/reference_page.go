package feed

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// A sorted file is a sequence of pages, each of which decodes by itself:
//
//	page  = entry count (2) | is last page (1) | entries | zeros | CRC-32C (4)
//	entry = target sequence << 2 | flags (v) | [target creator (8)] | ordinal (v) |
//	        source creator (8) | source sequence (v) | [source hash (32)]
//
// v is a varint. The ordinal is relative to the file's first. The target sequence
// is relative to that of the page's previous entry, unless the target creator follows.
const (
	pageBytes       = 4 << 10
	pageHeaderBytes = 3

	flagTargetCreator = 1 << 0
	flagSourceHash    = 1 << 1
	flagBits          = 2
)

// pageEncoder fills one page at a time.
type pageEncoder struct {
	firstOrdinal uint64
	data         []byte // empty, or the header and count entries
	count        int
	previous     entry
}

// add appends an entry, or reports false if the page is full.
func (p *pageEncoder) add(added *entry) bool {
	if p.count == 0 {
		p.data = append(p.data[:0], make([]byte, pageHeaderBytes)...)
	}
	sequence, flags := added.target.sequence, uint64(flagTargetCreator)
	if p.count > 0 && added.target.creator == p.previous.target.creator {
		sequence, flags = sequence-p.previous.target.sequence, 0
	}
	if added.hasSourceHash() {
		flags |= flagSourceHash
	}
	data := binary.AppendUvarint(p.data, sequence<<flagBits|flags)
	if flags&flagTargetCreator != 0 {
		data = binary.BigEndian.AppendUint64(data, added.target.creator)
	}
	data = append(binary.AppendUvarint(data, added.ordinal-p.firstOrdinal), added.source.Creator[:]...)
	if data = binary.AppendUvarint(data, added.source.Sequence); added.hasSourceHash() {
		data = append(data, added.source.Hash[:]...)
	}
	if len(data) > pageBytes-checksumSize {
		return false
	}
	p.data, p.count, p.previous = data, p.count+1, *added
	return true
}

// finish returns the page, which holds an entry and is valid until the next add.
func (p *pageEncoder) finish(isLast bool) []byte {
	binary.BigEndian.PutUint16(p.data, uint16(p.count))
	if p.count = 0; isLast {
		p.data[2] = 1
	}
	p.data = appendChecksum(append(p.data, make([]byte, pageBytes-checksumSize-len(p.data))...))
	return p.data
}

// decodePage appends a page's entries to dst. Errors wrap errIndexCorrupt.
func decodePage(dst []entry, page []byte, firstOrdinal uint64) (entries []entry, isLast bool, err error) {
	count := binary.BigEndian.Uint16(page)
	if !hasValidChecksum(page) || count == 0 {
		return nil, false, fmt.Errorf("%w: a page has a wrong checksum or no entry", errIndexCorrupt)
	}
	reader := binenc.NewReader(page[pageHeaderBytes:])
	var target targetKey
	for range count {
		head := reader.ReadUvarint("target sequence and flags", 0, math.MaxUint64)
		if head&flagTargetCreator != 0 {
			target = targetKey{creator: reader.ReadUint64("target creator")}
		}
		target.sequence += head >> flagBits
		decoded := entry{target: target, ordinal: firstOrdinal + reader.ReadUvarint("ordinal", 0, math.MaxUint64)}
		reader.ReadInto("source creator", decoded.source.Creator[:])
		decoded.source.Sequence = reader.ReadUvarint("source sequence", 1, block.MaxSequence)
		if head&flagSourceHash != 0 {
			reader.ReadInto("source hash", decoded.source.Hash[:])
		}
		dst = append(dst, decoded)
	}
	if err := reader.Err(); err != nil {
		return nil, false, fmt.Errorf("%w: %w", errIndexCorrupt, err)
	}
	return dst, page[2] != 0, nil
}
