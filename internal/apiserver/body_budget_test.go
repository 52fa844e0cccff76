package apiserver

import (
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

func TestLargeRequestsAreRefusedWhileTheBodyBudgetIsUsed(t *testing.T) {
	f := newFixture(t)
	large := &lacev1.AppendRequest{Payload: make([]byte, 1<<20)}
	f.check(f.server.bodyBudget.Acquire(t.Context(), maxBodyBytesInProgress))
	_, err := f.api.Append(t.Context(), large)
	f.expectCode("large request", err, connect.CodeUnavailable)
	_, err = f.api.Append(t.Context(), &lacev1.AppendRequest{Payload: make([]byte, 1<<10)})
	f.check(err)

	// Together these exceed the budget, so each call must return its reservation.
	f.server.bodyBudget.Release(maxBodyBytesInProgress)
	const largeCount = maxBodyBytesInProgress>>20 + 2
	for range largeCount {
		_, err = f.api.Append(t.Context(), large)
		f.check(err)
	}
	if count := f.sequencer.recordCount.Load(); count != largeCount+1 {
		t.Errorf("the sequencer received %d records, expected %d", count, largeCount+1)
	}
}
