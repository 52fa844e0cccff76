package ancestry

import (
	"bytes"
	"fmt"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// maxReplyBytes ends a reply after the range that passes it, which bounds the work of one request.
const maxReplyBytes = 512 << 10

// maxArchiveDuration bounds the requests to the object store for one reply, for which the other neighbors wait.
const maxArchiveDuration = 800 * time.Millisecond

// ReadChains returns the ranges that hold the blocks, and then their parents, up to depth ranges
// for each block and maxRangeCount in all. It skips what view lacks or cannot read.
func ReadChains(
	view blockstore.View, blocks []block.ID, depth uint64, maxRangeCount int, getTime func() time.Time,
) (ranges []block.Range) {
	type rangeKey struct {
		parent    block.ID
		signature block.Signature
	}
	isSent, byteCount, startedAt := map[rangeKey]bool{}, 0, getTime()
	for ; depth > 0 && len(blocks) > 0; depth-- {
		var parents []block.ID
		for _, id := range blocks {
			if byteCount >= maxReplyBytes || len(ranges) == maxRangeCount {
				return ranges
			}
			if getTime().Sub(startedAt).Abs() > maxArchiveDuration {
				view = view.WithoutArchiveRequests()
			}
			stored, err := view.ReadRange(id)
			if err != nil {
				continue
			}
			key := rangeKey{stored.ParentID(), stored.Signature}
			if isSent[key] {
				continue
			}
			isSent[key] = true
			ranges, byteCount = append(ranges, stored.Range), byteCount+stored.EncodedSize()
			if stored.First > 1 {
				parents = append(parents, stored.ParentID())
			}
		}
		blocks = parents
	}
	return ranges
}

// HashReply hashes the ranges of a reply. It copies them, so that none keeps its whole frame in memory.
func HashReply(ranges []block.Range) (hashed []*block.HashedRange, _ error) {
	byteCount := 0
	for _, signed := range ranges {
		if byteCount >= maxReplyBytes {
			return nil, fmt.Errorf("%w: the reply continues after %d bytes", block.ErrMalformed, byteCount)
		}
		signed.Bodies = bytes.Clone(signed.Bodies)
		next, err := block.HashRange(signed)
		if err != nil {
			return nil, err
		}
		hashed, byteCount = append(hashed, next), byteCount+signed.EncodedSize()
	}
	return hashed, nil
}
