package ownchain

import (
	"fmt"

	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

// backupReadSlots is the number of block slots that a backup reads at once.
const backupReadSlots = 1024

// PrepareBackup returns a job, for any goroutine, that copies the applied entries once they are durable. The copy
// has the content of the records that the chain lists as available, and zeros for all other content, whatever the
// log holds there. The job fails with raftlog.ErrChecksum at a corrupt entry or record, unless that record is intact
// on no node, which must not prevent backups.
func (c *Chain) PrepareBackup() func(raftlog.CreateFunc) error {
	endOffset, lastSequence, lostContent := c.appliedOffset, c.head.Sequence, c.lostContent.clone()
	return func(create raftlog.CreateFunc) error {
		filter := contentFilter{blocks: c.blocks, lostContent: lostContent, sequence: 1, lastSequence: lastSequence}
		return c.log.WriteBackup(endOffset, create, filter.filterEntry)
	}
}

// contentFilter follows the entries of the log through the block slots, which are in the same order.
type contentFilter struct {
	blocks      *slotfile.Table
	lostContent sequenceSet
	// sequence is the next block, and the first of slots.
	sequence, lastSequence uint64
	slots                  []byte
}

// filterEntry verifies the content of the next entry's available records, and clears the rest of content.
func (f *contentFilter) filterEntry(commandOffset int64, command, content []byte) error {
	contentOffset := commandOffset + int64(len(command))
	var keptEnd int64
	for ; f.sequence <= f.lastSequence; f.sequence, f.slots = f.sequence+1, f.slots[blockSlotBytes:] {
		slot, err := f.readSlot()
		if err != nil {
			return err
		}
		if slot.item.Offset >= contentOffset {
			break
		}
		if slot.state != ContentAvailable {
			continue
		}
		start := slot.contentOffset - contentOffset
		end := start + int64(slot.contentBytes)
		if slot.item.Offset < commandOffset || slot.item.End() > contentOffset || start < keptEnd ||
			end > int64(len(content)) {
			return fmt.Errorf("%w: slot %d of %s lies outside its entry", slotfile.ErrCorrupt, f.sequence, blockFileName)
		}
		item, err := DecodeItem(command[slot.item.Offset-commandOffset:][:slot.item.Length])
		if err != nil {
			return err
		}
		isKept, err := f.checkContent(slot.getContentExtent(&item), content[start:end])
		if err != nil {
			return err
		}
		if isKept {
			clear(content[keptEnd:start])
			keptEnd = end
		}
	}
	clear(content[keptEnd:])
	return nil
}

// checkContent reports false if the current record was erased after its slot was read.
func (f *contentFilter) checkContent(extent raftlog.Extent, content []byte) (isKept bool, _ error) {
	errCorrupt := extent.Verify(content)
	if errCorrupt == nil || f.lostContent.contains(f.sequence) {
		return true, nil
	}
	// A slot changes before its content is overwritten.
	f.slots = nil
	slot, err := f.readSlot()
	if err == nil && slot.state != ContentErased {
		return false, fmt.Errorf("the content of block %d: %w", f.sequence, errCorrupt)
	}
	return false, err
}

func (f *contentFilter) readSlot() (blockSlot, error) {
	if len(f.slots) == 0 {
		f.slots = make([]byte, min(f.lastSequence-f.sequence+1, backupReadSlots)*blockSlotBytes)
		if err := f.blocks.ReadCurrent(f.sequence, f.slots); err != nil {
			return blockSlot{}, err
		}
	}
	return decodeBlockSlot(f.slots), nil
}
