package node

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/salvora/blocklace/internal/api/diagnosis"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/vfs"
)

const (
	// A readMonitor counts samples instead of time, so that a pause of the whole process is no stall.
	readSampleInterval = diagnosis.ProbeInterval
	stalledSampleCount = 20
	// monitoredPieceBytes is the most that counts as one read, so that a slow disk does not pass for a hung one.
	monitoredPieceBytes = 1 << 20
)

var errReadStalled = fmt.Errorf("a read of the data directory has not returned within %v",
	stalledSampleCount*readSampleInterval)

// readMonitor is a file system that notices a read which hangs, whichever goroutine has started it and whichever lock
// that holds. It is safe for concurrent use.
type readMonitor struct {
	vfs.FS
	isExempt func(path string) bool

	// current counts the running reads that have started since the last sample.
	current atomic.Pointer[atomic.Int64]
	stall   atomic.Pointer[stallSignal]
}

type stallSignal struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func newReadMonitor(inner vfs.FS, isExempt func(path string) bool) *readMonitor {
	m := &readMonitor{FS: inner, isExempt: isExempt}
	m.current.Store(new(atomic.Int64))
	m.endStall()
	return m
}

func (m *readMonitor) endStall() {
	ctx, cancel := context.WithCancelCause(context.Background())
	m.stall.Store(&stallSignal{ctx, cancel})
}

// getStall returns a context that ends with errReadStalled when a read hangs, or has ended while one does.
func (m *readMonitor) getStall() context.Context { return m.stall.Load().ctx }

func (m *readMonitor) checkStall() error { return context.Cause(m.getStall()) }

// sampleReads runs until ctx ends, and calls onSample with each sample.
func (m *readMonitor) sampleReads(ctx context.Context, logger *slog.Logger, onSample func()) {
	var recent, overdue []*atomic.Int64
	for ctxtime.Sleep(ctx, readSampleInterval) {
		onSample()
		if recent = append(recent, m.current.Swap(new(atomic.Int64))); len(recent) > stalledSampleCount {
			overdue, recent = append(overdue, recent[0]), recent[1:]
		}
		overdue = slices.DeleteFunc(overdue, func(runningCount *atomic.Int64) bool { return runningCount.Load() == 0 })
		switch wasStalled := m.checkStall() != nil; {
		case len(overdue) > 0 && !wasStalled:
			logger.Error("the node refuses the calls that read its disk", "error", errReadStalled)
			m.stall.Load().cancel(errReadStalled)
		case len(overdue) == 0 && wasStalled:
			logger.Info("the reads of the data directory have returned")
			m.endStall()
		}
	}
}

func runMonitored[T any](m *readMonitor, read func() (T, error)) (T, error) {
	runningCount := m.current.Load()
	runningCount.Add(1)
	defer runningCount.Add(-1)
	return read()
}

func monitorPath[T any](m *readMonitor, name string, read func(string) (T, error)) (T, error) {
	if m.isExempt(name) {
		return read(name)
	}
	return runMonitored(m, func() (T, error) { return read(name) })
}

func (m *readMonitor) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || m.isExempt(name) {
		return file, err
	}
	return monitoredFile{file, m}, nil
}

func (m *readMonitor) Open(name string) (vfs.File, error) {
	file, err := monitorPath(m, name, m.FS.Open)
	return m.wrapFile(name, file, err)
}

func (m *readMonitor) Create(name string) (vfs.File, error) {
	file, err := m.FS.Create(name)
	return m.wrapFile(name, file, err)
}

func (m *readMonitor) OpenReadWrite(name string) (vfs.File, error) {
	file, err := m.FS.OpenReadWrite(name)
	return m.wrapFile(name, file, err)
}

func (m *readMonitor) Stat(name string) (fs.FileInfo, error) { return monitorPath(m, name, m.FS.Stat) }
func (m *readMonitor) List(name string) ([]string, error)    { return monitorPath(m, name, m.FS.List) }

type monitoredFile struct {
	vfs.File
	monitor *readMonitor
}

func (f monitoredFile) Stat() (fs.FileInfo, error) { return runMonitored(f.monitor, f.File.Stat) }

func (f monitoredFile) Read(dst []byte) (int, error) {
	return runMonitored(f.monitor, func() (int, error) { return f.File.Read(dst[:min(len(dst), monitoredPieceBytes)]) })
}

func (f monitoredFile) ReadAt(dst []byte, offset int64) (total int, _ error) {
	for piece := range slices.Chunk(dst, monitoredPieceBytes) {
		count, err := runMonitored(f.monitor, func() (int, error) { return f.File.ReadAt(piece, offset+int64(total)) })
		if total += count; err != nil {
			return total, err
		}
	}
	return total, nil
}
