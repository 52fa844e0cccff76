package transport

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/vfs"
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

func TestRestartedPeerReportsALaterCertificate(t *testing.T) {
	self, path, reported := makePeer(1, 0), filepath.Join(t.TempDir(), "generations"), ""
	useFile := func(options *Options) { options.FS, options.GenerationsPath = vfs.Default, path }
	old := startNode(t, self, func(options *Options) {
		options.OnLaterCertificate = func(_ uint64, encoding string) { reported = encoding }
	})
	successor, peer := startNode(t, self), startNode(t, makePeer(2, 0), useFile)
	successor.installCertificate(t, time.Now(), time.Now().Add(time.Hour))
	peer.SetTargets([]Target{{Peer: self}})
	successor.SetTargets([]Target{peer.getTarget()})
	await(t, peer.mesh.opened)
	successor.Close()
	peer.Close()

	peer = startNode(t, makePeer(2, 0), useFile)
	old.queryCertificate(peer.options.Self, peer.getAddress())
	if reported != string(successor.certificate.Load().Certificate[0]) {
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

// The holder of a replaced certificate may stop after a few attempts.
func TestReplacedCertificateIsLoggedAfterManyOtherRefusals(t *testing.T) {
	var replacedCount atomic.Int64
	acceptor := startNode(t, makePeer(2, 0), func(options *Options) {
		options.Logger = slog.New(slog.NewTextHandler(writerFunc(func(line []byte) {
			if bytes.Contains(line, []byte("has replaced")) {
				replacedCount.Add(1)
			}
		}), nil))
	})
	self := makePeer(1, 0)
	key, successor := endpoint{Mesh, acceptor.options.Self}, startNode(t, self)
	acceptor.SetTargets([]Target{{Peer: self}})
	successor.installCertificate(t, time.Now(), time.Now().Add(time.Hour))
	successor.SetTargets([]Target{acceptor.getTarget()})
	await(t, acceptor.mesh.opened)
	const refusalCount = 20
	for range refusalCount {
		_ = tryDial(t, makePeer(3, 0), key, acceptor.getAddress())
	}
	if err := tryDial(t, self, key, acceptor.getAddress()); err == nil {
		t.Fatal("the replaced certificate is accepted")
	}
	waitUntil(t, "the refusal is logged", func() bool { return replacedCount.Load() > 0 })
}

type writerFunc func([]byte)

func (f writerFunc) Write(data []byte) (int, error) {
	f(data)
	return len(data), nil
}
