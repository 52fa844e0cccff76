package pack

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/roster"
)

const (
	// These bound what merging adds to the bodies, in the encoded and in the merged
	// form alike: once per merged range, and once per extension. A derived pointer
	// is smaller than a literal one. Together they are smaller than the signature
	// that an extension drops, so a group never grows.
	mergedRangeBytes = 32
	extensionBytes   = 10
	// maxTargetHops bounds the search for a pointer's target among its creator's ranges.
	maxTargetHops = 8
)

// Builder turns a scan into packs. It is not safe for concurrent use.
type Builder struct {
	scanner  *blockstore.Scanner
	settings roster.Settings

	// The pack being built. Its buffers are reused by the next one.
	ranges             []mergedRange
	starts, extensions []byte
	// openMain and openForks index the last range of each branch.
	openMain  map[block.MemberID]int
	openForks map[forkKey]int
	// sizeBound is at least the size of the pack, and of its merged ranges.
	sizeBound int
}

type mergedRange struct {
	first                  uint64
	count, bodyBytes       int
	addedCount, addedBytes int // by extensions
	// previous indexes the preceding range of the same branch, or is noRange.
	previous int
	// signatureOffset locates the start's signature in Builder.starts.
	signatureOffset int
	signature       block.Signature
}

type forkKey struct {
	creator block.MemberID
	branch  uint32
}

var builderPool = sync.Pool{
	New: func() any { return &Builder{openMain: map[block.MemberID]int{}, openForks: map[forkKey]int{}} },
}

// NewBuilder returns a builder that consumes scanner.
func NewBuilder(scanner *blockstore.Scanner, settings roster.Settings) *Builder {
	b, _ := builderPool.Get().(*Builder)
	b.scanner, b.settings = scanner, settings
	return b
}

// Release gives the builder's buffers to a later builder. It must be the last call.
func (b *Builder) Release() {
	b.scanner = nil
	builderPool.Put(b)
}

// AppendNext appends the next pack to dst. The pack holds at least one group, ends
// with the group that reaches targetBytes, and never exceeds MaxGroupBytes. Only a
// single group exceeds ComputeMaxBlockCount. At the current end of the log it
// returns dst and io.EOF, and may be called again.
func (b *Builder) AppendNext(dst []byte, targetBytes int) ([]byte, error) {
	b.ranges, b.starts, b.extensions, b.sizeBound = b.ranges[:0], b.starts[:0], b.extensions[:0], 0
	clear(b.openMain)
	clear(b.openForks)
	remainingBlockCount := ComputeMaxBlockCount(b.settings.MaxGroupBytes)
	for len(b.ranges) == 0 || len(b.starts)+len(b.extensions) < targetBytes {
		group, err := b.scanner.Peek()
		groupBytes := 0
		for i := range group.Ranges {
			groupBytes += group.Ranges[i].EncodedSize()
			remainingBlockCount -= group.Ranges[i].Count
		}
		if len(b.ranges) > 0 && remainingBlockCount < 0 {
			break
		}
		// A later pack has the room that addGroup needs to derive the pointers of a merged group.
		if len(b.ranges) > 0 && len(group.Ranges) > 1 && b.sizeBound+2*groupBytes > b.settings.MaxGroupBytes {
			break
		}
		if err != nil || b.sizeBound+groupBytes > b.settings.MaxGroupBytes {
			if len(b.ranges) > 0 {
				break // the next call meets the group or the error again
			}
			if err == nil {
				err = fmt.Errorf("stored group of %d bytes exceeds max_group_bytes %d", groupBytes, b.settings.MaxGroupBytes)
			}
			return dst, err
		}
		b.addGroup(&group, groupBytes)
		b.scanner.Advance()
	}
	return b.appendPack(dst), nil
}

// addGroup adds a group's ranges. Those of a merged group point into each other, so where pointers are a large part,
// it adds their blocks in causal order, which lets it derive them.
func (b *Builder) addGroup(group *blockstore.Group, groupBytes int) {
	// A plain block has 33 bytes, and one with a pointer about 77.
	const minBlockBytes = 56
	blockCount, hasForks := 0, false
	for i := range group.Ranges {
		blockCount, hasForks = blockCount+group.Ranges[i].Count, hasForks || b.scanner.HasForks(group.Ranges[i].Creator)
	}
	// Each split adds less than the pointer that causes it, so sizeBound grows by less than twice the group.
	if blockCount == len(group.Ranges) || len(group.Ranges) == 1 || hasForks || groupBytes < blockCount*minBlockBytes ||
		b.sizeBound+2*groupBytes > b.settings.MaxGroupBytes {
		for i := range group.Ranges {
			b.addRange(&group.Ranges[i], &group.Ranges[i], group.Branches[i])
		}
		return
	}
	blockstore.VisitRuns(group.Ranges, func(run blockstore.Run) {
		whole := &group.Ranges[run.Index]
		part := *whole
		part.First, part.Count, part.Bodies = run.First, run.Count, run.Bodies
		if run.First == whole.First {
			b.addRange(&part, whole, 0)
		} else {
			b.extendRange(b.openMain[whole.Creator], &part)
		}
	})
}

