package apiport

import (
	"crypto/tls"
	"log"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestHealthChecksAreNotLoggedAndFailedHandshakesRarely(t *testing.T) {
	var output strings.Builder
	var servers []*http.Server
	logger := log.New(&output, "", 0)
	newServer := func(handler http.Handler) *http.Server {
		servers = append(servers, &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, ErrorLog: logger})
		return servers[len(servers)-1]
	}
	port := New(DefaultLimits, &tls.Config{MinVersion: tls.VersionTLS13}, http.NotFoundHandler(), newServer)
	port.handshakeLog.Interval = time.Hour
	listener := testnetwork.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() { _ = port.Serve(listener) }()
	for _, data := range []string{"", "not a handshake"} {
		for range 50 {
			connection := testnetwork.Must(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
			testnetwork.Must(connection.Write([]byte(data)))
			_ = connection.CloseWrite()
			_, _ = connection.Read(make([]byte, 1)) // returns once the server has closed the connection
			_ = connection.Close()
		}
	}
	for _, server := range servers {
		if err := server.Shutdown(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if text := output.String(); strings.Count(text, "\n") != 1 || strings.Contains(text, "EOF") {
		t.Errorf("log is %q, expected one line about the wrong handshakes", text)
	}
}
