package apiserver

import (
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestIsolatedNodeAnswersOnlyAfterEveryNodeHasFailed(t *testing.T) {
	f := newFixture(t)
	f.replica.isIsolated.Store(true)
	_, err := f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{})
	f.expectCode("ListBlocks without failover", err, connect.CodeUnavailable)

	api := testnetwork.Must(client.New(f.profile, client.Options{}))
	defer api.Close()
	if _, err := api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{}); err != nil {
		t.Errorf("ListBlocks with failover: %v", err)
	}
	for _, err := range api.Watch(t.Context(), &lacev1.WatchBlocksRequest{FromNow: true}) {
		if err != nil {
			t.Errorf("Watch with failover: %v", err)
		}
		break
	}
}
