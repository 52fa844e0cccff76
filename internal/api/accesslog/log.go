// Package accesslog records who read, disclosed or erased what on one node.
//
// The log is a directory of JSON Lines segments. An operator may move any segment but the last to an archive.
package accesslog

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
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
	RemoteAddress string    `json:"remote_address"`
	Action        string    `json:"action"`
	IDs           []string  `json:"ids,omitempty"`
	Detail        string    `json:"detail,omitempty"`
}

// Log is an append-only access log. It is safe for concurrent use.
type Log struct {
	directory    string
	segmentBytes int64

	mutex     sync.Mutex
	file      *os.File // nil after a failure, until the next Append opens the last segment again
	end       Position
	syncTimer *time.Timer // non-nil while a deferred fsync is due
	closed    bool
}

// Open opens the log in directory, which it creates if necessary.
func Open(directory string) (*Log, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("open access log: %w", err)
	}
	l := &Log{directory: directory, segmentBytes: defaultSegmentBytes}
	segments, err := l.listSegments()
	if err != nil {
		return nil, err
	}
	last := 1
	if len(segments) > 0 {
		last = segments[len(segments)-1]
	}
	if err := l.openSegment(last); err != nil {
		return nil, fmt.Errorf("open access log: %w", err)
	}
	return l, nil
}

// Append writes entry to the operating system and schedules an fsync.
func (l *Log) Append(entry Entry) error {
	line, err := json.Marshal(entry)
	if err != nil {
		return fmt.Errorf("encode access log entry: %w", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.writeLine(append(line, '\n')); err != nil {
		return fmt.Errorf("write access log: %w", err)
	}
	if l.syncTimer == nil {
		l.syncTimer = time.AfterFunc(syncDelay, func() { _ = l.Sync() }) // a failure reopens the segment
	}
	return nil
}

// Sync makes the appended entries durable.
func (l *Log) Sync() error {
	l.mutex.Lock()
	l.stopSyncTimer()
	file := l.file
	l.mutex.Unlock()
	if file == nil {
		return errors.New("sync access log: the log is closed or its last write failed")
	}
	// A segment that was closed in the meantime was synced first.
	if err := file.Sync(); err != nil && !errors.Is(err, os.ErrClosed) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return fmt.Errorf("sync access log: %w", errors.Join(err, l.closeSegment()))
	}
	return nil
}

// Close syncs and closes the log.
func (l *Log) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closed = true
	l.stopSyncTimer()
	return l.closeSegment()
}

func (l *Log) stopSyncTimer() {
	if l.syncTimer != nil {
		l.syncTimer.Stop()
		l.syncTimer = nil
	}
}

func (l *Log) writeLine(line []byte) error {
	if l.closed {
		return os.ErrClosed
	}
	segment := l.end.Segment
	if l.end.Offset >= l.segmentBytes {
		if err := l.closeSegment(); err != nil {
			return err
		}
		segment++
	}
	if l.file == nil {
		if err := l.openSegment(segment); err != nil {
			return err
		}
	}
	if _, err := l.file.Write(line); err != nil {
		return errors.Join(err, l.closeSegment())
	}
	l.end.Offset += int64(len(line))
	return nil
}

// openSegment opens a segment for appending. It isolates a last line that a crash or a full disk
// left incomplete, so that the next entry stays readable.
func (l *Log) openSegment(segment int) error {
	file, err := os.OpenFile(l.getSegmentPath(segment), os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	size, err := terminateLastLine(file)
	if err == nil && size == 0 {
		err = durable.SyncDirectory(vfs.Default, l.directory)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.file, l.end = file, Position{Segment: segment, Offset: size}
	return nil
}

// terminateLastLine makes a non-empty file end with a line break and returns its size.
func terminateLastLine(file *os.File) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	size, last := info.Size(), []byte{'\n'}
	if size > 0 {
		_, err = file.ReadAt(last, size-1)
	}
	if err != nil || last[0] == '\n' {
		return size, err
	}
	_, err = file.WriteString("\n")
	return size + 1, err
}

func (l *Log) closeSegment() error {
	if l.file == nil {
		return nil
	}
	file := l.file
	l.file = nil
	return errors.Join(file.Sync(), file.Close())
}

func (l *Log) getSegmentPath(segment int) string {
	return filepath.Join(l.directory, fmt.Sprintf(segmentNameFormat, segment))
}

// listSegments returns the numbers of the segments in ascending order.
func (l *Log) listSegments() ([]int, error) {
	files, err := os.ReadDir(l.directory)
	if err != nil {
		return nil, fmt.Errorf("list access log: %w", err)
	}
	var segments []int
	for _, file := range files {
		var segment int
		if _, err := fmt.Sscanf(
			file.Name(),
			segmentNameFormat,
			&segment,
		); err == nil &&
			file.Name() == fmt.Sprintf(segmentNameFormat, segment) {
			segments = append(segments, segment)
		}
	}
	return segments, nil
}
