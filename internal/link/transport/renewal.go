package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/internal/base/generation"
	"github.com/salvora/blocklace/internal/link/network"
)

var errRenewed = errors.New("this node has renewed its certificate")

// Generation returns the generation of the peer's certificate.
func (l *link) Generation() uint64 { return generation.Get(l.certificate) }

// Certificate returns the DER encoding of the peer's certificate.
func (l *link) Certificate() string { return string(l.certificate.Raw) }

// VerifySiblingCertificate returns the generation of a certificate that the peer has relayed. It may have expired.
func (l *link) VerifySiblingCertificate(nodeIndex int, encoding string) (uint64, error) {
	certificate, err := x509.ParseCertificate([]byte(encoding))
	if err != nil {
		return 0, err
	}
	actual, err := l.options.AuthenticateMember(certificate)
	if expected := (network.Peer{Member: l.options.Self.Member, NodeIndex: nodeIndex}); err == nil && actual != expected {
		err = fmt.Errorf("certificate names node %s, expected %s", actual, expected)
	}
	return generation.Get(certificate), err
}

// checkGeneration refuses a certificate that a later one has replaced, so that its holder
// cannot displace the link of the current node. The caller holds the mutex.
func (t *Transport) checkGeneration(peer network.Peer, certificate *x509.Certificate) error {
	latest := t.generations[peer]
	if peer.Member == t.options.Self.Member && t.options.GetSiblingGeneration != nil {
		latest = max(latest, t.options.GetSiblingGeneration(peer.NodeIndex))
	}
	if generation.Get(certificate) >= latest {
		return nil
	}
	const format = "node %s presents its certificate of %s, which that of %s has replaced; a new one needs --later-than %[3]s"
	return replacedCertificateError{
		fmt.Errorf(format, peer, generation.Format(generation.Get(certificate)), generation.Format(latest)),
	}
}

// replacedCertificateError is the refusal of checkGeneration.
type replacedCertificateError struct{ error }

func isSameCertificate(first, second *tls.Certificate) bool {
	return bytes.Equal(first.Certificate[0], second.Certificate[0])
}

// renewal reopens the links after the node's certificate has changed. Only a
// handshake proves the new one to a peer, which then refuses the old one.
// It belongs to the transport's timer.
type renewal struct {
	certificate *tls.Certificate
	staleLinks  []*link
}

// reopenStaleLink closes one link per tick, so that the node never loses its quorum or all its peers.
func (t *Transport) reopenStaleLink() {
	state := &t.renewal
	if current := t.options.Certificate(); !isSameCertificate(current, state.certificate) {
		// Working links are kept while the peers would refuse the new certificate.
		if !t.isAcceptable(current) {
			return
		}
		state.certificate = current
		state.staleLinks = slices.DeleteFunc(t.listLinks(), func(l *link) bool {
			return isSameCertificate(l.ownCertificate, current)
		})
		// Those that carry content come first.
		slices.SortFunc(state.staleLinks, func(first, second *link) int {
			return slices.Index(listedChannels, first.channel) - slices.Index(listedChannels, second.channel)
		})
	}
	if len(state.staleLinks) > 0 {
		state.staleLinks[0].Close(errRenewed)
		state.staleLinks = slices.Delete(state.staleLinks, 0, 1)
	}
}

func (t *Transport) isAcceptable(certificate *tls.Certificate) bool {
	leaf, err := x509.ParseCertificate(certificate.Certificate[0])
	if err == nil {
		_, err = t.options.Authenticate(leaf)
	}
	return err == nil
}
