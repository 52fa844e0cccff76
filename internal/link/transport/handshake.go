package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/salvora/blocklace/block"
)

const handshakeTimeout = 4 * time.Second

// After the TLS handshake come three hellos: from the dialer, the acceptor and
// the dialer again, which gives each side one round-trip sample. A hello is
// the network ID and one byte, which is 1 if the sender regards the link as standby.
const helloBytes = len(block.Hash{}) + 1

// handshake is one connection on its way to becoming a link.
type handshake struct {
	transport *Transport
	dialed    *endpoint // nil on the accepting side
	tls       *tls.Conn

	// Set by verifyConnection.
	endpoint endpoint
	target   Target
	// Set by exchangeHellos.
	isPeerStandby bool
	roundTrip     time.Duration
}

// establishLink authenticates connection, and closes it on failure. dialed is
// nil for an accepted connection.
func (t *Transport) establishLink(ctx context.Context, connection net.Conn, dialed *endpoint) (l *link, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	disarmTimeout := context.AfterFunc(ctx, func() { _ = connection.Close() })
	defer func() {
		if !disarmTimeout() {
			l, err = nil, fmt.Errorf("handshake: %w", ctx.Err())
		}
		if err != nil {
			t.options.Counters.FailedHandshakes.Add(1)
			_ = connection.Close()
		}
	}()

	socket, err := newSocket(connection)
	if err != nil {
		return nil, err
	}
	h := &handshake{transport: t, dialed: dialed}
	if dialed != nil {
		h.tls = tls.Client(socket, h.buildTLSConfig(dialed.channel))
	} else {
		h.tls = tls.Server(socket, h.buildTLSConfig(Mesh, Cluster, Documents))
	}
	if err := h.tls.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	if err := h.exchangeHellos(); err != nil {
		return nil, fmt.Errorf("exchange hellos with %s: %w", h.endpoint.peer, err)
	}
	socket.startBuffering(t.selectTraffic(h.endpoint))
	return newLink(h, socket), nil
}

func (h *handshake) buildTLSConfig(channels ...Channel) *tls.Config {
	certificate := h.transport.options.Certificate()
	config := &tls.Config{
		MinVersion:           tls.VersionTLS13,
		Certificates:         []tls.Certificate{*certificate},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
		// Trust comes from the roster, not from host names and a CA pool.
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		VerifyConnection:            h.verifyConnection,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	for _, channel := range channels {
		config.NextProtos = append(config.NextProtos, string(channel))
	}
	return config
}

func (h *handshake) verifyConnection(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return errors.New("peer sent no certificate")
	}
	authenticate := h.transport.options.Authenticate
	isForDocuments := state.NegotiatedProtocol == string(Documents) && h.transport.options.DocumentHandler != nil
	if isForDocuments {
		authenticate = h.transport.options.AuthenticateMember
	}
	peer, err := authenticate(state.PeerCertificates[0])
	if err != nil {
		return err
	}
	h.endpoint = endpoint{Channel(state.NegotiatedProtocol), peer}
	if h.dialed != nil && h.endpoint != *h.dialed {
		return fmt.Errorf("reached node %s with protocol %q, expected node %s with %q",
			peer, h.endpoint.channel, h.dialed.peer, h.dialed.channel)
	}
	if isForDocuments {
		return nil
	}
	target, ok := h.transport.findTarget(h.endpoint)
	if !ok {
		return fmt.Errorf("node %s is not a peer for protocol %q", peer, h.endpoint.channel)
	}
	if h.dialed == nil && target.Address != "" {
		return fmt.Errorf("node %s dialed a link that this node dials", peer)
	}
	h.target = target
	return nil
}

func (h *handshake) exchangeHellos() error {
	if h.dialed == nil {
		if err := h.readHello(); err != nil {
			return err
		}
	}
	sentAt := time.Now()
	if err := h.writeHello(); err != nil {
		return err
	}
	if err := h.readHello(); err != nil {
		return err
	}
	h.roundTrip = time.Since(sentAt)
	if h.dialed != nil {
		return h.writeHello()
	}
	return nil
}

func (h *handshake) writeHello() error {
	var hello [helloBytes]byte
	copy(hello[:], h.transport.options.NetworkID[:])
	if h.target.IsStandby {
		hello[helloBytes-1] = 1
	}
	_, err := h.tls.Write(hello[:])
	return err
}

func (h *handshake) readHello() error {
	var hello [helloBytes]byte
	if _, err := io.ReadFull(h.tls, hello[:]); err != nil {
		return err
	}
	if networkID, expected := block.Hash(hello[:]), h.transport.options.NetworkID; networkID != expected {
		return fmt.Errorf("peer belongs to network %s, expected %s", networkID, expected)
	}
	h.isPeerStandby = hello[helloBytes-1] == 1
	return nil
}
