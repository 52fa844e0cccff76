package stamps

import (
	"bytes"
	"context"
	"errors"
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
	branchKey
	minute block.Minute
}

// cutoffSearch states that cutoff is the first stamp after origin with the tag. If that is zero, there is none up to the
// sequence last, and the index has no other before end.
type cutoffSearch struct {
	origin, cutoff block.ID
	last           uint64
	end            refindex.Position
	// hasTooManyMatches is set once the notary has repeated the tag so often that only its chain is searched.
	hasTooManyMatches bool
}

// CutoffQuery is the input of FindCutoff.
type CutoffQuery struct {
	// Head is Origin or a descendant.
	Origin, Head block.ID
	Minute       block.Minute
	IsShort      bool
}

// FindCutoff returns the first stamp after the origin, up to the head, that has the tag of the minute, or the zero ID.
func (f *Finder) FindCutoff(ctx context.Context, query CutoffQuery) (block.ID, error) {
	b, err := f.openBranch(ctx, query.Head, query.IsShort)
	if err != nil {
		return block.ID{}, err
	}
	// The decisions with one deadline share a search.
	key, origin := minuteKey{b.branchKey, query.Minute}, query.Origin
	search, isCached := f.cutoffs.get(key)
	if isCached = isCached && search.origin.Sequence <= origin.Sequence; isCached {
		err = f.continueCutoffSearch(ctx, &search, b, &query)
	}
	if err == nil && (!isCached || search.cutoff.Sequence != 0 && search.cutoff.Sequence <= origin.Sequence) {
		search = cutoffSearch{origin: origin, last: origin.Sequence, hasTooManyMatches: search.hasTooManyMatches}
		err = f.continueCutoffSearch(ctx, &search, b, &query)
	}
	if f.cutoffs.put(key, search, 1); err != nil || search.cutoff.Sequence > query.Head.Sequence {
		return block.ID{}, err
	}
	return search.cutoff, nil
}

// continueCutoffSearch leaves a true statement in search, also if it fails.
func (f *Finder) continueCutoffSearch(ctx context.Context, search *cutoffSearch, b *branch, query *CutoffQuery) error {
	if search.cutoff.Sequence != 0 || search.last >= b.head.Sequence {
		return nil
	}
	tag := query.Minute.ComputeTag()
	if !search.hasTooManyMatches {
		since := f.index.FindStart(search.origin, b.notary, search.end)
		stamp, end, err := f.findFirstIndexed(ctx, []refindex.Key{refindex.GetTagKey(b.notary, &tag)}, since,
			search.last+1, b.head, func(stamp *Stamp) (bool, error) { return slices.Contains(stamp.Header.Tags, tag), nil })
		if err == nil {
			// The end of the index would skip the stamps that have arrived after the head.
			if search.cutoff, search.last = stamp.ID, b.head.Sequence; f.view.Head(b.notary) == b.head {
				search.end = end
			}
		}
		if search.hasTooManyMatches = errors.Is(err, errTooManyMatches); !search.hasTooManyMatches {
			return err
		}
	}
	if query.IsShort {
		return ErrLongSearch
	}
	return f.visitRanges(
		ctx,
		b,
		search.last+1,
		b.head.Sequence,
		func(stored *block.Range, end uint64) (_ bool, err error) {
			var stamps []Stamp
			if bytes.Contains(stored.Bodies, tag[:]) {
				if stamps, err = f.parseRange(stored); err != nil {
					return false, err
				}
			}
			for _, stamp := range slices.Backward(stamps) {
				if stamp.ID.Sequence > search.last && stamp.ID.Sequence <= end && slices.Contains(stamp.Header.Tags, tag) {
					search.cutoff = stamp.ID
				}
			}
			search.last = end
			return search.cutoff.Sequence == 0, nil
		},
	)
}

// recentMinute is a result of FindRecentMinute while the notary's chain ends at head.
type recentMinute struct {
	head   block.ID
	minute block.Minute
}

// FindRecentMinute returns the highest minute that notary has tagged from MaxSilence before now to the minute after, or 0.
func (f *Finder) FindRecentMinute(ctx context.Context, notary block.MemberID, now time.Time) (block.Minute, error) {
	key, head := minuteKey{branchKey{notary: notary}, block.GetMinute(now)}, f.view.Head(notary)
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
