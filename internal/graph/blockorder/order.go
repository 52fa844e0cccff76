// Package blockorder turns the groups of the block store's log into blocks in causal order.
package blockorder

import (
	"fmt"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// Run is the blocks First to Last of one stored range.
type Run struct {
	Range       *Range
	First, Last uint64
}

// Range is a stored range whose headers are parsed on first use.
type Range struct {
	*block.HashedRange
	times   []time.Time
	headers []block.Header
}

// NewRange hashes a range that was read from view.
func NewRange(view blockstore.View, stored block.Range, times blockstore.StoredTimes) (*Range, error) {
	hashed, err := view.HashStoredRange(stored)
	if err != nil {
		return nil, fmt.Errorf("hash stored range %s:%d: %w", stored.Creator, stored.First, err)
	}
	return &Range{HashedRange: hashed, times: times.List(stored.Count)}, nil
}

// GetID returns the ID at a sequence from First-1 to Last.
func (r *Range) GetID(sequence uint64) block.ID {
	hash, _ := r.HashAt(sequence)
	return block.ID{Creator: r.Creator, Sequence: sequence, Hash: hash}
}

// GetStoredAt returns when this node stored the block at a sequence from First to Last.
func (r *Range) GetStoredAt(sequence uint64) time.Time {
	return r.times[min(int(sequence-r.First), len(r.times)-1)]
}

// GetHeader returns the header at a sequence from First to Last.
func (r *Range) GetHeader(sequence uint64) *block.Header {
	if r.headers == nil {
		r.headers = r.ParseHeaders()
	}
	return &r.headers[sequence-r.First]
}

// OrderGroup returns the blocks of a group that the scan's frontier does not hold and whose creator
// is selected, as runs in causal order.
func OrderGroup(view blockstore.View, group blockstore.Group, isSelected func(block.MemberID) bool) ([]Run, error) {
	if !containsCreator(group, isSelected) {
		return nil, nil
	}
	spans, err := SortGroup(nil, view, group)
	if err != nil {
		return nil, err
	}
	runs, ranges := make([]Run, 0, len(spans)), make([]*Range, len(group.Ranges))
	for _, span := range spans {
		index := span.Index
		if !isSelected(group.Ranges[index].Creator) {
			continue
		}
		if ranges[index] == nil {
			ranges[index], err = NewRange(view, group.Ranges[index], group.Times[index])
			if err != nil {
				return nil, err
			}
		}
		runs = append(runs, Run{ranges[index], span.First, span.Last})
	}
	return runs, nil
}

func containsCreator(group blockstore.Group, isSelected func(block.MemberID) bool) bool {
	for i := range group.Ranges {
		if isSelected(group.Ranges[i].Creator) {
			return true
		}
	}
	return false
}
