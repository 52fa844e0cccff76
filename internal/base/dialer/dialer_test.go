package dialer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"
)

var loopback = netip.MustParseAddr("127.0.0.1")

// startServer calls serve for each connection, and returns the port.
func startServer(t *testing.T, serve func(net.Conn)) int {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: loopback.AsSlice()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				serve(connection)
			}()
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

func echoBytes(connection net.Conn) { _, _ = io.Copy(connection, connection) }

func requireEcho(t *testing.T, d *Dialer, address string) {
	t.Helper()
	connection, err := d.DialContext(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	reply := make([]byte, 4)
	_, _ = connection.(*net.TCPConn).Write([]byte("ping"))
	_, err = io.ReadFull(connection, reply)
	if err != nil || string(reply) != "ping" {
		t.Fatalf("reply is %q with error %v, expected ping", reply, err)
	}
}

func TestConnectTimeoutExcludesResolution(t *testing.T) {
	t.Parallel()
	const connectTimeout = time.Second
	d := &Dialer{ConnectTimeout: connectTimeout, Lookup: func(ctx context.Context, _ string) ([]netip.Addr, error) {
		time.Sleep(connectTimeout + 100*time.Millisecond)
		return []netip.Addr{loopback}, ctx.Err()
	}}
	requireEcho(t, d, fmt.Sprintf("node.test:%d", startServer(t, echoBytes)))
}

func TestPreviousAddressesReplaceAFailedOrBlockedLookup(t *testing.T) {
	t.Parallel()
	outcomes := make(chan error, 2)
	outcomes <- nil
	outcomes <- errors.New("server failure")
	defer close(outcomes)
	d := &Dialer{Lookup: func(context.Context, string) ([]netip.Addr, error) {
		return []netip.Addr{loopback}, <-outcomes
	}}
	address := fmt.Sprintf("node.test:%d", startServer(t, echoBytes))
	for range 3 {
		requireEcho(t, d, address)
	}
}

func TestDialPassesAnAddressThatDropsPackets(t *testing.T) {
	t.Parallel()
	port := startServer(t, echoBytes)
	// Linux drops the SYN packets for a listener whose queue is full.
	silent := netip.MustParseAddr("127.0.0.2")
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(descriptor)
	err = syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: silent.As4()})
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		t.Skip("the host has one loopback address")
	}
	if err = errors.Join(err, syscall.Listen(descriptor, 0)); err != nil {
		t.Fatal(err)
	}
	queued, err := new(Dialer).DialContext(t.Context(), "tcp", fmt.Sprintf("%s:%d", silent, port))
	if err != nil {
		t.Fatal(err)
	}
	defer queued.Close()
	d := &Dialer{Lookup: func(context.Context, string) ([]netip.Addr, error) {
		return []netip.Addr{silent, loopback}, nil
	}}
	requireEcho(t, d, fmt.Sprintf("node.test:%d", port))
}

func serveHTTPProxy(connection net.Conn) {
	request, err := http.ReadRequest(bufio.NewReader(connection))
	if err != nil || request.Method != http.MethodConnect || request.Host != "peer.test:7400" ||
		request.Header.Get("Proxy-Authorization") != "Basic dXNlcjpzZWNyZXQ=" {
		fmt.Fprint(connection, "HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
		return
	}
	fmt.Fprint(connection, "HTTP/1.1 200 Connection established\r\n\r\n")
	echoBytes(connection)
}

// serveSOCKSProxy follows RFC 1928 and RFC 1929.
func serveSOCKSProxy(connection net.Conn) {
	for _, step := range []struct{ expected, reply string }{
		{"\x05\x02\x00\x02", "\x05\x02"},
		{"\x01\x04user\x06secret", "\x01\x00"},
		{"\x05\x01\x00\x03\x09peer.test\x1c\xe8", "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"},
	} {
		received := make([]byte, len(step.expected))
		_, _ = io.ReadFull(connection, received)
		if !bytes.Equal(received, []byte(step.expected)) {
			return
		}
		fmt.Fprint(connection, step.reply)
	}
	echoBytes(connection)
}

func TestProxyReceivesTheTargetNameAndCredentials(t *testing.T) {
	t.Parallel()
	for scheme, serve := range map[string]func(net.Conn){"http": serveHTTPProxy, "socks5": serveSOCKSProxy} {
		port := startServer(t, serve)
		newDialer := func(password string) *Dialer {
			proxyURL, err := ParseProxy(fmt.Sprintf("%s://user:%s@127.0.0.1:%d", scheme, password, port))
			if err != nil {
				t.Fatal(err)
			}
			return &Dialer{Proxy: proxyURL}
		}
		requireEcho(t, newDialer("secret"), "peer.test:7400")
		_, err := newDialer("SECRET").DialContext(t.Context(), "tcp", "peer.test:7400")
		if err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s with an incorrect password: error is %v, expected one without the password", scheme, err)
		}
	}
}

func TestParseProxyRefusesOtherForms(t *testing.T) {
	for _, text := range []string{"proxy:3128", "http://user:secret@proxy", "https://proxy:443", "http://u:secret%@p:1"} {
		_, err := ParseProxy(text)
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("ParseProxy(%q) returned %v, expected an error without the password", text, err)
		}
	}
}
