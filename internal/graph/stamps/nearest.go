package stamps

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

const (
	// windowLength sequences are looked up at once. They hold the references of all notaries to a member at its peak rate.
	windowLength = 1024
	// maxReferrerCount bounds the blocks that a search reads of one member, which can repeat a reference without end.
	maxReferrerCount = 1024
	// A page of the index with fewer than fullPageMatchCount matches ends after several archived segments, or with the log.
	fullPageMatchCount = 64
)

// Cover is a stamp with the reference by which it covers a block.
type Cover struct {
	Stamp
	Reference block.ID
}

// NearestQuery is the input of FindNearest.
type NearestQuery struct {
	Target feed.Block
	// Selects reports whether the stamps of a member count.
	Selects func(block.MemberID) bool
	// The search ends at ExpectedCount notaries, soon after RequiredCount, and MaxDistance blocks after Target.
	ExpectedCount, RequiredCount int
	MaxDistance                  uint64
}

// FindNearest returns, sorted by notary, the stamps that cover the target by the lowest references, and so give the
// smallest proof. Its cost follows the size of that proof.
func (f *Finder) FindNearest(ctx context.Context, query NearestQuery) ([]Cover, error) {
	search := nearestSearch{
		Finder: f, NearestQuery: query, loader: feed.Loader{View: f.view},
		covers: map[block.MemberID]Cover{}, readCounts: map[block.MemberID]int{},
	}
	target := query.Target.ID
	last := min(f.getHighestSequence(target.Creator), target.Sequence+query.MaxDistance)
	for first := target.Sequence; first <= last && len(search.covers) < query.ExpectedCount; first += windowLength {
		if err := search.searchWindow(ctx, first, min(first+windowLength-1, last)); err != nil {
			return nil, err
		}
		if len(search.covers) >= query.RequiredCount {
			last = min(last, search.getFarthestSequence()+windowLength/2)
		}
	}
	return slices.SortedFunc(maps.Values(search.covers), func(a, b Cover) int { return a.ID.Compare(b.ID) }), nil
}

type nearestSearch struct {
	*Finder
	NearestQuery
	loader     feed.Loader
	covers     map[block.MemberID]Cover
	readCounts map[block.MemberID]int
}

func (s *nearestSearch) getFarthestSequence() (farthest uint64) {
	for _, cover := range s.covers {
		farthest = max(farthest, cover.Reference.Sequence)
	}
	return farthest
}

func (s *nearestSearch) searchWindow(ctx context.Context, first, last uint64) (err error) {
	creator := s.Target.ID.Creator
	page := refindex.TagPage{End: s.findReferenceStart(s.Target), HasMore: true}
	for keys := listReferenceKeys(creator, first, last); page.HasMore && len(s.covers) < s.ExpectedCount; {
		if page, err = s.index.FindTags(ctx, keys, page.End); err != nil {
			return err
		}
		for _, source := range page.Sources {
			if err := cmp.Or(ctx.Err(), s.addSource(source)); err != nil {
				return err
			}
		}
		if len(s.covers) >= s.RequiredCount && len(page.Sources) < fullPageMatchCount {
			break
		}
	}
	return nil
}

// findReferenceStart returns a position of the index before all references to target and its successors.
func (f *Finder) findReferenceStart(target feed.Block) refindex.Position {
	parent := block.ID{Creator: target.ID.Creator, Sequence: target.ID.Sequence - 1, Hash: target.Header.PreviousHash}
	return f.index.FindStart(parent, parent.Creator, refindex.Position{})
}

func listReferenceKeys(creator block.MemberID, first, last uint64) (keys []refindex.Key) {
	for sequence := first; sequence <= last; sequence++ {
		keys = append(keys, refindex.GetReferenceKey(block.ID{Creator: creator, Sequence: sequence}))
	}
	return keys
}

func (s *nearestSearch) addSource(source block.ID) error {
	notary := source.Creator
	_, isCovered := s.covers[notary]
	if isCovered || notary == s.Target.ID.Creator || !s.Selects(notary) || s.readCounts[notary] == maxReferrerCount {
		return nil
	}
	s.readCounts[notary]++
	stamp, err := s.loadStamp(&s.loader, source)
	if stamp == nil {
		return err
	}
	reference, isFound, err := s.findCoveringReference(stamp, s.Target.ID)
	if isFound {
		s.covers[notary] = Cover{*stamp, reference}
	}
	return err
}

// loadStamp returns nil unless source, which is from the index, is a stamp.
func (f *Finder) loadStamp(loader *feed.Loader, source block.ID) (*Stamp, error) {
	id, err := f.index.CompleteSource(source)
	if err != nil {
		return nil, err
	}
	stored, err := loader.Load(id)
	if err != nil {
		return nil, err
	}
	if minute, isStamp := block.ParseStamp(stored.Header.Tags); isStamp {
		return &Stamp{id, minute, stored.Header}, nil
	}
	return nil, nil //nolint:nilnil // The block is no stamp.
}
