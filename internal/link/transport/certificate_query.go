package transport

import (
	"crypto/x509"
	"encoding/binary"
	"io"
	"math"

	"github.com/salvora/blocklace/internal/base/generation"
	"github.com/salvora/blocklace/internal/link/network"
)

// Certificates is the channel on which a node asks a peer for the last certificate with which its own name has opened a
// link there. Machines from before a restore confirm each other, and no current sibling reaches them. A peer that
// refuses them is their only source, and must tell them before they find a node that has seen no later certificate.
//
// After the hellos, the acceptor sends a big-endian uint16 and that many bytes of DER, or none.
const Certificates Channel = "lace-certificates/1"

// queryCertificate passes a later certificate of this node to Options.OnLaterCertificate, if the peer has one.
func (t *Transport) queryCertificate(peer network.Peer, address string) {
	query := &handshake{dialed: &endpoint{Certificates, peer}}
	l, err := t.connect(t.ctx, query, address)
	if err != nil {
		return
	}
	l.Close(nil)
	// The peer proves nothing. The root key's signature does.
	reported, err := x509.ParseCertificate(query.reportedCertificate)
	if err != nil {
		return
	}
	if name, err := t.options.Authenticate(reported); err != nil || name != t.options.Self {
		return
	}
	current, err := x509.ParseCertificate(t.options.Certificate().Certificate[0])
	if err == nil && generation.Get(reported) > generation.Get(current) && t.options.OnLaterCertificate != nil {
		t.options.OnLaterCertificate(generation.Get(reported), string(reported.Raw))
	}
}

// exchangeCertificate follows the hellos of the channel Certificates.
func (h *handshake) exchangeCertificate() error {
	if h.dialed == nil {
		h.transport.mutex.Lock()
		encoding := h.transport.certificates[h.endpoint.peer]
		h.transport.mutex.Unlock()
		if len(encoding) > math.MaxUint16 {
			encoding = nil
		}
		_, err := h.tls.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(encoding))), encoding...))
		return err
	}
	var size uint16
	if err := binary.Read(h.tls, binary.BigEndian, &size); err != nil {
		return err
	}
	h.reportedCertificate = make([]byte, size)
	_, err := io.ReadFull(h.tls, h.reportedCertificate)
	return err
}
