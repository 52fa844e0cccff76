package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/dialer"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
)

const handshakeTimeout = 4 * time.Second

// After the TLS handshake come three hellos: from the dialer, the acceptor and
// the dialer again, which gives each side one round-trip sample. A hello is
// the network ID and one byte, which is 1 if the sender regards the link as standby.
// Between siblings, the sender's big-endian process ID follows, except on the Documents channel.
// From version 5, a big-endian 16-bit length and that much padding follow. The first two hellos so fill a TCP
// segment, and a path that passes only small packets opens no link.
const helloBytes = len(block.Hash{}) + 1

// maxPaddingBytes exceeds a jumbo frame.
const maxPaddingBytes = 10_000

var errAbandoned = errors.New("the dialer has chosen another connection")

// handshake is one connection on its way to becoming a link.
type handshake struct {
	transport           *Transport
	dialed              *endpoint // nil on the accepting side
	isAtSiblingListener bool
	certificate         *tls.Certificate
	tls                 *tls.Conn
	socket              *socket
	route               dialer.Route
	// isBetter, unless it is nil, selects the routes of a dial, by their round trip once that is measured.
	isBetter func(route dialer.Route, roundTrip time.Duration) bool
	// offeredProtocols are the ALPN names of an accepted connection.
	offeredProtocols []string
	// queriedBinding is the connection that a Callback asks about, and callbackFlags the answer.
	queriedBinding channelBinding
	callbackFlags  byte

	// reportedCertificate is the answer on the channel Certificates.
	reportedCertificate []byte

	// Set by verifyConnection.
	endpoint endpoint
	version  protocol.Version
	target   Target
	// isUnverified is set if only the certificate's name was checked.
	isUnverified bool
	// Set by exchangeHellos. A link with a refusal is only for Options.RefusalHandler.
	refusal       error
	isPeerStandby bool
	peerProcessID uint64
	sentAt        time.Time
	roundTrip     time.Duration
}

// runStep runs a step of the handshake within handshakeTimeout, and closes connection if that fails.
func (h *handshake) runStep(ctx context.Context, connection net.Conn, step func(context.Context) error) error {
	stepContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	disarmTimeout := context.AfterFunc(stepContext, func() { _ = connection.Close() })
	err := step(stepContext)
	if !disarmTimeout() {
		err = fmt.Errorf("handshake: %w", stepContext.Err())
	}
	if err != nil {
		if ctx.Err() == nil && !errors.Is(err, errAbandoned) {
			h.transport.options.Counters.FailedHandshakes.Add(1)
		}
		_ = connection.Close()
	}
	return err
}

// begin authenticates connection and exchanges the first two hellos, which have no effect at either end.
func (h *handshake) begin(ctx context.Context, connection net.Conn) error {
	return h.runStep(ctx, connection, func(ctx context.Context) (err error) {
		if h.socket, err = newSocket(connection); err != nil {
			return err
		}
		h.certificate = h.transport.options.Certificate()
		if h.dialed != nil {
			h.tls = tls.Client(h.socket, h.buildTLSConfig(h.dialed.channel))
		} else {
			h.tls = tls.Server(h.socket, h.buildTLSConfig(listedChannels...))
		}
		if err := h.tls.HandshakeContext(ctx); err != nil {
			return fmt.Errorf("TLS handshake: %w", h.explainVersionMismatch(err))
		}
		if err := h.exchangeHellos(ctx); err != nil {
			return fmt.Errorf("exchange hellos with %s: %w", h.endpoint.peer, err)
		}
		return nil
	})
}

