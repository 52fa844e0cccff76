package refindex

import (
	"encoding/binary"
	"errors"
	"sort"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// A summary is a static B-tree over the pages of one sorted file, in a file of its own. Each node is a page that follows
// its children, so the root is the last:
//
//	leaf          = Bloom filter | fences of sorted pages | zeros | trailer
//	interior node = fences of nodes | zeros | trailer
//	fence         = key (16) and ordinal (8) of the child's first entry | child's page index (4)
//	trailer       = fence count (2) | is leaf (1) | is root (1) | CRC-32C (4)
//
// A filter has about 10 bits for each key of its pages, and admits about 1% of the absent ones. A summary is a function
// of its sorted file. So it needs no fsync and no entry in the checkpoint, and a release without summaries deletes it.
const (
	fenceBytes    = len(Key{}) + 8 + 4
	trailerOffset = pageBytes - checksumSize - 4

	// All bits of one key are in one cache line of a filter.
	filterLineBytes, filterLineCount, filterProbeCount = 64, 56, 6
	filterBytes                                        = filterLineBytes * filterLineCount

	maxLeafFences, maxInteriorFences = 16, trailerOffset / fenceBytes

	// cachedNodeCount (16 MiB) holds the filters of about 12 million entries.
	cachedNodeCount = 4 << 10
)

var errSummaryCorrupt = errors.New("summary of an index file is corrupt")

type summaryNode [pageBytes]byte

func (n *summaryNode) countFences() int { return int(binary.BigEndian.Uint16(n[trailerOffset:])) }
func (n *summaryNode) isLeaf() bool     { return n[trailerOffset+2] != 0 }
func (n *summaryNode) isRoot() bool     { return n[trailerOffset+3] != 0 }

func (n *summaryNode) getFence(index int) []byte {
	if n.isLeaf() {
		return n[filterBytes+index*fenceBytes:]
	}
	return n[index*fenceBytes:]
}

func (n *summaryNode) getChild(index int) int {
	return int(binary.BigEndian.Uint32(n.getFence(index)[len(Key{})+8:]))
}

// findChild returns the index of the last fence that does not follow low, or else 0.
func (n *summaryNode) findChild(low *entry) int {
	return sort.Search(n.countFences()-1, func(index int) bool {
		fence := n.getFence(index + 1)
		order := low.key.compare((*Key)(fence))
		return order < 0 || order == 0 && low.ordinal < binary.BigEndian.Uint64(fence[len(Key{}):])
	})
}

// getFilterLine takes the line from the bits of hash that no probe uses.
func (n *summaryNode) getFilterLine(hash uint64) *[filterLineBytes]byte {
	const probeBits = 9 * filterProbeCount
	return (*[filterLineBytes]byte)(n[(hash>>probeBits*filterLineCount)>>(64-probeBits)*filterLineBytes:])
}

func (n *summaryNode) addToFilter(hash uint64) {
	line := n.getFilterLine(hash)
	for range filterProbeCount {
		line[hash>>3%filterLineBytes] |= 1 << (hash % 8)
		hash >>= 9
	}
}

func (n *summaryNode) mayContain(hash uint64) bool {
	line := n.getFilterLine(hash)
	for range filterProbeCount {
		if line[hash>>3%filterLineBytes]&(1<<(hash%8)) == 0 {
			return false
		}
		hash >>= 9
	}
	return true
}

// summary is the open summary of owner.
type summary struct {
	owner     *sortedFile
	file      vfs.File
	rootIndex int
	// firstSlot is 0 until the cache assigns it. The nodes take consecutive slots, so those of recent files do not collide.
	firstSlot int
	isCorrupt bool
}

// openSummary returns nil if owner has no complete summary.
func openSummary(owner *sortedFile) *summary {
	file, err := owner.directory.fs.Open(owner.directory.getPath(owner.getSummaryName()))
	if err != nil {
		return nil
	}
	if info, err := file.Stat(); err == nil && info.Size() >= pageBytes {
		opened, root := &summary{owner: owner, file: file}, new(summaryNode)
		if opened.rootIndex = int(
			info.Size()/pageBytes,
		) - 1; opened.readNode(root, opened.rootIndex) == nil &&
			root.isRoot() {
			return opened
		}
	}
	_ = file.Close() // It was only read.
	return nil
}

func (s *summary) hashKey(key *Key) uint64 { return key.hash(s.owner.directory.generation) }

// getChecksumSeed differs from that of every page of entries.
func (s *summary) getChecksumSeed(nodeIndex int) uint32 { return s.owner.getChecksumSeed(^nodeIndex) }

func (s *summary) readNode(dst *summaryNode, nodeIndex int) error {
	count, err := s.file.ReadAt(dst[:], int64(nodeIndex)*pageBytes)
	if count < pageBytes || !hasValidChecksum(dst[:], s.getChecksumSeed(nodeIndex)) {
		s.isCorrupt = true
		return errors.Join(errSummaryCorrupt, err)
	}
	return nil
}

// findLeaf returns the leaf in which the entries from low on start, which is valid until the next use of cache. limit is
// the first key of the next leaf.
func (s *summary) findLeaf(cache *pageCache, low *entry) (_ *summaryNode, limit Key, _ error) {
	limit = maxKey
	for nodeIndex := s.rootIndex; ; {
		node, err := cache.getNode(s, nodeIndex)
		if err != nil || node.isLeaf() {
			return node, limit, err
		}
		index := node.findChild(low)
		if index+1 < node.countFences() {
			limit = Key(node.getFence(index + 1))
		}
		nodeIndex = node.getChild(index)
	}
}

// pageCache is the memory of a table's queries: a direct-mapped cache of summary nodes, and a buffer.
type pageCache struct {
	slots             [cachedNodeCount]cachedNode
	assignedSlotCount int
	entryPage         [pageBytes]byte
}

type cachedNode struct {
	owner *summary
	index int
	node  *summaryNode
}

func (c *pageCache) getNode(owner *summary, nodeIndex int) (*summaryNode, error) {
	if owner.firstSlot == 0 {
		owner.firstSlot, c.assignedSlotCount = c.assignedSlotCount+1, c.assignedSlotCount+owner.rootIndex+1
	}
	slot := &c.slots[(owner.firstSlot+nodeIndex)%cachedNodeCount]
	if slot.owner == owner && slot.index == nodeIndex {
		return slot.node, nil
	}
	if slot.owner = nil; slot.node == nil {
		slot.node = new(summaryNode)
	}
	if err := owner.readNode(slot.node, nodeIndex); err != nil {
		return nil, err
	}
	slot.owner, slot.index = owner, nodeIndex
	return slot.node, nil
}
