package blockstore

import (
	"errors"
	"fmt"
	"sync"

	"github.com/salvora/blocklace/block"
)

// maxArchivedRecordBytes bounds archivedRecords.
const maxArchivedRecordBytes = 4 << 20

var errArchiveSlow = fmt.Errorf("%w: a lookup has exceeded the event loop's time budget", ErrArchiveUnavailable)

// WithArchiveBudget returns v for use on an event loop. It reads the hash or the range of an archived block through
// Options.RunArchiveLookup, and one that is late gives ErrArchiveUnavailable. The caller must repeat such a lookup,
// whose result is kept. Scans ignore the budget.
func (v View) WithArchiveBudget() View {
	v.hasArchiveBudget, v.keepsArchivedHashes = v.store.runArchiveLookup != nil, true
	return v
}

// WithArchivedHashCache returns v for a job whose lookups an event loop repeats.
func (v View) WithArchivedHashCache() View {
	v.keepsArchivedHashes = true
	return v
}

// NeedsArchive reports whether Contains may read the archive for id.
func (v View) NeedsArchive(id block.ID) bool {
	if !v.isArchived(id) {
		return false
	}
	_, isFetched := v.store.fetched.find(id.Creator, id.Sequence)
	return !isFetched && id.Sequence < v.Head(id.Creator).Sequence
}

// isArchived reports whether the record of the main-branch block at id's sequence may be in the archive.
func (v View) isArchived(id block.ID) bool {
	archived := v.store.loadLastArchivedDirectory()
	return archived != nil && id.Sequence <= archived.findRow(id.Creator).headSequence
}

// loadLastArchivedDirectory returns the directory of fileSet.lastArchived, or nil if there is no such segment or its
// index is unreadable. It reads only local files.
func (s *Store) loadLastArchivedDirectory() *directory {
	cached, number := s.lastArchivedDirectory.Load(), s.files.lastArchived.Load()
	if number == 0 || cached != nil && cached.segment == number {
		return cached
	}
	loaded, err := s.files.readDirectory(number)
	if err != nil {
		return nil
	}
	s.lastArchivedDirectory.Store(loaded)
	return loaded
}

func (v View) mustSpareArchive(segment uint32) bool {
	return v.hasArchiveBudget && segment <= v.store.files.lastArchived.Load()
}

// useIndex is Store.useIndex, except that a view with a budget compares an archived segment's index only with the
// manifest. readArchivedRecord compares it with the log.
func (v View) useIndex(segment uint32, use func(*directory) error) error {
	s := v.store
	if !v.mustSpareArchive(segment) {
		return s.useIndex(segment, use)
	}
	loaded, err := s.findCachedDirectory(segment), error(nil)
	if loaded == nil {
		loadedAt := s.rewrites.count.Load()
		if loaded, err = s.files.readDirectory(segment); err == nil {
			loaded.loadedAt, err = loadedAt, s.files.checkSameLog(loaded, manifestFile)
		}
	}
	if err == nil {
		err = use(loaded)
	}
	if errors.Is(err, errIndexCorrupt) || err == nil && s.rewrites.check(segment, loaded.loadedAt) != nil {
		return s.useIndex(segment, use) // Append cannot wait for the rebuild
	}
	return err
}

// readArchivedHash is readHash for an archived block. It caches the results that an event loop needs, also late ones.
func (v View) readArchivedHash(creator block.MemberID, sequence uint64) (block.Hash, error) {
	var hash block.Hash
	var err error
	lookup := func() {
		hash, err = View{store: v.store, level: v.level}.readHash(creator, sequence)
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
	cache *lruCache[position, archivedRecord]
}

type archivedRecord struct {
	record
	loadedAt uint64
}

// readArchivedRecord is readRecord for a view with a budget.
func (s *Store) readArchivedRecord(at location) (record, error) {
	c, start := &s.archivedRecords, position{at.segment, at.offset}
	c.mu.Lock()
	cached, isCached := c.cache.get(start)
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
			c.cache.put(start, archivedRecord{result, at.loadedAt}, int(at.length))
		}
	})
	if !isDone {
		return record{}, errArchiveSlow
	}
	return result, err
}
