// Package refindex finds the stored blocks that carry a 16-byte key, such as those that reference a given block.
//
// An index follows the durable log off the path of incoming blocks. It is a log-structured merge table, and is rebuilt
// from the log if any of its files is lost or corrupt. It leaves the blocks below the store's floor to the archive's index.
package refindex

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/lru"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/graph/blockorder"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/roster"
)

const (
	// idleInterval is the pause of background indexing when the log has not grown, and busyInterval
	// when it has. A query first indexes the rest.
	idleInterval = time.Second
	busyInterval = 400 * time.Millisecond
	// saveInterval bounds how much of the log is indexed again after a crash.
	saveInterval = time.Minute
	// indexStepBytes is how much of the log is indexed per hold of the mutex. It keeps each burst of work near a
	// millisecond: on one core, live ranges wait for it.
	indexStepBytes = 256 << 10
	// idleFactor keeps indexing, and writing, to a fifth of one core each.
	idleFactor = 4
	// Under overload, indexing pauses for starvedIdleFactor times a step, of which maxStarvedStepDuration count.
	starvedIdleFactor, maxStarvedStepDuration = 50, 100 * time.Millisecond
	// retryInterval follows a failure of background work.
	retryInterval = 10 * time.Second
	// defaultMaxMemtableEntries is about a second of the peak.
	defaultMaxMemtableEntries = 64 << 10
	// maxQueryIndexing is how long a query indexes a backlog before it gives up.
	maxQueryIndexing = 2 * time.Second
	// maxEntryFileBytes exceeds what an entry takes in a file.
	maxEntryFileBytes = 32
)

// ErrBehind reports that an index has too much of the log left to answer now.
var ErrBehind = errors.New("index is still being built")

// BlockKey is one key of the block at Sequence.
type BlockKey struct {
	Sequence uint64
	Key      Key
}

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string
	View      blockstore.View
	// AppendKeys appends the keys of the blocks of a range to dst, by ascending sequence. Its result must be a
	// function of each block's header.
	AppendKeys func(dst []BlockKey, stored *block.Range) []BlockKey
	// IsOverloaded reports whether background indexing should leave the CPU to incoming blocks.
	IsOverloaded func() bool
	// Space bounds a backlog and the merges on a full disk. It may be nil.
	Space  *diskspace.Budget
	Logger *slog.Logger
}

// Index maps keys to blocks. It is safe for concurrent use.
type Index struct {
	options Options
	// initialEnd is where the log ended when the index was opened.
	initialEnd         blockstore.GroupPosition
	maxMemtableEntries int
	stop               context.CancelFunc
	worker             sync.WaitGroup
	writer             writer
	past               pastFinder
	coverage           atomic.Pointer[keptCoverage]
	// localStart has the openingID and the first ordinal of the last table. It changes under mutex.
	localStart atomic.Pointer[Position]

	mutex sync.Mutex
	// table is nil after it failed to open. Unless discardCause is nil, the writer has yet to replace it by an empty one.
	table        *table
	discardCause error
	// base is where an empty table starts.
	base blockstore.ArchivedPart
	// heads ends the indexed blocks, except for those in mainAdvances. Both are always at the end of a group.
	heads            blockorder.HeadSet
	mainAdvances     map[block.MemberID]*mainAdvance
	reducedHeadCount int
	// forkReorderingCount is the view's count when the table was last compared with it.
	forkReorderingCount uint64
	buffers             groupBuffers
	// isAtEnd is set if the last step reached the end of the log.
	isAtEnd          bool
	scanner          *blockstore.Scanner
	lastSave         time.Time
	indexedByteCount int
}

// Open returns an index and starts to follow the log. Call it before the store receives blocks from neighbors.
func Open(options Options) *Index {
	ctx, stop := context.WithCancel(context.Background())
	options.Logger = options.Logger.With("index", filepath.Base(options.Directory))
	x := &Index{options: options, maxMemtableEntries: defaultMaxMemtableEntries, stop: stop}
	x.past = pastFinder{view: options.View, bounds: lru.New[chainPair, pastBound](cachedBoundCount, nil)}
	x.base = options.View.GetArchivedPart()
	x.localStart.Store(&Position{})
	_, x.initialEnd = options.View.GetFrontierAndEnd()
	// Once the store has fetched lost blocks again, the next start could not tell that the index is stale.
	if err := x.load(); err != nil {
		x.options.Logger.Warn("opening an index failed and will be retried", "error", err)
	}
	x.writer.wakeup, x.writer.minPacedEntries = make(chan struct{}, 1), pacedMergeEntries
	x.worker.Go(func() { x.follow(ctx) })
	x.worker.Go(func() { x.runWriter(ctx) })
	return x
}

