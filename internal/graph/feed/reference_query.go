package feed

import (
	"context"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

// candidateCount is how many entries a reader takes from the index at once.
const candidateCount = 1024

// referenceQuery is the state of a Reader whose filter has References.
type referenceQuery struct {
	index *refindex.Index
	// start omits the blocks of the reader's initial cursor. It is created on first use, from startOptions.
	start        *blockstore.Scanner
	startOptions *blockstore.ScanOptions
	// page holds the candidates that are not passed yet.
	page refindex.Page
	// pageEnd is an end of the log that the index had reached for page.
	pageEnd blockstore.GroupPosition
	// latest is the head of each creator that the next block most likely extends.
	latest map[block.MemberID]block.ID
}

func newReferenceQuery(index *refindex.Index, start Cursor) *referenceQuery {
	query := &referenceQuery{index: index, latest: map[block.MemberID]block.ID{}}
	hint := start.Hint
	query.page = refindex.Page{Generation: hint.Generation, NextOrdinal: hint.Ordinal}
	for _, head := range start.Heads {
		query.latest[head.Creator] = head
	}
	return query
}

func (q *referenceQuery) getHint() IndexHint {
	hint := IndexHint{q.page.Generation, q.page.NextOrdinal}
	if len(q.page.Matches) > 0 {
		hint.Ordinal = q.page.Matches[0].Ordinal
	}
	return hint
}

func (r *Reader) readReferences(ctx context.Context, limit int) (blocks []Block, hasMore bool, err error) {
	query, loader := r.references, Loader{View: r.view}
	if query.startOptions == nil {
		query.startOptions = new(r.progress.getScanOptions(nil))
	}
	// Without a usable hint the passed entries have to be skipped, at a small cost each.
	const maxCandidateCount = 4 * maxReadSteps
	for stepCount, byteCount := 0, 0; ; stepCount++ {
		if len(query.page.Matches) == 0 && (stepCount == 0 || query.page.HasMore) {
			if err := r.loadCandidates(ctx); err != nil {
				return nil, false, err
			}
		}
		if len(query.page.Matches) == 0 && !query.page.HasMore {
			r.progress.passGroupsBefore(query.pageEnd)
			return blocks, false, nil
		}
		if len(blocks) == limit || byteCount > maxReadBytes || stepCount == maxCandidateCount {
			return blocks, true, r.passGroupsBeforeLast(blocks)
		}
		found, err := r.loadCandidate(&loader, query.page.Matches[0].Source)
		if err != nil {
			return nil, false, err
		}
		query.page.Matches = query.page.Matches[1:]
		if found == nil {
			continue
		}
		if len(blocks) == 0 || blocks[len(blocks)-1].Range != found.Range {
			byteCount += len(found.Range.Bodies)
		}
		blocks = append(blocks, *found)
	}
}

func (r *Reader) loadCandidates(ctx context.Context) error {
	query, key := r.references, refindex.GetReferenceKey(*r.filter.References)
	_, query.pageEnd = r.view.GetDigest(nil)
	page, err := query.index.Find(ctx, key, query.page.NextOrdinal, candidateCount)
	// The ordinals may be those of another index.
	isRestarted := err == nil && page.Generation != query.page.Generation && query.page.NextOrdinal > 0
	if isRestarted {
		page, err = query.index.Find(ctx, key, 0, candidateCount)
	}
	if err != nil {
		return err
	}
	if isRestarted || page.IsArchived || query.page.IsArchived { // Skip what is passed.
		query.start, query.startOptions = nil, new(r.progress.getScanOptions(nil))
	}
	query.page = page
	return nil
}

// loadCandidate passes and returns a block that the index lists, unless the filter or the cursor omits it.
func (r *Reader) loadCandidate(loader *Loader, id block.ID) (*Block, error) {
	if !r.filter.selectsCreator(id.Creator) || !r.filter.selectsSequence(id.Sequence) {
		return nil, nil
	}
	isPassed, err := r.isPassedAtStart(id)
	if isPassed || err != nil {
		return nil, err
	}
	id, err = r.references.index.CompleteSource(id)
	if err != nil {
		return nil, err
	}
	found, err := loader.Load(id)
	// The index does not tell apart two forks of the target.
	reference := block.Pointer{ID: *r.filter.References, Kind: block.PointerReference}
	if err != nil || !slices.Contains(found.Header.Pointers, reference) {
		return nil, err
	}
	return &found, r.passReference(id)
}

func (r *Reader) isPassedAtStart(source block.ID) (_ bool, err error) {
	query := r.references
	if !r.view.HasForks(source.Creator) {
		heads := query.startOptions.Held.HeadsOf(source.Creator)
		return len(heads) > 0 && source.Sequence <= heads[len(heads)-1].Sequence, nil
	}
	if query.start == nil {
		query.start, err = r.view.ScanWith(*query.startOptions)
	}
	if err == nil {
		source, err = query.index.CompleteSource(source)
	}
	if err != nil {
		return false, err
	}
	return query.start.OmitsBlock(source)
}

// passReference adds id to the cursor, in place of its creator's latest head if that precedes it.
func (r *Reader) passReference(id block.ID) (err error) {
	latest, isCovered := r.references.latest[id.Creator]
	if isCovered && r.view.HasForks(id.Creator) {
		isCovered, err = r.view.IsChainAncestor(latest, id)
	}
	if !isCovered {
		latest = block.ID{}
	}
	r.progress.advance(latest, id)
	r.references.latest[id.Creator] = id
	return err
}

// passGroupsBeforeLast relies on the index having the log's order. Only a cursor beside forks needs the position.
func (r *Reader) passGroupsBeforeLast(blocks []Block) error {
	if len(blocks) == 0 || len(r.view.ListForked()) == 0 {
		return nil
	}
	position, err := r.view.LocateGroup(blocks[len(blocks)-1].ID)
	// The index has the order of the log as it was before the floor rose.
	if r.view.IsStable(position) {
		r.progress.passGroupsBefore(position)
	}
	return err
}
