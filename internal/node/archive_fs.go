package node

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/vfs"
)

const (
	// archiveReadTimeout is short, because a block that points to an old one waits for the read.
	archiveReadTimeout = 500 * time.Millisecond
	// archiveBulkTimeout is for listings, for changes, and for transfers of over maxArchiveReadBytes.
	archiveBulkTimeout  = 10 * time.Second
	maxArchiveReadBytes = 2 << 20
	// archivePieceBytes is the most that one operation transfers, so that a slow archive does not pass for a hung one.
	archivePieceBytes = 4 << 20
)

// operationGuard abandons an operation after timeout, since a system call on a hung mount cannot be interrupted.
// Until that operation has returned, the others fail at once, so they occupy no threads and none is reordered.
type operationGuard struct {
	directory string
	timeout   time.Duration
	hungCount atomic.Int32
}

func (g *operationGuard) checkHang() error {
	if g.hungCount.Load() > 0 {
		return fmt.Errorf("%s hangs: an operation has not returned within %v", g.directory, g.timeout)
	}
	return nil
}

// runGuarded requires an operation that writes to none of the caller's memory.
func runGuarded[T any](g *operationGuard, operation func() (T, error)) (zero T, _ error) {
	if err := g.checkHang(); err != nil {
		return zero, err
	}
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = operation()
	}()
	select {
	case <-done:
		return result, err
	case <-time.After(g.timeout):
	}
	g.hungCount.Add(1)
	hang := g.checkHang()
	go func() {
		<-done
		if file, isFile := any(result).(vfs.File); isFile && err == nil {
			_ = file.Close() // nothing was written
		}
		g.hungCount.Add(-1)
	}()
	return zero, hang
}

func (g *operationGuard) run(operation func() error) error {
	_, err := runGuarded(g, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

// archiveFS puts a timeout on the block store's reads and deletions in graph.archive_directory.
type archiveFS struct {
	vfs.FS
	reads, bulk operationGuard
}

func newArchiveFS(fileSystem vfs.FS, directory string) *archiveFS {
	return &archiveFS{
		FS:    fileSystem,
		reads: operationGuard{directory: directory, timeout: archiveReadTimeout},
		bulk:  operationGuard{directory: directory, timeout: archiveBulkTimeout},
	}
}

func (a *archiveFS) isArchivePath(name string) bool {
	directory := a.reads.directory
	return name == directory || strings.HasPrefix(name, directory+"/")
}

func runAtPath[T any](a *archiveFS, g *operationGuard, name string, operation func(string) (T, error)) (T, error) {
	if !a.isArchivePath(name) {
		return operation(name)
	}
	return runGuarded(g, func() (T, error) { return operation(name) })
}

func (a *archiveFS) Open(name string) (vfs.File, error) {
	file, err := runAtPath(a, &a.reads, name, a.FS.Open)
	if err == nil && a.isArchivePath(name) {
		file = archiveFile{file, a}
	}
	return file, err
}

func (a *archiveFS) Stat(name string) (fs.FileInfo, error) {
	return runAtPath(a, &a.reads, name, a.FS.Stat)
}

func (a *archiveFS) List(name string) ([]string, error) {
	return runAtPath(a, &a.bulk, name, a.FS.List)
}

func (a *archiveFS) Remove(name string) error {
	_, err := runAtPath(a, &a.bulk, name, func(name string) (struct{}, error) { return struct{}{}, a.FS.Remove(name) })
	return err
}

type archiveFile struct {
	vfs.File
	archive *archiveFS
}

func (f archiveFile) ReadAt(dst []byte, offset int64) (total int, _ error) {
	guard := &f.archive.reads
	if len(dst) > maxArchiveReadBytes {
		guard = &f.archive.bulk
	}
	for piece := range slices.Chunk(dst, archivePieceBytes) {
		buffer, start := make([]byte, len(piece)), offset+int64(total)
		count, err := runGuarded(guard, func() (int, error) { return f.File.ReadAt(buffer, start) })
		if total += copy(piece, buffer[:count]); err != nil {
			return total, err
		}
	}
	return total, nil
}

func (f archiveFile) Stat() (fs.FileInfo, error) { return runGuarded(&f.archive.reads, f.File.Stat) }
func (f archiveFile) Sync() error                { return f.archive.bulk.run(f.File.Sync) }

func (f archiveFile) Close() error {
	go func() { _ = f.File.Close() }() // it may hang too
	return nil
}