// Close saves the index. No other call may be in progress.
func (x *Index) Close() error {
	x.stop()
	x.worker.Wait()
	err := x.writer.abort()
	if x.discardCause != nil {
		return errors.Join(err, x.discard())
	}
	if x.table == nil {
		return err
	}
	return errors.Join(err, x.save(), x.writer.abort(), x.table.close())
}

// save flushes all entries. It needs the writer and the table for itself.
func (x *Index) save() error {
	for isActiveFrozen := false; x.table.frozen != nil || !isActiveFrozen; {
		var err error
		if x.table.frozen == nil {
			isActiveFrozen, err = true, x.freeze()
		} else {
			err = x.flushFrozen(x.table.frozen)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// freeze hands the active memtable to the writer.
func (x *Index) freeze() error {
	if err := x.updateHeads(); err != nil {
		return err
	}
	// Forks that indexed blocks point to need no head. Doubling the threshold keeps the attempts rare if none does.
	if len(x.heads) > max(roster.MaxMembers, 2*x.reducedHeadCount) && x.scanner != nil {
		heads, err := x.options.View.GetFrontierAt(x.scanner.GetPosition(), len(x.heads))
		if heads != nil && err == nil {
			x.heads = blockorder.NewHeadSet(heads)
		}
		x.reducedHeadCount = len(x.heads)
	}
	x.table.freeze(x.heads.ToFrontier())
	x.writer.wake()
	return nil
}

// query indexes the rest of the log and then calls read with the mutex held.
func (x *Index) query(ctx context.Context, read func() error) error {
	for deadline := time.Now().Add(maxQueryIndexing); time.Now().Before(deadline) && ctx.Err() == nil; {
		if isComplete, err := x.advance(read); isComplete || err != nil {
			return err
		}
		yield.ToPoller()
	}
	return errors.Join(ErrBehind, ctx.Err())
}

// advance does one step towards the end of the log, and calls read if it has arrived there. That is a step of the writer
// if the table cannot go on without it.
func (x *Index) advance(read func() error) (isComplete bool, err error) {
	x.mutex.Lock()
	if x.needsWriter() {
		x.mutex.Unlock()
		_, err := x.write(mergeStepsPerFlushStep)
		return false, err
	}
	defer x.mutex.Unlock()
	if isComplete, err = x.step(); !isComplete {
		return false, err
	}
	if err = read(); errors.Is(err, errIndexCorrupt) {
		x.discardCause = err
	} else if !errors.Is(err, errSummaryCorrupt) {
		return true, err
	}
	x.writer.wake()
	return true, errors.Join(ErrBehind, err)
}

func (x *Index) needsWriter() bool {
	// A cursor beside forks relies on the index having the log's order.
	if count := x.options.View.CountForkReorderings(); count != x.forkReorderingCount {
		x.discardCause, x.forkReorderingCount = errors.New("a repair has reordered the log"), count
	}
	return x.table == nil || x.discardCause != nil || x.table.findUnsummarized() != nil ||
		x.table.frozen != nil && len(x.table.active.entries) >= x.maxMemtableEntries
}

func (x *Index) follow(ctx context.Context) {
	for pause, previousByteCount := idleInterval, 0; ctxtime.Sleep(ctx, pause); {
		start, hasGrown := time.Now(), false
		isComplete, err := x.advance(func() error {
			hasGrown, previousByteCount = x.indexedByteCount != previousByteCount, x.indexedByteCount
			return nil
		})
		switch {
		case err != nil:
			x.options.Logger.Warn("indexing failed and will be retried", "error", err)
			pause = retryInterval
		case !isComplete:
			pause = x.computePause(time.Since(start))
		case hasGrown:
			pause = busyInterval
		default:
			pause = idleInterval
			x.writer.wake() // A merge may have waited for space.
		}
	}
}

// computePause returns the pause that follows background work of the given duration. Under
// overload the index falls behind in any case, so it leaves the CPU to incoming blocks.
func (x *Index) computePause(duration time.Duration) time.Duration {
	if x.options.IsOverloaded() {
		// A step takes long on a node that has a fraction of its core, where one per second would be a tenth of that.
		return starvedIdleFactor*min(duration, maxStarvedStepDuration) + idleInterval
	}
	return idleFactor * duration
}

// step indexes the next part of the log and reports whether it reached the end.
func (x *Index) step() (isComplete bool, err error) {
	if err := x.freezeIfDue(); err != nil {
		return false, fmt.Errorf("save index: %w", err)
	}
	isNewScan := x.scanner == nil
	if isNewScan {
		if err := x.updateHeads(); err != nil {
			return false, err
		}
		x.scanner, err = x.options.View.Scan(x.heads.ToFrontier())
	}
	if err == nil {
		isComplete, err = x.indexGroups()
	}
	if err != nil {
		x.scanner = nil
	}
	// A rising floor or a merge can have ended the scan. Damage ends the next one too.
	if x.isAtEnd = isComplete; errors.Is(err, blockstore.ErrCorrupt) && !isNewScan {
		return false, nil
	}
	return isComplete, err
}

// freezeIfDue keeps a backlog without space in memory, as far as that goes.
func (x *Index) freezeIfDue() error {
	activeCount := len(x.table.active.entries)
	isFull := activeCount >= x.maxMemtableEntries
	if x.table.frozen != nil || !isFull && time.Since(x.lastSave) <= saveInterval {
		return nil
	}
	if !x.isAtEnd && !x.options.Space.TrySpend(diskspace.Indexes, int64(activeCount)*maxEntryFileBytes) {
		if isFull {
			return fmt.Errorf("%w: %w", ErrBehind, diskspace.ErrExhausted)
		}
		return nil
	}
	if err := x.freeze(); err != nil {
		return err
	}
	x.lastSave = time.Now()
	return nil
}

func (x *Index) indexGroups() (isComplete bool, err error) {
	for limit := x.indexedByteCount + indexStepBytes; x.indexedByteCount < limit; x.scanner.Advance() {
		group, err := x.scanner.Peek()
		if errors.Is(err, io.EOF) {
			return true, nil
		}
		if err == nil {
			err = x.indexGroup(group)
		}
		if err != nil {
			return false, err
		}
		for i := range group.Ranges {
			x.indexedByteCount += group.Ranges[i].EncodedSize()
		}
	}
	return false, nil
}

// load opens the table, or starts anew if it is unreadable or does not describe this log. It needs both mutexes.
func (x *Index) load() error {
	if x.discardCause != nil {
		if err := errors.Join(x.writer.abort(), x.discard()); err != nil {
			return err
		}
	}
	loaded, err := openTable(x.options.FS, x.options.Directory)
	if err == nil {
		err = x.checkTable(loaded)
		if err != nil {
			err = errors.Join(err, loaded.close())
		}
		if errors.Is(err, blockstore.ErrCorrupt) || errors.Is(err, blockstore.ErrArchiveUnavailable) {
			return err // the log will be readable again
		}
	}
	if err != nil {
		if err := x.removeFiles(err); err != nil {
			return err
		}
		loaded, err = openTable(x.options.FS, x.options.Directory)
		if err != nil {
			return err
		}
	}
	if loaded, err = x.skipArchivedBlocks(loaded); err != nil {
		return err
	}
	x.scanner, x.mainAdvances = nil, map[block.MemberID]*mainAdvance{}
	x.table, x.heads, x.lastSave = loaded, blockorder.NewHeadSet(loaded.savedHeads), time.Now()
	x.localStart.Store(&Position{loaded.openingID, loaded.first})
	x.reportSize()
	return nil
}

// checkTable fails if a table covers blocks that the log lacked or held on other branches when it was opened, as after
// a restore from a backup.
func (x *Index) checkTable(loaded *table) error {
	if count := x.base.CountBlocks(); count < loaded.archivedBlockCount {
		return fmt.Errorf(
			"it lacks entries of %d archived blocks, but only %d are archived",
			loaded.archivedBlockCount,
			count,
		)
	}
	for _, head := range loaded.savedHeads {
		wasHeld, err := x.options.View.IsStoredBefore(head, x.initialEnd)
		if err == nil && !wasHeld {
			err = blockstore.ErrNotFound
		}
		if err != nil {
			return fmt.Errorf("locate indexed block %s: %w", head, err)
		}
	}
	for _, source := range loaded.savedMainSources {
		// The heads imply that source is held. Only a lookup that finds it on no fork branch needs the archive.
		if !x.options.View.HasForks(source.Creator) {
			continue
		}
		if _, err := x.options.View.Contains(source); errors.Is(err, blockstore.ErrArchiveUnavailable) {
			continue
		}
		hash, err := x.options.View.HashAt(source.Creator, source.Sequence)
		if err == nil && hash != source.Hash {
			err = blockstore.ErrNotFound
		}
		if err != nil {
			return fmt.Errorf("locate indexed block %s on a main branch: %w", source, err)
		}
	}
	return nil
}

func (x *Index) removeFiles(cause error) error {
	x.options.Logger.Warn("rebuilding the index from the log", "cause", cause)
	return x.options.FS.RemoveAll(x.options.Directory)
}

// discard deletes the table for discardCause.
func (x *Index) discard() (err error) {
	if x.table != nil {
		err = x.table.close()
	}
	x.table = nil
	if err = errors.Join(err, x.removeFiles(x.discardCause)); err == nil {
		x.discardCause = nil
	}
	return err
}
