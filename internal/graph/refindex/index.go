// Package refindex finds the stored blocks that carry a 16-byte key, such as those that reference a given block.
//
// An index follows the durable log off the path of incoming blocks. It is a log-structured merge table, and is rebuilt
// from the log if any of its files is lost or corrupt.
package refindex

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/vfs"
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
	// indexStepBytes is how much of the log is indexed per hold of the mutex. This and the following
	// sizes keep each burst of work near a millisecond: on one core, live ranges wait for it.
	indexStepBytes = 256 << 10
	// idleFactor keeps background work to a fifth of one core.
	idleFactor = 4
	// mergeStepEntries is how many entries a merge copies between two pauses.
	mergeStepEntries = 2 << 10
	// defaultMaxPendingEntries bounds the entries in memory, which are sorted and written at once.
	defaultMaxPendingEntries = 16 << 10
	// backlogFactor times as many are kept within a backlog, which saves fsyncs and a level or two of merges.
	backlogFactor = 4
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
	initialEnd        blockstore.GroupPosition
	maxPendingEntries uint64
	stop              context.CancelFunc
	worker            sync.WaitGroup

	mutex sync.Mutex
	// table is nil after it failed to open or was found corrupt.
	table *table
	// heads ends the indexed blocks, except for those in mainAdvances. Both are always at the end of a group.
	heads            blockorder.HeadSet
	mainAdvances     map[block.MemberID]*mainAdvance
	hold             *blockstore.ArchiveHold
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
	x := &Index{options: options, maxPendingEntries: defaultMaxPendingEntries, stop: stop}
	_, x.initialEnd = options.View.GetFrontierAndEnd()
	// Once the store has fetched lost blocks again, the next start could not tell that the index is stale.
	if err := x.load(); err != nil {
		x.options.Logger.Warn("opening an index failed and will be retried", "error", err)
	}
	x.hold = options.View.NewArchiveHold()
	x.worker.Go(func() { x.follow(ctx) })
	return x
}

// CreateEmpty writes the index of a log that ends at heads and holds no key.
func CreateEmpty(fileSystem vfs.FS, directory string, heads block.Frontier) error {
	table, err := openTable(fileSystem, directory)
	if err != nil {
		return err
	}
	return errors.Join(table.writeCheckpoint(nil, heads, nil), table.close())
}

// Close saves the index. No other call may be in progress.
func (x *Index) Close() error {
	x.stop()
	x.worker.Wait()
	defer x.hold.Release()
	if x.table == nil {
		return nil
	}
	return errors.Join(x.save(), x.table.close())
}

func (x *Index) save() error {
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
	return x.table.save(x.heads.ToFrontier())
}

// query indexes the rest of the log and then calls read with the mutex held.
func (x *Index) query(ctx context.Context, read func() error) error {
	for deadline := time.Now().Add(maxQueryIndexing); time.Now().Before(deadline) && ctx.Err() == nil; {
		x.mutex.Lock()
		isComplete, err := x.step()
		if isComplete {
			err = x.discardIfCorrupt(read())
		}
		x.mutex.Unlock()
		if isComplete || err != nil {
			return err
		}
	}
	return errors.Join(ErrBehind, ctx.Err())
}

func (x *Index) follow(ctx context.Context) {
	for pause := idleInterval; ctxtime.Sleep(ctx, pause); {
		x.mutex.Lock()
		start, previousByteCount := time.Now(), x.indexedByteCount
		isComplete, err := x.step()
		pause = x.computePause(time.Since(start))
		if isComplete && x.indexedByteCount == previousByteCount {
			pause = idleInterval
		} else if isComplete {
			pause = busyInterval
		}
		x.mutex.Unlock()
		if err == nil {
			err = x.mergeFiles(ctx)
		}
		if err != nil && ctx.Err() == nil {
			x.options.Logger.Warn("indexing failed and will be retried", "error", err)
			pause = 10 * idleInterval
		}
	}
}

// computePause returns the pause that follows background work of the given duration. Under
// overload the index falls behind in any case, so it leaves the CPU to incoming blocks.
func (x *Index) computePause(duration time.Duration) time.Duration {
	if x.options.IsOverloaded() {
		return idleFactor*duration + idleInterval
	}
	return idleFactor * duration
}

