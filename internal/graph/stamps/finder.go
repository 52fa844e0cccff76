// Package stamps finds notaries' stamps in the graph. A stamp covers a block if it references that block or a later one
// of the same branch. See journal/notaries.md.
package stamps

import (
	"context"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

// Stamp is a stored stamp.
type Stamp struct {
	ID     block.ID
	Minute block.Minute
	Header *block.Header
}

// Finder is safe for concurrent use.
type Finder struct {
	view  blockstore.View
	index *refindex.Index

	// These describe blocks of one branch, which never change.
	forks         *cache[branchKey, *branch]
	chunks        *cache[chunkKey, chunk]
	chunkEnds     *cache[chunkKey, chunkEnd]
	summaries     *cache[chunkKey, spanSummary]
	cutoffs       *cache[minuteKey, cutoffSearch]
	recentMinutes *cache[minuteKey, recentMinute]
	// The searches of all other decisions do not displace the long ones.
	covers, longCovers *cache[coverKey, coverProgress]
}

// NewFinder returns a Finder of the stamps in view. index must have the keys of its references and tags.
func NewFinder(view blockstore.View, index *refindex.Index) *Finder {
	return &Finder{
		view:          view,
		index:         index,
		chunks:        newCache[chunkKey, chunk](cachedReferenceCount),
		chunkEnds:     newCache[chunkKey, chunkEnd](cachedPositionCount),
		covers:        newCache[coverKey, coverProgress](cachedSearchCount),
		longCovers:    newCache[coverKey, coverProgress](cachedSearchCount),
		summaries:     newCache[chunkKey, spanSummary](cachedSummaryCount),
		forks:         newCache[branchKey, *branch](cachedSampleCount),
		cutoffs:       newCache[minuteKey, cutoffSearch](cachedMinuteCount),
		recentMinutes: newCache[minuteKey, recentMinute](cachedMinuteCount),
	}
}

// parseRange returns the stamps of a stored range in order.
func (f *Finder) parseRange(stored *block.Range) (stamps []Stamp, _ error) {
	if !stored.MayHaveStamp() {
		return nil, nil
	}
	hashed, err := f.view.HashStoredRange(*stored)
	if err != nil {
		return nil, err
	}
	for i, header := range hashed.ParseHeaders() {
		if minute, isStamp := block.ParseStamp(header.Tags); isStamp {
			id := block.ID{Creator: header.Creator, Sequence: header.Sequence, Hash: hashed.Hashes[i]}
			stamps = append(stamps, Stamp{id, minute, &header})
		}
	}
	return stamps, nil
}

// VisitBackward passes the stamps of notary's main branch from sequence last down to first to visit, until that returns
// false.
func (f *Finder) VisitBackward(
	ctx context.Context,
	notary block.MemberID,
	first, last uint64,
	visit func(Stamp) bool,
) error {
	for last >= max(first, 1) && ctx.Err() == nil {
		stored, err := f.view.ReadRangeAt(notary, last)
		if err != nil {
			return err
		}
		stamps, err := f.parseRange(&stored.Range)
		if err != nil {
			return err
		}
		for _, stamp := range slices.Backward(stamps) {
			if stamp.ID.Sequence >= first && stamp.ID.Sequence <= last && !visit(stamp) {
				return nil
			}
		}
		last = stored.First - 1
	}
	return ctx.Err()
}

// getHighestSequence returns that of creator's blocks on any branch.
func (f *Finder) getHighestSequence(creator block.MemberID) uint64 {
	highest := f.view.Head(creator).Sequence
	if f.view.HasForks(creator) {
		for _, head := range f.view.ListAllHeads() {
			if head.Creator == creator {
				highest = max(highest, head.Sequence)
			}
		}
	}
	return highest
}

// findCoveringReference returns the lowest reference by which stamp covers the held block target.
func (f *Finder) findCoveringReference(stamp *Stamp, target block.ID) (lowest block.ID, isFound bool, err error) {
	for _, pointer := range stamp.Header.Pointers {
		id := pointer.ID
		if id.Creator != target.Creator || id.Sequence < target.Sequence || pointer.Kind != block.PointerReference ||
			isFound && id.Sequence >= lowest.Sequence {
			continue
		}
		isDescendant := !f.view.HasForks(id.Creator)
		if !isDescendant {
			if isDescendant, err = f.view.IsChainAncestor(target, id); err != nil {
				return lowest, false, err
			}
		}
		if isDescendant {
			lowest, isFound = id, true
		}
	}
	return lowest, isFound, nil
}
