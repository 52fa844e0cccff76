package apiport

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestFullAnonymousBudgetClosesItsLargestConnection(t *testing.T) {
	t.Parallel()
	var startedCount atomic.Int64
	url, newClient := startPort(t, DefaultLimits, func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery == "stall" {
			startedCount.Add(1)
			<-request.Context().Done()
		}
	})
	caller, other := newClient(true), newClient(true)
	postBody(t.Context(), caller, url+anonymousPath, nil) // The following calls share its connection.
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	var resetCount atomic.Int64
	for range admission.MaxAnonymousCalls {
		calls.Go(func() {
			if _, text := postBody(ctx, caller, url+anonymousPath+"?stall", nil); strings.Contains(text, "stream error") {
				resetCount.Add(1)
			}
		})
	}
	waitUntil(t, "the budget is full", func() bool { return startedCount.Load() == admission.MaxAnonymousCalls })
	if status, text := postBody(t.Context(), other, url+anonymousPath, nil); status != http.StatusOK {
		t.Errorf("another connection got %d %s, expected 200", status, text)
	}
	calls.Wait()
	// On a slow machine, anonymousTimeout resets the first streams.
	if resetCount.Load() == admission.MaxAnonymousCalls {
		t.Error("all stalled calls lasted until their timeout, expected their connection to close")
	}
}

func TestAnonymousRequestWithoutItsBodyLosesItsConnection(t *testing.T) {
	t.Parallel()
	url, newClient := startPort(t, DefaultLimits, func(http.ResponseWriter, *http.Request) {})
	transport, _ := newClient(false).Transport.(*http.Transport)
	silent := testnetwork.Must(tls.Dial("tcp", strings.TrimPrefix(url, "https://"), transport.TLSClientConfig))
	defer silent.Close()
	testnetwork.Must(io.WriteString(silent, "POST "+anonymousPath+" HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n"))
	deadline := time.Now().Add(time.Minute)
	testnetwork.Must(0, silent.SetReadDeadline(deadline))
	if _, err := io.ReadAll(silent); !time.Now().Before(deadline) {
		t.Errorf("the connection is open after a minute: %v", err)
	}
}

func TestConnectionsWithoutAnAuthorizedCallYieldToANewOne(t *testing.T) {
	limits := Limits{LargeWindow: 2, SmallWindow: 6, Refused: 4, MinIdleTime: time.Hour}
	url, newClient := startPort(t, limits, func(http.ResponseWriter, *http.Request) {})
	for range limits.CountConnections() {
		postBody(t.Context(), newClient(false), url+anonymousPath, nil)
	}
	for range limits.CountConnections() / 2 {
		caller := newClient(true)
		waitUntil(t, "a client with a token is served", func() bool {
			status, _ := postBody(t.Context(), caller, url, nil)
			return status == http.StatusOK
		})
	}
}
