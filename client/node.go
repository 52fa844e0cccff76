package client

import (
	"context"
	"crypto/tls"
	"net"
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
	token     string
	transport *http.Transport
	rpc       *connect.Client
	service   lacev1.LaceServiceClient
	// avoidUntil is the Unix time in nanoseconds until which other nodes are tried first.
	avoidUntil atomic.Int64

	mutex   sync.Mutex
	appends *appendStream
}

func newNode(baseURL, token string, tlsConfig *tls.Config, failoverTimeout time.Duration) *node {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	transport := &http.Transport{
		Protocols:           protocols,
		TLSClientConfig:     tlsConfig.Clone(),
		DialContext:         (&net.Dialer{Timeout: failoverTimeout}).DialContext,
		TLSHandshakeTimeout: failoverTimeout,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
		// Without a limit, every call that finds no connection dials its own.
		MaxConnsPerHost: 1,
		// A paused process keeps its sockets open, and a call may legitimately wait for minutes.
		// Only an unanswered ping tells the two apart.
		HTTP2: &http.HTTP2Config{
			SendPingTimeout: failoverTimeout * 2 / 5,
			PingTimeout:     failoverTimeout * 3 / 5,
		},
	}
	rpc := connect.NewClient(
		connecthttp.NewTransport(&http.Client{Transport: transport}, baseURL,
			connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(lacev1.MaxResponseBytes)),
		addBearerToken(token))
	return &node{baseURL: baseURL, token: token, transport: transport, rpc: rpc, service: lacev1.NewLaceServiceClient(rpc)}
}

func addBearerToken(token string) connect.ClientInterceptor {
	authorization := "Bearer " + token
	return func(next connect.ClientFunc) connect.ClientFunc {
		return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
			if info, ok := connect.CallInfoForClientContext(ctx); ok {
				info.RequestHeader().Set("Authorization", authorization)
			}
			return next(ctx, spec)
		}
	}
}

func (n *node) isAvoided(now time.Time) bool { return now.UnixNano() < n.avoidUntil.Load() }

func (n *node) close() {
	n.mutex.Lock()
	appends := n.appends
	n.mutex.Unlock()
	if appends != nil {
		appends.workers.Wait()
	}
	n.transport.CloseIdleConnections()
}
