package ownchain

import (
	"errors"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// Cursor is the end of an applied entry. The zero value is the start of the log.
type Cursor struct {
	Index  uint64
	Offset int64
	// EntryOffset and EntryChecksum are those of the entry's immutable prefix.
	EntryOffset   int64
	EntryChecksum uint32
	// Sequence and Hash are those of the last block up to the entry, or zero.
	Sequence uint64
	Hash     block.Hash
}

// BackupEntry is one entry as the log stores it, with zeros for all content but that of Records.
type BackupEntry struct {
	Frame   []byte
	Records []BackupRecord
	End     Cursor
}

// BackupRecord locates an available record's content in its frame.
type BackupRecord struct {
	Sequence      uint64
	Start, Length int
}

// Snapshot reads the entries that were applied at its creation, once they are durable, on any one goroutine. It sees
// every erasure up to them, and can see later ones. Its methods fail with raftlog.ErrChecksum at a corrupt entry or
// record, unless that record is intact on no node, which must not prevent backups.
type Snapshot struct {
	log    *raftlog.Log
	end    Cursor
	filter contentFilter
}

// TakeSnapshot costs no I/O.
func (c *Chain) TakeSnapshot() *Snapshot {
	return &Snapshot{
		log: c.log, end: Cursor{Index: c.appliedIndex, Offset: c.appliedOffset},
		filter: contentFilter{slotCursor: c.newSlotCursor(1, c.head.Sequence), lostContent: c.lostContent.clone()},
	}
}

// GetEnd returns the end of the last entry. It has only Index and Offset.
func (s *Snapshot) GetEnd() Cursor { return s.end }

// EncodeLogState returns the state file of a copy of the log up to end.
func (s *Snapshot) EncodeLogState(end Cursor) []byte { return s.log.EncodeBackupState(end.Offset) }

// VisitEntries visits the entries after start, until they have maxBytes. visit may modify an entry, but not retain it.
func (s *Snapshot) VisitEntries(start Cursor, maxBytes int64, visit func(*BackupEntry) error) error {
	filter, entry := s.filter, BackupEntry{End: start}
	filter.sequence = start.Sequence + 1
	return s.log.VisitFrames(start.Index, start.Offset, s.end.Offset, func(frame raftlog.Frame) (bool, error) {
		entry.Frame, entry.Records = frame.Data, entry.Records[:0]
		entry.End.Index, entry.End.Offset = entry.End.Index+1, frame.Prefix.Offset+int64(len(frame.Data))
		entry.End.EntryOffset, entry.End.EntryChecksum = frame.Prefix.Offset, frame.Prefix.Checksum
		if err := filter.filterEntry(frame, &entry); err != nil {
			return false, err
		}
		return entry.End.Offset-start.Offset < maxBytes, visit(&entry)
	})
}

func (s *Snapshot) readSlot(sequence uint64) (blockSlot, error) {
	cursor := s.filter.slotCursor
	cursor.sequence, cursor.lastSequence = sequence, sequence
	return cursor.readSlot()
}

// Contains reports whether the log has the entries up to end, which a VisitEntries of any log has returned.
func (s *Snapshot) Contains(end Cursor) (isHeld bool, err error) {
	if end.Index == 0 || end.Offset > s.end.Offset || end.Index > s.end.Index || end.Sequence > s.filter.lastSequence {
		return end.Index == 0, nil
	}
	if end.Sequence > 0 {
		if slot, err := s.readSlot(end.Sequence); err != nil || slot.hash != end.Hash {
			return false, err
		}
	}
	err = s.log.VisitFrames(end.Index-1, end.EntryOffset, end.Offset, func(frame raftlog.Frame) (bool, error) {
		isHeld = frame.Prefix.Checksum == end.EntryChecksum
		return false, nil
	})
	if errors.Is(err, raftlog.ErrChecksum) { // Another log has no frame at that offset.
		return false, nil
	}
	return isHeld, err
}

// ListErasures returns, in ascending order, the records up to lastSequence that the entries after start have erased.
func (s *Snapshot) ListErasures(start Cursor, lastSequence uint64) (erased []uint64, _ error) {
	var named []uint64
	err := s.log.VisitFrames(start.Index, start.Offset, s.end.Offset, func(frame raftlog.Frame) (bool, error) {
		// The rest of a malformed entry is void.
		_ = visitItems(frame.Command, frame.Content, func(item *storedItem) error {
			named = append(named, item.ErasedSequences...)
			return nil
		})
		return true, nil
	})
	slices.Sort(named)
	for _, sequence := range slices.Compact(named) {
		if err != nil || sequence == 0 || sequence > lastSequence {
			continue
		}
		// An item that is void erases nothing.
		var slot blockSlot
		if slot, err = s.readSlot(sequence); slot.state == ContentErased {
			erased = append(erased, sequence)
		}
	}
	return erased, err
}
