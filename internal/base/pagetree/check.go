package pagetree

import (
	"errors"
	"io"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// Check verifies every node of a file that is not open, and writes nothing.
func Check(fs vfs.FS, path string) (err error) {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	root, err := readHeader(file)
	if err != nil {
		return err
	}
	return checkSubtree(file, root)
}

func checkSubtree(file io.ReaderAt, at pointer) error {
	parent, err := readNode(file, at)
	for i := 0; err == nil && parent.height > 0 && i < len(parent.entries); i++ {
		err = checkSubtree(file, decodePointer(parent.entries[i].value))
	}
	return err
}
