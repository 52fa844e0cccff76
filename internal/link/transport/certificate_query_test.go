package transport

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
)

func TestRefusedNodeLearnsOfItsLaterCertificateFromAPeer(t *testing.T) {
	self, reported := makePeer(1, 0), make(chan string, 100)
	configure := func(options *Options) {
		options.AuthenticateMember, options.DocumentHandler = options.Authenticate, closingHandler{}
		options.OnLaterCertificate = func(_ uint64, encoding string) { reported <- encoding }
	}
	old, successor, peer := startNode(t, self, configure), startNode(t, self, configure),
		startNode(t, makePeer(2, 0), configure)
	successor.installCertificate(t, time.Now(), time.Now().Add(time.Hour))
	peer.SetTargets([]Target{{Peer: self}})
	successor.SetTargets([]Target{peer.getTarget()})
	await(t, peer.mesh.opened)
	successor.queryCertificate(peer.options.Self, peer.getAddress())
	if len(reported) > 0 {
		t.Fatal("the current certificate is reported as replaced")
	}

	old.SetDocumentTargets([]Target{{Peer: peer.options.Self, Address: peer.getAddress(), IsPeer: true}})
	if await(t, reported) != string(successor.certificate.Load().Certificate[0]) {
		t.Error("the reported certificate is not the successor's")
	}
}

func TestPeerCannotReportACertificateThatIsNotTheNodes(t *testing.T) {
	self, peer := makePeer(1, 0), startNode(t, makePeer(2, 0))
	node := startNode(t, self, func(options *Options) {
		options.OnLaterCertificate = func(uint64, string) { t.Error("the node has accepted the report") }
	})
	issueLater := func(name network.Peer, lifetime time.Duration) []byte {
		holder := startNode(t, name)
		holder.installCertificate(t, time.Now().Add(-2*time.Hour), time.Now().Add(lifetime))
		return holder.certificate.Load().Certificate[0]
	}
	for _, encoding := range [][]byte{
		nil,
		[]byte("no certificate"),
		issueLater(makePeer(1, 1), time.Hour),
		issueLater(self, -time.Hour), // Authenticate refuses it.
	} {
		peer.mutex.Lock()
		peer.certificates[self] = encoding
		peer.mutex.Unlock()
		node.queryCertificate(peer.options.Self, peer.getAddress())
	}
	if count := node.options.Counters.FailedHandshakes.Load(); count > 0 {
		t.Errorf("%d queries have failed", count)
	}
}

// closingHandler ends each link at once.
type closingHandler struct{}

func (closingHandler) HandleOpen(opened network.Link) { opened.Close(nil) }
func (closingHandler) HandleReadable(network.Link)    {}
func (closingHandler) HandleClose(network.Link)       {}
