package pagecache

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// EvictFiles calls Evict for all files below directory. It ignores files that a
// running process removes meanwhile, and continues after other errors, which it returns.
func EvictFiles(directory string) error {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return err
	}
	var errs []error
	walkErr := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = evictFile(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
		}
		return nil
	})
	return errors.Join(append(errs, walkErr)...)
}

func evictFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(Evict(file.Fd(), 0, 0), file.Close())
}
