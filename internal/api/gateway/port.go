package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"log"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
)

const (
	maxConnections    = 4096
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 5 * time.Minute
	// pingInterval ends the streams of callers that have vanished.
	pingInterval = 30 * time.Second
	// drainTimeout is how long the calls in progress may take after a stop. Watches and waits take all of it.
	drainTimeout = time.Second
)

// ErrNeedsTLS refuses a listener on which tokens and content would cross a network unencrypted.
var ErrNeedsTLS = errors.New("the address is not a loopback address, so it needs a certificate")

// Listen opens the gateway's port, with TLS unless certificate is nil.
func Listen(address string, certificate *tls.Certificate) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	listener = netutil.LimitListener(listener, maxConnections)
	if certificate != nil {
		return tls.NewListener(listener, &tls.Config{
			MinVersion: tls.VersionTLS13, NextProtos: []string{"h2", "http/1.1"}, Certificates: []tls.Certificate{*certificate},
		}), nil
	}
	if bound, _ := listener.Addr().(*net.TCPAddr); !bound.IP.IsLoopback() {
		return nil, errors.Join(ErrNeedsTLS, listener.Close())
	}
	return listener, nil
}

// Serve answers calls on listener until ctx ends. It then ends the calls in progress, and waits for them.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener, errorLog *log.Logger) error {
	server := &http.Server{
		Handler: g, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout,
		MaxHeaderBytes: lacev1.MaxHeaderBytes,
		ErrorLog:       errorLog, Protocols: new(http.Protocols),
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: admission.MaxCalls, SendPingTimeout: pingInterval},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	var err error
	select {
	case err = <-failure:
	case <-ctx.Done():
	}
	drain := func() {
		draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
		defer cancel()
		_ = server.Shutdown(draining) // What remains after its timeout is ended below.
	}
	drain()
	g.admission.Close()
	drain() // The interrupted calls have yet to send their errors.
	g.callers.close()
	return errors.Join(err, server.Close())
}
