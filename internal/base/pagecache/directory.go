package pagecache

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// EvictFiles calls Evict for all files below directory, and follows symbolic links. It ignores files that a
// running process removes meanwhile, and continues after other errors, which it returns.
func EvictFiles(directory string) error { return evictTree(directory, map[string]bool{}) }

// evictTree skips the directories in isVisited, which ends a cycle of links.
func evictTree(root string, isVisited map[string]bool) error {
	root, err := filepath.EvalSymlinks(root)
	if err != nil {
		return err
	}
	var errs []error
	walkErr := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && isVisited[path]:
			return fs.SkipDir
		case entry.IsDir():
			isVisited[path] = true
		case entry.Type()&fs.ModeSymlink != 0:
			err = evictTree(path, isVisited)
		case entry.Type().IsRegular():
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
