// Package accesslog records who read, disclosed or erased what on one node.
//
// The log is a directory of JSON Lines segments. An operator may move any segment but the last to an archive.
package accesslog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
)

const (
	segmentNameFormat   = "access-%08d.jsonl"
	defaultSegmentBytes = 64 << 20
	// syncDelay bounds the entries that a power loss can discard, without an fsync per content read.
	syncDelay = time.Second
)

// Entry is one access. It holds no content.
type Entry struct {
	Time          time.Time `json:"time"`
	Principal     string    `json:"principal"`
	Subject       string    `json:"subject,omitempty"`
	RemoteAddress string    `json:"remote_address"`
	Action        string    `json:"action"`
	IDs           []string  `json:"ids,omitempty"`
	Detail        string    `json:"detail,omitempty"`
}

// Options configures a Log.
type Options struct {
	FS vfs.FS
	// Directory holds the segments. IndexDirectory holds their rebuildable indexes.
	Directory, IndexDirectory string
	// IsShortOfSpace reports that the log must take as little space as it can. It may be nil.
	IsShortOfSpace func() bool
	Logger         *slog.Logger
}

// Log is an append-only access log. It is safe for concurrent use.
type Log struct {
	options      Options
	segmentBytes int64
	index        *index
	// stalledCount counts the operations that continue after their timeout.
	stalledCount  atomic.Int64
	writes, syncs sharedOperation

	// listMutex keeps a listing from missing both names of a segment that is being compressed.
	listMutex sync.Mutex

	// syncMutex is held during an fsync and a change of segment. It is locked before mutex,
	// which appends need only briefly.
	syncMutex sync.Mutex

	mutex sync.Mutex
	file  vfs.File
	end   Position
	// isEndedEarly is set if the last segment takes no more lines, although it is below segmentBytes.
	isEndedEarly bool
	// unsynced has the lines before end that are not known to be durable.
	unsynced []byte
	// leftoverBytes is what failed writes have left after end.
	leftoverBytes int
	// syncError is set from a failed fsync until those lines are written and synced again.
	syncError error
	syncTimer *time.Timer // non-nil while a deferred fsync is due
	isClosed  bool
}

// Open opens the log, and creates its directories if necessary.
func Open(options Options) (*Log, error) {
	l := &Log{options: options, segmentBytes: defaultSegmentBytes}
	l.writes.run, l.syncs.run = l.appendLines, func([]byte) error { return l.syncLines() }
	if err := l.openLastSegment(); err != nil {
		return nil, fmt.Errorf("open access log: %w", err)
	}
	l.index = startIndex(l)
	return l, nil
}

func (l *Log) createDirectories() error {
	fileSystem, parent := l.options.FS, filepath.Dir(l.options.Directory)
	return errors.Join(
		fileSystem.MkdirAll(l.options.Directory, 0o700),
		fileSystem.MkdirAll(l.options.IndexDirectory, 0o700),
		// The parent can be new too.
		durable.SyncDirectory(fileSystem, parent),
		durable.SyncDirectory(fileSystem, filepath.Dir(parent)))
}

func (l *Log) openLastSegment() error {
	if err := l.createDirectories(); err != nil {
		return err
	}
	segments, err := l.listSegments()
	if err != nil {
		return err
	}
	last := slices.Max(append(segments, 1))
	if _, err := l.options.FS.Stat(l.getSegmentPath(last) + CompressedSuffix); err == nil {
		last++ // Its successor was moved away.
	}
	// Only a sealed segment has an index, which outlives it. An unreadable directory has none that is used.
	indexed, _ := listNumbers(l.options.FS, l.options.IndexDirectory, indexNameFormat)
	if len(indexed) > 0 {
		last = max(last, slices.Max(indexed)+1)
	}
	l.file, l.end, err = l.openSegment(last)
	return err
}

// Append writes entry to the operating system and schedules an fsync. It fails while earlier
// entries cannot be made durable. After ErrStalled the entry may still be written.
func (l *Log) Append(entry Entry) error {
	line, err := encodeLine(entry)
	if err != nil {
		return fmt.Errorf("encode access log entry: %w", err)
	}
	return l.runUnlessStalled(&l.writes, line)
}

