// Package blockstore keeps the verified header graph in an append-only,
// segmented log whose order is a causal order.
//
// A segment has these files:
//
//   - The log holds one checksummed record per signed range.
//   - Until the segment is sealed, the journal holds one descriptor per record, written after the record is durable.
//     It tells recovery which records were synced.
//   - From then on the manifest names the blocks of the segment, and the index maps them to offsets and holds a
//     checkpoint of all heads.
//
// Damage has one remedy: the segment is rewritten. An intact log gives the manifest and the index again, and the
// manifest lets a Repair fetch and authenticate whatever the log has lost.
//
// With an archive, the oldest segments are deleted, and views read their blocks from it. See floor.
//
// Open reads the newest checkpoint and replays the segments after it, so its
// cost does not depend on the history's size. A Store starts no goroutine,
// reads no clock and does all I/O through vfs.FS. docs/development/block-store.md
// specifies the formats.
package blockstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/lru"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/archive"
)

const (
	// DefaultSegmentBytes is the log size at which a segment is sealed. It
	// bounds the data that Open replays.
	DefaultSegmentBytes = 32 << 20
	// maxSegmentBytes limits segments and groups, so that offsets fit 32 bits.
	maxSegmentBytes = 1 << 30
)

var (
	// ErrNotFound reports a block that the view does not contain.
	ErrNotFound = errors.New("block not found")
	// ErrCorrupt reports stored data that fails its checksum. Store.Damage lists
	// the segment until a Repair rewrites it.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrIncompatible reports a file of an unknown format version or of another
	// network.
	ErrIncompatible = errors.New("incompatible block store")
	// ErrClosed reports an operation on a closed store.
	ErrClosed = errors.New("block store is closed")
)

// Options configures Open.
type Options struct {
	FS vfs.FS
	// Directory is created if it is missing. The caller ensures that no other
	// store has it open.
	Directory string
	// Archive, unless it is nil, is the organization's archive. See RaiseFloor.
	Archive *archive.Archive
	// WindowBytes is what RaiseFloor will usually be given.
	WindowBytes int64
	// ArchiveDirectory, if set, has the logs that an earlier release has moved there.
	ArchiveDirectory string
	NetworkID        block.Hash
	// SegmentBytes is DefaultSegmentBytes if zero.
	SegmentBytes int64
	// RunArchiveLookup starts lookup for a view with an archive budget, and reports whether it has finished within that
	// budget. Otherwise lookup continues on another goroutine, or is dropped. If it is nil, every view waits.
	RunArchiveLookup func(lookup func()) (isDone bool)
	// Logger may be nil.
	Logger *slog.Logger

	// onProblem receives the description of any damage. It is set by Check.
	onProblem func(string)
}

// Store is one node's copy of the header graph. Append, AppendAndSeal, EndDamagedSegment and Flush
// belong to a single writer goroutine. All other methods, and all views, are
// safe for concurrent use.
type Store struct {
	segmentStorage
	logState

	archive             *archive.Archive
	onArchiveMiss       atomic.Pointer[func(ArchiveMiss)]
	samples             sampleCache
	pinned              pinnedHeads
	fetched             fetchedHashes
	archivedRecords     archivedRecords
	networkID           block.Hash
	segmentBytes        int64
	windowBytes         int64
	horizon             atomic.Pointer[horizon]
	exceedsWindow       atomic.Bool
	indexBytes          atomic.Int64
	logger              *slog.Logger
	onProblem           func(string)
	runArchiveLookup    func(lookup func()) (isDone bool)
	forkReorderingCount atomic.Uint64
	subscriptions       subscriptionSet

	// Locks are taken in this order: rebuildMu, sealMu, syncMu, mu.
	rebuildMu sync.Mutex
	sealMu    sync.Mutex
	syncMu    sync.Mutex

	// Owned by the writer.
	active        *segment
	planner       planner
	journalBuffer []byte
	zeros         []byte // pads a write that extends the log
	lastStoredAt  int64
	dirtyBranches []*branch

	// cachedBulk lists the sealed segments of backlogs that are still cached. Guarded by sealMu.
	cachedBulk []uint32

	// isRestoringIndex is set during restoreIndex.
	isRestoringIndex atomic.Bool

	// backupCount counts the running calls of Backup, during which the floor stays. Guarded by rebuildMu.
	backupCount int
	// removedThrough ends the segments below the floor whose files are removed. It belongs to the caller of RaiseFloor.
	removedThrough uint32

	// packed lists the segments that Unpack has yet to convert, newest first.
	packed []uint32

	// Owned by the caller of Compact.
	compactor compactor

	scrubMu  sync.Mutex
	scrubber scrubber
	// savedScrubSegment is the content of the file scrubPositionName, once isScrubResumed is set.
	savedScrubSegment uint32
	isScrubResumed    bool
	// isDeviceScrubRequested is set by RequestDeviceScrub until the next pass starts.
	isDeviceScrubRequested atomic.Bool
}

