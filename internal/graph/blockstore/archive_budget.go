package blockstore

import (
	"fmt"

	"github.com/salvora/blocklace/block"
)

var errArchiveSlow = fmt.Errorf("%w: a lookup has exceeded the event loop's time budget", ErrArchiveUnavailable)

// WithArchiveBudget returns v for use on an event loop. The hash of an archived block is read through
// Options.RunArchiveLookup, and one that is late gives ErrArchiveUnavailable. The caller must repeat such a lookup.
func (v View) WithArchiveBudget() View {
	v.hasArchiveBudget = v.store.runArchiveLookup != nil
	return v
}

// loadLastArchivedDirectory returns the directory of the segment before the first local log, or nil if there is no
// such segment or its index is unreadable. It reads only local files.
func (s *Store) loadLastArchivedDirectory() *directory {
	cached, number := s.lastArchivedDirectory.Load(), uint32(0)
	if cached != nil {
		number = cached.segment
	}
	for number < s.files.lastArchivable.Load() && !s.files.isLocal(fileID{number + 1, logFile}) {
		number++
	}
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

// readArchivedHash is readHash for an archived block. It caches the Committed view's results, also late ones.
func (v View) readArchivedHash(creator block.MemberID, sequence uint64) (block.Hash, error) {
	var hash block.Hash
	var err error
	lookup := func() {
		if hash, err = v.readHash(creator, sequence); err == nil && v.level == committedLevel {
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