// step indexes the next part of the log and reports whether it reached the end.
func (x *Index) step() (isComplete bool, err error) {
	// A cursor beside forks relies on the index having the log's order.
	if count := x.options.View.CountForkReorderings(); count != x.forkReorderingCount {
		if err := x.discard(errors.New("a repair has reordered the log")); err != nil {
			return false, err
		}
		x.forkReorderingCount = count
	}
	if x.table == nil {
		if err := x.load(); err != nil {
			return false, fmt.Errorf("open index: %w", err)
		}
	}
	if err := x.saveIfDue(); err != nil {
		return false, fmt.Errorf("save index: %w", err)
	}
	if x.scanner == nil {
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
	x.isAtEnd = isComplete
	return isComplete, err
}

// saveIfDue keeps a backlog without space in memory, as far as that goes.
func (x *Index) saveIfDue() error {
	pendingCount, maxPendingEntries := x.table.nextOrdinal-x.table.getSavedCount(), x.maxPendingEntries
	if !x.isAtEnd {
		maxPendingEntries *= backlogFactor
	}
	isFull := pendingCount >= maxPendingEntries
	hasPassedSegment := x.scanner != nil && x.hold.IsBefore(x.scanner.GetPosition())
	if !isFull && time.Since(x.lastSave) <= saveInterval && !hasPassedSegment {
		return nil
	}
	if !x.isAtEnd && !x.options.Space.TrySpend(diskspace.Indexes, int64(pendingCount)*maxEntryFileBytes) {
		if isFull {
			return fmt.Errorf("%w: %w", ErrBehind, diskspace.ErrExhausted)
		}
		return nil
	}
	if err := x.save(); err != nil {
		return err
	}
	if x.lastSave = time.Now(); hasPassedSegment {
		x.hold.Advance(x.scanner.GetPosition())
	}
	return nil
}

// hasSpaceForMerge lets no merge release the reserve.
func (x *Index) hasSpaceForMerge(entryCount uint64) bool {
	space, byteCount := x.options.Space, int64(entryCount)*maxEntryFileBytes
	return space.HasSurplus(2*byteCount) || space.IsLow() && space.TrySpend(diskspace.Indexes, byteCount)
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

// load opens the table, or starts anew if it is unreadable or does not describe this log.
func (x *Index) load() error {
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
	x.scanner, x.mainAdvances = nil, map[block.MemberID]*mainAdvance{}
	x.table, x.heads, x.lastSave = loaded, blockorder.NewHeadSet(loaded.savedHeads), time.Now()
	return nil
}

// checkTable fails if a table covers blocks that the log lacked or held on other branches when it was opened, as after
// a restore from a backup.
func (x *Index) checkTable(loaded *table) error {
	for _, head := range loaded.savedHeads {
		position, err := x.options.View.LocateGroup(head)
		if err == nil && position >= x.initialEnd {
			err = blockstore.ErrNotFound
		}
		if err != nil {
			return fmt.Errorf("locate indexed block %s: %w", head, err)
		}
	}
	for _, source := range loaded.savedMainSources {
		// The heads imply that source is held. Only a lookup that finds it on no fork branch needs the archive.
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

// discardIfCorrupt starts a rebuild if err reports corruption, and then returns ErrBehind.
func (x *Index) discardIfCorrupt(err error) error {
	if !errors.Is(err, errIndexCorrupt) {
		return err
	}
	return errors.Join(ErrBehind, x.discard(err))
}

func (x *Index) discard(cause error) (err error) {
	if x.table != nil {
		err = x.table.close()
	}
	x.table = nil
	return errors.Join(err, x.removeFiles(cause))
}

// mergeFiles runs one merge if one is due. It holds the mutex only at the start and the end.
func (x *Index) mergeFiles(ctx context.Context) error {
	x.mutex.Lock()
	table := x.table
	var sources []*sortedFile
	if table != nil {
		sources = table.selectMerge(x.hasSpaceForMerge)
	}
	x.mutex.Unlock()
	if len(sources) == 0 {
		return nil
	}
	merged, err := table.directory.createSortedFile(
		sources[0].first,
		sources[len(sources)-1].end,
		func(yield func(*entry, error) bool) {
			count, start := 0, time.Now()
			for next, err := range mergeEntries(sources) {
				count++
				if count%mergeStepEntries == 0 && err == nil {
					ctxtime.Sleep(ctx, x.computePause(time.Since(start)))
					err = ctx.Err()
					start = time.Now()
				}
				if !yield(next, err) {
					return
				}
			}
		},
	)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	switch {
	case x.table != table && err == nil: // a query has discarded the table
		return merged.file.Close()
	case x.table != table:
		return nil
	case err != nil:
		return x.discardIfCorrupt(err)
	}
	return table.replaceFiles(sources, merged)
}
