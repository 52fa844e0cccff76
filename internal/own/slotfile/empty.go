package slotfile

import (
	"errors"
	"io"
	"io/fs"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// OpenOrEmpty returns an OpenFunc for reading that presents a missing file as an empty one, as OpenReadWrite would
// after creating it.
func OpenOrEmpty(fileSystem vfs.FS) OpenFunc {
	return func(path string) (vfs.File, error) {
		file, err := fileSystem.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return emptyFile{}, nil
		}
		return file, err
	}
}

// emptyFile implements the methods that a reader calls.
type emptyFile struct{ vfs.File }

func (emptyFile) ReadAt([]byte, int64) (int, error) { return 0, io.EOF }
func (emptyFile) Stat() (fs.FileInfo, error)        { return emptyFileInfo{}, nil }
func (emptyFile) Close() error                      { return nil }

type emptyFileInfo struct{ fs.FileInfo }

func (emptyFileInfo) Size() int64 { return 0 }