// finish follows begin. The dialer calls it only for the connection that it has chosen.
func (h *handshake) finish(ctx context.Context) (*link, error) {
	err := h.runStep(ctx, h.socket, func(context.Context) error {
		err := h.exchangeLastHello()
		if err == nil && h.endpoint.channel == Callback {
			err = h.exchangeCallback()
		} else if err == nil && h.endpoint.channel == Certificates {
			err = h.exchangeCertificate()
		}
		if err == nil && !isSameCertificate(h.certificate, h.transport.options.Certificate()) {
			return errRenewed
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	h.socket.startBuffering(h.transport.selectTraffic(h.endpoint))
	return newLink(h), nil
}

func (h *handshake) buildTLSConfig(channels ...Channel) *tls.Config {
	certificate := h.certificate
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
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		h.offeredProtocols = hello.SupportedProtos
		return nil, nil
	}
	for _, channel := range channels {
		config.NextProtos = append(config.NextProtos, channel.listNames()...)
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
	if err != nil && isForDocuments && h.toleratesUnverified() {
		h.isUnverified = true
		peer, err = h.transport.options.Identify(state.PeerCertificates[0])
	}
	if err != nil {
		return err
	}
	h.endpoint.peer = peer
	h.endpoint.channel, h.version = parseName(state.NegotiatedProtocol)
	if h.dialed != nil && h.endpoint != *h.dialed {
		return fmt.Errorf("reached node %s with protocol %q, expected node %s with %q",
			peer, h.endpoint.channel, h.dialed.peer, h.dialed.channel)
	}
	if h.endpoint.channel == Callback && peer.Member == h.transport.options.Self.Member {
		return nil
	}
	if err := h.checkListener(peer); err != nil || isForDocuments || h.endpoint.channel == Certificates {
		return err
	}
	h.transport.mutex.Lock()
	err = h.transport.checkGeneration(peer, state.PeerCertificates[0])
	h.transport.mutex.Unlock()
	if err != nil {
		return err
	}
	if h.endpoint.channel == States {
		h.target, err = h.transport.findStatesTarget(peer)
		return err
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

// toleratesUnverified reports whether this link may be the only way to the amendment that would authenticate its peer:
// a dialed node's new root key, or the admission of a member that a restored node has lost.
func (h *handshake) toleratesUnverified() bool {
	options := &h.transport.options
	return options.UnverifiedDocumentHandler != nil &&
		(h.dialed != nil || options.MayAcceptUnverified != nil && options.MayAcceptUnverified())
}

// checkListener keeps siblings and other organizations apart, if the node has a listener for each.
func (h *handshake) checkListener(peer network.Peer) error {
	options := &h.transport.options
	isSibling := peer.Member == options.Self.Member
	switch {
	case h.dialed != nil || options.SiblingListener == nil || isSibling == h.isAtSiblingListener:
		return nil
	case isSibling:
		return fmt.Errorf("sibling %s dialed mesh.listen; its mesh.siblings must name this node's mesh.sibling_listen", peer)
	default:
		return fmt.Errorf("node %s of another organization dialed mesh.sibling_listen", peer)
	}
}

func (h *handshake) exchangeHellos(ctx context.Context) error {
	if h.dialed == nil {
		if err := h.readHello(); err != nil {
			return err
		}
		err := h.verifyDialer(ctx)
		if errors.Is(err, errNotDialed) && h.endpoint.channel == Cluster && h.transport.options.RefusalHandler != nil {
			h.refusal = err
		} else if err != nil {
			return err
		}
	} else if h.endpoint.peer.Member == h.transport.options.Self.Member {
		unregister, err := h.registerDial()
		if err != nil {
			return err
		}
		defer unregister()
	}
	h.sentAt = time.Now()
	if err := h.writeHello(min(h.socket.getSegmentBytes(), maxPaddingBytes)); err != nil || h.dialed == nil {
		return err
	}
	err := h.readHello()
	h.roundTrip = time.Since(h.sentAt)
	return err
}

func (h *handshake) exchangeLastHello() error {
	if h.dialed != nil {
		return h.writeHello(0)
	}
	err := h.readHello()
	h.roundTrip = time.Since(h.sentAt)
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		return fmt.Errorf("%w: %w", errAbandoned, err)
	} else if err != nil {
		return fmt.Errorf("exchange hellos with %s: %w", h.endpoint.peer, err)
	}
	return nil
}

func (h *handshake) writeHello(paddingBytes int) error {
	hello := make([]byte, helloBytes)
	copy(hello, h.transport.options.NetworkID[:])
	if h.target.IsStandby {
		hello[helloBytes-1] = 1
	}
	if h.hasProcessIDs() {
		hello = binary.BigEndian.AppendUint64(hello, h.transport.processID)
	}
	if h.version >= protocol.V5 {
		hello = append(binary.BigEndian.AppendUint16(hello, uint16(paddingBytes)), make([]byte, paddingBytes)...)
	}
	_, err := h.tls.Write(hello)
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
	if h.hasProcessIDs() {
		if err := binary.Read(h.tls, binary.BigEndian, &h.peerProcessID); err != nil {
			return err
		}
	}
	if h.version < protocol.V5 {
		return nil
	}
	var paddingBytes uint16
	err := binary.Read(h.tls, binary.BigEndian, &paddingBytes)
	if err == nil {
		_, err = io.CopyN(io.Discard, h.tls, int64(paddingBytes))
	}
	return err
}

func (h *handshake) hasProcessIDs() bool {
	return h.endpoint.peer.Member == h.transport.options.Self.Member && h.endpoint.channel != Documents
}