func (l *Log) appendLines(lines []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !l.isClosed && (l.syncError != nil || l.isSegmentFull() || l.checkTruncation() != nil) {
		l.mutex.Unlock()
		err := l.syncLines()
		l.mutex.Lock()
		if err != nil {
			return err
		}
	}
	if l.isClosed {
		return fmt.Errorf("write access log: %w", fs.ErrClosed)
	}
	// The next line overwrites all that a failed write leaves.
	lines = padLine(lines, l.leftoverBytes)
	if _, err := l.file.WriteAt(lines, l.end.Offset); err != nil {
		// The count of an os.File omits a partial write.
		l.leftoverBytes = len(lines)
		if info, err := l.file.Stat(); err == nil {
			l.leftoverBytes = int(info.Size() - l.end.Offset)
		}
		return fmt.Errorf("write access log: %w", err)
	}
	l.leftoverBytes = 0
	l.end.Offset += int64(len(lines))
	l.isEndedEarly = l.end.Offset >= shortSegmentBytes && l.isShortOfSpace()
	l.unsynced = append(l.unsynced, lines...)
	l.scheduleSync()
	return nil
}

// isSegmentFull requires l.mutex.
func (l *Log) isSegmentFull() bool { return l.end.Offset >= l.segmentBytes || l.isEndedEarly }

// getSyncedOffset requires l.mutex.
func (l *Log) getSyncedOffset() int64 { return l.end.Offset - int64(len(l.unsynced)) }

// scheduleSync requires l.mutex.
func (l *Log) scheduleSync() {
	if l.syncTimer != nil || l.isClosed {
		return
	}
	l.syncTimer = time.AfterFunc(syncDelay, func() {
		l.mutex.Lock()
		l.syncTimer = nil
		hadFailed := l.syncError != nil
		l.mutex.Unlock()
		if err := l.runWithTimeout(&l.syncs, nil); err != nil && !hadFailed && !errors.Is(err, fs.ErrClosed) {
			l.options.Logger.Error("calls that need the access log fail until its disk recovers", "error", err)
		}
	})
}

// Sync makes the appended entries durable, and starts a new segment if the last is full.
// Concurrent calls share one fsync.
func (l *Log) Sync() error { return l.runUnlessStalled(&l.syncs, nil) }

func (l *Log) syncLines() error {
	required := l.getEnd()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	file, end, unsynced, hadFailed := l.file, l.end, l.unsynced, l.syncError != nil
	isFull, isTruncated := l.isSegmentFull(), file != nil && l.checkTruncation() != nil
	l.mutex.Unlock()
	if file == nil {
		return fmt.Errorf("sync access log: %w", fs.ErrClosed)
	}
	isDurable := required.Segment < end.Segment || required.Offset <= end.Offset-int64(len(unsynced))
	if isDurable && !hadFailed && !isTruncated && !isFull {
		return nil
	}
	var err error
	if hadFailed {
		// A failed fsync marks its pages as clean, so only another write gets them to the disk.
		_, err = file.WriteAt(unsynced, end.Offset-int64(len(unsynced)))
	}
	if err == nil && len(unsynced) > 0 {
		err = file.Sync()
	}
	pathError := vfs.CheckPath(l.options.FS, l.getSegmentPath(end.Segment), file)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if pathError = cmp.Or(pathError, l.checkTruncation()); err == nil && pathError != nil {
		if err = l.moveToNextSegment(); err == nil {
			l.options.Logger.Error("the last file of the access log is gone, and a new one is started", "error", pathError)
			l.syncError = nil
			return nil
		}
	}
	l.syncError = err
	if err != nil {
		l.scheduleSync()
		return fmt.Errorf("sync access log: %w", err)
	}
	l.unsynced = slices.Clone(l.unsynced[len(unsynced):])
	if !isFull {
		return nil
	}
	// Append adds nothing to a full segment, so all of it is durable.
	next, nextEnd, err := l.openSegment(end.Segment + 1)
	if err != nil {
		return fmt.Errorf("start access log segment: %w", err)
	}
	l.file, l.end, l.isEndedEarly = next, nextEnd, false
	l.index.requestUpdate()
	return file.Close()
}

