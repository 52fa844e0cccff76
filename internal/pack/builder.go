// Package pack builds and verifies the batches in which a node catches up.
//
// A pack is a concatenation of range encodings. It holds whole groups in the
// sender's log order, so it is causally closed over what the receiver held before
// it. Each creator's consecutive ranges are merged, which drops all but the last
// signature: the receiver hashes every block but verifies few signatures.
//
// Builder and Verify do the CPU-heavy work and run on any goroutine. Pack.Close
// does only what depends on earlier packs being committed.
package pack

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/blockstore"
	"github.com/salvora/blocklace/roster"
)

// Builder turns a scan into packs. It is not safe for concurrent use.
type Builder struct {
	scanner  *blockstore.Scanner
	settings roster.Settings

	// ranges are those of the pack being built, in the order of their first
	// blocks in the log. Their buffers are reused by the next pack.
	ranges []block.Range
	// openMain and openForks index the last range of each branch.
	openMain  map[block.MemberID]int
	openForks map[forkKey]int
	// size is an upper bound on the encoded size of ranges.
	size int
}

type forkKey struct {
	creator block.MemberID
	branch  uint32
}

// mergeSlackBytes bounds the growth of a range's two length varints by merging.
const mergeSlackBytes = 3

// NewBuilder returns a builder that consumes scanner.
func NewBuilder(scanner *blockstore.Scanner, settings roster.Settings) *Builder {
	return &Builder{scanner: scanner, settings: settings, openMain: map[block.MemberID]int{}, openForks: map[forkKey]int{}}
}

// AppendNext appends the next pack to dst. The pack holds at least one group, ends
// with the group that reaches targetBytes, and never exceeds MaxGroupBytes. At the
// current end of the log it returns dst and io.EOF, and may be called again.
func (b *Builder) AppendNext(dst []byte, targetBytes int) ([]byte, error) {
	b.ranges, b.size = b.ranges[:0], 0
	clear(b.openMain)
	clear(b.openForks)
	for b.size == 0 || b.size < targetBytes {
		group, err := b.scanner.Peek()
		if err != nil {
			if b.size == 0 {
				return dst, err
			}
			break // the next call meets the error again
		}
		groupBytes := 0
		for i := range group.Ranges {
			groupBytes += group.Ranges[i].EncodedSize()
		}
		// Merging only shrinks a group, since it drops a signature.
		if b.size+groupBytes > b.settings.MaxGroupBytes {
			if b.size == 0 {
				return dst, fmt.Errorf("stored group of %d bytes exceeds max_group_bytes %d", groupBytes, b.settings.MaxGroupBytes)
			}
			break
		}
		for i := range group.Ranges {
			b.addRange(&group.Ranges[i], group.Branches[i])
		}
		b.scanner.Advance()
	}
	dst = slices.Grow(dst, b.size)
	for i := range b.ranges {
		dst = b.ranges[i].AppendEncoding(dst)
	}
	return dst, nil
}

func (b *Builder) addRange(next *block.Range, branch uint32) {
	index, isOpen := b.openMain[next.Creator]
	if branch != 0 {
		index, isOpen = b.openForks[forkKey{next.Creator, branch}]
	}
	if isOpen {
		open := &b.ranges[index]
		if open.Count+next.Count <= b.settings.MaxBlocksPerSignature && len(open.Bodies)+len(next.Bodies) <= block.MaxRangeBytes {
			open.Count += next.Count
			open.Bodies, open.Signature = append(open.Bodies, next.Bodies...), next.Signature
			b.size += len(next.Bodies) + mergeSlackBytes
			return
		}
	}
	index = len(b.ranges)
	if branch == 0 {
		b.openMain[next.Creator] = index
	} else {
		b.openForks[forkKey{next.Creator, branch}] = index
	}
	b.ranges = slices.Grow(b.ranges, 1)[:index+1]
	bodies := append(b.ranges[index].Bodies[:0], next.Bodies...)
	b.ranges[index] = *next
	b.ranges[index].Bodies = bodies
	b.size += next.EncodedSize()
}
