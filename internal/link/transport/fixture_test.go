package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func makePeer(member byte, nodeIndex int) network.Peer {
	return network.Peer{Member: block.MemberID{member}, NodeIndex: nodeIndex}
}

// issueCertificate returns a self-signed certificate whose key ID names peer.
func issueCertificate(t testing.TB, peer network.Peer, notAfter time.Time) *tls.Certificate {
	t.Helper()
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SubjectKeyId: []byte{peer.Member[0], byte(peer.NodeIndex)}, NotAfter: notAfter}
	encoding, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Certificate{Certificate: [][]byte{encoding}, PrivateKey: private}
}

// recorder is a network.Handler that exposes its events as channels.
type recorder struct {
	t         testing.TB
	opened    chan *link
	closed    chan *link
	readable  chan struct{}
	openCount [8][network.NodeCount]atomic.Int32
}

func newRecorder(t testing.TB) *recorder {
	return &recorder{
		t:        t,
		opened:   make(chan *link, 1000),
		closed:   make(chan *link, 1000),
		readable: make(chan struct{}, 1),
	}
}

func (r *recorder) HandleOpen(l network.Link) {
	if r.openCount[l.Peer().Member[0]][l.Peer().NodeIndex].Add(1) != 1 {
		r.t.Errorf("two links to %s are open", l.Peer())
	}
	r.opened <- l.(*link)
}

func (r *recorder) HandleReadable(network.Link) { notify(r.readable) }

func (r *recorder) HandleClose(l network.Link) {
	r.openCount[l.Peer().Member[0]][l.Peer().NodeIndex].Add(-1)
	r.closed <- l.(*link)
}

func (r *recorder) receiveFrame(l *link) []byte {
	for {
		if frame := l.Receive(); frame != nil {
			return frame
		}
		await(r.t, r.readable)
	}
}

// awaitClose returns the reason that the next link closed.
func (r *recorder) awaitClose() error { return context.Cause(await(r.t, r.closed).ctx) }

func await[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatal("timeout waiting for an event")
		panic("unreachable")
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

type testNode struct {
	*Transport
	mesh, cluster *recorder
	certificate   atomic.Pointer[tls.Certificate]
	isRefusing    atomic.Bool
}

var errRefusedByTest = errors.New("certificate refused")

func startNode(t testing.TB, self network.Peer, adjustments ...func(*Options)) *testNode {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node := &testNode{mesh: newRecorder(t), cluster: newRecorder(t)}
	node.certificate.Store(issueCertificate(t, self, time.Now().Add(time.Hour)))
	options := Options{
		Listener: listener, Self: self, Certificate: node.certificate.Load,
		Authenticate: func(certificate *x509.Certificate) (network.Peer, error) {
			if node.isRefusing.Load() || time.Now().After(certificate.NotAfter) {
				return network.Peer{}, errRefusedByTest
			}
			return makePeer(certificate.SubjectKeyId[0], int(certificate.SubjectKeyId[1])), nil
		},
		MeshHandler: node.mesh, ClusterHandler: node.cluster,
		Counters: new(Counters), Logger: slog.New(slog.DiscardHandler),
	}
	for _, adjust := range adjustments {
		adjust(&options)
	}
	node.Transport = Start(options)
	t.Cleanup(node.Close)
	return node
}

// withoutTimer disables keepalives and timeouts, so that a test can drive them.
func withoutTimer(options *Options) { options.KeepaliveInterval = time.Hour }

func (n *testNode) getAddress() string { return n.options.Listener.Addr().String() }

// getTarget returns the Target that names n. Nodes other than node 0 of member 1 are dialed.
func (n *testNode) getTarget() Target {
	if n.options.Self == makePeer(1, 0) {
		return Target{Peer: n.options.Self}
	}
	return Target{Peer: n.options.Self, Address: n.getAddress()}
}

// linkedPair is two nodes of different organizations and their link.
type linkedPair struct {
	dialer, acceptor         *testNode
	dialerLink, acceptorLink *link
}

func startPair(t testing.TB, adjustments ...func(*Options)) *linkedPair {
	t.Helper()
	p := &linkedPair{
		dialer:   startNode(t, makePeer(1, 0), adjustments...),
		acceptor: startNode(t, makePeer(2, 0), adjustments...),
	}
	p.acceptor.SetTargets([]Target{p.dialer.getTarget()})
	p.dialer.SetTargets([]Target{p.acceptor.getTarget()})
	p.awaitLinks(t)
	return p
}

func (p *linkedPair) awaitLinks(t testing.TB) {
	t.Helper()
	p.dialerLink, p.acceptorLink = await(t, p.dialer.mesh.opened), await(t, p.acceptor.mesh.opened)
}

func (p *linkedPair) checkDelivery(t testing.TB) {
	t.Helper()
	p.dialerLink.Send([]byte("probe"))
	if frame := p.acceptor.mesh.receiveFrame(p.acceptorLink); string(frame) != "probe" {
		t.Fatalf("received %q, expected the probe", frame)
	}
}
