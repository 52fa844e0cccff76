package backup

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/salvora/blocklace/internal/base/sparse"
)

// A sparse file is archived as the entries NAME.part-1, NAME.part-2 and so on, because a tar header needs the size in
// advance. A part is a sequence of runs:
//
//	length      4, big-endian; holeFlag marks zeros
//	data        absent for zeros
const (
	partSeparator = ".part-"
	partBytes     = 4 << 20
	holeFlag      = 1 << 31
)

func formatPartName(name string, partNumber int) string {
	return fmt.Sprintf("%s%s%d", name, partSeparator, partNumber)
}

// partWriter archives a file without its holes.
type partWriter struct {
	archive   *archiveWriter
	name      string
	size      int64
	offset    int64
	part      []byte
	partCount int
}

// Write takes at most partBytes at a time, so that a run fits its length field.
func (w *partWriter) Write(data []byte) (int, error) {
	for start := 0; start < len(data); start += partBytes {
		if err := w.addRuns(data[start:min(start+partBytes, len(data))]); err != nil {
			return start, err
		}
	}
	return len(data), nil
}

func (w *partWriter) addRuns(data []byte) error {
	for run := range sparse.SplitRuns(w.offset, data) {
		if run.IsHole {
			w.part = binary.BigEndian.AppendUint32(w.part, uint32(len(run.Data))|holeFlag)
		} else {
			w.part = append(binary.BigEndian.AppendUint32(w.part, uint32(len(run.Data))), run.Data...)
		}
	}
	w.offset += int64(len(data))
	if len(w.part) < partBytes && w.offset < w.size {
		return nil
	}
	w.partCount++
	part := w.part
	w.part = w.part[:0]
	return w.archive.writeFile(formatPartName(w.name, w.partCount), part)
}

// sparseFile appends to a new file, and allocates no disk space for blocks of zeros.
type sparseFile struct {
	file *os.File
	size int64
}

func (f *sparseFile) Write(data []byte) (int, error) {
	for run := range sparse.SplitRuns(f.size, data) {
		if run.IsHole {
			continue
		}
		if _, err := f.file.WriteAt(run.Data, run.Offset); err != nil {
			return 0, err
		}
	}
	f.size += int64(len(data))
	return len(data), nil
}

// appendPart decodes an entry that a partWriter has written.
func (f *sparseFile) appendPart(part io.Reader) error {
	reader := bufio.NewReader(part)
	for {
		var length uint32
		if err := binary.Read(reader, binary.BigEndian, &length); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if length&holeFlag != 0 {
			f.size += int64(length &^ holeFlag)
		} else if _, err := io.CopyN(f, reader, int64(length)); err != nil {
			return fmt.Errorf("run of %d bytes: %w", length, err)
		}
	}
}

// close makes the file durable. It does nothing if f is nil.
func (f *sparseFile) close() error {
	if f == nil {
		return nil
	}
	return errors.Join(f.file.Truncate(f.size), f.file.Sync(), f.file.Close())
}
