package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// CheckAccess returns an error if this user could not create the data directory at path, or use what is in it. A
// command that root ran on a stopped node is the usual cause. It changes nothing.
func CheckAccess(path string) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path:
		return checkAncestor(filepath.Dir(path))
	case err != nil:
		return err
	case !info.IsDir():
		return fmt.Errorf("%s is not a directory", path)
	}
	if err := checkWritable(path, unix.R_OK|unix.X_OK); err != nil {
		return err
	}
	for _, name := range []string{lockName, Own, Graph, Membership, API} {
		err := filepath.WalkDir(filepath.Join(path, name), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !strings.HasPrefix(entry.Name(), ".") {
				err = checkWritable(path, unix.R_OK)
			}
			// A running node deletes files.
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkAncestor checks the nearest existing directory at or above path.
func checkAncestor(path string) error {
	err := checkWritable(path, unix.X_OK)
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		return checkAncestor(filepath.Dir(path))
	}
	return err
}

func checkWritable(path string, otherModes uint32) error {
	if err := unix.Access(path, unix.W_OK|otherModes); err != nil {
		return fmt.Errorf("user %d cannot use %s: %w", os.Getuid(), path, err)
	}
	return nil
}
