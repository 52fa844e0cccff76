package blockstore

import (
	"github.com/salvora/blocklace/internal/base/pagecache"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// cachedBulkSegments is how many sealed segments of a backlog stay in the page cache,
// for the siblings that fetch it next.
const cachedBulkSegments = 3

// recyclePageCache lets a backlog's writes reuse the pages of its earlier segments.
// Otherwise they displace the cached files of the whole machine, and on a virtual
// machine each page that is new to the guest costs a fault in the host. See
// journal/catch-up-pipeline.md. The caller holds sealMu.
func (s *Store) recyclePageCache(sealed *segment) {
	if !sealed.hasBulkGroup {
		return
	}
	if s.cachedBulk = append(s.cachedBulk, sealed.number); len(s.cachedBulk) <= cachedBulkSegments {
		return
	}
	id := fileID{s.cachedBulk[0], logFile}
	s.cachedBulk = s.cachedBulk[1:]
	file, err := s.files.fs.Open(s.files.getPath(id))
	if err != nil {
		return // the next read or scrub of the segment reports it
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = pagecache.Evict(descriptor) // only advice
	}
	_ = file.Close() // a read-only handle has no data to lose
}
