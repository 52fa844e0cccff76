package feed

import (
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

// referenceQuery is the state of a Reader whose filter has References.
type referenceQuery struct {
	index *refindex.Index
	// start is the reader's initial cursor. startScanner omits its blocks, and is created on first use.
	start        Cursor
	startScanner *blockstore.Scanner
	// ordinal is the position in the index after the last candidate.
	ordinal    uint64
	candidates []block.ID
	hasMore    bool
	// latest is the head of each creator that the next block most likely extends.
	latest map[block.MemberID]block.ID
}

func newReferenceQuery(index *refindex.Index, start Cursor) *referenceQuery {
	query := &referenceQuery{index: index, start: start, latest: map[block.MemberID]block.ID{}}
	for _, head := range start.Heads {
		query.latest[head.Creator] = head
	}
	return query
}

func (r *Reader) readReferences(ctx context.Context, limit int) (blocks []Block, hasMore bool, err error) {
	query := r.references
	if len(query.candidates) == 0 {
		if err := r.loadCandidates(ctx); err != nil {
			return nil, false, err
		}
	}
	loader := Loader{View: r.view}
	reference := block.Pointer{ID: *r.filter.References, Kind: block.PointerReference}
	for byteCount := 0; len(query.candidates) > 0 && len(blocks) < limit && byteCount <= maxReadBytes; query.candidates = query.candidates[1:] {
		id := query.candidates[0]
		if !r.filter.selectsCreator(id.Creator) || !r.filter.selectsSequence(id.Sequence) {
			continue
		}
		isPassed, err := r.isPassedAtStart(id)
		if err != nil {
			return nil, false, err
		}
		if isPassed {
			continue
		}
		if id, err = query.index.CompleteSource(id); err != nil {
			return nil, false, err
		}
		found, err := loader.Load(id)
		if err != nil {
			return nil, false, err
		}
		// The index does not tell apart two forks of the target.
		if slices.Contains(found.Header.Pointers, reference) {
			blocks = append(blocks, found)
			byteCount += len(found.Range.Bodies)
			if err := r.passReference(id); err != nil {
				return nil, false, err
			}
		}
	}
	return blocks, len(query.candidates) > 0 || query.hasMore, nil
}

// loadCandidates queries the index, whose order is that of the log, and omits the groups before the cursor's position.
func (r *Reader) loadCandidates(ctx context.Context) (err error) {
	query := r.references
	page, err := query.index.Find(ctx, refindex.GetReferenceKey(*r.filter.References), query.ordinal, 4096)
	query.candidates, query.ordinal, query.hasMore = nil, page.NextOrdinal, page.HasMore
	for _, match := range page.Matches {
		query.candidates = append(query.candidates, match.Source)
	}
	if err != nil || query.start.Position == 0 {
		return err
	}
	first := sort.Search(len(query.candidates), func(index int) bool {
		id, completionError := query.index.CompleteSource(query.candidates[index])
		position, locationError := r.view.LocateGroup(id)
		err = errors.Join(err, completionError, locationError)
		return position >= query.start.Position
	})
	query.candidates = query.candidates[first:]
	return err
}

func (r *Reader) isPassedAtStart(source block.ID) (_ bool, err error) {
	query := r.references
	if !r.view.HasForks(source.Creator) {
		heads := query.start.Heads.HeadsOf(source.Creator)
		return len(heads) > 0 && source.Sequence <= heads[len(heads)-1].Sequence, nil
	}
	if query.startScanner == nil {
		if query.startScanner, err = r.view.Scan(query.start.Heads); err != nil {
			return false, err
		}
	}
	if source, err = query.index.CompleteSource(source); err != nil {
		return false, err
	}
	return query.startScanner.OmitsBlock(source)
}

// passReference adds id to the cursor, in place of its creator's latest head if that precedes it.
func (r *Reader) passReference(id block.ID) error {
	latest, isCovered := r.references.latest[id.Creator]
	if r.view.HasForks(id.Creator) || len(r.heads) >= r.maxHeads {
		position, err := r.view.LocateGroup(id)
		if err == nil && isCovered {
			isCovered, err = r.view.IsChainAncestor(latest, id)
		}
		if err != nil {
			return err
		}
		r.passGroupsBefore(position)
	}
	if isCovered {
		delete(r.heads, latest)
	}
	r.references.latest[id.Creator], r.heads[id] = id, struct{}{}
	return nil
}
