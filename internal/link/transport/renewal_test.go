package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/generation"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/link/network"
)

// renewCertificate gives the node a certificate of a later generation than those of issueCertificate.
func (n *testNode) renewCertificate(t *testing.T, notAfter time.Time) (newGeneration uint64) {
	t.Helper()
	return n.installCertificate(t, time.Now(), notAfter)
}

func (n *testNode) installCertificate(t *testing.T, start, notAfter time.Time) (newGeneration uint64) {
	t.Helper()
	public, private, _ := ed25519.GenerateKey(nil)
	self := n.options.Self
	template := &x509.Certificate{SubjectKeyId: []byte{self.Member[0], byte(self.NodeIndex)}, NotAfter: notAfter}
	generation.Set(template, start)
	encoding, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	n.certificate.Store(&tls.Certificate{Certificate: [][]byte{encoding}, PrivateKey: private})
	return uint64(start.UnixNano())
}

// tryDial makes one attempt to open a link, from a new node that has no dialing goroutine.
func tryDial(t *testing.T, self network.Peer, key endpoint, address string) error {
	return dialOnce(t, startNode(t, self), key, address)
}

func dialOnce(t *testing.T, dialer *testNode, key endpoint, address string) error {
	dialer.mutex.Lock()
	dialer.routes[key] = &route{}
	dialer.mutex.Unlock()
	opened, err := dialer.dial(t.Context(), key, address)
	if err == nil {
		opened.Close(errShutdown)
	}
	return err
}

func TestRenewalReopensTheLinkAndFencesTheOldCertificate(t *testing.T) {
	p := startPair(t, withoutTimer)
	expected := p.dialer.renewCertificate(t, time.Now().Add(time.Hour))
	p.dialer.reopenStaleLink()
	if err := p.dialer.mesh.awaitClose(); !errors.Is(err, errRenewed) {
		t.Fatalf("reason is %v, expected %v", err, errRenewed)
	}
	p.awaitLinks(t)
	if actual := p.acceptorLink.Generation(); actual != expected {
		t.Errorf("generation is %d, expected %d", actual, expected)
	}
	if tryDial(t, p.dialer.options.Self, p.dialerLink.endpoint, p.acceptor.getAddress()) == nil {
		t.Error("the holder of an earlier certificate has opened a link")
	}
	p.checkDelivery(t)
}

func TestRenewalKeepsALinkThatHasTheNewCertificate(t *testing.T) {
	p := startPair(t, withoutTimer)
	p.dialer.renewCertificate(t, time.Now().Add(time.Hour))
	p.dialerLink.Close(errRenewed)
	_ = p.dialer.mesh.awaitClose()
	p.awaitLinks(t)
	p.dialer.reopenStaleLink()
	if err := context.Cause(p.dialerLink.ctx); err != nil {
		t.Fatalf("the link is closed with %v, expected it to stay open", err)
	}
	p.checkDelivery(t)
}

func TestInvalidRenewalKeepsTheLinks(t *testing.T) {
	p := startPair(t, withoutTimer)
	p.dialer.renewCertificate(t, time.Now().Add(-time.Hour))
	p.dialer.reopenStaleLink()
	p.checkDelivery(t)
}

func TestStoredGenerationFencesASiblingAfterARestart(t *testing.T) {
	acceptor := startNode(t, makePeer(1, 2), func(options *Options) {
		options.GetSiblingGeneration = func(nodeIndex int) uint64 { return uint64(nodeIndex) }
	})
	acceptor.SetTargets([]Target{{Peer: makePeer(1, 0)}, {Peer: makePeer(1, 1)}})
	for nodeIndex, isAccepted := range []bool{true, false} {
		err := tryDial(t, makePeer(1, nodeIndex), endpoint{Cluster, acceptor.options.Self}, acceptor.getAddress())
		if (err == nil) != isAccepted {
			t.Errorf("node %d has dialed with error %v, expected acceptance: %t", nodeIndex, err, isAccepted)
		}
	}
}

