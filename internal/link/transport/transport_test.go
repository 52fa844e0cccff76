package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
)

func TestSiblingsGetBothChannels(t *testing.T) {
	first, second := startNode(t, makePeer(1, 0)), startNode(t, makePeer(1, 2))
	first.SetTargets([]Target{second.getTarget()})
	second.SetTargets([]Target{first.getTarget()})
	for name, pair := range map[string][2]*recorder{
		"mesh": {first.mesh, second.mesh}, "cluster": {first.cluster, second.cluster},
	} {
		sender, receiver := await(t, pair[0].opened), await(t, pair[1].opened)
		sender.Send([]byte(name))
		if frame := pair[1].receiveFrame(receiver); string(frame) != name {
			t.Errorf("%s handler received %q", name, frame)
		}
		if sender.Peer() != makePeer(1, 2) || receiver.Peer() != makePeer(1, 0) {
			t.Errorf("peers are %s and %s", sender.Peer(), receiver.Peer())
		}
		if sender.ProcessID() != second.processID || receiver.ProcessID() != first.processID ||
			first.processID == second.processID {
			t.Errorf("%s links have the process IDs %d and %d", name, sender.ProcessID(), receiver.ProcessID())
		}
		if sender.RoundTrip() <= 0 || receiver.RoundTrip() <= 0 {
			t.Errorf("round trips are %s and %s, expected measurements", sender.RoundTrip(), receiver.RoundTrip())
		}
	}
	if counters := first.options.Counters; counters.External.SentBytes.Load() != 0 ||
		counters.Sibling.SentBytes.Load() == 0 || counters.Cluster.SentBytes.Load() == 0 {
		t.Error("expected traffic in the sibling and cluster counters only")
	}
}

func TestAcceptorRefusesInvalidConnections(t *testing.T) {
	testCases := map[string]struct {
		member    byte
		channel   Channel
		networkID block.Hash
		isExpired bool
	}{
		"another organization on the cluster channel": {member: 1, channel: Cluster},
		"member that is not a peer":                   {member: 0, channel: Mesh},
		"peer that must not dial":                     {member: 3, channel: Mesh},
		"unknown protocol version":                    {member: 1, channel: "lace-mesh/1"},
		"another network":                             {member: 1, channel: Mesh, networkID: block.Hash{1}},
		"expired certificate":                         {member: 1, channel: Mesh, isExpired: true},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			acceptor := startNode(t, makePeer(2, 0))
			acceptor.SetTargets([]Target{{Peer: makePeer(1, 0)}, {Peer: makePeer(3, 0), Address: "127.0.0.1:0"}})
			dialer := startNode(
				t,
				makePeer(testCase.member, 0),
				func(options *Options) { options.NetworkID = testCase.networkID },
			)
			if testCase.isExpired {
				dialer.certificate.Store(issueCertificate(t, dialer.options.Self, time.Now().Add(-time.Hour)))
			}
			// A route without a dialing goroutine, so that only the acceptor can refuse.
			key := endpoint{testCase.channel, acceptor.options.Self}
			dialer.mutex.Lock()
			dialer.routes[key] = &route{}
			dialer.mutex.Unlock()
			if _, err := dialer.dial(t.Context(), key, acceptor.getAddress()); err == nil {
				t.Fatal("connection became a link")
			}
			waitUntil(t, "the refusal is counted", func() bool { return acceptor.options.Counters.FailedHandshakes.Load() == 1 })
			if len(acceptor.mesh.opened)+len(acceptor.cluster.opened) != 0 {
				t.Error("acceptor opened a link")
			}
		})
	}
}

func TestAcceptorRefusesClientWithoutCertificate(t *testing.T) {
	acceptor := startNode(t, makePeer(2, 0))
	connection, err := tls.Dial(
		"tcp",
		acceptor.getAddress(),
		&tls.Config{InsecureSkipVerify: true, NextProtos: Mesh.listNames()},
	)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if _, err := connection.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "certificate required") {
		t.Errorf("read returned %v, expected a TLS alert", err)
	}
}

func TestDialerRefusesAnotherNodeAtTheAddress(t *testing.T) {
	dialer, other := startNode(t, makePeer(1, 0)), startNode(t, makePeer(3, 0))
	_, err := dialer.dial(t.Context(), endpoint{Mesh, makePeer(2, 0)}, other.getAddress())
	if err == nil || !strings.Contains(err.Error(), "expected node "+makePeer(2, 0).String()) {
		t.Errorf("dial returned %v, expected it to name the intended node", err)
	}
}

