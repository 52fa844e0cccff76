package pagecache

import "github.com/salvora/blocklace/internal/base/vfs"

// MaxFolioBytes is the largest unit of the cache. The kernel evicts only whole folios.
const MaxFolioBytes = 2 << 20

// EvictRange drops the synced pages between two offsets. That is only advice, so it ignores errors.
func EvictRange(file vfs.File, start, end int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd && start < end {
		_ = Evict(descriptor, start, end-start)
	}
}

// Cursor evicts each part of a file once, just before a scan reads it. The scan then sees what the device holds, and
// leaves the part cached for other readers. The zero value is at the start of the file.
type Cursor struct{ offset int64 }

// Advance returns the range to evict before a read up to end, which is empty if all of it has been evicted.
func (c *Cursor) Advance(end int64) (evictedStart, evictedEnd int64) {
	evictedStart, c.offset = c.offset, max(c.offset, (end+MaxFolioBytes-1)/MaxFolioBytes*MaxFolioBytes)
	return evictedStart, c.offset
}
