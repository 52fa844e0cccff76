package apiserver

import (
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
)

func TestCursorWithAnOwnBlockLostInARestoreIsRefusedForGood(t *testing.T) {
	f := newFixture(t)
	cursor := feed.Cursor{Heads: block.Frontier{f.chains[0].Extend(1).LastID()}}
	_, err := f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{Cursor: cursor.Encode()})
	f.expectCode("ListBlocks", err, connect.CodeFailedPrecondition)
}
