package decisions

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/statecopy"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/pagetree"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// A node whose stored states are far behind takes a sibling's file. That then passes the checks of any file from before
// a start: the own chain must have its records, and the graph its heads, whose hashes cover every block that it has
// matched. See journal/state-copy.md.

const (
	// copyName is the copy until it is complete.
	copyName = databaseName + ".copy"
	// A backlog of own blocks is read unless it exceeds minCopiedBacklog, which is over saveInterval at the peak, and takes
	// longer than a copy of all.
	minCopiedBacklog, copySpeedFactor = 2048, 32
	// maxExportedLag bounds what the receiver of a copy has left to do.
	maxExportedLag = time.Minute
	// copiedHeadsTimeout is how long a recovered node waits for the blocks that the sibling had at the end of the copy.
	copiedHeadsTimeout = 30 * time.Second
	// copySyncBytes keeps the copy's unwritten pages from delaying the syncs of the logs.
	copySyncBytes = 16 << 20
)

// ExportStates is a statecopy.Exporter.
func (s *Service) ExportStates(destination io.WriterAt) error {
	result := s.tracker.result.Load()
	s.database.mutex.RLock()
	file, isCurrent := s.database.file, s.database.tree != nil && result.generation == s.database.generation
	s.database.mutex.RUnlock()
	if !isCurrent || s.database.isCorrupt.Load() || s.GetLag() > maxExportedLag {
		return statecopy.ErrNotCurrent
	}
	return file.Export(destination)
}

// siblingCopier belongs to the tracker's goroutine.
type siblingCopier struct {
	fetch    statecopy.Fetcher
	schedule statecopy.Schedule
	// generation is that of the database which is a copy, or 0.
	generation uint64
	// waitingSince is when the node, although recovered, first lacked a head of that copy.
	waitingSince time.Time
}

// copyIfBehind replaces the open database by a sibling's if that saves time. If no sibling answers, the steps go on.
func (t *tracker) copyIfBehind(ctx context.Context) error {
	c := &t.copier
	if t.isLoaded {
		*c = siblingCopier{fetch: c.fetch}
	}
	if t.isLoaded || c.fetch == nil || c.generation == t.database.generation || !c.schedule.IsDue() {
		return nil
	}
	if isBehind, err := t.isFarBehind(ctx); !isBehind {
		return err
	}
	start, receiver := time.Now(), &copyReceiver{database: t.database, space: t.space}
	err := c.fetch(ctx, statecopy.Decisions, receiver)
	if c.schedule.RecordAttempt(receiver.hasBegun); !receiver.hasBegun {
		t.logger.Debug("no sibling sends its decision states", "error", err)
		if errors.Is(err, statecopy.ErrNoneCurrent) && !t.isRebuildShared.Swap(true) {
			t.logger.Warn("all three nodes derive their decision states; lists and watches of decisions wait for that")
		}
		return nil
	}
	t.isOpen = false
	if err = receiver.finish(err); err != nil {
		t.logger.Warn("copying a sibling's decision states failed", "error", err)
	} else {
		t.logger.Info(
			"copied a sibling's decision states",
			"bytes",
			receiver.byteCount,
			"duration",
			time.Since(start).String(),
		)
		c.generation, c.waitingSince = t.database.generation+1, time.Time{}
	}
	return t.open(ctx)
}

// isFarBehind reports whether the steps would have to read many own blocks, or to match archived ones.
func (u *updater) isFarBehind(ctx context.Context) (bool, error) {
	var matched counterparties
	if err := u.database.view(func(stored tables) error {
		matched = stored.listCounterparties()
		return nil
	}); err != nil {
		return false, err
	}
	matched[u.self] = struct{}{}
	for member := range matched {
		if u.view.IsBelowFloor(member, u.current.position.heads[member].Sequence+1) {
			return true, nil
		}
	}
	lastSequence, err := u.chain.readLastSequence(ctx)
	readSequence := max(u.current.recorded.Sequence, u.current.position.heads[u.self].Sequence)
	return err == nil && lastSequence > readSequence+max(minCopiedBacklog, lastSequence/copySpeedFactor), err
}

// awaitsCopiedHeads reports whether the database is a copy whose missing heads may still arrive.
func (t *tracker) awaitsCopiedHeads() bool {
	if t.copier.generation != t.database.generation {
		return false
	}
	if t.copier.waitingSince.IsZero() {
		t.copier.waitingSince = time.Now()
	}
	return time.Since(t.copier.waitingSince) < copiedHeadsTimeout
}

// keepStoredBranch keeps the stored head of member in the first position after a start. The file can be from a sibling,
// or from before the graph was fetched again, and so from a graph with other main branches.
func (u *updater) keepStoredBranch(next *Position, member block.MemberID) error {
	stored := u.current.position.heads[member]
	if u.isLoaded || stored.Hash == (block.Hash{}) || !u.view.HasForks(member) {
		return nil
	}
	return next.addFork(u.view, stored)
}

// copyReceiver writes the file copyName.
type copyReceiver struct {
	database               *database
	space                  *diskspace.Budget
	hasBegun               bool
	file                   vfs.File
	byteCount, syncedCount int64
}

func (r *copyReceiver) getPath() string { return filepath.Join(r.database.directory, copyName) }

func (r *copyReceiver) WriteAt(data []byte, offset int64) (_ int, err error) {
	// No erasure reaches the old file during the copy, so it goes first.
	if !r.hasBegun {
		r.hasBegun = true
		if err = r.database.remove(); err == nil {
			r.file, err = r.database.fs.OpenReadWrite(r.getPath())
		}
		if err != nil {
			return 0, err
		}
	}
	if !r.space.TrySpend(diskspace.Indexes, int64(len(data))) {
		return 0, diskspace.ErrExhausted
	}
	count, err := r.file.WriteAt(data, offset)
	if r.byteCount += int64(count); err == nil && r.byteCount-r.syncedCount >= copySyncBytes {
		r.syncedCount, err = r.byteCount, r.file.SyncData()
	}
	return count, err
}

// finish makes the copy the database's file, unless err is set or a page fails its checksum. The next open removes one
// that is left.
func (r *copyReceiver) finish(err error) error {
	if r.file == nil {
		return err
	}
	fileSystem := r.database.fs
	if err = errors.Join(err, r.file.SyncData(), r.file.Close()); err == nil {
		err = pagetree.Check(fileSystem, r.getPath())
	}
	if err != nil {
		return err
	}
	return fileSystem.Rename(r.getPath(), filepath.Join(r.database.directory, databaseName))
}

// liveFS gives its one writable file to statecopy.
type liveFS struct {
	vfs.FS
	opened *statecopy.LiveFile
}

func (l *liveFS) OpenReadWrite(name string) (vfs.File, error) {
	file, err := l.FS.OpenReadWrite(name)
	if err != nil {
		return nil, err
	}
	l.opened = &statecopy.LiveFile{File: file}
	return l.opened, nil
}
