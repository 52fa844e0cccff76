package pagecache

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// EvictFiles calls Evict for all files below directory. It ignores files that a
// running process removes meanwhile.
func EvictFiles(directory string) error {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return err
	}
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = evictFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) && path != directory {
			return nil
		}
		return err
	})
}

func evictFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(Evict(file.Fd(), 0, 0), file.Close())
}