// addRange adds next, which is whole or its first blocks.
func (b *Builder) addRange(next, whole *block.Range, branch uint32) {
	index, isOpen := b.openMain[next.Creator]
	if branch != 0 {
		index, isOpen = b.openForks[forkKey{next.Creator, branch}]
	}
	if !isOpen {
		index = noRange
	} else if open := &b.ranges[index]; open.first+uint64(open.count) == next.First &&
		open.count+whole.Count <= b.settings.MaxBlocksPerSignature && whole.MayExtend(open.bodyBytes) {
		b.extendRange(index, next)
		return
	}
	if branch == 0 {
		b.openMain[next.Creator] = len(b.ranges)
	} else {
		b.openForks[forkKey{next.Creator, branch}] = len(b.ranges)
	}
	b.starts, b.sizeBound = next.AppendEncoding(b.starts), b.sizeBound+next.EncodedSize()
	b.ranges = append(b.ranges, mergedRange{
		first: next.First, count: next.Count, bodyBytes: len(next.Bodies), previous: index,
		signatureOffset: len(b.starts) - len(next.Signature), signature: next.Signature,
	})
}

func (b *Builder) extendRange(index int, next *block.Range) {
	// derivedCount is written last, into one reserved byte.
	const maxDerivedCount = 127
	dst := append(binary.AppendUvarint(b.extensions, uint64(index)), 0)
	countOffset, literalStart := len(dst)-1, 0
	for span := range block.FindPointers(next.Bodies) {
		pointer := span.Parse(next.Bodies)
		targetIndex, distance := b.findTarget(pointer.ID.Creator, pointer.ID.Sequence)
		if targetIndex == noRange || dst[countOffset] == maxDerivedCount {
			continue
		}
		dst = append(binary.AppendUvarint(dst, uint64(span.Start-literalStart)), next.Bodies[literalStart:span.Start]...)
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(targetIndex)<<1|uint64(pointer.Kind)), distance)
		dst[countOffset]++
		literalStart = span.End
	}
	b.extensions = append(binary.AppendUvarint(dst, uint64(len(next.Bodies)-literalStart)), next.Bodies[literalStart:]...)

	open := &b.ranges[index]
	if open.addedCount == 0 {
		b.sizeBound += mergedRangeBytes
	}
	b.sizeBound += len(next.Bodies) + extensionBytes
	open.count, open.addedCount = open.count+next.Count, open.addedCount+next.Count
	open.bodyBytes, open.addedBytes = open.bodyBytes+len(next.Bodies), open.addedBytes+len(next.Bodies)
	open.signature = next.Signature
}

// findTarget returns the range that already holds a pointer's target, or noRange,
// and the target's distance from that range's last block. The builder hashes
// nothing, so it needs the creator and sequence alone to identify the block.
func (b *Builder) findTarget(creator block.MemberID, sequence uint64) (index int, distance uint64) {
	index, isOpen := b.openMain[creator]
	if !isOpen || b.scanner.HasForks(creator) {
		return noRange, 0
	}
	for hop := 0; hop < maxTargetHops && index != noRange; hop++ {
		r := &b.ranges[index]
		if offset := sequence - r.first; offset < uint64(r.count) {
			return index, uint64(r.count) - 1 - offset
		}
		index = r.previous
	}
	return noRange, 0
}

func (b *Builder) appendPack(dst []byte) []byte {
	var sizes []byte
	sizeCount := uint64(0)
	for i := range b.ranges {
		if r := &b.ranges[i]; r.addedCount > 0 {
			copy(b.starts[r.signatureOffset:], r.signature[:])
			for _, field := range [...]int{i, r.addedCount, r.addedBytes} {
				sizes = binary.AppendUvarint(sizes, uint64(field))
			}
			sizeCount++
		}
	}
	dst = append(slices.Grow(dst, len(b.starts)+mergedRangeBytes+len(sizes)+len(b.extensions)), b.starts...)
	if sizeCount == 0 {
		return dst
	}
	dst = binary.AppendUvarint(append(dst, separator[:]...), sizeCount)
	return append(append(dst, sizes...), b.extensions...)
}
