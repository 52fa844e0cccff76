package ownchain

import (
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

// blockPageSlots is the number of block slots that share a count of the erasureCensus: 4 KiB.
const blockPageSlots = 64

// erasureCensus is what a checkpoint knows about the erased slots of the block index. A sector that has reverted to
// before an erasure passes its checksums. But no erasure is ever undone, so its page then has fewer erased slots than
// the census. A mark of a disclosure counts like a further erasure. Its methods are safe for concurrent use.
type erasureCensus struct {
	file *slotfile.File
	// lastSequence is the last block that the counts cover.
	lastSequence uint64
	// pageCounts may end before the last page. It is never modified once a checkpoint holds it.
	pageCounts []byte
}

func (c *Chain) getErasureCensus() erasureCensus {
	return erasureCensus{c.blocks.File, c.checkpointed.head.Sequence, c.checkpointed.erasedPageCounts}
}

// verify checks the pages with the slots from first to last. Call it after reading them, and before using an
// available one.
func (c erasureCensus) verify(first, last uint64) error {
	for page := first / blockPageSlots; page <= last/blockPageSlots && page < uint64(len(c.pageCounts)); page++ {
		if c.pageCounts[page] == 0 {
			continue
		}
		count, err := c.countErased(page)
		if err != nil {
			return err
		}
		if count < c.pageCounts[page] {
			return fmt.Errorf("%w: the page at slot %d of %s has %d erasures and marks, expected %d",
				slotfile.ErrCorrupt, page*blockPageSlots, blockFileName, count, c.pageCounts[page])
		}
	}
	return nil
}

func (c erasureCensus) countErased(page uint64) (count byte, _ error) {
	first, end := max(page*blockPageSlots, 1), min((page+1)*blockPageSlots, c.lastSequence+1)
	slots := make([]byte, (end-first)*blockSlotBytes)
	if err := c.file.Read(first, slots); err != nil {
		return 0, err
	}
	for slot := range slices.Chunk(slots, blockSlotBytes) {
		decoded := decodeBlockSlot(slot)
		if decoded.isDisclosed {
			count++
		}
		if decoded.state == ContentErased {
			count++
		}
	}
	return count, nil
}

// beginBlockFlush returns a job that makes the block slots durable, and stores their census in captured.
func (c *Chain) beginBlockFlush(stamp uint64, captured *state) func() error {
	previous, flush := c.getErasureCensus(), c.blocks.BeginFlush(stamp, c.head.Sequence)
	pages := slices.Sorted(maps.Keys(c.erasedPages))
	clear(c.erasedPages)
	return func() error {
		next := erasureCensus{previous.file, captured.head.Sequence, slices.Clone(previous.pageCounts)}
		for _, page := range pages {
			yield.ToPoller()
			// The new erasures would make up for a lost one.
			if err := previous.verify(page*blockPageSlots, page*blockPageSlots); err != nil {
				return err
			}
			next.pageCounts = append(next.pageCounts, make([]byte, max(int(page)+1-len(next.pageCounts), 0))...)
		}
		err := flush()
		for i := 0; err == nil && i < len(pages); i++ {
			yield.ToPoller()
			next.pageCounts[pages[i]], err = next.countErased(pages[i])
		}
		captured.erasedPageCounts = next.pageCounts
		return err
	}
}
