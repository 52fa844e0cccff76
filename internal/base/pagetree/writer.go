package pagetree

import (
	"io"

	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/yield"
)

const (
	// entryOverheadBytes bounds the two length prefixes of an entry that fits a page.
	entryOverheadBytes = 4
	// nodeOverheadBytes bounds the height and the entry count.
	nodeOverheadBytes = 3
	// splitBytes is what a node that is split keeps in its first part. It suits keys that mostly ascend.
	splitBytes = pageBytes * 9 / 10
)

// treeWriter writes the changed nodes of one transaction to free pages. It drops empty nodes, and merges no others.
type treeWriter struct {
	file  io.WriterAt
	pages *pageMap

	written, replaced []pointer
	err               error
}

// writeTree returns the pointer that replaces that of root.
func (w *treeWriter) writeTree(root entry) (pointer, error) {
	entries := w.writeChild(nil, root)
	for height := root.child.height + 1; len(entries) > 1; height++ {
		entries = w.writeEntries(nil, height, entries)
	}
	if len(entries) == 0 {
		return pointer{}, w.err
	}
	return decodePointer(entries[0].value), w.err
}

// writeChild appends the entries that replace parent: none for an empty node, and several for a large one.
func (w *treeWriter) writeChild(dst []entry, parent entry) []entry {
	if parent.child == nil || !parent.child.isChanged {
		return append(dst, parent)
	}
	w.replaced = append(w.replaced, decodePointer(parent.value))
	entries := parent.child.entries
	if parent.child.height > 0 {
		entries = make([]entry, 0, len(entries)+1)
		for _, e := range parent.child.entries {
			entries = w.writeChild(entries, e)
		}
	}
	return w.writeEntries(dst, parent.child.height, entries)
}

// writeEntries divides entries into nodes of height, and appends an entry for each node.
func (w *treeWriter) writeEntries(dst []entry, height byte, entries []entry) []entry {
	for len(entries) > 0 && w.err == nil {
		count := countFitting(entries, height, pageBytes)
		if count < len(entries) {
			count = countFitting(entries, height, splitBytes)
		}
		yield.ToPoller()
		data := encodeNode(height, entries[:count])
		at := w.pages.allocate(len(data) / pageBytes)
		at.checksum, w.written = checksum.Compute(data), append(w.written, at)
		_, w.err = w.file.WriteAt(data, int64(at.page)*pageBytes)
		dst, entries = append(dst, entry{key: entries[0].key, value: at.encode()}), entries[count:]
	}
	return dst
}

// countFitting returns how many entries fit maxBytes. A branch has at least two, so that each level is smaller
// than the one below. A large value gets a leaf of its own, which no read of its neighbors loads.
func countFitting(entries []entry, height byte, maxBytes int) int {
	usedBytes := nodeOverheadBytes
	for count, e := range entries {
		if usedBytes += len(e.key) + len(e.value) + entryOverheadBytes; usedBytes > maxBytes && count > min(int(height), 1) {
			return count
		}
	}
	return len(entries)
}
