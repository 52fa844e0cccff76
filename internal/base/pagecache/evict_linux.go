package pagecache

import "golang.org/x/sys/unix"

// Evict drops the synced pages that lie wholly within a range of an open file. A length of 0 extends it to the end.
func Evict(descriptor uintptr, offset, length int64) error {
	return unix.Fadvise(int(descriptor), offset, length, unix.FADV_DONTNEED)
}
