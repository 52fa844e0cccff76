package simdisk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
)

// sectorBytes is the unit that a power loss keeps or discards as a whole.
const sectorBytes = 512

// inode is a file or, if entries is not nil, a directory.
type inode struct {
	data         []byte
	durableData  []byte
	dirtySectors []int // in order of writing; may repeat
	// previousSectors has the durable contents of each sector before its last change, unless those were zeros.
	previousSectors map[int][]byte

	entries        directoryEntries
	durableEntries directoryEntries
	changes        []directoryEntries // unsynced, each atomic; a nil inode removes the name
}

type directoryEntries map[string]*inode

func (e directoryEntries) applyChange(change directoryEntries) {
	for name, child := range change {
		if child == nil {
			delete(e, name)
		} else {
			e[name] = child
		}
	}
}

func (e directoryEntries) listNames() []string { return slices.Sorted(maps.Keys(e)) }

func newDirectory() *inode {
	return &inode{entries: directoryEntries{}, durableEntries: directoryEntries{}}
}

func (n *inode) isDirectory() bool { return n.entries != nil }

func (n *inode) changeEntries(change directoryEntries) {
	n.entries.applyChange(change)
	n.changes = append(n.changes, change)
}

func (n *inode) writeAt(data []byte, offset int) {
	if len(data) == 0 {
		return
	}
	end := offset + len(data)
	n.data = growTo(n.data, end)
	copy(n.data[offset:], data)
	for sector := offset / sectorBytes; sector*sectorBytes < end; sector++ {
		if count := len(n.dirtySectors); count == 0 || n.dirtySectors[count-1] != sector {
			n.dirtySectors = append(n.dirtySectors, sector)
		}
	}
}

func (n *inode) sync() {
	for _, change := range n.changes {
		n.durableEntries.applyChange(change)
	}
	for _, sector := range n.dirtySectors {
		n.savePreviousSector(sector)
		n.durableData = copySector(n.durableData, n.data, sector)
	}
	n.changes, n.dirtySectors = nil, n.dirtySectors[:0]
}

func getSector(data []byte, sector int) []byte {
	return data[min(sector*sectorBytes, len(data)):min((sector+1)*sectorBytes, len(data))]
}

func (n *inode) savePreviousSector(sector int) {
	previous := getSector(n.durableData, sector)
	if len(bytes.TrimLeft(previous, "\x00")) == 0 || bytes.HasPrefix(getSector(n.data, sector), previous) {
		return
	}
	if n.previousSectors == nil {
		n.previousSectors = map[int][]byte{}
	}
	n.previousSectors[sector] = bytes.Clone(previous)
}

func copySector(destination, source []byte, sector int) []byte {
	start, end := sector*sectorBytes, min((sector+1)*sectorBytes, len(source))
	if start >= end {
		return destination // The file was truncated after the write.
	}
	destination = growTo(destination, end)
	copy(destination[start:], source[start:end])
	return destination
}

func growTo(data []byte, size int) []byte {
	return append(data, make([]byte, max(size-len(data), 0))...)
}

// clone copies the inode without copying its children.
func (n *inode) clone() *inode {
	copied := &inode{
		data: bytes.Clone(n.data), durableData: bytes.Clone(n.durableData), dirtySectors: slices.Clone(n.dirtySectors),
		entries: maps.Clone(n.entries), durableEntries: maps.Clone(n.durableEntries),
		previousSectors: maps.Clone(n.previousSectors),
	}
	for _, change := range n.changes {
		copied.changes = append(copied.changes, maps.Clone(change))
	}
	return copied
}

// cloneSynced copies the readable state and makes all of it durable.
func (n *inode) cloneSynced() *inode {
	synced := inode{
		data: n.data, durableData: n.data, entries: n.entries, durableEntries: n.entries,
		previousSectors: n.previousSectors,
	}
	return synced.clone()
}

// viewDurable returns the durable state, sharing its bytes with n.
func (n *inode) viewDurable() *inode {
	return &inode{data: n.durableData, entries: maps.Clone(n.durableEntries), previousSectors: n.previousSectors}
}

func (n *inode) cloneDurable() *inode { return n.viewDurable().cloneSynced() }

// crash returns the durable state plus a random share of the unsynced state.
func (n *inode) crash(random *rand.Rand) *inode {
	result := n.cloneDurable()
	if len(n.changes) > 0 {
		isReordered := random.IntN(3) == 0
		for _, change := range n.changes[:random.IntN(len(n.changes)+1)] {
			if !isReordered || random.IntN(2) == 0 {
				result.entries.applyChange(change)
			}
		}
	}
	if len(n.dirtySectors) == 0 {
		return result.cloneSynced()
	}
	var keptSectors []int
	switch random.IntN(6) {
	case 0:
		keptSectors = n.dirtySectors
	case 1:
		keptSectors = n.dirtySectors[:random.IntN(len(n.dirtySectors))]
	case 2, 3:
		// The file size is durable, and lost sectors at the end read as zeros.
		result.data = growTo(result.data, len(n.data))
		keptSectors = slices.DeleteFunc(slices.Clone(n.dirtySectors), func(int) bool { return random.IntN(2) == 0 })
	}
	for _, sector := range keptSectors {
		result.data = copySector(result.data, n.data, sector)
	}
	return result.cloneSynced()
}

// copyTree applies copyInode to n and to every inode that the copies name, in
// a deterministic order and once per inode.
func (n *inode) copyTree(copyInode func(*inode) *inode) *inode {
	copies := map[*inode]*inode{nil: nil}
	var visit func(*inode) *inode
	visit = func(original *inode) *inode {
		copied, isCopied := copies[original]
		if isCopied {
			return copied
		}
		copied = copyInode(original)
		copies[original] = copied
		for _, entries := range append([]directoryEntries{copied.entries, copied.durableEntries}, copied.changes...) {
			for _, name := range entries.listNames() {
				entries[name] = visit(entries[name])
			}
		}
		return copied
	}
	return visit(n)
}

func (n *inode) walkFiles(prefix string, visit func(path string, file *inode)) {
	if !n.isDirectory() {
		visit(prefix, n)
	}
	for _, name := range n.entries.listNames() {
		n.entries[name].walkFiles(path.Join(prefix, name), visit)
	}
}

func (n *inode) holdsDurably(pattern []byte) bool {
	for _, child := range n.durableEntries {
		if child.holdsDurably(pattern) {
			return true
		}
	}
	return bytes.Contains(n.durableData, pattern)
}