// moveToNextSegment makes the unsynced lines durable in a new segment. It requires both mutexes.
func (l *Log) moveToNextSegment() error {
	if err := l.createDirectories(); err != nil {
		return err
	}
	next, end, err := l.openSegment(l.end.Segment + 1)
	if err != nil {
		return err
	}
	if _, err = next.WriteAt(l.unsynced, end.Offset); err == nil {
		err = next.Sync()
	}
	if err != nil {
		return errors.Join(err, next.Close())
	}
	// A write that has raced with a truncation leaves only zeros and the lines that the new segment has.
	if l.checkTruncation() != nil && hasOnlyZeros(l.file, max(l.getSyncedOffset(), 1)) {
		_ = l.options.FS.Remove(l.getSegmentPath(l.end.Segment)) // Check reports a file that stays.
	}
	_ = l.file.Close() // Its lines are durable.
	end.Offset += int64(len(l.unsynced))
	l.file, l.end, l.unsynced, l.leftoverBytes, l.isEndedEarly = next, end, nil, 0, false
	l.index.requestUpdate()
	return nil
}

// Close syncs and closes the log.
func (l *Log) Close() error {
	l.mutex.Lock()
	wasClosed := l.isClosed
	l.isClosed = true
	if l.syncTimer != nil {
		l.syncTimer.Stop()
	}
	l.mutex.Unlock()
	if wasClosed {
		return nil
	}
	l.index.stop()
	err := l.syncLines()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file := l.file
	l.file = nil
	return errors.Join(err, file.Close())
}

func (l *Log) getEnd() Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end
}

// openSegment opens a segment for appending, and returns its end.
func (l *Log) openSegment(segment int) (vfs.File, Position, error) {
	file, err := l.options.FS.OpenReadWrite(l.getSegmentPath(segment))
	if err != nil {
		return nil, Position{}, err
	}
	size, err := terminateLastLine(file)
	if err == nil {
		err = durable.SyncDirectory(l.options.FS, l.options.Directory)
	}
	if err != nil {
		return nil, Position{}, errors.Join(err, file.Close())
	}
	return file, Position{Segment: segment, Offset: size}, nil
}

// terminateLastLine isolates a last line that a crash or a full disk left incomplete, so that the next
// entry stays readable. It syncs the file and returns its size.
func terminateLastLine(file vfs.File) (int64, error) {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return 0, err
	}
	size, last := info.Size(), make([]byte, 1)
	if _, err := file.ReadAt(last, size-1); err != nil {
		return 0, err
	}
	if last[0] != '\n' {
		unwrittenCount, err := countUnwrittenBytes(file, size)
		if err != nil {
			return 0, err
		}
		if _, err := file.WriteAt(padLine([]byte{'\n'}, unwrittenCount+1), size-int64(unwrittenCount)); err != nil {
			return 0, err
		}
		size++
	}
	return size, file.Sync()
}

func (l *Log) getSegmentPath(segment int) string {
	return filepath.Join(l.options.Directory, fmt.Sprintf(segmentNameFormat, segment))
}

func (l *Log) listSegments() ([]int, error) {
	l.listMutex.Lock()
	defer l.listMutex.Unlock()
	return listNumbers(l.options.FS, l.options.Directory, segmentNameFormat, segmentNameFormat+CompressedSuffix)
}

// listNumbers returns, in ascending order, the numbers of the files whose names have one of nameFormats.
func listNumbers(fileSystem vfs.FS, directory string, nameFormats ...string) ([]int, error) {
	names, err := fileSystem.List(directory)
	var numbers []int
	for _, name := range names {
		for _, nameFormat := range nameFormats {
			var number int
			_, scanError := fmt.Sscanf(name, nameFormat, &number)
			if scanError == nil && name == fmt.Sprintf(nameFormat, number) {
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}
