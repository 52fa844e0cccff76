package blockstore

import "fmt"

// syncWork is what Flush has written and Sync has yet to make durable.
type syncWork struct {
	segments      []segmentWork
	heads         []headUpdate
	end           position
	appendedBytes int64
	storedAt      int64 // of the last group
}

type segmentWork struct {
	segment     *segment
	descriptors []byte
	isEnded     bool
}

type headUpdate struct {
	branch *branch
	head   head
}

func (w *syncWork) addSegment(flushed *segment, descriptors []byte) {
	if len(w.segments) == 0 || w.segments[len(w.segments)-1].segment != flushed {
		w.segments = append(w.segments, segmentWork{segment: flushed})
	}
	last := &w.segments[len(w.segments)-1]
	last.descriptors = append(last.descriptors, descriptors...)
	last.isEnded = flushed.ending != nil
}

// Sync is SyncLog followed by SyncMetadata.
func (s *Store) Sync() error {
	if _, err := s.SyncLog(); err != nil {
		return err
	}
	return s.SyncMetadata()
}

// SyncLog makes the flushed groups durable and advances Durable. It reports whether
// SyncMetadata has work. After an error the store has failed for good: the kernel
// may have dropped the unwritten pages, so a later fsync would prove nothing.
func (s *Store) SyncLog() (isMetadataDue bool, err error) {
	dueCount, err := s.syncFlushedGroups()
	if dueCount > maxDueMetadataCount {
		return false, s.SyncMetadata()
	}
	return dueCount > 0, err
}

// syncFlushedGroups returns the length of dueMetadata.
func (s *Store) syncFlushedGroups() (dueCount int, err error) {
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	s.mu.Lock()
	work, failure := s.unsynced, s.failure
	s.unsynced = syncWork{}
	s.mu.Unlock()
	if failure != nil || len(work.segments) == 0 {
		return 0, failure
	}
	for _, item := range work.segments {
		if err := s.syncSegment(item); err != nil {
			return 0, s.recordFailure(err)
		}
	}
	s.advanceDurable(&work)
	s.subscriptions.notify(work.heads)
	s.recycleLivePages(&work)
	return s.queueMetadata(work.segments), nil
}

// syncSegment syncs the log and only then writes the descriptors, so a
// descriptor proves that its record was durable.
func (s *segmentStorage) syncSegment(item segmentWork) error {
	target := item.segment
	if err := target.log.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", fileID{target.number, logFile}, err)
	}
	id, data := fileID{target.number, journalFile}, item.descriptors
	if target.journal == nil {
		file, err := s.files.create(id)
		if err != nil {
			return fmt.Errorf("create %s: %w", id, err)
		}
		target.journal = file
		if err := s.files.syncDirectory(); err != nil {
			return err
		}
		data = append(s.files.appendHeader(nil, journalFile), data...)
	}
	if _, err := target.journal.WriteAt(data, target.journalSize); err != nil {
		return fmt.Errorf("write %s: %w", id, err)
	}
	target.journalSize += int64(len(data))
	return nil
}

func (s *logState) advanceDurable(work *syncWork) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.versions[durableLevel]++
	for _, update := range work.heads {
		update.branch.chain.digests[durableLevel].replace(&update.branch.heads[durableLevel], &update.head)
		update.branch.heads[durableLevel] = update.head
		update.branch.chain.versions[durableLevel] = s.versions[durableLevel]
		s.graph.recordDurableChange(update.branch.chain)
	}
	s.graph.unlistSponsored()
	s.ends[durableLevel], s.syncedBytes = work.end, work.appendedBytes
	close(s.changed)
	s.changed = make(chan struct{})
}
