package refindex

import (
	"context"
	"errors"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
)

// ReferenceDirectoryName names the reference index's directory within a node's API directory.
const ReferenceDirectoryName = "references"

// GetReferenceKey returns the key of the blocks that reference target. It omits the hash, which would more than double
// the index, so the forks of target share it.
func GetReferenceKey(target block.ID) Key { return Key(archive.GetReferenceKey(target)) }

// AppendReferenceKeys is Options.AppendKeys for the reference index.
func AppendReferenceKeys(dst []BlockKey, stored *block.Range) []BlockKey {
	for sequence, pointer := range stored.Pointers() {
		if pointer.Kind == block.PointerReference {
			dst = append(dst, BlockKey{sequence, GetReferenceKey(pointer.ID)})
		}
	}
	return dst
}

// FindReferencesTo returns up to limit blocks of source that reference any block of target, in chain order. The index
// must be a reference index, and source the owner of the archive.
func (x *Index) FindReferencesTo(
	ctx context.Context,
	target, source block.MemberID,
	limit int,
) (sources []block.ID, isTruncated bool, err error) {
	low := GetReferenceKey(block.ID{Creator: target})
	high := GetReferenceKey(block.ID{Creator: target, Sequence: block.MaxSequence})
	isListed := map[block.ID]bool{}
	add := func(id block.ID) bool {
		if !isListed[id] && len(sources) == limit {
			isTruncated = true
		} else if !isListed[id] {
			isListed[id], sources = true, append(sources, id)
		}
		return !isTruncated
	}
	ordinal := uint64(0)
	for isComplete := false; !isComplete && !isTruncated && err == nil; {
		var b boundary
		err = x.query(ctx, func() error {
			if b = x.getBoundary(); b.needsArchive(ordinal) {
				return nil
			}
			isComplete = true
			return x.table.visit(&low, &high, func(e *entry) bool {
				return ctx.Err() == nil && (e.source.Creator != source || add(e.source))
			})
		})
		if err == nil && !isComplete {
			var found []block.ID
			found, ordinal, err = b.findSources(ctx, []Key{Key(archive.GetOwnReferenceKey(target))}, ordinal)
			for _, id := range found {
				add(id)
			}
		}
	}
	for i := 0; i < len(sources) && err == nil; i++ {
		sources[i], err = x.CompleteSource(sources[i])
	}
	return block.NewFrontier(sources), isTruncated, errors.Join(err, ctx.Err())
}