func TestNewConnectionReplacesOldLink(t *testing.T) {
	p := startPair(t, withoutTimer)
	replacement, err := p.dialer.dial(t.Context(), p.dialerLink.endpoint, p.acceptor.getAddress())
	if err != nil {
		t.Fatal(err)
	}
	defer replacement.Close(errShutdown)
	if err := p.acceptor.mesh.awaitClose(); !errors.Is(err, errReplaced) {
		t.Errorf("reason is %v, expected %v", err, errReplaced)
	}
	await(t, p.acceptor.mesh.opened)
}

func TestRemovedTargetIsClosedAndRefusedUntilRestored(t *testing.T) {
	p := startPair(t)
	p.acceptor.SetTargets(nil)
	if err := p.acceptor.mesh.awaitClose(); !errors.Is(err, errPeerRemoved) {
		t.Errorf("reason is %v, expected %v", err, errPeerRemoved)
	}
	waitUntil(
		t,
		"a reconnection is refused",
		func() bool { return p.acceptor.options.Counters.FailedHandshakes.Load() > 0 },
	)
	p.acceptor.SetTargets([]Target{p.dialer.getTarget()})
	p.awaitLinks(t)
	p.checkDelivery(t)
}

func TestSetTargetsRechecksCertificatesOfOpenLinks(t *testing.T) {
	p := startPair(t)
	p.acceptor.SetTargets([]Target{p.dialer.getTarget()})
	p.checkDelivery(t)
	p.acceptor.isRefusing.Store(true)
	p.acceptor.SetTargets([]Target{p.dialer.getTarget()})
	if err := p.acceptor.mesh.awaitClose(); !errors.Is(err, errRefusedByTest) {
		t.Errorf("reason is %v, expected %v", err, errRefusedByTest)
	}
}

func TestLinkIsStandbyOnlyIfBothEndsAgree(t *testing.T) {
	p := startPair(t)
	for index, nodes := range [][2]*testNode{{p.dialer, p.acceptor}, {p.acceptor, p.dialer}} {
		target := nodes[1].getTarget()
		target.IsStandby = true
		nodes[0].SetTargets([]Target{target})
		p.awaitLinks(t)
		if expected := index == 1; p.dialerLink.IsStandby() != expected || p.acceptorLink.IsStandby() != expected {
			t.Errorf(
				"%d ends offer standby: IsStandby is %t and %t",
				index+1,
				p.dialerLink.IsStandby(),
				p.acceptorLink.IsStandby(),
			)
		}
	}
}

func TestLinkReopensWithRenewedCertificateWhenTheOldOneExpires(t *testing.T) {
	p := startPair(t, withoutTimer)
	renewedUntil := time.Now().Add(48 * time.Hour).Truncate(time.Second)
	p.dialer.certificate.Store(issueCertificate(t, p.dialer.options.Self, renewedUntil))
	p.checkDelivery(t)

	p.acceptorLink.certificate.NotAfter = time.Now().Add(-time.Second)
	err := p.acceptorLink.checkLiveness()
	if err == nil || !strings.Contains(err.Error(), "expired") {
		t.Fatalf("checkLiveness returned %v, expected the expiry", err)
	}
	p.acceptorLink.Close(err)
	p.awaitLinks(t)
	if actual := p.acceptorLink.certificate.NotAfter; !actual.Equal(renewedUntil) {
		t.Errorf("new link's certificate expires at %s, expected %s", actual, renewedUntil)
	}
}

func TestIdleConnectionsAreBoundedAndDoNotLockOutPeers(t *testing.T) {
	p := startPair(t)
	var idle []net.Conn
	for range 2 * maxInboundHandshakes {
		connection, err := net.Dial("tcp", p.acceptor.getAddress())
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		idle = append(idle, connection)
	}
	if _, err := idle[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("read on the oldest connection returned %v, expected EOF", err)
	}
	p.dialerLink.Close(errShutdown)
	p.awaitLinks(t)
	p.checkDelivery(t)
	p.acceptor.handshakes.mutex.Lock()
	defer p.acceptor.handshakes.mutex.Unlock()
	if count := len(p.acceptor.handshakes.connections); count > maxInboundHandshakes {
		t.Errorf("%d handshakes are pending, expected at most %d", count, maxInboundHandshakes)
	}
}
