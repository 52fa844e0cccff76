package stamps

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

// A vote must be the same at every node, also if the notary references blocks in any order. So these searches follow the
// notary's chain, and not the references' sequences as FindNearest does.

const (
	// An honest notary covers a block within shortSearchChunkCount chunks: 7 s of a member at its peak rate, or more.
	shortSearchChunkCount = 16
	// A longer search takes the index if the target has fewer than maxIndexedSuccessorCount successors, as when its
	// creator was barred soon after.
	maxIndexedSuccessorCount = 4096
	// maxMatchCount blocks of a notary with one key are more than the stamps of a minute.
	maxMatchCount = 1024
	// cachedSearchCount searches take about 10 MiB.
	cachedSearchCount = 64 << 10
)

// ErrLongSearch ends a search with IsShort, whose cost no notary can raise. Another continues it.
var ErrLongSearch = errors.New("the search of the notary's chain is long")

// errTooManyMatches ends a search of the index, which then takes longer than reading the chain.
var errTooManyMatches = errors.New("too many blocks of the notary have the key")

// CoverQuery is the input of FindFirstCover.
type CoverQuery struct {
	// Target and Head are held. Head ends the branch of a notary that is searched.
	Target, Head block.ID
	IsShort      bool
}

type coverKey struct {
	branchKey
	target block.Hash
}

// coverProgress is the state of a search: stamp, which lacks its header, is the result, or none precedes next.
type coverProgress struct {
	stamp Stamp
	next  uint64
}

// coverSearch is one call of FindFirstCover.
type coverSearch struct {
	*Finder
	CoverQuery
	coverProgress
	branch *branch
	// hasMetStamp is set if the blocks before next had a stamp with pointers.
	hasMetStamp bool
}

func (s *coverSearch) isComplete() bool { return s.stamp.ID.Sequence != 0 || s.next > s.Head.Sequence }

// FindFirstCover returns the first stamp that covers the target, without its header, or the zero Stamp.
func (f *Finder) FindFirstCover(ctx context.Context, query CoverQuery) (_ Stamp, err error) {
	s := coverSearch{Finder: f, CoverQuery: query}
	if s.branch, err = f.openBranch(ctx, query.Head, query.IsShort); err != nil {
		return Stamp{}, err
	}
	key, searches := coverKey{s.branch.branchKey, query.Target.Hash}, f.longCovers
	progress, isCached := searches.get(key)
	if !isCached {
		searches = f.covers
		progress, isCached = searches.get(key)
	}
	if s.coverProgress = progress; !isCached {
		if s.next, err = f.findFirstCandidate(key.notary, query.Target); err != nil {
			return Stamp{}, err
		}
		s.next = min(s.next, s.branch.mainLength+1)
	}
	if err = s.searchChunks(ctx, s.next+spanLength-1); err == nil && !s.isComplete() {
		if searches, err = f.longCovers, ErrLongSearch; !query.IsShort {
			err = s.searchSpans(ctx)
		}
	}
	s.stamp.Header = nil
	if searches.put(key, s.coverProgress, 1); s.stamp.ID.Sequence > query.Head.Sequence {
		return Stamp{}, err
	}
	return s.stamp, err
}

// searchChunks continues the search until it has passed the sequence last.
func (s *coverSearch) searchChunks(ctx context.Context, last uint64) error {
	for !s.isComplete() && s.next <= last {
		loaded, err := s.loadChunk(ctx, s.branch, getChunkIndex(s.next), s.Head.Sequence)
		if err != nil {
			return err
		}
		s.hasMetStamp = s.hasMetStamp || len(loaded.stamps) > 0
		for _, pointer := range loaded.pointers[s.Target.Creator] {
			if stamp := &loaded.stamps[pointer.stampIndex]; pointer.sequence >= s.Target.Sequence &&
				stamp.ID.Sequence >= s.next {
				if _, isFound, err := s.findCoveringReference(stamp, s.Target); err != nil {
					return err
				} else if isFound {
					s.stamp = *stamp
					return nil
				}
			}
		}
		s.next = loaded.last + 1
	}
	return nil
}

