package refindex

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockorder"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// mainAdvance is the indexed blocks of a main branch after ancestor. Entries omit the hashes of such blocks, so only a
// checkpoint needs one, and indexing hashes no block.
type mainAdvance struct {
	ancestor block.ID
	last     uint64
	hasKey   bool
}

// groupBuffers is memory that indexGroup reuses.
type groupBuffers struct {
	spans  []blockorder.Span
	keys   []BlockKey
	ranges []rangeState
}

// rangeState is what indexing needs of one range of a group.
type rangeState struct {
	// keys are those not yet added.
	keys []BlockKey
	// Exactly one of advance and fork is set.
	advance *mainAdvance
	fork    *blockorder.Range
}

// indexGroup adds the keys of a group in causal order, or none after an error.
func (x *Index) indexGroup(group blockstore.Group) (err error) {
	buffers := &x.buffers
	buffers.spans, err = blockorder.SortGroup(buffers.spans[:0], x.options.View, group)
	if err != nil {
		return err
	}
	buffers.keys = buffers.keys[:0]
	buffers.ranges = slices.Grow(buffers.ranges[:0], len(group.Ranges))[:len(group.Ranges)]
	for index := range group.Ranges {
		stored, start := &group.Ranges[index], len(buffers.keys)
		buffers.keys = x.options.AppendKeys(buffers.keys, stored)
		state := &buffers.ranges[index]
		*state = rangeState{keys: buffers.keys[start:]}
		if group.Branches[index] == 0 {
			state.advance, err = x.getMainAdvance(stored, group.HeldThrough[index])
		} else {
			state.fork, err = blockorder.NewRange(x.options.View, *stored, group.Times[index])
		}
		if err != nil {
			return err
		}
	}
	for _, span := range buffers.spans {
		x.indexSpan(span, group.Ranges[span.Index].Creator, &buffers.ranges[span.Index])
	}
	return nil
}

func (x *Index) indexSpan(span blockorder.Span, creator block.MemberID, state *rangeState) {
	for ; len(state.keys) > 0 && state.keys[0].Sequence <= span.Last; state.keys = state.keys[1:] {
		switch next := &state.keys[0]; {
		case next.Sequence < span.First:
		case state.fork != nil:
			x.table.active.add(next.Key, state.fork.GetID(next.Sequence))
		default:
			x.table.active.add(next.Key, block.ID{Creator: creator, Sequence: next.Sequence})
			state.advance.hasKey = true
		}
	}
	if state.fork != nil {
		x.heads.Advance(state.fork.GetID(span.First-1), state.fork.GetID(span.Last))
	} else {
		state.advance.last = span.Last
	}
}

// getMainAdvance returns the advance that a main-branch range extends after heldThrough.
func (x *Index) getMainAdvance(stored *block.Range, heldThrough uint64) (_ *mainAdvance, err error) {
	if existing := x.mainAdvances[stored.Creator]; existing != nil {
		return existing, nil
	}
	created := &mainAdvance{ancestor: stored.ParentID(), last: heldThrough}
	if heldThrough >= stored.First {
		created.ancestor, err = x.CompleteSource(block.ID{Creator: stored.Creator, Sequence: heldThrough})
		if err != nil {
			return nil, err
		}
	}
	x.mainAdvances[stored.Creator] = created
	return created, nil
}

// updateHeads moves mainAdvances into heads.
func (x *Index) updateHeads() error {
	for creator, advance := range x.mainAdvances {
		if advance.last > advance.ancestor.Sequence {
			head, err := x.CompleteSource(block.ID{Creator: creator, Sequence: advance.last})
			if err != nil {
				return fmt.Errorf("hash indexed block %s:%d: %w", creator, advance.last, err)
			}
			x.heads.Advance(advance.ancestor, head)
			if advance.hasKey {
				x.table.mainSources[creator] = head
			}
		}
		delete(x.mainAdvances, creator)
	}
	return nil
}
