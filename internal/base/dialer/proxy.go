package dialer

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/net/proxy"
)

const (
	// tunnelTimeout includes the proxy's own lookup of the target.
	tunnelTimeout = lookupTimeout
	// maxResponseBytes limits a proxy's response to CONNECT.
	maxResponseBytes = 64 << 10
)

// ParseProxy parses socks5://[USER:PASSWORD@]HOST:PORT, or the same with http:// for a CONNECT proxy. It returns nil
// for the empty string. An error never repeats text, which may hold a password.
func ParseProxy(text string) (*url.URL, error) {
	if text == "" {
		return nil, nil
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || parsed.Port() == "" {
		return nil, errors.New("expected socks5://HOST:PORT or http://HOST:PORT, with a percent-encoded " +
			"USER:PASSWORD@ before HOST if the proxy needs one")
	}
	if parsed.Scheme != "socks5" && parsed.Scheme != "socks5h" && parsed.Scheme != "http" {
		return nil, fmt.Errorf("scheme is %q, expected socks5 or http", parsed.Scheme)
	}
	return parsed, nil
}

// getFirstHop returns the address to which a dial of address opens its TCP connection.
func (d *Dialer) getFirstHop(address string) string {
	if d.Proxy != nil {
		return d.Proxy.Host
	}
	return address
}

// describeError names the proxy in an error of the first hop.
func (d *Dialer) describeError(err error) error {
	if err != nil && d.Proxy != nil {
		return fmt.Errorf("proxy %s: %w", d.Proxy.Host, err)
	}
	return err
}

// openTunnel closes connection if it fails.
func (d *Dialer) openTunnel(ctx context.Context, connection net.Conn, address string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, tunnelTimeout)
	defer cancel()
	disarmTimeout := context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Unix(1, 0)) })
	if d.Proxy.Scheme == "http" {
		err = requestHTTPTunnel(connection, d.Proxy.User, address)
	} else {
		err = requestSOCKSTunnel(connection, d.Proxy, address)
	}
	if !disarmTimeout() {
		err = ctx.Err()
	}
	if err != nil {
		_ = connection.Close()
		return fmt.Errorf("tunnel to %s: %w", address, err)
	}
	return nil
}

// openConnection is a proxy.Dialer that returns a connection that is already open.
type openConnection struct{ net.Conn }

func (c openConnection) Dial(_, _ string) (net.Conn, error) { return c.Conn, nil }

func requestSOCKSTunnel(connection net.Conn, proxyURL *url.URL, address string) error {
	client, err := proxy.FromURL(proxyURL, openConnection{connection})
	if err != nil {
		return err
	}
	_, err = client.Dial("tcp", address)
	return err
}

func requestHTTPTunnel(connection net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address}
	if user != nil {
		password, _ := user.Password()
		credentials := base64.StdEncoding.EncodeToString([]byte(user.Username() + ":" + password))
		request.Header = http.Header{"Proxy-Authorization": {"Basic " + credentials}}
	}
	if err := request.Write(connection); err != nil {
		return err
	}
	// Buffering loses no data, because a TLS server is silent until the client has written.
	reader := bufio.NewReader(io.LimitReader(connection, maxResponseBytes))
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return err
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("CONNECT returned %.80q", response.Status)
	}
	return nil
}
