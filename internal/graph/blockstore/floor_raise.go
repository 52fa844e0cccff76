package blockstore

import (
	"cmp"
	"errors"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
)

// RaiseFloor deletes the oldest local segment, if it can read its blocks back from checkpoint's archive and the local
// files exceed about windowBytes. It also follows a repair of the archive. It reports whether it has done either.
// checkpoint must be committed. Calls must not overlap.
func (s *Store) RaiseFloor(checkpoint archive.Checkpoint, windowBytes int64) (hasChanged bool, err error) {
	if err := cmp.Or(s.Err(), s.removeDeletedFiles()); err != nil || checkpoint.SegmentCount == 0 {
		return false, err
	}
	current := s.files.floor.Load()
	search := floorSearch{store: s, reader: s.archive.NewReader(checkpoint), current: current}
	var next *floor
	s.exceedsWindow.Store(s.isOutsideWindow(current.getFirstSegment(), windowBytes))
	if s.ExceedsWindow() && !s.isBackingUp() {
		next, err = search.findFloorAbove(current.getFirstSegment())
	}
	// Damage above the floor must not delay a repair below it.
	if next == nil && current != nil && current.reader.RewriteCount != checkpoint.RewriteCount {
		repaired, repairErr := search.findFloor(nil)
		if err = cmp.Or(err, repairErr); repaired != nil {
			next, err = repaired, nil
			next.firstSegment, next.base = current.firstSegment, current.base
		}
	}
	if next == nil || err != nil {
		return false, err
	}
	if hasChanged, err = s.setFloor(next); err != nil {
		return false, err
	}
	return hasChanged, s.removeDeletedFiles()
}

// ExceedsWindow reports whether the last RaiseFloor has found a segment to delete.
func (s *Store) ExceedsWindow() bool { return s.exceedsWindow.Load() }

func (s *Store) isBackingUp() bool {
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	return s.backupCount > 0
}

// isOutsideWindow reports whether the files from a sealed segment on leave no room for two more segments in
// windowBytes. A segment in Options.ArchiveDirectory is always outside.
func (s *Store) isOutsideWindow(first uint32, windowBytes int64) bool {
	s.mu.RLock()
	firstRecent, number := s.recent[0].number, s.recent[len(s.recent)-1].number
	s.mu.RUnlock()
	if first >= firstRecent {
		return false
	}
	// The pinned heads take up to a 64th.
	windowBytes -= 2*s.segmentBytes + windowBytes/64 + min(s.indexBytes.Load(), windowBytes/2)
	for ; number >= first && windowBytes >= 0; number-- {
		for _, kind := range []fileKind{logFile, packFile, indexFile, manifestFile} {
			if info, err := s.files.fs.Stat(s.files.getPath(fileID{number, kind})); err == nil {
				windowBytes -= info.Size()
			}
		}
	}
	return windowBytes < 0 || first <= s.files.lastArchived.Load()
}

// floorSearch finds the lowest floor in reader's archive that includes the current one, which may be nil.
type floorSearch struct {
	store   *Store
	reader  archive.Reader
	current *floor
}

// findFloorAbove returns a floor that includes the first local segment, or nil.
func (x *floorSearch) findFloorAbove(first uint32) (*floor, error) {
	spans, err := x.store.files.readSpans(first)
	if len(spans) == 0 && err == nil { // The scrub can take days to rebuild the manifest.
		_, err = x.store.scrubMetadata(first, true)
	}
	if len(spans) == 0 || err != nil {
		return nil, err
	}
	next, err := x.findFloor(spans)
	if next == nil || err != nil {
		return nil, err
	}
	g, loadedThrough, err := x.store.files.loadGraph(first)
	if err != nil || loadedThrough < first {
		return nil, err
	}
	if err := x.readBack(next.state.Serial); err != nil {
		return nil, err
	}
	next.firstSegment, next.base = first+1, g.appendCheckpoint(nil)
	return next, nil
}

// readBack reads the segments after the current floor, up to lastSerial. The store can have lost them since their
// verification, which is a whole window ago, and the local log can be the last copy.
func (x *floorSearch) readBack(lastSerial uint32) (err error) {
	serial := uint32(1)
	if x.current != nil {
		serial = x.current.state.Serial + 1
	}
	for ; serial <= lastSerial && err == nil; serial++ {
		err = x.reader.ReadBack(serial)
	}
	return err
}

