package ownchain

import (
	"fmt"

	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

// cursorReadSlots is the number of block slots that a slotCursor reads at once.
const cursorReadSlots = 1024

// slotCursor reads the block slots in order, on any goroutine.
type slotCursor struct {
	blocks *slotfile.Table
	census erasureCensus
	// sequence is the current block, and the first of slots.
	sequence, lastSequence uint64
	slots                  []byte
}

func (c *Chain) newSlotCursor(firstSequence, lastSequence uint64) slotCursor {
	return slotCursor{blocks: c.blocks, census: c.getErasureCensus(), sequence: firstSequence, lastSequence: lastSequence}
}

func (c *slotCursor) hasSlot() bool { return c.sequence <= c.lastSequence }

// advance follows a readSlot.
func (c *slotCursor) advance() { c.sequence, c.slots = c.sequence+1, c.slots[blockSlotBytes:] }

func (c *slotCursor) readSlot() (blockSlot, error) {
	if len(c.slots) == 0 {
		count := min(c.lastSequence-c.sequence+1, cursorReadSlots)
		slots := make([]byte, count*blockSlotBytes)
		if err := c.blocks.ReadCurrent(c.sequence, slots); err != nil {
			return blockSlot{}, err
		}
		if err := c.census.verify(c.sequence, c.sequence+count-1); err != nil {
			return blockSlot{}, err
		}
		c.slots = slots
	}
	return decodeBlockSlot(c.slots), nil
}

// listVoidContent advances past the blocks of the next entry, and returns the regions of its content that belong to
// none of them: those of retries and of invalid items, which must be zeros.
func (c *slotCursor) listVoidContent(entry raftlog.StoredEntry) (regions []raftlog.Extent, _ error) {
	offset := entry.Prefix.End()
	addRegion := func(end int64) {
		if end > offset {
			regions = append(regions, raftlog.Extent{Offset: offset, Length: uint32(end - offset)})
		}
	}
	for ; c.hasSlot(); c.advance() {
		slot, err := c.readSlot()
		if err != nil {
			return nil, err
		}
		if slot.item.Offset >= entry.Prefix.End() {
			break
		}
		if slot.item.Offset < entry.Prefix.Offset || slot.contentOffset < offset {
			return nil, c.newMisplacedError()
		}
		addRegion(slot.contentOffset)
		offset = slot.contentOffset + int64(slot.contentBytes)
	}
	addRegion(entry.ContentEnd)
	return regions, nil
}

func (c *slotCursor) newMisplacedError() error {
	return fmt.Errorf("%w: slot %d of %s lies outside its entry", slotfile.ErrCorrupt, c.sequence, blockFileName)
}
