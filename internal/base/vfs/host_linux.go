package vfs

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func (f hostFile) SyncData() error {
	if isSubmitted, err := f.trySyncAsynchronously(true); isSubmitted {
		return os.NewSyscallError("fdatasync "+f.Name(), err)
	}
	for {
		if err := unix.Fdatasync(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fdatasync "+f.Name(), err)
		}
	}
}

// DisableReadahead tells the kernel that file is read at random offsets. It is a hint, so a failure is ignored.
func DisableReadahead(file File) {
	if descriptor := file.Fd(); descriptor != InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_RANDOM)
	}
}

// BypassPageCache makes the reads of file reach the device, if its file system supports that. Their offsets, lengths
// and buffers must then be aligned to 4 KiB.
func BypassPageCache(file File) {
	if descriptor := file.Fd(); descriptor != InvalidFd {
		if _, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT); err == nil {
			if _, wasRecorded := directDescriptors.Swap(descriptor, nil); !wasRecorded {
				directCount.Add(1)
			}
		}
	}
}

// PunchHole frees the disk space of a range of file that holds zeros. A failure is ignored: the range reads the same
// on a file system without holes.
func PunchHole(file File, offset, length int64) {
	if descriptor := file.Fd(); descriptor != InvalidFd {
		_ = unix.Fallocate(int(descriptor), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	}
}

// Allocate extends file to size bytes of disk space without writing them.
func Allocate(file File, size int64) error {
	for {
		if err := unix.Fallocate(int(file.Fd()), 0, 0, size); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fallocate", err)
		}
	}
}

// hasSameLinkCount reports that file is the operating system's, and has as many names as when it was opened.
func hasSameLinkCount(file File, opened os.FileInfo) bool {
	var current syscall.Stat_t
	initial, isHost := opened.Sys().(*syscall.Stat_t)
	return isHost && syscall.Fstat(int(file.Fd()), &current) == nil && current.Nlink == initial.Nlink
}
