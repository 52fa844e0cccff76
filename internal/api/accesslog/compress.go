package accesslog

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/salvora/blocklace/internal/base/durable"
)

// CompressedSuffix follows the name of a segment that gzip has replaced. Its offsets are those of the original.
const CompressedSuffix = ".gz"

const (
	// While the disk is short of space, a segment ends at shortSegmentBytes, and is then compressed.
	shortSegmentBytes = 1 << 20
	// maxCompressibleBytes bounds what a reader decompresses into memory. It leaves room for a long last line.
	maxCompressibleBytes = 4 * shortSegmentBytes
)

func (l *Log) isShortOfSpace() bool {
	return l.options.IsShortOfSpace != nil && l.options.IsShortOfSpace()
}

// compressSegments replaces the small sealed segments.
func (l *Log) compressSegments(ctx context.Context) error {
	end := l.getEnd()
	segments, err := listNumbers(l.options.FS, l.options.Directory, segmentNameFormat)
	for _, number := range segments {
		if number < end.Segment && err == nil && ctx.Err() == nil {
			err = l.compressSegment(l.getSegmentPath(number))
		}
	}
	return err
}

func (l *Log) compressSegment(path string) error {
	fileSystem := l.options.FS
	info, err := fileSystem.Stat(path)
	var lines []byte
	if err == nil && info.Size() <= maxCompressibleBytes {
		lines, err = durable.ReadFile(fileSystem, path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // An operator has moved it away.
	} else if err != nil || len(lines) == 0 {
		return err
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err = writer.Write(lines)
	if err = errors.Join(err, writer.Close()); err == nil {
		err = durable.ReplaceFile(fileSystem, path+CompressedSuffix, compressed.Bytes())
	}
	if err != nil {
		return fmt.Errorf("compress %s: %w", path, err)
	}
	l.listMutex.Lock()
	defer l.listMutex.Unlock()
	return fileSystem.Remove(path)
}

// useCompressedSegment is useSegment for a segment without its original file. Damage ends it in a corrupt line.
// A segment above maxCompressibleBytes is one that an operator has compressed, and counts as moved away.
func (l *Log) useCompressedSegment(number int, use func(*segmentFile) error) error {
	file, err := l.options.FS.Open(l.getSegmentPath(number) + CompressedSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	compressed, err := io.ReadAll(io.LimitReader(file, 2*maxCompressibleBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	var lines []byte
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		lines, err = io.ReadAll(io.LimitReader(reader, maxCompressibleBytes+1))
	}
	if len(lines) > maxCompressibleBytes {
		return nil
	}
	if err != nil {
		lines = append(lines[:bytes.LastIndexByte(lines, '\n')+1], "corrupt\n"...)
	}
	return use(&segmentFile{ReaderAt: bytes.NewReader(lines), number: number, size: int64(len(lines))})
}
