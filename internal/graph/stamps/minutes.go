package stamps

import (
	"context"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

const (
	cachedMinuteCount = 16 << 10
	// MaxSilence is how far FindRecentMinute looks back.
	MaxSilence = 10 * time.Minute
)

type minuteKey struct {
	notary block.MemberID
	minute block.Minute
}

// cutoffSearch states that cutoff is the first stamp after origin with the tag. If that is zero, there is none up to the
// sequence last, and the index has no other before end.
type cutoffSearch struct {
	origin, cutoff block.ID
	last           uint64
	end            refindex.Position
}

// FindCutoff returns the first stamp after origin, up to its descendant head, that has the tag of minute, or the zero ID.
func (f *Finder) FindCutoff(ctx context.Context, origin, head block.ID, minute block.Minute) (_ block.ID, err error) {
	fresh := cutoffSearch{origin: origin, last: origin.Sequence}
	if f.view.HasForks(head.Creator) {
		fresh, err = f.continueCutoffSearch(ctx, fresh, head, minute)
		return fresh.cutoff, err
	}
	// The decisions with one deadline share a search.
	key, mainHead := minuteKey{head.Creator, minute}, f.view.Head(head.Creator)
	search, isCached := f.cutoffs.get(key)
	if isCached = isCached && search.origin.Sequence <= origin.Sequence; isCached {
		search, err = f.continueCutoffSearch(ctx, search, mainHead, minute)
	}
	if err == nil && (!isCached || search.cutoff.Sequence != 0 && search.cutoff.Sequence <= origin.Sequence) {
		search, err = f.continueCutoffSearch(ctx, fresh, mainHead, minute)
	}
	if err != nil {
		return block.ID{}, err
	}
	if f.cutoffs.put(key, search, 1); search.cutoff.Sequence > head.Sequence {
		return block.ID{}, nil
	}
	return search.cutoff, nil
}

func (f *Finder) continueCutoffSearch(
	ctx context.Context,
	search cutoffSearch,
	head block.ID,
	minute block.Minute,
) (cutoffSearch, error) {
	if search.cutoff.Sequence != 0 || search.last >= head.Sequence {
		return search, nil
	}
	tag := minute.ComputeTag()
	since := f.index.FindStart(search.origin, head.Creator, search.end)
	stamp, end, err := f.findFirstIndexed(ctx, []refindex.Key{refindex.GetTagKey(head.Creator, &tag)}, since,
		search.last+1, head, func(stamp *Stamp) (bool, error) { return slices.Contains(stamp.Header.Tags, tag), nil })
	// The end of the index would skip the stamps that have arrived after head.
	if f.view.Head(head.Creator) == head {
		search.end = end
	}
	search.cutoff, search.last = stamp.ID, head.Sequence
	return search, err
}

// recentMinute is a result of FindRecentMinute while the notary's chain ends at head.
type recentMinute struct {
	head   block.ID
	minute block.Minute
}

// FindRecentMinute returns the highest minute that notary has tagged from MaxSilence before now to the minute after, or 0.
func (f *Finder) FindRecentMinute(ctx context.Context, notary block.MemberID, now time.Time) (block.Minute, error) {
	key, head := minuteKey{notary, block.GetMinute(now)}, f.view.Head(notary)
	cached, isCached := f.recentMinutes.get(key)
	if isCached && cached.head == head || head.Sequence == 0 {
		return cached.minute, nil
	}
	since := f.index.FindStart(head, notary, refindex.Position{})
	for minute := key.minute + 1; minute > max(cached.minute, block.GetMinute(now.Add(-MaxSilence))); minute-- {
		page, err := f.index.FindTags(ctx, []refindex.Key{refindex.GetTagKey(notary, new(minute.ComputeTag()))}, since)
		if err != nil {
			return 0, err
		}
		if len(page.Sources) > 0 {
			cached.minute = minute
		}
	}
	f.recentMinutes.put(key, recentMinute{head, cached.minute}, 1)
	return cached.minute, nil
}
