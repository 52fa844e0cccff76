package transport

import (
	"crypto/x509"
	"testing"

	"github.com/salvora/blocklace/internal/link/network"
)

func TestOnlyTheDialerOfADocumentLinkToleratesAnUnknownCertificate(t *testing.T) {
	verified, unverified := newRecorder(t), newRecorder(t)
	serveDocuments := func(options *Options) {
		options.AuthenticateMember = options.Authenticate
		options.DocumentHandler, options.UnverifiedDocumentHandler = verified, unverified
		options.Identify = func(certificate *x509.Certificate) (network.Peer, error) {
			return makePeer(certificate.SubjectKeyId[0], int(certificate.SubjectKeyId[1])), nil
		}
	}
	lagging, renewed := startNode(t, makePeer(1, 0), serveDocuments), startNode(t, makePeer(2, 0), serveDocuments)
	lagging.isRefusing.Store(true)
	if _, err := renewed.dial(t.Context(), endpoint{Documents, makePeer(1, 0)}, lagging.getAddress()); err == nil {
		t.Error("a listener has accepted an unknown certificate")
	}
	for _, refused := range []endpoint{{Documents, makePeer(3, 0)}, {Mesh, makePeer(2, 0)}} {
		if _, err := lagging.dial(t.Context(), refused, renewed.getAddress()); err == nil {
			t.Errorf("the dialer has accepted an unknown certificate of node 2/0 for %v", refused)
		}
	}
	lagging.SetDocumentTargets([]Target{renewed.getTarget()})
	if peer := await(t, unverified.opened).Peer(); peer != makePeer(2, 0) {
		t.Errorf("the unverified link is to %s, expected the dialed node", peer)
	}
	if peer := await(t, verified.opened).Peer(); peer != makePeer(1, 0) {
		t.Errorf("the verified link is to %s, expected the dialer", peer)
	}
}
