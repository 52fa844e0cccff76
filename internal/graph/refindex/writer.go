package refindex

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/diskspace"
)

const (
	// writeStepEntries is how many entries a flush, a merge or the rebuild of a summary takes at once: about 1 ms.
	writeStepEntries = 8 << 10
	// maxWriteStepDuration is the most of a step that counts as work. The rest is a wait, as for an fsync.
	maxWriteStepDuration = 4 * time.Millisecond
	// overloadedIdleFactor leaves an overloaded node's merges a twentieth of a core, which keeps up with the peak.
	overloadedIdleFactor = 19
	// A caller that waits for a flush does mergeStepsPerFlushStep steps of merges for each of its steps. That covers the
	// rewrites of its entries, so no backlog outruns the merges.
	mergeStepsPerFlushStep = 8
	// maxEntrySummaryBytes exceeds what an entry takes in a summary.
	maxEntrySummaryBytes = 2
)

// writer is the work on an index's directory. None of it holds the mutex of the queries during a write. Its own mutex
// is locked first, and lets Index.table and that table's files be read.
type writer struct {
	mutex   sync.Mutex
	rebuild *summaryRebuild
	flush   *fileWriter
	// merges are open, by descending size. The last that is due advances, so that small files never wait for a large merge.
	merges []*merge
	// minPacedEntries is pacedMergeEntries, except in tests.
	minPacedEntries uint64
	flushedAt       time.Time
	trim            trim
	wakeup          chan struct{}
}

func (w *writer) wake() {
	select {
	case w.wakeup <- struct{}{}:
	default:
	}
}

func (w *writer) isDue(open *merge) bool {
	return open.dueEntries > 0 || open.created.countEntries() <= w.minPacedEntries ||
		time.Since(w.flushedAt) > busyFlushInterval
}

// abort deletes the incomplete files.
func (w *writer) abort() (err error) {
	if w.rebuild != nil {
		err = w.rebuild.summary.file.Close()
	}
	if w.flush != nil {
		err = errors.Join(err, w.flush.created.remove())
	}
	w.rebuild, w.flush, w.trim = nil, nil, trim{}
	return errors.Join(err, w.abortMerges())
}

func (w *writer) abortMerges() (err error) {
	for _, open := range w.merges {
		err = errors.Join(err, open.created.remove())
	}
	w.merges = nil
	return err
}

func (x *Index) runWriter(ctx context.Context) {
	for pause := time.Duration(0); ctxtime.Sleep(ctx, pause); {
		start := time.Now()
		hasWritten, err := x.write(0)
		if pause = min(time.Since(start), maxWriteStepDuration); x.options.IsOverloaded() {
			pause *= overloadedIdleFactor
		} else {
			pause *= idleFactor
		}
		if err != nil {
			x.options.Logger.Warn("writing the index failed and will be retried", "error", err)
			pause = retryInterval
		} else if !hasWritten {
			select {
			case <-x.writer.wakeup:
			case <-time.After(busyFlushInterval):
			case <-ctx.Done():
			}
		}
	}
}

// write does one step of the most urgent work, and after that of a flush up to mergeStepCount steps of merges. It reports
// false if there was none.
func (x *Index) write(mergeStepCount int) (hasWritten bool, err error) {
	x.writer.mutex.Lock()
	defer x.writer.mutex.Unlock()
	x.mutex.Lock()
	if x.table == nil || x.discardCause != nil {
		defer x.mutex.Unlock()
		if err := x.load(); err != nil {
			return false, fmt.Errorf("open index: %w", err)
		}
		return true, nil
	}
	unsummarized, frozen := x.table.findUnsummarized(), x.table.frozen
	x.mutex.Unlock()
	switch hasWritten = true; {
	case unsummarized != nil:
		err = x.rebuildSummary(unsummarized)
	case frozen != nil:
		if err = x.flushFrozen(frozen); err == nil {
			err = x.assistMerges(mergeStepCount)
		}
	default:
		if hasWritten, err = x.trimFiles(); !hasWritten && err == nil {
			hasWritten, err = x.mergeFiles()
		}
	}
	if err != nil {
		err = errors.Join(err, x.writer.abort())
		x.mutex.Lock()
		defer x.mutex.Unlock()
		if errors.Is(err, errIndexCorrupt) {
			x.discardCause = err
			return true, nil
		}
	}
	return hasWritten, err
}

