package durable

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// createUnnamedFile is createTemporaryFile for a file that has no name until addName. file is nil if the system
// has no such files.
func createUnnamedFile(path string) (file *os.File, addName func() error) {
	descriptor, err := unix.Open(filepath.Dir(path), unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, uint32(PrivateMode))
	if err != nil {
		return nil, nil
	}
	file, source := os.NewFile(uintptr(descriptor), path), fmt.Sprintf("/proc/self/fd/%d", descriptor)
	if _, err := os.Stat(source); err != nil {
		_ = file.Close() // Nothing was written.
		return nil, nil
	}
	return file, func() error {
		return os.NewSyscallError(
			"link "+path,
			unix.Linkat(unix.AT_FDCWD, source, unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW),
		)
	}
}
