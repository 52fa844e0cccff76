package blockstore

import (
	"fmt"
	"math/rand/v2"

	"github.com/salvora/blocklace/internal/base/pagecache"
)

const (
	// journalSyncBytes is how much of the journal may be unsynced. Losing that part
	// loses no block, only the ability to repair its records, and syncing it with
	// every batch would double the number of fsync calls.
	journalSyncBytes = 256 << 10
	// maxDueMetadataCount bounds how far SyncMetadata may fall behind SyncLog, and so
	// the memory of unsealed segments and the log that Open replays.
	maxDueMetadataCount = 4
)

// metadataWork is a journal to sync and, if isEnded, its segment to seal.
type metadataWork struct {
	segment     *segment
	journalSize int64
	isEnded     bool
}

// staggerJournalSyncs moves the first sync of a new segment's journal forward, by an amount that the nanoseconds of storedAt
// decide. All nodes store the same ranges, so those that share a disk would sync together. See journal/shared-disk.md.
func (s *segment) staggerJournalSyncs(storedAt int64) {
	s.queuedJournalSize = -int64(rand.NewPCG(uint64(storedAt), 0).Uint64() % journalSyncBytes)
}

// queueMetadata returns the length of dueMetadata. The caller holds syncMu.
func (s *logState) queueMetadata(synced []segmentWork) (dueCount int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, item := range synced {
		if target := item.segment; item.isEnded || target.journalSize-target.queuedJournalSize >= journalSyncBytes {
			target.queuedJournalSize = target.journalSize
			s.dueMetadata = append(s.dueMetadata, metadataWork{target, target.journalSize, item.isEnded})
		}
	}
	return len(s.dueMetadata)
}

// SyncMetadata syncs the journals that are due and seals the full segments. No
// block waits for it, so it runs beside SyncLog. An error fails the store.
func (s *Store) SyncMetadata() error {
	s.sealMu.Lock()
	defer s.sealMu.Unlock()
	s.mu.Lock()
	work, failure := s.dueMetadata, s.failure
	s.dueMetadata = nil
	s.mu.Unlock()
	if failure != nil {
		return failure
	}
	for _, item := range work {
		var err error
		if item.isEnded {
			err = s.sealSegment(item.segment)
		} else {
			err = item.segment.syncJournal()
			pagecache.EvictRange(item.segment.journal, 0, item.journalSize) // only recovery reads it
		}
		if err != nil {
			return s.recordFailure(err)
		}
	}
	return nil
}

// sealSegment replaces the journal of a segment whose log is complete and durable by a manifest and an index.
func (s *Store) sealSegment(ended *segment) error {
	if err := ended.closeFiles(); err != nil {
		return fmt.Errorf("close segment %d: %w", ended.number, err)
	}
	if err := s.writeMetadata(ended); err != nil {
		return err
	}
	s.recycleBulkPages(ended)
	s.mu.Lock()
	defer s.mu.Unlock()
	ended.isSealed = true
	s.dropSealedSegments()
	return nil
}

// writeMetadata writes the manifest and the index of an ended segment, and removes its journal.
func (s *segmentStorage) writeMetadata(ended *segment) error {
	err := s.files.replace(fileID{ended.number, manifestFile}, s.files.encodeManifest(ended))
	if err == nil {
		err = s.files.replace(fileID{ended.number, indexFile}, s.encodeIndex(ended))
	}
	if err == nil {
		err = s.files.syncDirectory()
	}
	if err != nil {
		return err
	}
	return s.files.remove(fileID{ended.number, journalFile})
}
