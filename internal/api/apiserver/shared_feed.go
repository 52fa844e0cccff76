package apiserver

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/graph/feed"
)

const (
	// sharedPageBytes is the capacity of a shared page. One fits the memory that each stream owns.
	sharedPageBytes = admission.SmallCallBytes
	// The feed keeps minSharedPageCount pages for watches that are about to join, and up to maxSharedBytes, two seconds
	// of the peak, for slow followers.
	minSharedPageCount, maxSharedBytes = 64, 32 << 20
	// maxSharedFeedPause is how long the followers may leave the feed unread before another watch starts it again.
	maxSharedFeedPause = 2 * time.Second
)

// errOutsideSharedFeed tells a watch to continue with a reader of its own.
var errOutsideSharedFeed = errors.New("the shared feed lacks the watch's next page")

// sharedFeed reads and encodes the end of the log once for all watches that select every block in the binary format.
// Whichever of them first needs a page builds it. See journal/shared-feed.md.
type sharedFeed struct {
	mutex sync.Mutex
	// reader is nil without followers.
	reader *feed.Reader
	readAt time.Time
	// pages[0] has firstSerial.
	pages       []*sharedPage
	firstSerial uint64
	byteCount   int
	// entries are in ascending order, and precede a page of pages or the next one.
	entries   []feedEntry
	followers map[*feedFollower]struct{}
}

// feedEntry is a point at which a watch can join: the log ended at position before the page with serial.
type feedEntry struct {
	position feed.Position
	serial   uint64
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
	// changes follow the last TakeCursorChange. The first is the follower's own.
	changes []feed.CursorChange
}

// fillPageAndJoin is fillPage for a watch that could follow the feed. It stops at the feed's next entry, so that a watch
// joins even if it never reaches the end of the log. joined, unless it is nil, continues after target.
func (s *blockService) fillPageAndJoin(
	ctx context.Context,
	reader *feed.Reader,
	target *page,
) (joined *feedFollower, hasMore bool, err error) {
	stop := s.feed.findEntry(reader)
	reader.SetStop(stop)
	hasMore, err = headerPager{Reader: reader}.fillPage(ctx, target)
	if reader.SetStop(nil); hasMore || err != nil {
		return nil, hasMore, err
	}
	return s.feed.addFollower(s, reader, stop), stop != nil, nil
}

// findEntry returns the first position at which reader can join, or nil.
func (f *sharedFeed) findEntry(reader *feed.Reader) *feed.Position {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, entry := range f.entries {
		if reader.CanStopAt(entry.position) {
			return &entry.position
		}
	}
	return nil
}

// addFollower returns a follower for reader, which has reached stop, or nil. With a nil stop, reader is at the end of the
// log, and becomes that of a feed which has none in use.
func (f *sharedFeed) addFollower(s *blockService, reader *feed.Reader, stop *feed.Position) *feedFollower {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if end, _ := reader.GetPosition(); stop == nil && reader.CanStopAt(end) {
		if stop = &end; f.reader == nil || time.Since(f.readAt) > maxSharedFeedPause {
			f.reset()
			f.reader, f.readAt, f.followers = reader, time.Now(), map[*feedFollower]struct{}{}
			f.entries = []feedEntry{{end, f.firstSerial}}
		}
	}
	for _, entry := range f.entries {
		if stop != nil && entry.position == *stop && reader.CanStopAt(*stop) {
			added := &feedFollower{service: s, serial: entry.serial, changes: []feed.CursorChange{reader.TakeCursorChange()}}
			f.followers[added] = struct{}{}
			return added
		}
	}
	return nil
}

func (f *sharedFeed) getEndSerial() uint64 { return f.firstSerial + uint64(len(f.pages)) }

func (f *sharedFeed) reset() {
	f.reader, f.pages, f.byteCount, f.entries, f.followers = nil, nil, 0, nil, nil
}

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
	if f.readAt = time.Now(); len(buffer.blocks) > 0 {
		built := &sharedPage{change: f.reader.TakeCursorChange()}
		built.names, built.blockCount = s.getStanding(), buffer.blockCount
		built.rangeEnds, built.rangeStarts = buffer.rangeEnds, buffer.rangeStarts
		built.encoding = built.names.appendBinaryBlocks(make([]byte, 0, buffer.usedBytes), buffer.blocks, nil)
		clear(buffer.blocks)
		f.pages, f.byteCount = append(f.pages, built), f.byteCount+cap(built.encoding)
		f.dropPages()
	}
	end, isShareable := f.reader.GetPosition()
	if count := len(f.entries); !hasMore && isShareable && (count == 0 || f.entries[count-1].position != end) {
		f.entries = append(f.entries, feedEntry{end, f.getEndSerial()})
	}
	return hasMore
}

// dropPages drops old pages that every follower has taken, and the followers that are too slow.
func (f *sharedFeed) dropPages() {
	neededSerial := f.getEndSerial()
	for follower := range f.followers {
		neededSerial = min(neededSerial, follower.serial)
	}
	for f.firstSerial < neededSerial && len(f.pages) > minSharedPageCount || f.byteCount > maxSharedBytes {
		f.byteCount -= cap(f.pages[0].encoding)
		f.pages[0], f.pages, f.firstSerial = nil, f.pages[1:], f.firstSerial+1
	}
	for len(f.entries) > 0 && f.entries[0].serial < f.firstSerial {
		f.entries = f.entries[1:]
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
	for _, taken := range pages {
		for _, start := range taken.rangeStarts {
			target.rangeStarts = append(target.rangeStarts, target.blockCount+start)
		}
		target.rangeEnds, target.blockCount = append(target.rangeEnds, taken.rangeEnds...), target.blockCount+taken.blockCount
		target.sharedEncodings = append(target.sharedEncodings, taken.encoding)
		w.changes = append(w.changes, taken.change)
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
			blockCount > target.limit || len(pages) > 0 && target.usedBytes+len(next.encoding) > target.capacityBytes {
			return pages, true
		}
		pages, target.usedBytes = append(pages, next), target.usedBytes+len(next.encoding)
	}
}

// TakeCursorChange implements watchSource.
func (w *feedFollower) TakeCursorChange() feed.CursorChange {
	change := feed.JoinChanges(w.changes...)
	w.changes = append(w.changes[:0], feed.CursorChange{Cursor: change.Cursor})
	w.changes[0].Heads = nil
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
