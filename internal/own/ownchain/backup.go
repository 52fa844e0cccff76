package ownchain

import (
	"fmt"
	"io"
	"math"

	"github.com/salvora/blocklace/internal/own/raftlog"
)

// WriteFiles writes a copy of the snapshot's entries. It has the content of the records that the chain lists as
// available, and zeros for all other content, whatever the log holds there.
func (s *Snapshot) WriteFiles(create raftlog.CreateFunc) error {
	return raftlog.WriteBackupFiles(s.EncodeLogState(s.end), s.end.Offset, create, func(output io.Writer) error {
		return s.VisitEntries(Cursor{}, math.MaxInt64, func(entry *BackupEntry) error {
			_, err := output.Write(entry.Frame)
			return err
		})
	})
}

// contentFilter follows the entries of the log through the block slots, which are in the same order.
type contentFilter struct {
	slotCursor
	lostContent sequenceSet
}

// filterEntry verifies the content of the next entry's available records, and clears the rest of it. It adds the
// records and the last block to entry.
func (f *contentFilter) filterEntry(frame raftlog.Frame, entry *BackupEntry) error {
	commandOffset, command, content := frame.GetCommandOffset(), frame.Command, frame.Content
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
		entry.End.Sequence, entry.End.Hash = f.sequence, slot.hash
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
			record := BackupRecord{f.sequence, int(slot.contentOffset - frame.Prefix.Offset), int(slot.contentBytes)}
			entry.Records = append(entry.Records, record)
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
