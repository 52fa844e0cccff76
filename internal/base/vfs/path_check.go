package vfs

import (
	"fmt"
	"os"
)

// CheckPath fails unless path still names file. An FS other than the operating system's identifies its files by
// the result of fs.FileInfo.Sys.
func CheckPath(fileSystem FS, path string, file File) error {
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	return CheckIdentity(fileSystem, path, opened)
}

// CheckIdentity is CheckPath with an earlier result of the file's Stat, which saves a system call.
func CheckIdentity(fileSystem FS, path string, opened os.FileInfo) error {
	named, err := fileSystem.Stat(path)
	if err != nil {
		return fmt.Errorf("an open file is no longer at its path: %w", err)
	}
	if !os.SameFile(opened, named) && opened.Sys() != named.Sys() {
		return fmt.Errorf("another file has replaced %s while it was open", path)
	}
	return nil
}

// CheckLinked fails if file, which was opened at path, has been deleted or replaced. It misses a rename, and on the
// operating system's FS takes a fraction of the time of CheckIdentity.
func CheckLinked(fileSystem FS, path string, file File, opened os.FileInfo) error {
	if hasSameLinkCount(file, opened) {
		return nil
	}
	return CheckIdentity(fileSystem, path, opened)
}
