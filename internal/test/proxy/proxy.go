// Package proxy relays TCP connections between nodes on one machine and adds
// delay, bandwidth caps and silent partitions. It can also terminate TLS, so
// that the decrypted traffic can be inspected. It imports nothing of the product, so the independent check uses it too.
package proxy

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	dialTimeout = 5 * time.Second
	// cappedReceiveBufferBytes keeps the kernel from queuing seconds of data in
	// front of a bandwidth cap.
	cappedReceiveBufferBytes = 64 << 10
)

// Direction is one direction of a link.
type Direction struct {
	// GetConditions returns the current conditions. It is called concurrently.
	GetConditions func() Conditions
	// ByteCount is the number of bytes delivered: plaintext bytes with an Inspection.
	ByteCount atomic.Uint64
}

// Link describes the connections that one node dials to another.
type Link struct {
	// Target is the address of the accepting node.
	Target string
	// Forward carries the dialing node's data, and Backward the accepting node's.
	Forward, Backward Direction
	// MayBeCapped must be set if the conditions ever have a limiter.
	MayBeCapped bool
	// Inspection, if not nil, makes the proxy terminate TLS.
	Inspection *Inspection

	// cancelFunctions holds a *context.CancelFunc for each open connection.
	cancelFunctions sync.Map
}

// CloseConnections closes both ends of the link's open connections, whatever the conditions.
func (l *Link) CloseConnections() {
	for cancel := range l.cancelFunctions.Range {
		(*cancel.(*context.CancelFunc))()
	}
}

// Inspection holds what the proxy needs to stand in for both ends of a link.
type Inspection struct {
	Dialer, Acceptor tls.Certificate
	// NewSink returns the writer for the plaintext of one direction of a connection.
	NewSink func() io.Writer
}

// Proxy serves any number of links with one listening socket. Each link has a
// loopback address of its own, and the socket accepts no other traffic.
type Proxy struct {
	listener net.Listener
	ctx      context.Context
	cancel   context.CancelFunc
	group    sync.WaitGroup
	mutex    sync.Mutex
	links    map[netip.Addr]*Link
}

// Start starts a proxy without links.
func Start() (*Proxy, error) {
	bindToLoopback := func(_, _ string, connection syscall.RawConn) error {
		var bindErr error
		err := connection.Control(func(descriptor uintptr) { bindErr = bindToLoopbackDevice(int(descriptor)) })
		return errors.Join(err, bindErr)
	}
	listenConfig := net.ListenConfig{Control: bindToLoopback, KeepAlive: -1}
	listener, err := listenConfig.Listen(context.Background(), "tcp4", ":0")
	if err != nil {
		return nil, fmt.Errorf("start link proxy: %w", err)
	}
	p := &Proxy{listener: listener, links: map[netip.Addr]*Link{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.group.Go(p.acceptConnections)
	return p, nil
}

func bindToLoopbackDevice(descriptor int) error { return syscall.BindToDevice(descriptor, "lo") }

// AddLink returns the address at which the dialing node reaches link.Target.
func (p *Proxy) AddLink(link *Link) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := len(p.links)
	address := netip.AddrFrom4([4]byte{127, byte(1 + index>>15), byte(index >> 7), byte(1 + index&127)})
	p.links[address] = link
	return netip.AddrPortFrom(address, getAddress(p.listener.Addr()).Port()).String()
}

func getAddress(address net.Addr) netip.AddrPort { return address.(*net.TCPAddr).AddrPort() }

// Close closes every connection and waits for the proxy's goroutines.
func (p *Proxy) Close() {
	p.cancel()
	p.listener.Close()
	p.group.Wait()
}

func (p *Proxy) acceptConnections() {
	var sleeper sleeper
	for {
		connection, err := p.listener.Accept()
		if err != nil {
			// The process may be out of descriptors for a moment.
			if !sleeper.sleepUntil(p.ctx, time.Now().Add(partitionPollInterval)) {
				return
			}
			continue
		}
		p.mutex.Lock()
		link := p.links[getAddress(connection.LocalAddr()).Addr().Unmap()]
		p.mutex.Unlock()
		if link == nil {
			connection.Close()
			continue
		}
		p.group.Go(func() { link.relay(p.ctx, connection) })
	}
}

// relay serves one connection until either end has closed it.
func (l *Link) relay(ctx context.Context, dialer net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l.cancelFunctions.Store(&cancel, nil)
	defer l.cancelFunctions.Delete(&cancel)
	closeOnCancel := func(connection net.Conn) {
		context.AfterFunc(ctx, func() { connection.Close() })
		if l.MayBeCapped {
			_ = connection.(*net.TCPConn).SetReadBuffer(cappedReceiveBufferBytes) // a closed connection fails on its first read
		}
	}
	closeOnCancel(dialer)

	// The TCP handshake takes a round trip, and so does a terminated TLS handshake.
	handshakeTime := l.Forward.GetConditions().Delay + l.Backward.GetConditions().Delay
	if l.Inspection != nil {
		handshakeTime *= 2
	}
	if !l.Forward.waitForDelivery(ctx, &sleeper{}, time.Now().Add(handshakeTime)) {
		return
	}
	acceptor, err := (&net.Dialer{Timeout: dialTimeout, KeepAlive: -1}).DialContext(ctx, "tcp", l.Target)
	if err != nil {
		return
	}
	closeOnCancel(acceptor)

	var forwardSource, backwardSource io.Reader = dialer, acceptor
	if l.Inspection != nil {
		if dialer, acceptor, err = l.Inspection.terminateTLS(ctx, dialer, acceptor); err != nil {
			return
		}
		forwardSource = io.TeeReader(dialer, l.Inspection.NewSink())
		backwardSource = io.TeeReader(acceptor, l.Inspection.NewSink())
	}
	var group sync.WaitGroup
	group.Go(func() { l.Backward.transfer(ctx, cancel, dialer, backwardSource) })
	l.Forward.transfer(ctx, cancel, acceptor, forwardSource)
	group.Wait()
}

// terminateTLS completes both handshakes, passing on the application protocol.
// The nodes authenticate the proxy's certificates; the proxy verifies none.
func (i *Inspection) terminateTLS(
	ctx context.Context,
	dialer, acceptor net.Conn,
) (dialerTLS, acceptorTLS *tls.Conn, err error) {
	dialerTLS = tls.Server(dialer, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		acceptorTLS = tls.Client(acceptor, &tls.Config{
			ServerName:           hello.ServerName,
			NextProtos:           hello.SupportedProtos,
			InsecureSkipVerify:   true,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &i.Dialer, nil },
		})
		if err := acceptorTLS.HandshakeContext(ctx); err != nil {
			return nil, err
		}
		config := &tls.Config{
			Certificates:           []tls.Certificate{i.Acceptor},
			ClientAuth:             tls.RequestClientCert,
			SessionTicketsDisabled: true,
		}
		if protocol := acceptorTLS.ConnectionState().NegotiatedProtocol; protocol != "" {
			config.NextProtos = []string{protocol}
		}
		return config, nil
	}})
	err = dialerTLS.HandshakeContext(ctx)
	return dialerTLS, acceptorTLS, err
}
