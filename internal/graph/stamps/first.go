package stamps

import (
	"cmp"
	"context"
	"errors"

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
	// cachedSearchCount searches take about 10 MiB.
	cachedSearchCount = 64 << 10
)

// ErrLongSearch ends a search with CoverQuery.IsShort. Another continues it.
var ErrLongSearch = errors.New("the notary has no stamp of the block soon after it")

// CoverQuery is the input of FindFirstCover.
type CoverQuery struct {
	// Target and Head are held. Head ends the branch of a notary that is searched.
	Target, Head block.ID
	IsShort      bool
}

type coverKey struct {
	notary block.MemberID
	target block.Hash
}

// coverSearch is the progress on a main branch: stamp, which lacks its header, is the result, or none precedes next.
type coverSearch struct {
	stamp Stamp
	next  uint64
	// hasMetStamp is set if a chunk since the last multiple of shortSearchChunkCount had a stamp with pointers.
	hasMetStamp bool
}

type omissionKey struct{ notary, creator block.MemberID }

// omission states that no stamp before the sequence next covers the block at target. Then none covers a later one.
type omission struct{ target, next uint64 }

// shareOmission moves a search for target to where one for an ancestor has come, or keeps its progress for the successors.
// Each decision would otherwise read the whole chain of a notary that omits a member.
func (f *Finder) shareOmission(search *coverSearch, notary block.MemberID, target block.ID) {
	if search.stamp.ID.Sequence != 0 || f.view.HasForks(target.Creator) {
		return
	}
	key := omissionKey{notary, target.Creator}
	if known, _ := f.omissions.get(key); known.target <= target.Sequence && known.next >= search.next {
		search.next = known.next
	} else if search.next >= known.next {
		f.omissions.put(key, omission{target.Sequence, search.next}, 1)
	}
}

// FindFirstCover returns the first stamp that covers the target, without its header, or the zero Stamp.
func (f *Finder) FindFirstCover(ctx context.Context, query CoverQuery) (Stamp, error) {
	forked, mainHead, err := f.searchFork(ctx, query.Target, query.Head)
	if err != nil || mainHead.Sequence == 0 {
		return forked, err
	}
	key := coverKey{mainHead.Creator, query.Target.Hash}
	search, isCached := f.covers.get(key)
	if !isCached {
		if search.next, err = f.findFirstCandidate(key.notary, query.Target); err != nil {
			return Stamp{}, err
		}
	}
	f.shareOmission(&search, key.notary, query.Target)
	for chunkCount := 0; search.stamp.ID.Sequence == 0 && search.next <= mainHead.Sequence && err == nil; chunkCount++ {
		switch isLong := chunkCount > 0 && chunkCount%shortSearchChunkCount == 0; {
		case isLong && !search.hasMetStamp:
			err = f.skipToNextStamp(ctx, &search, mainHead)
		case isLong && f.getHighestSequence(query.Target.Creator)-query.Target.Sequence < maxIndexedSuccessorCount:
			err = f.searchIndex(ctx, &search, query.Target, mainHead)
		case isLong && query.IsShort:
			err = ErrLongSearch
		default:
			search.hasMetStamp = search.hasMetStamp && !isLong
			err = cmp.Or(f.searchChunk(&search, query.Target, mainHead), ctx.Err())
		}
	}
	f.shareOmission(&search, key.notary, query.Target)
	search.stamp.Header, search.hasMetStamp = nil, false
	if f.covers.put(key, search, 1); search.stamp.ID.Sequence == 0 || search.stamp.ID.Sequence > mainHead.Sequence {
		return forked, err
	}
	return search.stamp, err
}

// searchFork returns the first cover among the ancestors of head that are on no main branch, and the last other ancestor.
func (f *Finder) searchFork(ctx context.Context, target, head block.ID) (first Stamp, mainHead block.ID, _ error) {
	loader := feed.Loader{View: f.view}
	for head.Sequence > 0 && f.view.HasForks(head.Creator) {
		if isOnMain, err := f.view.IsChainAncestor(head, f.view.Head(head.Creator)); isOnMain || err != nil {
			return first, head, err
		}
		stored, err := loader.Load(head)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return first, head, err
		}
		if minute, isStamp := block.ParseStamp(stored.Header.Tags); isStamp {
			if _, isFound, err := f.findCoveringReference(&Stamp{Header: stored.Header}, target); err != nil {
				return first, head, err
			} else if isFound {
				first = Stamp{ID: head, Minute: minute}
			}
		}
		head.Sequence, head.Hash = head.Sequence-1, stored.Header.PreviousHash
	}
	return first, head, nil
}

func (f *Finder) searchChunk(search *coverSearch, target, head block.ID) error {
	loaded, err := f.loadChunk(chunkKey{head.Creator, getChunkIndex(search.next)}, head.Sequence)
	if err != nil {
		return err
	}
	search.hasMetStamp = search.hasMetStamp || len(loaded.stamps) > 0
	for _, pointer := range loaded.pointers[target.Creator] {
		if stamp := &loaded.stamps[pointer.stampIndex]; pointer.sequence >= target.Sequence &&
			stamp.ID.Sequence >= search.next {
			if _, isFound, err := f.findCoveringReference(stamp, target); err != nil {
				return err
			} else if isFound {
				search.stamp = *stamp
				return nil
			}
		}
	}
	search.next = loaded.last + 1
	return nil
}

// skipToNextStamp passes the blocks of a member that is no notary, or was none for some time.
func (f *Finder) skipToNextStamp(ctx context.Context, search *coverSearch, head block.ID) (err error) {
	passed := block.ID{Creator: head.Creator, Sequence: search.next - 1}
	if passed.Hash, err = f.view.HashAt(passed.Creator, passed.Sequence); err != nil {
		return err
	}
	keys := []refindex.Key{refindex.GetTagKey(head.Creator, &block.StampMarker)}
	stamp, _, err := f.findFirstIndexed(
		ctx,
		keys,
		f.index.FindStart(passed, head.Creator, refindex.Position{}),
		search.next,
		head,
		func(stamp *Stamp) (bool, error) { return len(stamp.Header.Pointers) > 0, nil },
	)
	if err == nil {
		search.next = cmp.Or(stamp.ID.Sequence, head.Sequence+1)
	}
	return err
}

// searchIndex completes a search up to head by the references to all successors of target.
func (f *Finder) searchIndex(ctx context.Context, search *coverSearch, target, head block.ID) error {
	stored, err := (&feed.Loader{View: f.view}).Load(target)
	if err != nil {
		return err
	}
	keys := listReferenceKeys(target.Creator, target.Sequence, f.getHighestSequence(target.Creator))
	stamp, _, err := f.findFirstIndexed(ctx, keys, f.findReferenceStart(stored), search.next, head,
		func(stamp *Stamp) (bool, error) {
			_, isFound, err := f.findCoveringReference(stamp, target)
			return isFound, err
		})
	if err == nil {
		search.stamp, search.next = stamp, head.Sequence+1
	}
	return err
}

// findFirstIndexed returns the first stamp, from the sequence first to head, that has one of keys and that selects accepts.
// Without one it returns the zero Stamp, and the end of the index.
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
	for page.HasMore {
		if page, err = f.index.FindTags(ctx, keys, page.End); err != nil {
			return Stamp{}, since, err
		}
		for _, source := range page.Sources {
			if source.Creator != head.Creator || source.Sequence < first || source.Sequence > head.Sequence {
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
