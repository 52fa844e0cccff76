package client

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/salvora/blocklace/api/lacev1"
)

const idleConnectionTimeout = 30 * time.Second

// node is the client's state for one endpoint.
type node struct {
	baseURL   string
	tlsConfig *tls.Config
	liveness  *liveness
	prober    *prober
	rpc       *connect.Client
	service   lacev1.LaceServiceClient
	// monitored is service for the streams that another node could serve.
	monitored lacev1.LaceServiceClient
	calls     *callStream
	// avoidUntil is the Unix time in nanoseconds until which other nodes are tried first.
	avoidUntil atomic.Int64
	// isUntrusted is set if the node's latest failure was its certificate's.
	isUntrusted atomic.Bool

	appendTimer responseTimer
	// spreadCallCount counts the attempts in progress of spreadProcedures.
	spreadCallCount atomic.Int32
	// pendingRecordCount counts the records of the unordered appends in progress that began at this node.
	pendingRecordCount atomic.Int32
	trialEnd           atomic.Pointer[time.Time]

	mutex                 sync.Mutex
	appends, largeAppends *appendStream
	// slowDuration is the duration of the last avoidLonger.
	slowDuration time.Duration
}

// newTransport returns an HTTP/2 transport with one connection, on which it sends a ping after pingDelay without data.
func newTransport(tlsConfig *tls.Config, monitor *liveness, pingDelay time.Duration) *http.Transport {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	return &http.Transport{
		Protocols:          protocols,
		TLSClientConfig:    tlsConfig.Clone(),
		DialTLSContext:     monitor.newDialFunction(tlsConfig, true),
		IdleConnTimeout:    idleConnectionTimeout,
		DisableCompression: true,
		// Without a limit, every call that finds no connection dials its own.
		MaxConnsPerHost: 1,
		// The monitor ends a silent connection. The answer to a ping may take as long as the data ahead of it.
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingDelay, PingTimeout: time.Hour},
	}
}

func newNode(transport *prober, caller *credentials, tlsConfig *tls.Config) *node {
	rpc := connect.NewClient(
		connecthttp.NewTransport(&http.Client{Transport: transport}, transport.baseURL,
			connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(lacev1.MaxResponseBytes)),
		caller.intercept)
	return &node{
		baseURL: transport.baseURL, tlsConfig: tlsConfig, liveness: transport.liveness,
		prober: transport, rpc: rpc, service: lacev1.NewLaceServiceClient(rpc),
	}
}

// recordFailure avoids the node if its connection failed, unless the end of ctx was the cause.
func (n *node) recordFailure(ctx context.Context, failure error) {
	n.isUntrusted.Store(isUntrusted(failure))
	n.liveness.checkedAt.Store(time.Now().UnixNano())
	if ctx.Err() == nil && isConnectionError(failure) {
		n.avoid()
	}
}

func (n *node) avoid() {
	if end := time.Now().Add(avoidDuration); !n.isAvoided(end) {
		n.avoidUntil.Store(end.UnixNano())
	}
}

// avoidLonger doubles the time for which the node is avoided, unless it has passed its last trial.
func (n *node) avoidLonger() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := time.Now()
	if n.isAvoided(now) {
		return
	}
	if !n.isOnTrial(now) {
		n.slowDuration = 0
	}
	n.slowDuration = min(max(2*n.slowDuration, avoidDuration), maxAvoidDuration)
	n.avoidUntil.Store(now.Add(n.slowDuration).UnixNano())
	n.trialEnd.Store(new(now.Add(n.slowDuration + trialDuration)))
}

// isOnTrial reports that the node has been slow, and has not served for trialDuration since.
func (n *node) isOnTrial(now time.Time) bool {
	end := n.trialEnd.Load()
	return end != nil && now.Before(*end)
}

// isAvoided disregards an end that a step back of the wall clock has put far ahead.
func (n *node) isAvoided(now time.Time) bool {
	remaining := time.Duration(n.avoidUntil.Load() - now.UnixNano())
	return remaining > 0 && remaining < maxAvoidDuration+avoidDuration
}

func (n *node) close() {
	n.mutex.Lock()
	streams := [...]*appendStream{n.appends, n.largeAppends}
	n.mutex.Unlock()
	for _, stream := range streams {
		if stream != nil {
			stream.workers.Wait()
		}
	}
}
