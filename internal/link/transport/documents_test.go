package transport

import (
	"crypto/x509"
	"testing"
	"time"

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

func TestNodeWithoutPeerLinksAsksOneFallbackAfterAnother(t *testing.T) {
	dialed := newRecorder(t)
	serveDocuments := func(handler *recorder) func(*Options) {
		return func(options *Options) {
			options.AuthenticateMember, options.DocumentHandler = options.Authenticate, handler
			withoutTimer(options)
		}
	}
	dialer := startNode(t, makePeer(1, 0), serveDocuments(dialed))
	peer := startNode(t, makePeer(2, 0), withoutTimer)
	var fallbacks []Target
	for member := range byte(3) {
		fallbacks = append(fallbacks, startNode(t, makePeer(3+member, 0), serveDocuments(newRecorder(t))).getTarget())
		fallbacks[member].IsFallback = true
	}
	dialer.SetDocumentTargets(fallbacks)
	peer.SetTargets([]Target{{Peer: makePeer(1, 0)}})
	dialer.SetTargets([]Target{peer.getTarget()})
	await(t, dialer.mesh.opened)
	now := time.Now().Add(time.Hour)
	if dialer.dialDocumentTargets(now); !dialer.documents.fallbackAt.After(now) {
		t.Error("a peer link does not postpone the fallbacks")
	}
	if target, isDue := dialer.documents.takeFallback(true, now.Add(time.Minute)); isDue {
		t.Errorf("a node with a peer link asks %s", target.Peer)
	}

	dialer.SetTargets(nil)
	waitUntil(t, "the link has closed", func() bool { return len(dialer.listLinks()) == 0 })
	asked := map[network.Peer]bool{}
	for range fallbacks {
		now = now.Add(time.Hour)
		dialer.dialDocumentTargets(now)
		asked[await(t, dialed.opened).Peer()] = true
		if target, isDue := dialer.documents.takeFallback(false, now); isDue {
			t.Errorf("the node also asks %s at once", target.Peer)
		}
	}
	if len(asked) != len(fallbacks) {
		t.Errorf("the node has asked %v, expected each of its %d fallbacks", asked, len(fallbacks))
	}
}