func TestPeerRefusesAReplacedCertificateAfterItsRestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "generations")
	renewed := makePeer(1, 0)
	startAcceptor := func() *testNode {
		acceptor := startNode(
			t,
			makePeer(2, 0),
			func(options *Options) { options.FS, options.GenerationsPath = vfs.Default, path },
		)
		acceptor.SetTargets([]Target{{Peer: renewed}})
		return acceptor
	}
	dialer := startNode(t, renewed, withoutTimer)
	dialer.renewCertificate(t, time.Now().Add(time.Hour))
	for range 2 {
		acceptor := startAcceptor()
		dialer.SetTargets([]Target{acceptor.getTarget()})
		await(t, acceptor.mesh.opened)
		acceptor.Close()
	}
	dialWithOldCertificate := func() error {
		acceptor := startAcceptor()
		defer acceptor.Close()
		return tryDial(t, renewed, endpoint{Mesh, acceptor.options.Self}, acceptor.getAddress())
	}
	dialer.Close()
	if dialWithOldCertificate() == nil {
		t.Error("the holder of an earlier certificate has opened a link")
	}

	// Damage must not keep a valid certificate out.
	damaged := encodeGenerations(map[network.Peer]storedCertificate{renewed: {generation: uint64(time.Now().UnixNano())}})
	damaged[len(damaged)-1] ^= 1
	for name, data := range map[string][]byte{"damaged": damaged, "empty": nil} {
		if err := errors.Join(os.WriteFile(path, data, 0o600), dialWithOldCertificate()); err != nil {
			t.Errorf("with the %s file: %v", name, err)
		}
	}
}

func TestStartWithoutPeersDeletesCorruptGenerations(t *testing.T) {
	path := filepath.Join(t.TempDir(), "generations")
	if err := os.WriteFile(path, []byte("corrupt"), 0o600); err != nil {
		t.Fatal(err)
	}
	startNode(t, makePeer(2, 0), func(options *Options) { options.FS, options.GenerationsPath = vfs.Default, path })
	if err := CheckGenerations(vfs.Default, path); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the check gives error %v, expected a missing file", err)
	}
}

func TestRestartedPeerKeepsAGenerationInItsFuture(t *testing.T) {
	path, renewed, start := filepath.Join(t.TempDir(), "generations"), makePeer(1, 0), time.Now().Add(48*time.Hour)
	// This is the earlier format, without certificates.
	data := binary.BigEndian.AppendUint64(append(renewed.Member[:], 0), uint64(start.UnixNano()))
	data = binary.BigEndian.AppendUint32(data, checksum.Compute(data))
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	acceptor := startNode(t, makePeer(2, 0), func(options *Options) {
		options.FS, options.GenerationsPath = vfs.Default, path
	})
	acceptor.SetTargets([]Target{{Peer: renewed}})
	for _, offset := range []time.Duration{-49 * time.Hour, -time.Hour, 0, time.Second} {
		dialer := startNode(t, renewed, withoutTimer)
		dialer.installCertificate(t, start.Add(offset), start.Add(time.Hour))
		err := dialOnce(t, dialer, endpoint{Mesh, acceptor.options.Self}, acceptor.getAddress())
		if (err == nil) != (offset >= 0) {
			t.Errorf("a certificate that starts %v after the stored one links with error %v", offset, err)
		}
		dialer.Close()
	}
}

func TestSiblingListenerKeepsSiblingsAndPeersApart(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	acceptor := startNode(t, makePeer(2, 1), func(options *Options) { options.SiblingListener = listener })
	sibling, peer := makePeer(2, 0), makePeer(1, 1)
	acceptor.SetTargets([]Target{{Peer: sibling}, {Peer: peer}})
	publicAddress, siblingAddress := acceptor.getAddress(), listener.Addr().String()
	for _, attempt := range []struct {
		dialer     network.Peer
		channel    Channel
		address    string
		isAccepted bool
	}{
		{sibling, Cluster, siblingAddress, true},
		{sibling, Mesh, siblingAddress, true},
		{sibling, Cluster, publicAddress, false},
		{peer, Mesh, publicAddress, true},
		{peer, Mesh, siblingAddress, false},
	} {
		err := tryDial(t, attempt.dialer, endpoint{attempt.channel, acceptor.options.Self}, attempt.address)
		if (err == nil) != attempt.isAccepted {
			t.Errorf("%+v ends with error %v", attempt, err)
		}
	}
}

func TestDialerNamesAVersionMismatch(t *testing.T) {
	acceptor := startNode(t, makePeer(2, 0))
	err := tryDial(t, makePeer(1, 0), endpoint{"lace-mesh/1", acceptor.options.Self}, acceptor.getAddress())
	if err == nil || !strings.Contains(err.Error(), upgradeAdvice) {
		t.Errorf("dial returned %v, expected %q", err, upgradeAdvice)
	}
}
