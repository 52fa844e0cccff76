package refindex

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/salvora/blocklace/block"
)

// ReferenceDirectoryName names the reference index's directory within a node's API directory.
const ReferenceDirectoryName = "references"

// GetReferenceKey returns the key of the blocks that reference target. It omits the hash, which would more than double
// the index, so the forks of target share it.
func GetReferenceKey(target block.ID) (key Key) {
	binary.BigEndian.PutUint64(key[copy(key[:], target.Creator[:]):], target.Sequence)
	return key
}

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
// must be a reference index.
func (x *Index) FindReferencesTo(
	ctx context.Context,
	target, source block.MemberID,
	limit int,
) (sources []block.ID, isTruncated bool, err error) {
	low := GetReferenceKey(block.ID{Creator: target})
	high := GetReferenceKey(block.ID{Creator: target, Sequence: block.MaxSequence})
	err = x.query(ctx, func() error {
		return x.table.visit(&low, &high, func(e *entry) bool {
			if e.source.Creator != source {
				return ctx.Err() == nil
			}
			isTruncated = len(sources) == limit
			if !isTruncated {
				sources = append(sources, e.source)
			}
			return !isTruncated
		})
	})
	for i := 0; i < len(sources) && err == nil; i++ {
		sources[i], err = x.CompleteSource(sources[i])
	}
	return block.NewFrontier(sources), isTruncated, errors.Join(err, ctx.Err())
}
