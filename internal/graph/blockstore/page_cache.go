package blockstore

import (
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/base/pagecache"
)

// A busy store evicts one old page of its log for each new one, which the kernel then reuses. Otherwise the log
// displaces the cached files of the whole machine, and on a virtual machine each page that is new to the guest costs a
// fault in the host. See journal/store-cpu.md.
const (
	// cacheRetention exceeds the lag of any neighbor that keeps the promise of visibility.
	cacheRetention = 15 * time.Second
	// evictionBytes is small because a guest returns free 2 MiB blocks to its host within seconds.
	evictionBytes = 512 << 10
	// minCachedSpanCount exempts a log that grows by less than about 0.3 MB/s.
	minCachedSpanCount = 16
	// maxOldReadCount reads from the disk cost about as much as evicting one span saves.
	maxOldReadCount = 16
	// cachedBulkSegments is how many sealed segments of a backlog stay cached, for the siblings that fetch it next.
	cachedBulkSegments = 3
)

// logSpan is a durable part of one segment's log.
type logSpan struct {
	start    position
	end      uint32
	storedAt int64
}

// evictionQueue selects the spans of the log to evict. It is safe for concurrent use.
type evictionQueue struct {
	mu    sync.Mutex
	spans []logSpan // oldest first
	// next starts the next span.
	next position
	// oldReadCount counts the reads before spans[0] since the last span was added.
	oldReadCount int
}

// advance notes the durable end of the log, and returns a span to evict if one is due.
func (q *evictionQueue) advance(end position, storedAt int64) (evicted logSpan, isDue bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if end.segment != q.next.segment {
		q.next = position{segment: end.segment}
	}
	end.offset -= end.offset % evictionBytes
	if end.offset == q.next.offset {
		return evicted, false
	}
	if q.oldReadCount > maxOldReadCount {
		q.spans = nil
	}
	q.spans = append(q.spans, logSpan{q.next, end.offset, storedAt})
	q.next, q.oldReadCount = end, 0
	getOldestAge := func() time.Duration { return time.Duration(storedAt - q.spans[0].storedAt).Abs() }
	for getOldestAge() > 2*cacheRetention {
		q.spans = q.spans[1:]
	}
	if len(q.spans) < minCachedSpanCount || getOldestAge() < cacheRetention {
		return evicted, false
	}
	evicted, q.spans = q.spans[0], q.spans[1:]
	return evicted, true
}

func (q *evictionQueue) recordRead(at position) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.spans) > 0 && at.precedes(q.spans[0].start) {
		q.oldReadCount++
	}
}

// isEvicted reports whether the log is being evicted, and has been up to a position.
func (q *evictionQueue) isEvicted(end position) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.spans) >= minCachedSpanCount && end.precedes(q.spans[0].start)
}

// KeepCached leaves the cached part of the log to the kernel. Call it every few seconds while a neighbor is away that
// will fetch those blocks.
func (s *segmentStorage) KeepCached() {
	s.evictions.mu.Lock()
	defer s.evictions.mu.Unlock()
	s.evictions.spans = nil
}

// recycleLivePages follows an fsync of the log.
func (s *segmentStorage) recycleLivePages(synced *syncWork) {
	if span, isDue := s.evictions.advance(synced.end, synced.storedAt); isDue {
		s.files.evictLog(span.start, span.end)
	}
}

// recycleScrubbedPages evicts what the scrub has read back into the cache.
func (s *segmentStorage) recycleScrubbedPages(start position, end uint32) {
	if s.evictions.isEvicted(position{start.segment, end}) {
		s.files.evictLog(start, end)
	}
}

// recycleBulkPages follows the sealing of a segment. A backlog arrives too fast for cacheRetention. The caller holds
// sealMu.
func (s *Store) recycleBulkPages(sealed *segment) {
	if !sealed.hasBulkGroup {
		return
	}
	s.cachedBulk = append(s.cachedBulk, sealed.number)
	if len(s.cachedBulk) > cachedBulkSegments {
		s.files.evictLog(position{segment: s.cachedBulk[0]}, 2*maxSegmentBytes)
		s.cachedBulk = s.cachedBulk[1:]
	}
}

func (f *fileSet) evictLog(start position, end uint32) {
	if start.segment <= f.lastArchived.Load() {
		return // an fsync must not wait for the archive
	}
	// The previous call may have left a folio that holds start.
	f.evictFile(fileID{start.segment, logFile}, int64(start.offset-start.offset%pagecache.MaxFolioBytes), int64(end))
}

func (f *fileSet) evictFile(id fileID, start, end int64) {
	handle, err := f.acquireHandle(handleKey{id, randomAccess})
	if err != nil {
		return // the next read or scrub of the segment reports it
	}
	defer f.releaseHandle(handle)
	pagecache.EvictRange(handle.file, start, end)
}