// assistMerges fails only for corruption. A flush needs no merge, and the background reports one that keeps failing.
func (x *Index) assistMerges(stepCount int) error {
	for range stepCount {
		if hasMerged, err := x.mergeFiles(); errors.Is(err, errIndexCorrupt) {
			return err
		} else if err != nil {
			return x.writer.abortMerges()
		} else if !hasMerged {
			break
		}
	}
	return nil
}

// rebuildSummary does a step for file, unless the rebuild for another one is incomplete.
func (x *Index) rebuildSummary(file *sortedFile) error {
	w := &x.writer
	if w.rebuild == nil {
		if !x.options.Space.TrySpend(diskspace.Indexes, int64(file.countEntries())*maxEntrySummaryBytes) {
			return fmt.Errorf("%w: %w", ErrBehind, diskspace.ErrExhausted)
		}
		created, err := createSummaryWriter(file)
		if err != nil {
			return err
		}
		w.rebuild = &summaryRebuild{created, file.newReader()}
	}
	isComplete, err := w.rebuild.readEntries(writeStepEntries)
	if isComplete {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		rebuilt := w.rebuild.summary
		err = rebuilt.owner.closeSummary()
		rebuilt.owner.summary, w.rebuild = rebuilt, nil
	}
	return err
}

func (x *Index) flushFrozen(frozen *frozenMemtable) (err error) {
	w, t, files := &x.writer, x.table, x.table.files
	if len(frozen.entries) > 0 {
		if w.flush == nil {
			w.flush, err = t.directory.createFileWriter(frozen.firstOrdinal, frozen.getEnd(), frozen.newSorter())
			if err != nil {
				return err
			}
		}
		if isComplete, err := w.flush.writeEntries(writeStepEntries); !isComplete {
			return err
		}
		files, w.flush, w.flushedAt = append(slices.Clip(files), w.flush.created), nil, time.Now()
		for _, open := range w.merges {
			open.dueEntries += pacedMergeFactor * len(frozen.entries)
		}
	}
	if len(files) > len(t.files) || !slices.Equal(frozen.heads, t.savedHeads) {
		if err := t.writeCheckpoint(t.start, files, frozen.heads, frozen.mainSources); err != nil {
			// The checkpoint may name the new file, which therefore stays.
			return errors.Join(err, closeFiles(files[len(t.files):]))
		}
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	t.files, t.savedHeads, t.savedMainSources = files, frozen.heads, frozen.mainSources
	t.frozen, t.spare = nil, frozen.memtable
	x.reportSize()
	return nil
}

// mergeFiles does a step of the smallest merge that is due, and reports false if there is none.
func (x *Index) mergeFiles() (hasMerged bool, _ error) {
	w, t := &x.writer, x.table
	if sources := selectMerge(t.files, w.merges, x.getMaxFileEntries(), x.hasSpaceForMerge); sources != nil {
		started, err := startMerge(sources)
		if err != nil {
			return false, err
		}
		w.merges = append(w.merges, started)
	}
	index := len(w.merges) - 1
	for index >= 0 && !w.isDue(w.merges[index]) {
		index--
	}
	if index < 0 {
		return false, nil
	}
	smallest := w.merges[index]
	smallest.dueEntries = max(smallest.dueEntries, 0) - writeStepEntries
	if isComplete, err := smallest.writeEntries(writeStepEntries); !isComplete {
		return true, err
	}
	w.merges = slices.Delete(w.merges, index, index+1)
	start := slices.Index(t.files, smallest.sources[0])
	files := slices.Replace(slices.Clone(t.files), start, start+len(smallest.sources), smallest.created)
	err := t.writeCheckpoint(t.start, files, t.savedHeads, t.savedMainSources)
	if err != nil {
		return true, errors.Join(err, smallest.created.close())
	}
	x.mutex.Lock()
	t.files = files
	x.mutex.Unlock()
	for _, source := range smallest.sources {
		err = errors.Join(err, source.remove())
	}
	return true, err
}

// hasSpaceForMerge lets no merge release the reserve.
func (x *Index) hasSpaceForMerge(entryCount uint64) bool {
	space, byteCount := x.options.Space, int64(entryCount)*maxEntryFileBytes
	return space.HasSurplus(2*byteCount) || space.IsLow() && space.TrySpend(diskspace.Indexes, byteCount)
}