// findFloor returns a floor that includes spans, without its firstSegment and base. It returns nil if the archive has
// none yet, or the sealed segments lack its blocks.
func (x *floorSearch) findFloor(spans []descriptor) (*floor, error) {
	required := map[branchKey]uint64{}
	if x.current != nil {
		for key := range x.current.byLocal {
			required[key] = x.current.getLastSequence(key)
		}
	}
	for i := range spans {
		key := branchKey{spans[i].creator, spans[i].branch}
		required[key] = max(required[key], spans[i].last)
	}
	forked := x.store.Committed().ListForked()
	serial, err := x.reader.FindSerial(func(reached archive.Sequences) bool {
		for key, sequence := range required {
			if !slices.Contains(forked, key.creator) && reached.Get(key.creator) < sequence {
				return false
			}
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	hasSameBlocks, hasSameGroups, err := x.compareArchives()
	if hasSameBlocks {
		serial = max(serial, x.current.state.Serial)
	}
	for ; serial <= x.reader.SegmentCount && err == nil; serial++ {
		var next *floor
		if next, err = x.buildFloor(serial); next == nil {
			break
		}
		if next.includes(required) {
			if x.current != nil && !hasSameGroups {
				next.generation++
			}
			return next, nil
		}
	}
	return nil, err
}

// compareArchives compares the segments below the current floor with those of reader. A repair changes only their
// groups. After a restore, reader can have other segments.
func (x *floorSearch) compareArchives() (hasSameBlocks, hasSameGroups bool, _ error) {
	current := x.current
	if current == nil || current.state.Serial > x.reader.SegmentCount {
		return false, false, nil
	}
	manifest, _, err := x.reader.LocateManifest(current.state.Serial)
	if manifest == current.manifest || err != nil {
		return err == nil, current.reader.RewriteCount == x.reader.RewriteCount, err
	}
	state, err := x.reader.LoadState(current.state.Serial)
	return err == nil && slices.Equal(state.ListHeads(), current.state.ListHeads()), false, err
}

func (f *floor) includes(lastSequences map[branchKey]uint64) bool {
	for key, sequence := range lastSequences {
		if f.getLastSequence(key) < sequence {
			return false
		}
	}
	return true
}

// buildFloor returns nil unless the sealed segments hold the blocks of the archive up to serial.
func (x *floorSearch) buildFloor(serial uint32) (next *floor, err error) {
	next = &floor{reader: x.reader}
	if next.manifest, _, err = x.reader.LocateManifest(serial); err != nil {
		return nil, err
	}
	if next.state, err = x.reader.LoadState(serial); err != nil {
		return nil, err
	}
	known := map[block.ID]uint32{}
	if current := x.current; current != nil {
		next.lastSharedSegment, next.generation = current.lastSharedSegment, current.generation
		for chainIndex, archived := range current.state.Chains {
			for number := range archived.Branches {
				known[archived.Branches[number].Head] = current.headBranches[chainIndex][number]
			}
		}
	}
	for _, archived := range next.state.Chains {
		numbers := make([]uint32, len(archived.Branches))
		for i := range numbers {
			var isKnown bool
			if numbers[i], isKnown = known[archived.Branches[i].Head]; isKnown {
				continue
			}
			var at location
			if numbers[i], at, err = x.store.Durable().locate(archived.Branches[i].Head); errors.Is(err, ErrNotFound) {
				return nil, nil
			} else if err != nil {
				return nil, err
			}
			next.lastSharedSegment = max(next.lastSharedSegment, at.segment)
		}
		next.headBranches = append(next.headBranches, numbers)
	}
	x.store.mu.RLock()
	defer x.store.mu.RUnlock()
	// Scans that follow the log, and the positions of its end, stay unaffected.
	if next.lastSharedSegment >= x.store.recent[0].number {
		return nil, nil
	}
	if err := next.mapBranches(x.store.graph); err != nil {
		return nil, err
	}
	return next, nil
}

// setFloor does nothing during a backup.
func (s *Store) setFloor(next *floor) (isSet bool, _ error) {
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	if err := s.Err(); err != nil || s.backupCount > 0 {
		return false, err
	}
	if err := s.files.writeFloor(next); err != nil {
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files.floor.Store(next)
	s.rewrites.firstSegment.Store(next.firstSegment)
	s.rewrites.count.Add(1)
	s.damage = slices.DeleteFunc(s.damage, func(number uint32) bool { return number < next.firstSegment })
	return true, nil
}

// removeDeletedFiles removes the files of the segments below the floor. Open removes those that a crash leaves.
func (s *Store) removeDeletedFiles() error {
	for ; s.removedThrough+1 < s.files.getFirstSegment(); s.removedThrough++ {
		for _, kind := range segmentFileKinds {
			if err := s.files.remove(fileID{s.removedThrough + 1, kind}); err != nil {
				return err
			}
		}
		s.rewrites.finishedAt.Delete(s.removedThrough + 1)
	}
	if s.files.lastArchived.Load() <= s.removedThrough {
		s.files.lastArchived.Store(0)
	}
	return nil
}

// GetFloor returns the checkpoint through which views read the archive, and the number of its segments that they
// read there. Both are zero while the store is all local.
func (s *segmentStorage) GetFloor() (checkpoint archive.Checkpoint, segmentCount uint32) {
	if current := s.files.floor.Load(); current != nil {
		return current.reader.Checkpoint, current.state.Serial
	}
	return archive.Checkpoint{}, 0
}
