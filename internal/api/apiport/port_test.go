package apiport

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// anonymousPath is the path of the requests that the test's port serves as having no token.
const anonymousPath = "/anonymous"

// startPort returns the URL of a port, and a function that returns a client with its own connection.
func startPort(
	t *testing.T,
	limits Limits,
	handler http.HandlerFunc,
) (url string, newClient func(usesHTTP2 bool) *http.Client) {
	certified := httptest.NewUnstartedServer(nil)
	certified.EnableHTTP2 = true
	certified.StartTLS()
	certified.Close()
	certified.TLS.NextProtos = []string{"h2", "http/1.1"}
	listener := testnetwork.Must(net.Listen("tcp", "127.0.0.1:0"))
	authorize := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == anonymousPath {
			ServeAnonymous(w, request, handler)
		} else {
			ServeAuthorized(w, request, handler)
		}
	})
	port := New(limits, certified.TLS, authorize, func(handler http.Handler) *http.Server {
		server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)}
		t.Cleanup(func() { _ = server.Close() })
		return server
	})
	served := make(chan error)
	go func() { served <- port.Serve(listener) }()
	t.Cleanup(func() {
		_ = listener.Close()
		if err := <-served; !errors.Is(err, net.ErrClosed) {
			t.Errorf("Serve returned %v, expected net.ErrClosed", err)
		}
	})
	return "https://" + listener.Addr().String(), func(usesHTTP2 bool) *http.Client {
		template, _ := certified.Client().Transport.(*http.Transport)
		transport := &http.Transport{TLSClientConfig: template.TLSClientConfig.Clone(), ForceAttemptHTTP2: usesHTTP2}
		transport.TLSClientConfig.NextProtos = nil
		t.Cleanup(transport.CloseIdleConnections)
		return &http.Client{Transport: transport}
	}
}

func postBody(ctx context.Context, caller *http.Client, url string, body io.Reader) (status int, text string) {
	request := testnetwork.Must(http.NewRequestWithContext(ctx, http.MethodPost, url, body))
	request.Header.Set("Content-Type", "application/json")
	response, err := caller.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(data)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func TestConnectionsBeyondTheLimitAreRefusedUntilOneCloses(t *testing.T) {
	for _, usesHTTP2 := range []bool{false, true} {
		url, newClient := startPort(
			t,
			Limits{LargeWindow: 1, SmallWindow: 1, Refused: 4, MinIdleTime: time.Hour},
			func(http.ResponseWriter, *http.Request) {},
		)
		callers := []*http.Client{newClient(usesHTTP2), newClient(usesHTTP2), newClient(usesHTTP2)}
		for index, expected := range []int{200, 200, 503} {
			status, text := postBody(t.Context(), callers[index], url, nil)
			if status != expected || expected == 503 && !strings.Contains(text, "limit of 2 connections") {
				t.Fatalf("connection %d got %d %s, expected %d", index, status, text, expected)
			}
		}
		waitUntil(t, "the refused client is served", func() bool {
			callers[0].CloseIdleConnections()
			status, _ := postBody(t.Context(), callers[2], url, nil)
			return status == 200
		})
	}
}

func TestFullPortClosesIdleConnections(t *testing.T) {
	url, newClient := startPort(t, Limits{LargeWindow: 1, Refused: 4}, func(http.ResponseWriter, *http.Request) {})
	for range 3 {
		caller := newClient(true)
		waitUntil(t, "a new client is served", func() bool {
			status, _ := postBody(t.Context(), caller, url, nil)
			return status == 200
		})
	}
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

func getLiveHeapBytes() int64 {
	runtime.GC()
	runtime.GC() // the first only ages the pools
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// With the defaults of net/http, both ends together keep about 2 MiB per connection.
func TestUnreadUploadsTakeLittleMemoryPerConnection(t *testing.T) {
	const connectionCount, maxBytesPerConnection = 64, 384 << 10
	var stalledCount atomic.Int64
	url, newClient := startPort(
		t,
		Limits{SmallWindow: connectionCount, Refused: 1, MinIdleTime: time.Hour},
		func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.CopyN(io.Discard, request.Body, 2<<20)
			stalledCount.Add(1)
			<-request.Context().Done()
		},
	)
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	startBytes := getLiveHeapBytes()
	for range connectionCount {
		caller := newClient(true)
		callers.Go(func() { postBody(ctx, caller, url, zeroReader{}) })
	}
	waitUntil(t, "all uploads stall", func() bool { return stalledCount.Load() == connectionCount })
	time.Sleep(200 * time.Millisecond) // lets the windows fill; the limit holds either way
	if actual := (getLiveHeapBytes() - startBytes) / connectionCount; actual > maxBytesPerConnection {
		t.Errorf("both ends keep %d bytes per connection, expected at most %d", actual, maxBytesPerConnection)
	}
}

// Either code of a reset stream would state that the call has stored nothing.
func TestInterruptedAppendWhoseResponseIsBlockedLosesItsConnection(t *testing.T) {
	t.Parallel()
	controller := admission.NewController(0)
	url, newClient := startPort(t, DefaultLimits, func(w http.ResponseWriter, request *http.Request) {
		controller.Serve(w, request, admission.AppendStream, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.Copy(w, zeroReader{})
		}))
	})
	response, err := newClient(
		true,
	).Do(
		testnetwork.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)),
	)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	controller.Close()
	if _, err := io.Copy(io.Discard, response.Body); err == nil || strings.Contains(err.Error(), "stream error") {
		t.Errorf("the response ends with %v, expected a broken connection", err)
	}
}

