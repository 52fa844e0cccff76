package apiserver

import (
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestLaggingNodeRefusesAStreamEarlyAndServesItsReturningCaller(t *testing.T) {
	f := newFixture(t)
	f.expose(f.chains[1].Extend(1))
	f.replica.isStale.Store(true)
	f.replica.frontierLag.Store(int64(time.Minute))

	refused := testnetwork.Must(f.api.WatchFrontier(t.Context(), &lacev1.WatchFrontierRequest{}))
	_, err := refused.Receive()
	f.expectCode("first watch", err, connect.CodeUnavailable)

	served := testnetwork.Must(f.api.WatchFrontier(t.Context(), &lacev1.WatchFrontierRequest{}))
	defer served.Close()
	if response, err := served.Receive(); err != nil || len(response.GetHeads()) != 1 {
		t.Fatalf("the second watch has received {%v} and error %v, expected one head", response, err)
	}
	respondedAt := time.Now()
	_, err = served.Receive()
	f.expectCode("silent watch", err, connect.CodeUnavailable)
	if silence := time.Since(respondedAt); silence >= quorum.MaxStaleness {
		t.Errorf("the watch was silent for %v at a stale node, expected about %v", silence, maxStaleSilence)
	}
	for range 2 {
		_, err = f.api.GetFrontier(t.Context(), &lacev1.GetFrontierRequest{})
		f.expectCode("unary call", err, connect.CodeUnavailable)
	}
}

func TestReturningCallerWaitsForSiblingsThatLagButAdvance(t *testing.T) {
	f := newFixture(t)
	f.expose(f.chains[1].Extend(1))
	f.replica.isStale.Store(true)
	f.replica.frontierLag.Store(1)
	f.replica.isConfirmationExpected.Store(true)
	f.replica.unconfirmed.Store(new(f.chains[1].Head()))
	_, err := testnetwork.Must(f.api.WatchFrontier(t.Context(), &lacev1.WatchFrontierRequest{})).Receive()
	f.expectCode("first watch", err, connect.CodeUnavailable)

	defer time.AfterFunc(quorum.MaxStaleness+time.Second, func() { f.replica.unconfirmed.Store(nil) }).Stop()
	served := testnetwork.Must(f.api.WatchFrontier(t.Context(), &lacev1.WatchFrontierRequest{}))
	defer served.Close()
	if response, err := served.Receive(); err != nil || len(response.GetHeads()) != 1 {
		t.Errorf("the second watch has received {%v} and error %v, expected one head", response, err)
	}
}
