package apiserver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/graph/feed"
)

const (
	// sharedPageBytes is the capacity of a shared page. A response takes as many as fit.
	sharedPageBytes = 256 << 10
	// maxSharedBytes, two seconds of the peak, bounds the pages that wait for a slow watch.
	maxSharedBytes = 32 << 20
	// maxSharedFeedLag is how long the feed may stay behind the log before a joining watch starts it again.
	maxSharedFeedLag = 2 * time.Second
)

// errOutsideSharedFeed tells a watch to continue with a reader of its own.
var errOutsideSharedFeed = errors.New("the shared feed lacks the watch's next page")

// sharedFeed reads and encodes the end of the log once for all watches that select every block in the binary format.
// Whichever of them first needs a page builds it. See journal/shared-feed.md.
type sharedFeed struct {
	mutex sync.Mutex
	// reader is nil without followers.
	reader *feed.Reader
	// endedAt is when reader last reached the end of the log. isAtEnd is set if it has not read since.
	isAtEnd bool
	endedAt time.Time
	// pages has those that a follower has yet to take. The first has firstSerial.
	pages       []*sharedPage
	firstSerial uint64
	byteCount   int
	followers   map[*feedFollower]struct{}
}

// sharedPage is immutable.
type sharedPage struct {
	page
	change feed.CursorChange
}

// feedFollower is the source of a watch that has joined the feed.
type feedFollower struct {
	service *blockService
	// serial is that of the next page. sharedFeed.mutex guards it.
	serial uint64
	change feed.CursorChange
}

// joinSharedFeed returns a source that continues after reader, which has just reached the end of the log, or nil if the
// feed is elsewhere.
func (s *blockService) joinSharedFeed(ctx context.Context, reader *feed.Reader) *feedFollower {
	f := &s.feed
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isElsewhere := func() bool { return f.reader != nil && (!f.isAtEnd || f.reader.GetPosition() != reader.GetPosition()) }
	for hasMore := true; hasMore && isElsewhere(); {
		if time.Since(f.endedAt) > maxSharedFeedLag {
			f.reset()
		} else {
			hasMore = f.buildPage(ctx, s)
		}
	}
	if isElsewhere() {
		return nil
	}
	if f.reader == nil {
		f.reader, f.isAtEnd, f.endedAt, f.followers = reader, true, time.Now(), map[*feedFollower]struct{}{}
		reader.TakeCursorChange()
	}
	joined := &feedFollower{service: s, serial: f.getEndSerial()}
	joined.change = feed.CursorChange{Cursor: f.reader.Cursor(), IsComplete: true}
	f.followers[joined] = struct{}{}
	return joined
}

func (f *sharedFeed) getEndSerial() uint64 { return f.firstSerial + uint64(len(f.pages)) }

func (f *sharedFeed) reset() { f.reader, f.pages, f.byteCount, f.followers = nil, nil, 0, nil }

// buildPage adds a page unless the log has no further block. After an error the feed has no followers, whose own readers
// then report it.
func (f *sharedFeed) buildPage(ctx context.Context, s *blockService) (hasMore bool) {
	buffer := s.newPage(lacev1.MaxPageSize, sharedPageBytes, false)
	defer buffer.recycle()
	hasMore, err := headerPager{Reader: f.reader}.fillPage(context.WithoutCancel(ctx), buffer)
	if err != nil {
		f.reset()
		return false
	}
	if f.isAtEnd = !hasMore; f.isAtEnd {
		f.endedAt = time.Now()
	}
	if len(buffer.blocks) == 0 {
		return hasMore
	}
	built := &sharedPage{change: f.reader.TakeCursorChange()}
	built.names, built.blockCount = s.getStanding(), buffer.blockCount
	built.rangeEnds, built.rangeStarts = buffer.rangeEnds, buffer.rangeStarts
	built.encoding = built.names.appendBinaryBlocks(make([]byte, 0, buffer.usedBytes), buffer.blocks, nil)
	clear(buffer.blocks)
	f.pages, f.byteCount = append(f.pages, built), f.byteCount+cap(built.encoding)
	f.dropPages()
	return hasMore
}

// dropPages drops the pages that every follower has taken, and the followers that are too slow.
func (f *sharedFeed) dropPages() {
	neededSerial := f.getEndSerial()
	for follower := range f.followers {
		neededSerial = min(neededSerial, follower.serial)
	}
	for f.firstSerial < neededSerial || f.byteCount > maxSharedBytes {
		f.byteCount -= cap(f.pages[0].encoding)
		f.pages[0], f.pages, f.firstSerial = nil, f.pages[1:], f.firstSerial+1
	}
	for follower := range f.followers {
		if follower.serial < f.firstSerial {
			delete(f.followers, follower)
		}
	}
}

// fillPage implements watchSource.
func (w *feedFollower) fillPage(ctx context.Context, target *page) (hasMore bool, err error) {
	pages, hasMore := w.takePages(ctx, target)
	if hasMore && len(pages) == 0 {
		return false, errOutsideSharedFeed
	}
	target.encoding = slices.Grow(target.encoding, target.usedBytes)
	for _, taken := range pages {
		for _, start := range taken.rangeStarts {
			target.rangeStarts = append(target.rangeStarts, target.blockCount+start)
		}
		target.rangeEnds, target.blockCount = append(target.rangeEnds, taken.rangeEnds...), target.blockCount+taken.blockCount
		target.encoding = append(target.encoding, taken.encoding...)
		w.change.Add(taken.change)
	}
	return hasMore, nil
}

// takePages returns the next pages that fit into target, whose usedBytes it sets. It takes none whose marks are outdated.
func (w *feedFollower) takePages(ctx context.Context, target *page) (pages []*sharedPage, hasMore bool) {
	f, blockCount := &w.service.feed, 0
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// Only a read that starts in this call covers the change that has woken the watch.
	for isAtEnd := false; ; w.serial++ {
		if _, isFollower := f.followers[w]; isFollower && w.serial == f.getEndSerial() && !isAtEnd {
			isAtEnd = !f.buildPage(ctx, w.service)
		}
		if _, isFollower := f.followers[w]; !isFollower || w.serial == f.getEndSerial() {
			return pages, !isFollower || !isAtEnd
		}
		next, replica := f.pages[w.serial-f.firstSerial], w.service.Replica
		blockCount += next.blockCount
		if next.names.roster != replica.Roster() || len(next.names.convicted) != len(replica.Evidence()) ||
			blockCount > target.limit || target.usedBytes+len(next.encoding) > target.capacityBytes {
			return pages, true
		}
		pages, target.usedBytes = append(pages, next), target.usedBytes+len(next.encoding)
	}
}

// TakeCursorChange implements watchSource.
func (w *feedFollower) TakeCursorChange() feed.CursorChange {
	change := w.change
	w.change.Heads, w.change.IsComplete = nil, false
	return change
}

// ReleaseBuffers implements watchSource.
func (*feedFollower) ReleaseBuffers() {}

func (w *feedFollower) leave() {
	f := &w.service.feed
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if delete(f.followers, w); len(f.followers) == 0 {
		f.reset()
	}
}
