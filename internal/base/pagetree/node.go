package pagetree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
)

// A node fills consecutive pages. Its checksum covers the zeros too, since a sector that reverts there can hold a
// deleted value. The fields of a pointer are big-endian, and the other integers are varints:
//
//	node:    height 1 | entry count | for each entry: key length | key | value length | value | zeros
//	pointer: first page 4 | page count 4 | CRC-32C of the pages 4
const pointerBytes = 12

// pointer locates a node. The zero value is an empty leaf.
type pointer struct{ page, pageCount, checksum uint32 }

func (p pointer) encode() []byte {
	order := binary.BigEndian
	data := order.AppendUint32(make([]byte, 0, pointerBytes), p.page)
	return order.AppendUint32(order.AppendUint32(data, p.pageCount), p.checksum)
}

func decodePointer(data []byte) pointer {
	order := binary.BigEndian
	return pointer{order.Uint32(data), order.Uint32(data[4:]), order.Uint32(data[8:])}
}

// node is a leaf if height is 0. An entry of a branch has the first key of a child, and its pointer as the value.
type node struct {
	height    byte
	entries   []entry
	isChanged bool
}

type entry struct {
	key, value []byte
	// child is set once a transaction has read it.
	child *node
}

// findIndex returns the position of key in a leaf, or of the child that covers it.
func (n *node) findIndex(key []byte) (index int, isFound bool) {
	index, isFound = slices.BinarySearchFunc(n.entries, key, func(e entry, key []byte) int {
		return bytes.Compare(e.key, key)
	})
	if n.height > 0 && !isFound {
		index = max(index-1, 0)
	}
	return index, isFound
}

func countPages(byteCount int64) int { return int((byteCount + pageBytes - 1) / pageBytes) }

func padToPages(data []byte) []byte {
	return append(data, make([]byte, countPages(int64(len(data)))*pageBytes-len(data))...)
}

func encodeNode(height byte, entries []entry) []byte {
	data := binary.AppendUvarint(append(make([]byte, 0, pageBytes), height), uint64(len(entries)))
	for _, e := range entries {
		data = binenc.AppendPrefixed(binenc.AppendPrefixed(data, e.key), e.value)
	}
	return padToPages(data)
}

// readNode decodes nothing before the pages match the checksum in at.
func readNode(file io.ReaderAt, at pointer) (*node, error) {
	if at.pageCount == 0 {
		return new(node), nil
	}
	data := make([]byte, int(at.pageCount)*pageBytes)
	if _, err := file.ReadAt(data, int64(at.page)*pageBytes); err != nil {
		return nil, fmt.Errorf("%w: page %d: %w", ErrCorrupt, at.page, err)
	}
	if checksum.Compute(data) != at.checksum {
		return nil, fmt.Errorf("%w: page %d fails its checksum", ErrCorrupt, at.page)
	}
	reader := binenc.NewReader(data)
	decoded := &node{height: reader.ReadUint8("height")}
	decoded.entries = make([]entry, reader.ReadCount("entry count", len(data), 2))
	for i := range decoded.entries {
		decoded.entries[i].key = reader.ReadPrefixed("key", len(data))
		decoded.entries[i].value = reader.ReadPrefixed("value", len(data))
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("%w: page %d: %w", ErrCorrupt, at.page, err)
	}
	return decoded, nil
}
