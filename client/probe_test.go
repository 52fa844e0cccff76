package client

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
)

// replaceEndpoint puts an HTTP/2 server, which answers pings itself, in place of the node at index.
func (c *fakeCluster) replaceEndpoint(t *testing.T, index int, handler http.HandlerFunc) {
	proxy := httptest.NewUnstartedServer(handler)
	proxy.EnableHTTP2, proxy.Config.ErrorLog = true, log.New(io.Discard, "", 0)
	proxy.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 1000}
	proxy.StartTLS()
	t.Cleanup(func() { proxy.CloseClientConnections(); proxy.Close() })
	c.profile.Endpoints[index] = proxy.URL
}

func serveHealth(status string, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == healthCheckPath {
			fmt.Fprintf(w, `{"status": %q}`, status)
		} else {
			next(w, request)
		}
	}
}

func holdRequest(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func TestCallsLeaveAFailedNodeWhoseConnectionAnswersPings(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"paused behind a proxy":     holdRequest,
		"cut off from its siblings": serveHealth("NOT_SERVING", holdRequest),
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startFakeCluster(t)
			cluster.replaceEndpoint(t, 0, handler)
			cluster.replaceEndpoint(t, 1, serveHealth("SERVING", cluster.nodes[1].server.Config.Handler.ServeHTTP))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			options := Options{FailoverTimeout: 100 * time.Millisecond}
			if _, err := cluster.newClient(t, options).GetStatus(ctx, &lacev1.GetStatusRequest{}); err != nil {
				t.Errorf("GetStatus: %v", err)
			}
			if _, err := cluster.newClient(t, options).Append(ctx, &lacev1.AppendRequest{}); err != nil {
				t.Errorf("Append: %v", err)
			}
		})
	}
}

func TestSlowCallOnAHealthyNodeIsNotRepeated(t *testing.T) {
	cluster := startFakeCluster(t)
	checks := make(chan struct{}, 1000)
	serve := serveHealth("SERVING", func(w http.ResponseWriter, request *http.Request) {
		for range 8 {
			<-checks
		}
		cluster.nodes[0].server.Config.Handler.ServeHTTP(w, request)
	})
	cluster.replaceEndpoint(t, 0, func(w http.ResponseWriter, request *http.Request) {
		checks <- struct{}{}
		serve(w, request)
	})
	api := cluster.newClientWithDefaults(t, Options{})
	status, err := api.GetStatus(t.Context(), &lacev1.GetStatusRequest{})
	if err != nil || status.GetNodeIndex() != 0 {
		t.Errorf("GetStatus = %v, %v, expected the answer of node 0", status, err)
	}
}

// blockedNode counts the calls of GetBlock, and answers none.
type blockedNode struct {
	*fakeNode
	callCount *atomic.Int64
}

func (n blockedNode) GetBlock(ctx context.Context, _ *lacev1.GetBlockRequest) (*lacev1.GetBlockResponse, error) {
	n.callCount.Add(1)
	<-ctx.Done()
	return nil, connect.NewError(connect.CodeCanceled, "canceled")
}

func TestOverloadIsQueuedInTheClientAndNotMultiplied(t *testing.T) {
	const readCount = 400
	for wait, expectedCount := range map[time.Duration]int64{
		0:              maxConcurrentAttempts + 2*maxConcurrentHedges,
		lacev1.MaxWait: readCount + 2*maxConcurrentHedges,
	} {
		var callCount atomic.Int64
		cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler { return blockedNode{n, &callCount} })
		cluster.replaceEndpoint(t, 0, cluster.nodes[0].server.Config.Handler.ServeHTTP)
		api := cluster.newClient(t, Options{FailoverTimeout: time.Hour})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var readers sync.WaitGroup
		for range readCount {
			readers.Go(func() { _, _ = api.GetBlock(ctx, &lacev1.GetBlockRequest{Wait: durationpb.New(wait)}) })
		}
		for callCount.Load() < expectedCount && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if _, err := api.Append(ctx, &lacev1.AppendRequest{}); err != nil {
			t.Errorf("Append beside the reads: %v", err)
		}
		time.Sleep(2 * handshakeHedgeDelay)
		if count := callCount.Load(); count != expectedCount {
			t.Errorf("%d reads with a wait of %v made %d calls, expected %d", readCount, wait, count, expectedCount)
		}
		cancel()
		readers.Wait()
	}
}

func TestCallWaitsForASlowNameServer(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.profile.ServerName = "example.com"
	cluster.profile.Endpoints[0] = strings.Replace(cluster.profile.Endpoints[0], "127.0.0.1", "node.example", 1)
	api := cluster.newClient(t, Options{FailoverTimeout: 500 * time.Millisecond})
	var firstLookup sync.Once
	api.nodes[0].liveness.dialer.Lookup = func(context.Context, string) ([]netip.Addr, error) {
		firstLookup.Do(func() { time.Sleep(3 * time.Second) })
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	}
	if _, err := api.Node(0).GetStatus(t.Context(), &lacev1.GetStatusRequest{}); err != nil {
		t.Error(err)
	}
}

func TestErrorWhoseBodyIsCutOffIsRetried(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusNotFound, http.StatusConflict} {
		cluster := startFakeCluster(t)
		cluster.replaceEndpoint(t, 0, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(status)
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		})
		cluster.replaceEndpoint(t, 1, refuseCall)
		_, err := cluster.newClient(t, Options{}).GetContent(t.Context(), &lacev1.GetContentRequest{})
		if err == nil || !strings.Contains(err.Error(), readyNodeMessage) {
			t.Errorf("status %d: error is %v, expected %q", status, err, readyNodeMessage)
		}
	}
}
