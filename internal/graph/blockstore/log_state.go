package blockstore

import "sync"

// logState is the part of a Store that is in memory. mu guards all of it, and no I/O runs under mu. Only the writer
// changes the committed state, so it reads that state without the lock.
type logState struct {
	mu          sync.RWMutex
	graph       *graph
	recent      []*segment // consecutive segments indexed in memory; the last is active
	hashes      hashRing
	buffer      []byte // the end of the active segment, not yet flushed
	ends        [levelCount]position
	versions    [levelCount]Version
	unsynced    syncWork
	dueMetadata []metadataWork // oldest first
	// appendedBytes and syncedBytes count log bytes, and forkBlockCost for each fork block, since Open.
	appendedBytes, syncedBytes int64
	changed                    chan struct{}
	damage                     []uint32 // sorted segment numbers
	failure                    error
}

// Changed returns a channel that is closed when the durable view next advances.
// Call it before reading the view, so that no change is missed.
func (s *logState) Changed() <-chan struct{} {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.changed
}

// UnsyncedBytes returns the size of the appended records that are not durable, with the index entries of their fork
// blocks.
func (s *logState) UnsyncedBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.appendedBytes - s.syncedBytes
}

// recordFailure stops all later writes and returns the first failure.
func (s *logState) recordFailure(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.failure = err
	}
	return s.failure
}

// Err returns the error that has failed or closed the store, or nil. A read can
// fail the store too, so a writer that is idle must poll it.
func (s *logState) Err() error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.failure
}
