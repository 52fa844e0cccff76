package feed

import (
	"context"
	"slices"

	"github.com/salvora/blocklace/block"
)

// referenceQuery is the state of a Reader whose filter has References.
type referenceQuery struct {
	index *ReferenceIndex
	// start is the reader's initial cursor.
	start block.Frontier
	// ordinal is the position in the index after the last candidate.
	ordinal    uint64
	candidates []block.ID
	// latest is the head that this reader last added for each creator.
	latest map[block.MemberID]block.ID
}

func (r *Reader) readReferences(ctx context.Context, limit int) (blocks []Block, hasMore bool, err error) {
	query := r.references
	if len(query.candidates) == 0 {
		if query.candidates, query.ordinal, err = query.index.findSources(ctx, *r.filter.References, query.ordinal); err != nil {
			return nil, false, err
		}
	}
	if len(query.candidates) == 0 {
		return nil, false, nil
	}
	frontier, loader := r.view.Frontier(), Loader{View: r.view}
	reference := block.Pointer{ID: *r.filter.References, Kind: block.PointerReference}
	for byteCount := 0; len(query.candidates) > 0 && len(blocks) < limit && byteCount <= maxReadBytes; query.candidates = query.candidates[1:] {
		id := query.candidates[0]
		if !r.filter.selectsCreator(id.Creator) || !r.filter.selectsSequence(id.Sequence) {
			continue
		}
		id, err := query.index.completeSource(id)
		if err != nil {
			return nil, false, err
		}
		isPassed, err := r.isPassedAtStart(id, frontier)
		if err != nil {
			return nil, false, err
		}
		if isPassed {
			continue
		}
		found, err := loader.Load(id)
		if err != nil {
			return nil, false, err
		}
		// The index does not tell apart two forks of the target.
		if slices.Contains(found.Header.Pointers, reference) {
			blocks = append(blocks, found)
			byteCount += len(found.Range.Bodies)
			if err := r.passReference(id, frontier); err != nil {
				return nil, false, err
			}
		}
	}
	return blocks, len(query.candidates) > 0, nil
}

func (r *Reader) isPassedAtStart(id block.ID, frontier block.Frontier) (bool, error) {
	for _, head := range r.references.start.HeadsOf(id.Creator) {
		if isAncestor, err := r.isChainAncestor(id, head, frontier); isAncestor || err != nil {
			return isAncestor, err
		}
	}
	return false, nil
}

// passReference adds id to the cursor and removes the heads that it covers.
func (r *Reader) passReference(id block.ID, frontier block.Frontier) error {
	query := r.references
	covered := query.start.HeadsOf(id.Creator)
	if latest, found := query.latest[id.Creator]; found {
		covered = append(covered, latest)
	}
	for _, head := range covered {
		isAncestor, err := r.isChainAncestor(head, id, frontier)
		if err != nil {
			return err
		}
		if isAncestor {
			delete(r.heads, head)
		}
	}
	if query.latest == nil {
		query.latest = map[block.MemberID]block.ID{}
	}
	query.latest[id.Creator], r.heads[id] = id, struct{}{}
	return nil
}

// isChainAncestor takes two blocks of one creator that frontier covers.
func (r *Reader) isChainAncestor(ancestor, descendant block.ID, frontier block.Frontier) (bool, error) {
	if len(frontier.HeadsOf(ancestor.Creator)) == 1 {
		return ancestor.Sequence <= descendant.Sequence, nil
	}
	return r.view.IsChainAncestor(ancestor, descendant)
}
