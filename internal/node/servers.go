package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/net/netutil"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/apiport"
	"github.com/salvora/blocklace/internal/api/console"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 5 * time.Minute
)

// startServers opens the HTTP listeners, which stay open while the core reopens.
func (n *node) startServers() (stop func(), err error) {
	var servers []*http.Server
	var listeners []net.Listener
	var serving sync.WaitGroup
	stop = func() {
		for _, listener := range listeners {
			_ = listener.Close()
		}
		for _, server := range servers {
			_ = server.Close()
		}
		serving.Wait()
	}
	apiTLS := &tls.Config{
		MinVersion:     tls.VersionTLS13,
		NextProtos:     []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.setup.Load().APICertificate, nil },
	}
	if n.config.API.ClientAuthorities != "" {
		// The API verifies the certificate, so that a refusal has a message, and a reload applies to open connections.
		apiTLS.ClientAuth = tls.RequestClientCert
	}
	newServer := func(handler http.Handler) *http.Server {
		server := &http.Server{
			Handler: handler, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout,
			MaxHeaderBytes: lacev1.MaxHeaderBytes,
			ErrorLog:       slog.NewLogLogger(n.logger.Handler(), slog.LevelInfo),
		}
		servers = append(servers, server)
		return server
	}
	apiPort := apiport.New(n.portLimits, apiTLS, n.newAPIHandler(), newServer)
	serveMonitoring := func(handler http.Handler) func(net.Listener) error {
		server := newServer(handler)
		// Idle connections would otherwise fill the limit and block health checks.
		server.SetKeepAlivesEnabled(false)
		return func(listener net.Listener) error {
			return server.Serve(netutil.LimitListener(listener, maxMonitoringConnections))
		}
	}
	for _, endpoint := range []struct {
		key, address string
		serve        func(net.Listener) error
	}{
		{"api.listen", n.config.API.Listen, apiPort.Serve},
		{"monitoring.listen", n.config.Monitoring.Listen, serveMonitoring(n.newMonitoringHandler())},
		{"monitoring.pprof_listen", n.config.Monitoring.PprofListen, serveMonitoring(n.newDebugHandler())},
	} {
		if endpoint.address == "" {
			continue
		}
		listener, err := net.Listen("tcp", endpoint.address)
		if err != nil {
			stop()
			return nil, fmt.Errorf("%s: %w", endpoint.key, err)
		}
		listeners = append(listeners, listener)
		serving.Go(func() {
			if err := endpoint.serve(listener); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
				n.logger.Error("listener failed", "setting", endpoint.key, "error", err)
			}
		})
	}
	return stop, nil
}

func (n *node) newAPIHandler() http.Handler {
	pages := http.NewServeMux()
	pages.Handle(console.Path, console.NewHandler(n.describeConsoleProvider()))
	pages.Handle("/{$}", http.RedirectHandler(console.Path, http.StatusFound))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; path == "/" || strings.HasPrefix(path+"/", console.Path) {
			apiport.ServeAnonymous(response, request, pages.ServeHTTP)
			return
		}
		message := "the node's data directory is not open; /readyz names the cause"
		if request.ProtoMajor == 1 && request.Context().Err() != nil {
			// The read deadline with which the API ends a call also cancels the
			// context of an HTTP/1 connection, and so of each later request on it.
			response.Header().Set("Connection", "close")
			message = "the node interrupted an earlier call on this connection; repeat the call on a new connection"
		} else if opened := n.instance.Load(); opened != nil {
			opened.api.ServeHTTP(response, request)
			return
		}
		// The caller is not authenticated yet, so the cause goes to /readyz only.
		apiport.ServeAnonymous(response, request, func(response http.ResponseWriter, request *http.Request) {
			admission.WriteRefusal(response, request, connect.NewError(connect.CodeUnavailable, message))
		})
	})
}

func (n *node) newMonitoringHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", n.metrics.NewHandler())
	mux.Handle("GET /livez", serveChecks(n.checkLiveness))
	mux.Handle("GET /readyz", serveChecks(n.checkReadiness))
	return mux
}
