package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
)

func delayResponses(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		select {
		case <-time.After(time.Second):
			next(w, request)
		case <-request.Context().Done(): // A handler that outlives the last test counts as a leak.
		}
	}
}

// startDelayedCluster returns a client for which a call is overdue after 900 ms. wrap returns each node's handler.
func startDelayedCluster(t *testing.T, wrap func(index int, serve http.HandlerFunc) http.HandlerFunc) *Client {
	t.Parallel()
	cluster := startFakeCluster(t)
	for index, each := range cluster.nodes {
		cluster.replaceEndpoint(t, index, wrap(index, each.server.Config.Handler.ServeHTTP))
	}
	return cluster.newClient(t, Options{FailoverTimeout: 3 * time.Second})
}

func TestCallsLeaveANodeBehindASlowPath(t *testing.T) {
	api := startDelayedCluster(t, func(index int, serve http.HandlerFunc) http.HandlerFunc {
		if index == 0 {
			return delayResponses(serveHealth("SERVING", serve))
		}
		return serveHealth("SERVING", serve)
	})
	for range 30 {
		if status, err := api.GetStatus(t.Context(), &lacev1.GetStatusRequest{}); err != nil {
			t.Fatal(err)
		} else if status.GetNodeIndex() != 0 {
			return
		}
	}
	t.Error("30 calls have all gone to the slow node")
}

func TestNodeIsNotSlowerForItsSlowCallsNorThanAnUnreadyOne(t *testing.T) {
	api := startDelayedCluster(t, func(index int, serve http.HandlerFunc) http.HandlerFunc {
		return []http.HandlerFunc{
			delayResponses(serveHealth("SERVING", serve)), serveHealth("NOT_SERVING", serve),
			serveHealth("SERVING", delayResponses(serve)),
		}[index]
	})
	if api.isMuchSlower(0, 1) || api.isMuchSlower(2, 0) {
		t.Error("a node counts as much slower")
	}
}
