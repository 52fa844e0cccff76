package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

const (
	// idleInterval is the pause of background indexing when the log has not grown, and busyInterval
	// when it has. A query first indexes the rest.
	idleInterval = time.Second
	busyInterval = 100 * time.Millisecond
	// saveInterval bounds how much of the log is indexed again after a crash.
	saveInterval = time.Minute
	// indexStepBytes is how much of the log is indexed per hold of the mutex. This and the following
	// sizes keep each burst of work near a millisecond: on one core, live ranges wait for it.
	indexStepBytes = 128 << 10
	// idleFactor keeps background work to a fifth of one core.
	idleFactor = 4
	// mergeStepEntries is how many entries a merge copies between two pauses.
	mergeStepEntries = 2 << 10
	// defaultMaxPendingEntries bounds the entries in memory, which are sorted and written at once.
	defaultMaxPendingEntries = 8 << 10
	// maxQueryIndexing is how long a query indexes a backlog before it gives up.
	maxQueryIndexing = 2 * time.Second
)

// ReferenceDirectoryName names the index's directory within a node's API directory.
const ReferenceDirectoryName = "references"

// ErrIndexBehind reports that the reference index has too much of the log left to answer now.
var ErrIndexBehind = errors.New("reference index is still being built")

// ReferenceIndex maps each block to the blocks that reference it. It follows the durable log off
// the path of incoming blocks, and rebuilds itself from the log if its files are lost or corrupt.
// It is safe for concurrent use.
type ReferenceIndex struct {
	directory string
	view      blockstore.View
	// initialEnd is where the log ended when the index was opened.
	initialEnd        blockstore.GroupPosition
	isCatchingUp      func() bool
	logger            *slog.Logger
	maxPendingEntries uint64
	stop              context.CancelFunc
	worker            sync.WaitGroup

	mutex sync.Mutex
	// table is nil after it failed to open or was found corrupt.
	table *referenceTable
	// heads ends the indexed blocks. It is always at the end of a group, so that a rebuilt
	// index has the same ordinals.
	heads            headSet
	scanner          *blockstore.Scanner
	lastSave         time.Time
	indexedByteCount int
}

// OpenReferenceIndex returns the index of view in directory and starts to follow the log.
// Call it before the store receives blocks from neighbors.
func OpenReferenceIndex(
	directory string,
	view blockstore.View,
	isCatchingUp func() bool,
	logger *slog.Logger,
) *ReferenceIndex {
	ctx, stop := context.WithCancel(context.Background())
	x := &ReferenceIndex{
		directory:         directory,
		view:              view,
		isCatchingUp:      isCatchingUp,
		logger:            logger,
		maxPendingEntries: defaultMaxPendingEntries,
		stop:              stop,
	}
	_, x.initialEnd = view.GetFrontierAndEnd()
	// Once the store has fetched lost blocks again, the next start could not tell that the index is stale.
	if err := x.load(); err != nil {
		logger.Warn("opening the reference index failed and will be retried", "error", err)
	}
	x.worker.Go(func() { x.follow(ctx) })
	return x
}

// CreateEmptyReferenceIndex writes the index of a log that ends at heads and holds no reference.
func CreateEmptyReferenceIndex(directory string, heads block.Frontier) error {
	table, err := openReferenceTable(directory)
	if err != nil {
		return err
	}
	return errors.Join(table.writeCheckpoint(nil, heads, nil), table.close())
}

// Close saves the index. No other call may be in progress.
func (x *ReferenceIndex) Close() error {
	x.stop()
	x.worker.Wait()
	if x.table == nil {
		return nil
	}
	return errors.Join(x.table.save(x.heads.toFrontier()), x.table.close())
}

// FindReferencesTo returns up to limit blocks of source that reference any block of target, in chain order.
func (x *ReferenceIndex) FindReferencesTo(
	ctx context.Context,
	target, source block.MemberID,
	limit int,
) (sources []block.ID, isTruncated bool, err error) {
	err = x.query(ctx, func() error {
		return x.table.visitCreator(target, func(e *entry) bool {
			if id := e.source; id.Creator == source {
				if isTruncated = len(sources) == limit; !isTruncated {
					sources = append(sources, id)
				}
			}
			return !isTruncated && ctx.Err() == nil
		})
	})
	for i := 0; i < len(sources) && err == nil; i++ {
		sources[i], err = x.completeSource(sources[i])
	}
	return block.NewFrontier(sources), isTruncated, errors.Join(err, ctx.Err())
}

// completeSource adds the hash that an entry omits for a source on a main branch.
func (x *ReferenceIndex) completeSource(source block.ID) (_ block.ID, err error) {
	if source.Hash == (block.Hash{}) {
		source.Hash, err = x.view.HashAt(source.Creator, source.Sequence)
	}
	return source, err
}

// findSources returns, in causal order, the blocks that reference target's creator and sequence and
// whose ordinal is at least firstOrdinal. It also returns the ordinal that continues the query.
// The blocks need completeSource.
func (x *ReferenceIndex) findSources(
	ctx context.Context,
	target block.ID,
	firstOrdinal uint64,
) (sources []block.ID, nextOrdinal uint64, err error) {
	err = x.query(ctx, func() (err error) {
		nextOrdinal = x.table.nextOrdinal
		sources, err = x.table.findSources(target, firstOrdinal)
		return err
	})
	return slices.Compact(sources), nextOrdinal, err
}

