package apiport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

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

// net/http answers these requests itself, and no window lets it finish.
func TestConnectionGetsFewAnswersToInvalidHeadersAndIsClosed(t *testing.T) {
	t.Parallel()
	url, newClient := startPort(t, DefaultLimits, func(http.ResponseWriter, *http.Request) {})
	transport, _ := newClient(true).Transport.(*http.Transport)
	transport.TLSClientConfig.NextProtos = []string{"h2"}
	secured := testnetwork.Must(tls.Dial("tcp", strings.TrimPrefix(url, "https://"), transport.TLSClientConfig))
	defer secured.Close()
	testnetwork.Must(0, secured.SetDeadline(time.Now().Add(time.Minute)))
	var fields, frames bytes.Buffer
	for _, field := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":path", "/"}, {"connection", "close"}} {
		testnetwork.Must(0, hpack.NewEncoder(&fields).WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	framer := http2.NewFramer(&frames, secured)
	testnetwork.Must(0, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	// An upper-case field name is malformed, so the server takes the lower IDs for new streams.
	testnetwork.Must(0, framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: 1<<31 - 1, BlockFragment: []byte{0, 1, 'A', 0}, EndStream: true, EndHeaders: true,
	}))
	for index := range uint32(100) {
		testnetwork.Must(0, framer.WriteHeaders(
			http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: fields.Bytes(), EndStream: true, EndHeaders: true}))
	}
	testnetwork.Must(io.WriteString(secured, http2.ClientPreface+frames.String()))
	answerCount := 0
	frame, err := framer.ReadFrame()
	for ; err == nil && answerCount <= maxUnservedStreams; frame, err = framer.ReadFrame() {
		if frame.Header().Type == http2.FrameHeaders {
			answerCount++
		}
	}
	if answerCount == 0 || answerCount > maxUnservedStreams || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("%d streams are answered before %v, expected 1 to %d and a closed connection",
			answerCount, err, maxUnservedStreams)
	}
}

func TestConnectionWithAnAuthorizedCallHoldsOnlyAPartOfTheAnonymousBudget(t *testing.T) {
	port := New(DefaultLimits, nil, nil, func(http.Handler) *http.Server { return &http.Server{} })
	shared, other := port.openConnection(&net.TCPConn{}, false), port.openConnection(&net.TCPConn{}, false)
	shared.authorizedCount.Add(1)
	for range admission.MaxAnonymousCalls {
		port.addAnonymousCall(shared)
	}
	if !port.addAnonymousCall(other) || shared.isClosed {
		t.Errorf("another connection is refused, or the first is closed, with %d calls", shared.anonymousCount)
	}
}