// segmentStorage reaches the files of segments, and caches what was read from them. It never needs the lock of logState.
type segmentStorage struct {
	files          *fileSet
	directories    *directoryCache
	derivedHeads   *directoryCache // see loadHeads
	evictions      evictionQueue
	rewrites       rewriteLog
	archiveFailure atomic.Pointer[error]
	// lastArchivedDirectory caches the result of loadLastArchivedDirectory.
	lastArchivedDirectory atomic.Pointer[directory]
}

// position is a byte offset in the log.
type position struct {
	segment uint32
	offset  uint32
}

// Open opens or creates a store and recovers it from a crash. Every block that
// it exposes is durable. Corrupt segments are reported by Damage.
func Open(options Options) (*Store, error) {
	if options.SegmentBytes == 0 {
		options.SegmentBytes = DefaultSegmentBytes
	}
	if options.SegmentBytes < 0 || options.SegmentBytes > maxSegmentBytes {
		return nil, fmt.Errorf("SegmentBytes %d is outside 1 to %d", options.SegmentBytes, maxSegmentBytes)
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Archive == nil {
		options.WindowBytes = 0
		options.Archive = archive.New(context.Background(), archive.Options{Store: missingStore{}})
	}
	s := &Store{
		archive:          options.Archive,
		networkID:        options.NetworkID,
		segmentBytes:     options.SegmentBytes,
		windowBytes:      options.WindowBytes,
		logger:           options.Logger,
		onProblem:        options.onProblem,
		runArchiveLookup: options.RunArchiveLookup,
		logState:         logState{changed: make(chan struct{})},
	}
	s.files, s.directories, s.derivedHeads = newFileSet(&options), newDirectoryCache(), newDirectoryCache()
	s.archivedRecords.cache = lru.New[position, archivedRecord](maxArchivedRecordBytes, nil)
	s.compactor.store, s.scrubber.store, s.pinned.files = s, s, s.files
	err := (&recovery{store: s}).recoverLog()
	if errors.Is(err, errFloorNotHeld) {
		s.reportProblem(slog.LevelError, err.Error()+"; it is fetched again from there")
		if err = errors.Join(s.closeFiles(), s.files.restartAtFloor(s.files.floor.Load())); err == nil {
			return Open(options)
		}
	}
	if err == nil && s.onProblem == nil {
		var hasSkipped bool
		if hasSkipped, err = s.skipIfRequested(); hasSkipped && err == nil {
			return Open(options)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open block store %s: %w", options.Directory, err), s.closeFiles())
	}
	return s, nil
}

// Close makes all appended groups durable, unless the store has failed, and
// closes its files. The writer must have stopped.
func (s *Store) Close() error {
	var err error
	switch failure := s.Err(); {
	case errors.Is(failure, ErrClosed):
		return nil
	case failure == nil:
		if err = s.Flush(); err == nil {
			err = s.Sync()
		}
	}
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	s.sealMu.Lock()
	defer s.sealMu.Unlock()
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	if s.Err() == nil {
		err = s.active.syncJournal()
	}
	s.mu.Lock()
	s.failure = ErrClosed
	s.mu.Unlock()
	return errors.Join(err, s.closeFiles())
}

func (s *Store) closeFiles() error {
	var err error
	for _, segment := range s.recent {
		err = errors.Join(err, segment.closeFiles())
	}
	s.files.close()
	return err
}

// GetSegmentBytes returns the log size at which a segment is sealed.
func (s *Store) GetSegmentBytes() int64 { return s.segmentBytes }

// Committed returns the live view of all appended groups.
func (s *Store) Committed() View { return View{locator{store: s, level: committedLevel}} }

// Durable returns the live view of the groups that survive a power loss.
func (s *Store) Durable() View { return View{locator{store: s, level: durableLevel}} }