// searchSpans completes the search. The index spares it the spans without a summary, which can be in the archive.
func (s *coverSearch) searchSpans(ctx context.Context) (err error) {
	for usesIndex := s.branch.isMain(); !s.isComplete() && err == nil; {
		index := (s.next - 1) / spanLength
		last := (index + 1) * spanLength
		summary, isCached := s.summaries.get(chunkKey{s.branch.branchKey, index})
		switch {
		case isCached:
		case last > s.Head.Sequence:
			return s.searchChunks(ctx, last)
		case usesIndex && !s.hasMetStamp:
			err, s.hasMetStamp = s.skipToNextStamp(ctx), true
		case usesIndex && s.getHighestSequence(s.Target.Creator)-s.Target.Sequence < maxIndexedSuccessorCount:
			err = s.searchIndex(ctx)
		default:
			summary, err = s.summarizeSpan(ctx, s.branch, index)
		}
		switch {
		case errors.Is(err, errTooManyMatches):
			usesIndex, err = false, nil
		case err != nil || summary == nil:
		case summary[s.Target.Creator] >= s.Target.Sequence:
			err = s.searchChunks(ctx, last)
		default:
			s.next, s.hasMetStamp = last+1, len(summary) > 0
		}
	}
	return err
}

// skipToNextStamp passes the blocks of a member that is no notary, or was none for some time.
func (s *coverSearch) skipToNextStamp(ctx context.Context) (err error) {
	passed := block.ID{Creator: s.Head.Creator, Sequence: s.next - 1}
	if passed.Hash, err = s.view.HashAt(passed.Creator, passed.Sequence); err != nil {
		return err
	}
	keys := []refindex.Key{refindex.GetTagKey(passed.Creator, &block.StampMarker)}
	stamp, _, err := s.findFirstIndexed(ctx, keys, s.index.FindStart(passed, passed.Creator, refindex.Position{}),
		s.next, s.Head, func(stamp *Stamp) (bool, error) { return len(stamp.Header.Pointers) > 0, nil })
	if err == nil {
		s.next = cmp.Or(stamp.ID.Sequence, s.Head.Sequence+1)
	}
	return err
}

// searchIndex completes the search by the references to all successors of the target.
func (s *coverSearch) searchIndex(ctx context.Context) error {
	stored, err := (&feed.Loader{View: s.view}).Load(s.Target)
	if err != nil {
		return err
	}
	keys := listReferenceKeys(s.Target.Creator, s.Target.Sequence, s.getHighestSequence(s.Target.Creator))
	stamp, _, err := s.findFirstIndexed(ctx, keys, s.findReferenceStart(stored), s.next, s.Head,
		func(stamp *Stamp) (bool, error) {
			_, isFound, err := s.findCoveringReference(stamp, s.Target)
			return isFound, err
		})
	if err == nil {
		s.stamp, s.next = stamp, s.Head.Sequence+1
	}
	return err
}

// findFirstIndexed returns the first stamp, from the sequence first to head, that has one of keys and that selects accepts.
// Without one it returns the zero Stamp, and the end of the index. It can return errTooManyMatches.
func (f *Finder) findFirstIndexed(
	ctx context.Context,
	keys []refindex.Key,
	since refindex.Position,
	first uint64,
	head block.ID,
	selects func(*Stamp) (bool, error),
) (_ Stamp, end refindex.Position, err error) {
	loader := feed.Loader{View: f.view}
	page := refindex.TagPage{End: since, HasMore: true}
	for matchCount := 0; page.HasMore; {
		if page, err = f.index.FindTags(ctx, keys, page.End); err != nil {
			return Stamp{}, since, err
		}
		page.Sources = slices.DeleteFunc(page.Sources, func(source block.ID) bool { return source.Creator != head.Creator })
		if matchCount += len(page.Sources); matchCount > maxMatchCount {
			return Stamp{}, since, errTooManyMatches
		}
		for _, source := range page.Sources {
			if source.Sequence < first || source.Sequence > head.Sequence {
				continue
			}
			stamp, err := f.loadStamp(&loader, source)
			isSelected := stamp != nil
			if isSelected && f.view.HasForks(head.Creator) {
				isSelected, err = f.view.IsChainAncestor(stamp.ID, head)
			}
			if isSelected && err == nil {
				isSelected, err = selects(stamp)
			}
			if err != nil {
				return Stamp{}, since, err
			} else if isSelected {
				return *stamp, since, nil
			}
		}
	}
	return Stamp{}, page.End, nil
}
