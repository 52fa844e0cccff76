package pack

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// checkKeys refuses a credential for a key that its chain has replaced. Every
// range's parent must be in the pack or in view.
func (p *Pack) checkKeys(view blockstore.View) error {
	parentHistories := map[int]block.KeyHistory{}
	for i := range p.ranges {
		r := &p.ranges[i]
		if len(r.Credentials) == 0 {
			continue
		}
		history, err := p.findParentHistory(i, view, parentHistories)
		if err != nil {
			return err
		}
		if _, err := history.AddRange(r.HashedRange, r.First, r.Last()); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	return nil
}

// findParentHistory returns the keys up to the parent of a range, and adds them to known.
// The result has no spare capacity, because branches share it.
func (p *Pack) findParentHistory(
	index int,
	view blockstore.View,
	known map[int]block.KeyHistory,
) (history block.KeyHistory, err error) {
	if history, isKnown := known[index]; isKnown {
		return history, nil
	}
	r := &p.ranges[index]
	if r.parentIndex == noRange {
		history, err = view.ReadKeyHistory(r.ParentID())
	} else if history, err = p.findParentHistory(r.parentIndex, view, known); err == nil {
		parent := &p.ranges[r.parentIndex]
		history, err = history.AddRange(parent.HashedRange, parent.First, r.First-1)
	}
	if err != nil {
		return nil, fmt.Errorf("read the keys before block %s: %w", r.LastID(), err)
	}
	known[index] = slices.Clip(history)
	return known[index], nil
}
