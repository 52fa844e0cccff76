package blockstore

import (
	"fmt"
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/lru"
)

// maxArchivedRecordBytes bounds archivedRecords.
const maxArchivedRecordBytes = 4 << 20

var errArchiveSlow = fmt.Errorf("%w: a lookup has exceeded the event loop's time budget", ErrArchiveUnavailable)

// WithArchiveBudget returns v for use on an event loop. It reads the hash or the range of an archived block through
// Options.RunArchiveLookup, and waits in the same way for an index that must be rebuilt or is being replaced. A lookup
// that is late gives ErrArchiveUnavailable. The caller must repeat it, and its result is kept. Scans ignore the budget.
// Below the floor it never waits; see Store.OnArchiveMiss.
func (v View) WithArchiveBudget() View {
	v.isOnLoop, v.hasArchiveBudget, v.keepsArchivedHashes = true, v.store.runArchiveLookup != nil, true
	return v
}

// WithArchivedHashCache returns v for a job whose lookups an event loop repeats.
func (v View) WithArchivedHashCache() View {
	v.keepsArchivedHashes = true
	return v
}

// WithoutArchiveRequests returns v with ErrArchiveUnavailable for each lookup that the archive's cache does not answer.
func (v View) WithoutArchiveRequests() View {
	v.isCacheOnly = true
	return v
}

// NeedsArchive reports whether Contains may read the archive for id.
func (v View) NeedsArchive(id block.ID) bool {
	if v.store.files.floor.Load().mayHaveForkBlock(id) {
		return true
	}
	if !v.isArchived(id) && !v.IsBelowFloor(id.Creator, id.Sequence) {
		return false
	}
	_, isFetched := v.store.fetched.find(id.Creator, id.Sequence)
	return !isFetched && id.Sequence < v.Head(id.Creator).Sequence
}

// IsUnread reports whether id is below the floor, and Contains may wait for the object store.
func (v View) IsUnread(id block.ID) bool {
	return v.IsBelowFloor(id.Creator, id.Sequence) && v.NeedsArchive(id)
}

// isArchived reports whether the record of the main-branch block at id's sequence may be in the archive.
func (v locator) isArchived(id block.ID) bool {
	if archived := v.store.loadLastArchivedDirectory(); archived != nil {
		return id.Sequence <= archived.findRow(id.Creator).headSequence
	}
	return v.store.files.lastArchived.Load() > 0
}

// loadLastArchivedDirectory returns the heads of fileSet.lastArchived, or nil if there is no such segment, or its
// index is unreadable and they are not derived yet. It reads only local files.
func (s *segmentStorage) loadLastArchivedDirectory() *directory {
	cached, number := s.lastArchivedDirectory.Load(), s.files.lastArchived.Load()
	if number == 0 || cached != nil && cached.segment == number {
		return cached
	}
	if !s.files.isLocal(fileID{number, indexFile}) {
		return s.derivedHeads.get(number)
	}
	loaded, err := s.files.readDirectory(number)
	if err != nil {
		return s.derivedHeads.get(number)
	}
	s.lastArchivedDirectory.Store(loaded)
	return loaded
}

func (v locator) mustSpareArchive(segment uint32) bool {
	return v.hasArchiveBudget && segment <= v.store.files.lastArchived.Load()
}

// readArchivedHash is readHash for an archived block. It caches the results that an event loop needs, also late ones.
func (v locator) readArchivedHash(creator block.MemberID, sequence uint64) (block.Hash, error) {
	var hash block.Hash
	var err error
	lookup := func() {
		hash, err = locator{store: v.store, level: v.level}.readHash(creator, sequence)
		if err == nil && (v.level == committedLevel || v.keepsArchivedHashes) {
			v.store.fetched.put(creator, sequence, hash)
		}
	}
	if !v.hasArchiveBudget {
		lookup()
	} else if !v.store.runArchiveLookup(lookup) {
		v.reportMissingHash(creator, sequence)
		return block.Hash{}, errArchiveSlow
	}
	return hash, err
}

// archivedRecords keeps the records that views with a budget have asked for. It is safe for concurrent use.
type archivedRecords struct {
	mu    sync.Mutex
	cache *lru.Cache[position, archivedRecord]
}

type archivedRecord struct {
	record
	loadedAt uint64
}

// readArchivedRecord is readRecord for a view with a budget.
func (s *Store) readArchivedRecord(at location) (record, error) {
	c, start := &s.archivedRecords, position{at.segment, at.offset}
	c.mu.Lock()
	cached, isCached := c.cache.Get(start)
	c.mu.Unlock()
	if isCached && s.rewrites.check(at.segment, min(cached.loadedAt, at.loadedAt)) == nil {
		return cached.record, nil
	}
	var result record
	var err error
	isDone := s.runArchiveLookup(func() {
		if err = s.useIndex(at.segment, func(*directory) error { return nil }); err == nil {
			result, err = s.readRecord(at)
		}
		if err == nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.cache.Put(start, archivedRecord{result, at.loadedAt}, int(at.length))
		}
	})
	if !isDone {
		return record{}, errArchiveSlow
	}
	return result, err
}
