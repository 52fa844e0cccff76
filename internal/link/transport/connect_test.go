package transport

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
)

func TestOnlyLinksToOtherOrganizationsUseTheProxy(t *testing.T) {
	peer, sibling := startNode(t, makePeer(2, 0)), startNode(t, makePeer(1, 1))
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Host != "peer.test:7400" {
			t.Errorf("proxy received a request for %s", request.Host)
			return
		}
		target, err := net.Dial("tcp", peer.getAddress())
		if err != nil {
			return
		}
		defer target.Close()
		client, _, _ := http.NewResponseController(response).Hijack()
		defer client.Close()
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(target, client) }()
		_, _ = io.Copy(client, target)
	}))
	t.Cleanup(proxy.Close)
	dialer := startNode(t, makePeer(1, 0), func(options *Options) { options.Proxy, _ = url.Parse(proxy.URL) })
	peer.SetTargets([]Target{dialer.getTarget()})
	sibling.SetTargets([]Target{dialer.getTarget()})
	dialer.SetTargets([]Target{{Peer: makePeer(2, 0), Address: "peer.test:7400"}, sibling.getTarget()})
	await(t, peer.mesh.opened)
	await(t, sibling.mesh.opened)
}

func TestHealthCheckIsNoFailedHandshake(t *testing.T) {
	node := startNode(t, makePeer(2, 0))
	for _, content := range []string{"", "", "", "GET / HTTP/1.0\r\n\r\n"} {
		connection, err := net.Dial("tcp", node.getAddress())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(connection, content)
		_ = connection.(*net.TCPConn).CloseWrite()
		_, _ = io.ReadAll(connection)
		_ = connection.Close()
	}
	if count := node.options.Counters.FailedHandshakes.Load(); count != 1 {
		t.Errorf("%d handshakes failed, expected only that of the HTTP request", count)
	}
}