func TestBlockedResponseEndsItsConnectionOnlyForAWriteOrAStop(t *testing.T) {
	t.Parallel()
	const windowBytes = 64 << 10
	for name, test := range map[string]struct {
		class                                              admission.Class
		isJSON, isStopping, isEvicted, isExpectedToBeReset bool
	}{
		"end of an append":     {class: admission.Urgent},
		"end of a JSON append": {class: admission.Urgent, isJSON: true},
		"stop of a watch":      {class: admission.ReadStream, isStopping: true},
		"end of a read":        {class: admission.Unary, isExpectedToBeReset: true},
		"eviction of a read":   {class: admission.Unary, isEvicted: true, isExpectedToBeReset: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			controller, ended := admission.NewController(0), make(chan struct{})
			url, newClient := startPort(t, DefaultLimits, func(w http.ResponseWriter, request *http.Request) {
				defer close(ended)
				controller.Serve(w, request, test.class, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
					if test.isEvicted {
						admission.GetCall(request.Context()).InterruptOnError(func() error { return io.ErrNoProgress })
					}
					_, _ = w.Write(make([]byte, windowBytes))
					_, _ = w.Write([]byte("the buffered end"))
					if test.isStopping || test.isEvicted {
						_, _ = io.Copy(w, zeroReader{})
					}
				}))
			})
			caller := newClient(true)
			transport, _ := caller.Transport.(*http.Transport)
			transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: windowBytes}
			request := testnetwork.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
			request.Header.Set("Content-Type", "application/grpc")
			if test.isJSON {
				request.Header.Set("Content-Type", "application/json")
			}
			response, err := caller.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if test.isStopping {
				controller.Close()
			} else {
				// This exceeds the timeout of a response's end by a second, of which a stall takes only one step.
				for range 60 {
					time.Sleep(100 * time.Millisecond)
				}
			}
			<-ended
			_, err = io.Copy(io.Discard, response.Body)
			if err == nil || strings.Contains(err.Error(), "INTERNAL_ERROR") ||
				strings.Contains(err.Error(), "REFUSED_STREAM") != test.isExpectedToBeReset {
				t.Errorf("the response ends with %v, expected a failure, and REFUSED_STREAM %t", err, test.isExpectedToBeReset)
			}
		})
	}
}
