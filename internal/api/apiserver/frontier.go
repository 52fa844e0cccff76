package apiserver

import (
	"context"
	"maps"
	"slices"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
)

// maxFrontierHeads keeps a response below the 4 MiB that clients accept. Only forks can exceed it.
const maxFrontierHeads = 1 << 15

// limitHeads drops the lower fork branches of a frontier that exceeds maxFrontierHeads.
func limitHeads(heads block.Frontier) (_ block.Frontier, isTruncated bool) {
	if len(heads) <= maxFrontierHeads {
		return heads, false
	}
	highest := map[block.MemberID]block.ID{}
	for _, head := range heads {
		if head.Compare(highest[head.Creator]) > 0 {
			highest[head.Creator] = head
		}
	}
	return block.NewFrontier(slices.Collect(maps.Values(highest))), true
}

func (s *blockService) GetFrontier(
	ctx context.Context,
	_ *lacev1.GetFrontierRequest,
) (*lacev1.GetFrontierResponse, error) {
	frontier, cursor, err := feed.GetEndCursor(s.view)
	if err != nil {
		return nil, err
	}
	heads, isTruncated := limitHeads(frontier)
	response := &lacev1.GetFrontierResponse{Heads: formatAll(heads), Truncated: isTruncated, Cursor: cursor.Encode()}
	return response, s.awaitSecondHolder(ctx, frontier...)
}
