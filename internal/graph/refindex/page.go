package refindex

import (
	"encoding/binary"
	"fmt"

	"github.com/salvora/blocklace/block"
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
	if flags&flagSourceHash != 0 {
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

// pageDecoder reads the entries of one page at a time. Its errors wrap errIndexCorrupt.
type pageDecoder struct {
	firstOrdinal   uint64
	rest           []byte
	remainingCount int
	keyLength      int
	isLastPage     bool
	current        entry
}

// start verifies page, which must not change until its last entry is decoded.
func (p *pageDecoder) start(page []byte, seed uint32) error {
	count := int(binary.BigEndian.Uint16(page))
	if !hasValidChecksum(page, seed) || count == 0 {
		return fmt.Errorf("%w: a page has a wrong checksum or no entry", errIndexCorrupt)
	}
	*p = pageDecoder{
		firstOrdinal: p.firstOrdinal, rest: page[pageHeaderBytes:], remainingCount: count, isLastPage: page[2] != 0,
	}
	return nil
}

var errMalformedEntry = fmt.Errorf("%w: a page has a malformed entry", errIndexCorrupt)

// decodeNext sets current. remainingCount must be positive. Merges spend most of their time here, so it uses no
// binenc.Reader.
func (p *pageDecoder) decodeNext() error {
	data, decoded := p.rest, &p.current
	if len(data) < 2 {
		return errMalformedEntry
	}
	head := int(data[0])
	if data = data[1:]; head&flagKeyLength != 0 {
		p.keyLength, data = int(data[0]), data[1:]
	}
	if p.keyLength > len(decoded.key) {
		return errMalformedEntry
	}
	data = data[copy(decoded.key[min(head>>flagBits, p.keyLength):p.keyLength], data):]
	ordinal, size := binary.Uvarint(data)
	if size <= 0 || len(data) < size+len(block.MemberID{}) {
		return errMalformedEntry
	}
	decoded.ordinal, decoded.source.Creator = p.firstOrdinal+ordinal, block.MemberID(data[size:])
	data = data[size+len(block.MemberID{}):]
	if decoded.source.Sequence, size = binary.Uvarint(data); size <= 0 {
		return errMalformedEntry
	}
	if data, decoded.source.Hash = data[size:], (block.Hash{}); head&flagSourceHash != 0 {
		data = data[copy(decoded.source.Hash[:], data):]
	}
	p.rest, p.remainingCount = data, p.remainingCount-1
	return nil
}
