package ownchain

import (
	"fmt"

	"github.com/salvora/blocklace/internal/own/raftlog"
)

// PrepareBackup returns a job, for any goroutine, that copies the applied entries once they are durable. The copy
// has the content of the records that the chain lists as available, and zeros for all other content, whatever the
// log holds there. The job fails with raftlog.ErrChecksum at a corrupt entry or record, unless that record is intact
// on no node, which must not prevent backups.
func (c *Chain) PrepareBackup() func(raftlog.CreateFunc) error {
	endOffset, initial := c.appliedOffset, contentFilter{c.newSlotCursor(1, c.head.Sequence), c.lostContent.clone()}
	return func(create raftlog.CreateFunc) error {
		filter := initial
		return c.log.WriteBackup(endOffset, create, filter.filterEntry)
	}
}

// contentFilter follows the entries of the log through the block slots, which are in the same order.
type contentFilter struct {
	slotCursor
	lostContent sequenceSet
}

// filterEntry verifies the content of the next entry's available records, and clears the rest of content.
func (f *contentFilter) filterEntry(commandOffset int64, command, content []byte) error {
	contentOffset := commandOffset + int64(len(command))
	var keptEnd int64
	for ; f.hasSlot(); f.advance() {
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
			return f.newMisplacedError()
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
