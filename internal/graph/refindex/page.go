package refindex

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
//	entry = shared length << 2 | flags (1) | [key length (1)] | rest of the key | ordinal (v) |
//	        source creator (8) | source sequence (v) | [source hash (32)]
//
// v is a varint. The ordinal is relative to the file's first. A key omits its trailing zeros and the prefix that it
// shares with the page's previous key, whose length it has unless a length follows.
const (
	pageBytes       = 4 << 10
	pageHeaderBytes = 3

	flagKeyLength  = 1 << 0
	flagSourceHash = 1 << 1
	flagBits       = 2
)

// pageEncoder fills one page at a time.
type pageEncoder struct {
	firstOrdinal uint64
	data         []byte // empty, or the header and count entries
	count        int
	previousKey  Key
	keyLength    int
}

// add appends an entry, or reports false if the page is full.
func (p *pageEncoder) add(added *entry) bool {
	if p.count == 0 {
		p.data = append(p.data[:0], make([]byte, pageHeaderBytes)...)
		p.previousKey, p.keyLength = Key{}, 0
	}
	keyLength, flags := p.keyLength, 0
	if significant := added.key.getLength(); significant > keyLength {
		keyLength, flags = significant, flagKeyLength
	}
	sharedLength := min(keyLength, added.key.getSharedLength(&p.previousKey))
	if added.hasSourceHash() {
		flags |= flagSourceHash
	}
	data := append(p.data, byte(sharedLength<<flagBits|flags))
	if flags&flagKeyLength != 0 {
		data = append(data, byte(keyLength))
	}
	data = append(data, added.key[sharedLength:keyLength]...)
	data = append(binary.AppendUvarint(data, added.ordinal-p.firstOrdinal), added.source.Creator[:]...)
	data = binary.AppendUvarint(data, added.source.Sequence)
	if added.hasSourceHash() {
		data = append(data, added.source.Hash[:]...)
	}
	if len(data) > pageBytes-checksumSize {
		return false
	}
	p.data, p.count = data, p.count+1
	p.previousKey, p.keyLength = added.key, keyLength
	return true
}

// finish returns the page, which holds an entry and is valid until the next add.
func (p *pageEncoder) finish(isLast bool, seed uint32) []byte {
	binary.BigEndian.PutUint16(p.data, uint16(p.count))
	p.count = 0
	if isLast {
		p.data[2] = 1
	}
	p.data = appendChecksum(append(p.data, make([]byte, pageBytes-checksumSize-len(p.data))...), seed)
	return p.data
}

// decodePage visits a page's entries until visit returns false. An entry is valid until the next. Errors wrap
// errIndexCorrupt.
func decodePage(page []byte, firstOrdinal uint64, seed uint32, visit func(*entry) bool) (isLast bool, err error) {
	count := binary.BigEndian.Uint16(page)
	if !hasValidChecksum(page, seed) || count == 0 {
		return false, fmt.Errorf("%w: a page has a wrong checksum or no entry", errIndexCorrupt)
	}
	reader := binenc.NewReader(page[pageHeaderBytes:])
	decoded := new(entry)
	keyLength := 0
	for range count {
		head := int(reader.ReadUint8("shared length and flags"))
		if head&flagKeyLength != 0 {
			keyLength = int(reader.ReadUvarint("key length", 0, uint64(len(decoded.key))))
		}
		reader.ReadInto("key", decoded.key[min(head>>flagBits, keyLength):keyLength])
		decoded.ordinal = firstOrdinal + reader.ReadUvarint("ordinal", 0, math.MaxUint64)
		reader.ReadInto("source creator", decoded.source.Creator[:])
		decoded.source.Sequence = reader.ReadUvarint("source sequence", 1, block.MaxSequence)
		decoded.source.Hash = block.Hash{}
		if head&flagSourceHash != 0 {
			reader.ReadInto("source hash", decoded.source.Hash[:])
		}
		if err := reader.Err(); err != nil {
			return false, fmt.Errorf("%w: %w", errIndexCorrupt, err)
		}
		if !visit(decoded) {
			break
		}
	}
	return page[2] != 0, nil
}
