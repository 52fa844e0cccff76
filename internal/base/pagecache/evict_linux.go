package pagecache

import "golang.org/x/sys/unix"

// Evict drops the synced pages of an open file.
func Evict(descriptor uintptr) error {
	return unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED)
}
