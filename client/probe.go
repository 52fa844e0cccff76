package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/ctxtime"
)

const healthCheckPath = "/grpc.health.v1.Health/Check"

// prober is the http.RoundTripper of one node. It ends the open calls once the node's process stops answering, which
// liveness cannot detect behind a proxy, because a proxy answers HTTP/2 pings itself.
type prober struct {
	baseURL   string
	transport *http.Transport
	liveness  *liveness
	lifetime  context.Context
	// responseCount counts the response headers and the reads of response bodies.
	responseCount atomic.Uint64
	// readiness is the latest result of a health check, or nil.
	readiness  atomic.Pointer[readiness]
	isChecking atomic.Bool

	mutex     sync.Mutex
	calls     map[*probedCall]struct{}
	isProbing bool
}

type readiness struct {
	status    string
	checkedAt time.Time
}

// probedCall is an open call, and the body of its response.
type probedCall struct {
	io.ReadCloser
	prober  *prober
	request *http.Request
	cancel  context.CancelFunc
	failure atomic.Pointer[error]
}

func (p *prober) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	call := &probedCall{prober: p, request: request.WithContext(ctx), cancel: cancel}
	p.mutex.Lock()
	p.calls[call] = struct{}{}
	if !p.isProbing {
		p.isProbing = true
		go p.probeWhileCallsAreOpen()
	}
	p.mutex.Unlock()
	response, err := p.transport.RoundTrip(call.request)
	if err != nil {
		return nil, call.end(err)
	}
	if !isProxyError(response) {
		p.responseCount.Add(1)
	}
	call.ReadCloser, response.Body = response.Body, call
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	// Connect derives a code from the status if it cannot read an error's body, and would hide the failed connection.
	body, err := io.ReadAll(io.LimitReader(call, lacev1.MaxResponseBytes))
	_ = call.Close()
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// isProxyError relies on a node's errors being JSON.
func isProxyError(response *http.Response) bool {
	return response.StatusCode >= http.StatusBadGateway &&
		!strings.HasPrefix(response.Header.Get("Content-Type"), "application/json")
}

func (c *probedCall) Read(buffer []byte) (int, error) {
	count, err := c.ReadCloser.Read(buffer)
	if err != nil {
		return count, c.end(err)
	}
	c.prober.responseCount.Add(1)
	recordRead(c.request.Context())
	return count, nil
}

func (c *probedCall) Close() error { return c.end(c.ReadCloser.Close()) }

// end removes the call, and returns err unless the prober has failed the call.
func (c *probedCall) end(err error) error {
	c.prober.mutex.Lock()
	delete(c.prober.calls, c)
	c.prober.mutex.Unlock()
	c.cancel()
	if failure := c.failure.Load(); failure != nil {
		return *failure
	}
	return err
}

func (p *prober) probeWhileCallsAreOpen() {
	for p.continueProbing() {
		timeout, count := p.liveness.getTimeout(), p.responseCount.Load()
		isSilent := func() bool { return p.responseCount.Load() == count }
		if !ctxtime.Sleep(p.lifetime, timeout/2) {
			return
		}
		if !isSilent() || p.isResolving() || p.checkHealth(p.transport, timeout) || !isSilent() {
			continue
		}
		// On a slow link the check queues behind an upload, so a second connection decides. Its timeout covers the handshakes.
		calls, second := p.listCalls(), p.transport.Clone()
		second.DialTLSContext, second.DisableKeepAlives = p.liveness.newDialFunction(second.TLSClientConfig, false), true
		if len(calls) > 0 && !p.checkHealth(second, 2*timeout) && isSilent() && p.lifetime.Err() == nil {
			p.failCalls(calls)
		}
		second.CloseIdleConnections()
	}
}

// isResolving reports that the silence is a name server's, which the resolver's own timeout ends.
func (p *prober) isResolving() bool {
	endpoint, err := url.Parse(p.baseURL)
	return err == nil && p.liveness.dialer.IsResolving(endpoint.Hostname())
}

func (p *prober) continueProbing() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.calls, func(call *probedCall, _ struct{}) bool { return call.request.Context().Err() != nil })
	p.isProbing = len(p.calls) > 0
	return p.isProbing
}

func (p *prober) listCalls() []*probedCall {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.calls))
}

func (p *prober) failCalls(calls []*probedCall) {
	p.liveness.countTimeouts(1)
	failure := fmt.Errorf("%s answers no call and no health check", p.baseURL)
	for _, call := range calls {
		call.failure.Store(&failure)
		call.cancel()
		if call.request.Body != nil {
			_ = call.request.Body.Close() // a context does not interrupt a call whose request body is open
		}
	}
}

// checkHealth updates readiness, and reports whether the node answered within timeout. It uses JSON, because generated
// code for the health service would conflict with that of an application's gRPC library.
func (p *prober) checkHealth(transport *http.Transport, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(p.lifetime, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.baseURL+healthCheckPath, strings.NewReader("{}"))
	if err != nil {
		return false
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var result struct{ Status string }
	if json.NewDecoder(io.LimitReader(response.Body, maxErrorBodyBytes)).Decode(&result) == nil {
		p.readiness.Store(&readiness{result.Status, time.Now()})
	}
	return !isProxyError(response)
}

// getStatus returns the node's recent serving status, or "" if there is none. It starts a check if one is due.
func (p *prober) getStatus() string {
	timeout, last := p.liveness.getTimeout(), cmp.Or(p.readiness.Load(), &readiness{})
	age := time.Since(last.checkedAt)
	if age > timeout/silenceSteps && p.isChecking.CompareAndSwap(false, true) {
		go func() {
			defer p.isChecking.Store(false)
			p.checkHealth(p.transport, timeout)
		}()
	}
	if age > timeout {
		return ""
	}
	return last.status
}