// query indexes the rest of the log and then calls read with the mutex held.
func (x *ReferenceIndex) query(ctx context.Context, read func() error) error {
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
	return errors.Join(ErrIndexBehind, ctx.Err())
}

func (x *ReferenceIndex) follow(ctx context.Context) {
	for pause := idleInterval; pauseFor(ctx, pause) == nil; {
		x.mutex.Lock()
		start, previousByteCount := time.Now(), x.indexedByteCount
		isComplete, err := x.step()
		if pause = x.computePause(time.Since(start)); isComplete && x.indexedByteCount == previousByteCount {
			pause = idleInterval
		} else if isComplete {
			pause = busyInterval
		}
		x.mutex.Unlock()
		if err == nil {
			err = x.mergeFiles(ctx)
		}
		if err != nil && ctx.Err() == nil {
			x.logger.Warn("indexing references failed and will be retried", "error", err)
			pause = 10 * idleInterval
		}
	}
}

// computePause returns the pause that follows background work of the given duration. During
// a catch-up the index falls behind in any case, so it leaves the CPU to the packs.
func (x *ReferenceIndex) computePause(duration time.Duration) time.Duration {
	if x.isCatchingUp() {
		return idleFactor*duration + idleInterval
	}
	return idleFactor * duration
}

func pauseFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// step indexes the next part of the log and reports whether it reached the end.
func (x *ReferenceIndex) step() (isComplete bool, err error) {
	if x.table == nil {
		if err := x.load(); err != nil {
			return false, fmt.Errorf("open reference index: %w", err)
		}
	}
	if x.table.nextOrdinal-x.table.getSavedCount() >= x.maxPendingEntries || time.Since(x.lastSave) > saveInterval {
		if err := x.table.save(x.heads.toFrontier()); err != nil {
			return false, fmt.Errorf("save reference index: %w", err)
		}
		x.lastSave = time.Now()
	}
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

func (x *ReferenceIndex) indexGroup(group blockstore.Group) error {
	runs, err := orderGroup(x.view, group, func(block.MemberID) bool { return true })
	for _, r := range runs {
		for _, reference := range r.signed.getReferences(r.first, r.last) {
			x.table.add(reference.target, r.signed.getID(reference.sequence), r.isOnMainBranch)
		}
		x.heads.advance(r.signed.getID(r.first-1), r.signed.getID(r.last))
	}
	return err
}

// load opens the table. It starts anew if the table is unreadable or covers blocks that the log
// lacked or held on other branches when it was opened, as after a restore from a backup. Blocks
// that were fetched again are in another order, and a cursor's position relies on the log's.
func (x *ReferenceIndex) load() error {
	table, err := openReferenceTable(x.directory)
	for i := 0; err == nil && i < len(table.savedHeads); i++ {
		if position, readError := x.view.LocateGroup(
			table.savedHeads[i],
		); readError != nil &&
			!errors.Is(readError, blockstore.ErrNotFound) {
			return errors.Join(readError, table.close())
		} else if readError != nil ||
			position >= x.initialEnd {
			err = errors.Join(fmt.Errorf("the log had lost indexed block %s", table.savedHeads[i]), table.close())
		}
	}
	for i := 0; err == nil && i < len(table.savedMainSources); i++ {
		source := table.savedMainSources[i]
		if hash, readError := x.view.HashAt(
			source.Creator,
			source.Sequence,
		); readError != nil &&
			!errors.Is(readError, blockstore.ErrNotFound) {
			return errors.Join(readError, table.close())
		} else if hash != source.Hash {
			err = errors.Join(fmt.Errorf("indexed block %s is no longer on a main branch", source), table.close())
		}
	}
	if err != nil {
		if err := x.removeFiles(err); err != nil {
			return err
		}
		if table, err = openReferenceTable(x.directory); err != nil {
			return err
		}
	}
	if x.scanner, err = x.view.Scan(table.savedHeads); err != nil {
		return errors.Join(err, table.close())
	}
	x.table, x.heads, x.lastSave = table, newHeadSet(table.savedHeads), time.Now()
	return nil
}

func (x *ReferenceIndex) removeFiles(cause error) error {
	x.logger.Warn("rebuilding the reference index from the log", "cause", cause)
	return os.RemoveAll(x.directory)
}

// discardIfCorrupt starts a rebuild if err reports corruption, and then returns ErrIndexBehind.
func (x *ReferenceIndex) discardIfCorrupt(err error) error {
	if !errors.Is(err, errIndexCorrupt) {
		return err
	}
	table := x.table
	x.table = nil
	return errors.Join(ErrIndexBehind, table.close(), x.removeFiles(err))
}

// mergeFiles runs one merge if one is due. It holds the mutex only at the start and the end.
func (x *ReferenceIndex) mergeFiles(ctx context.Context) error {
	x.mutex.Lock()
	table := x.table
	var sources []*sortedFile
	if table != nil {
		sources = table.selectMerge()
	}
	x.mutex.Unlock()
	if len(sources) == 0 {
		return nil
	}
	merged, err := createSortedFile(
		x.directory,
		sources[0].first,
		sources[len(sources)-1].end,
		func(yield func(*entry, error) bool) {
			count, start := 0, time.Now()
			for next, err := range mergeEntries(sources) {
				if count++; count%mergeStepEntries == 0 && err == nil {
					err = pauseFor(ctx, x.computePause(time.Since(start)))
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
