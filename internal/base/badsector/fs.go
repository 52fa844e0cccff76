// Package badsector makes a sector that the disk cannot read look like one that it has zeroed. Every file of a node
// has checksums and a remedy for zeros, whereas an error would recur at each attempt.
package badsector

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// pageBytes is the unit in which the kernel fails a read.
const pageBytes = 4 << 10

// Wrap returns inner with zeros in place of the pages that fail with EIO on a device that otherwise works.
func Wrap(inner vfs.FS, logger *slog.Logger) vfs.FS { return &fileSystem{FS: inner, logger: logger} }

type fileSystem struct {
	vfs.FS
	logger     *slog.Logger
	probeCount atomic.Uint64
}

func (f *fileSystem) openFile(path string, open func(string) (vfs.File, error)) (vfs.File, error) {
	opened, err := open(path)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, fs: f, path: path}, nil
}

func (f *fileSystem) Open(name string) (vfs.File, error)   { return f.openFile(name, f.FS.Open) }
func (f *fileSystem) Create(name string) (vfs.File, error) { return f.openFile(name, f.FS.Create) }

func (f *fileSystem) OpenReadWrite(name string) (vfs.File, error) {
	return f.openFile(name, f.FS.OpenReadWrite)
}

// isDeviceWorking writes a file in directory durably. A device that is away fails every read too, and its files must
// not be taken for lost: three nodes can share it.
func (f *fileSystem) isDeviceWorking(directory string) bool {
	path := filepath.Join(directory, fmt.Sprintf("probe-%d.tmp", f.probeCount.Add(1)))
	probe, err := f.FS.Create(path)
	if err != nil {
		return false
	}
	_, err = probe.Write([]byte{1})
	_, readErr := probe.ReadAt(make([]byte, 1), 0)
	return errors.Join(err, readErr, probe.Sync(), probe.Close(), f.FS.Remove(path)) == nil
}

// isFaultConfined reports that the device works, and that a file of several pages is readable at one of its ends.
func (f *file) isFaultConfined(fileBytes int64) bool {
	isReadable := func(offset int64) bool {
		_, err := f.File.ReadAt(vfs.NewAlignedBuffer(pageBytes), offset-offset%pageBytes)
		return !errors.Is(err, syscall.EIO)
	}
	return (fileBytes <= pageBytes || isReadable(0) || isReadable(fileBytes-1)) &&
		f.fs.isDeviceWorking(filepath.Dir(f.path))
}

type file struct {
	vfs.File
	fs   *fileSystem
	path string
	// readOffset is that of Read, which Write does not share.
	readOffset int64
}

func (f *file) Read(dst []byte) (int, error) {
	count, err := f.ReadAt(dst, f.readOffset)
	f.readOffset += int64(count)
	if count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (f *file) ReadAt(dst []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(dst, offset)
	if !errors.Is(err, syscall.EIO) {
		return count, err
	}
	info, statErr := f.Stat()
	if statErr != nil || !f.isFaultConfined(info.Size()) {
		return count, err
	}
	badPageCount, end := 0, int(min(int64(len(dst)), info.Size()-offset))
	for count < end {
		start := offset + int64(count)
		page := dst[count:min(count+int(pageBytes-start%pageBytes), len(dst))]
		readCount, pageErr := f.File.ReadAt(page, start)
		if errors.Is(pageErr, syscall.EIO) {
			clear(page)
			badPageCount, readCount = badPageCount+1, min(len(page), end-count)
		} else if pageErr != nil && readCount < min(len(page), end-count) {
			return count + readCount, pageErr
		}
		count += readCount
	}
	if badPageCount > 0 {
		if !f.isFaultConfined(info.Size()) {
			return 0, err
		}
		f.fs.logger.Error("the disk cannot read part of a file, which counts as corrupt",
			"path", f.path, "offset", offset, "length", len(dst), "page_count", badPageCount)
	}
	if count < len(dst) {
		return count, io.EOF
	}
	return count, nil
}

// WriteAt replaces an unreadable page at either end of data with zeros, since the kernel reads a page before it
// changes part of it. Writing the whole page makes the disk use a spare sector.
func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	if !errors.Is(err, syscall.EIO) || len(data) == 0 {
		return count, err
	}
	isFirstCleared := f.clearBadPage(offset)
	if isLastCleared := f.clearBadPage(offset + int64(len(data)) - 1); !isFirstCleared && !isLastCleared {
		return count, err
	}
	return f.File.WriteAt(data, offset)
}

// clearBadPage zeroes the page that holds offset if it is unreadable, and reports whether it has.
func (f *file) clearBadPage(offset int64) bool {
	start := offset - offset%pageBytes
	info, err := f.Stat()
	if err != nil || start >= info.Size() {
		return false
	}
	page := make([]byte, min(pageBytes, info.Size()-start))
	isUnreadable := func() bool {
		_, err := f.File.ReadAt(page, start)
		return errors.Is(err, syscall.EIO)
	}
	if !isUnreadable() || !f.isFaultConfined(info.Size()) || !isUnreadable() {
		return false
	}
	clear(page)
	_, err = f.File.WriteAt(page, start)
	return err == nil
}
