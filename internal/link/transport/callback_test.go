package transport

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestSiblingIsAdmittedOnlyFromTheNodeAtItsAddress(t *testing.T) {
	acceptor, sibling, holder := startNode(t, makePeer(2, 1)), startNode(t, makePeer(2, 0)), startNode(t, makePeer(2, 0))
	holder.certificate.Store(sibling.certificate.Load())
	acceptor.SetTargets([]Target{{Peer: sibling.options.Self, CallbackAddress: sibling.getAddress()}})
	checkHolderRefused := func() {
		t.Helper()
		for _, channel := range []Channel{Cluster, Mesh} {
			err := dialOnce(t, holder, endpoint{channel, acceptor.options.Self}, acceptor.getAddress())
			if !errors.Is(err, io.EOF) {
				t.Fatalf("the holder's dial for %s returned %v, expected %v", channel, err, io.EOF)
			}
		}
	}
	checkHolderRefused()

	sibling.SetTargets([]Target{acceptor.getTarget()})
	await(t, acceptor.mesh.opened)
	dialed, accepted := await(t, sibling.cluster.opened), await(t, acceptor.cluster.opened)
	checkHolderRefused()
	dialed.Send([]byte("probe"))
	if frame := acceptor.cluster.receiveFrame(accepted); string(frame) != "probe" {
		t.Fatalf("received %q, expected the probe", frame)
	}

	sibling.Close()
	checkHolderRefused()
}

// During a rolling change of the configuration, one node has a sibling listener and the other does not.
func TestCallbackIsAnsweredAtEitherListener(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	sibling := startNode(t, makePeer(2, 0), func(options *Options) { options.SiblingListener = listener })
	for _, address := range []string{sibling.getAddress(), listener.Addr().String()} {
		acceptor := startNode(t, makePeer(2, 1))
		acceptor.SetTargets([]Target{{Peer: sibling.options.Self, CallbackAddress: address}})
		if err := dialOnce(t, sibling, endpoint{Cluster, acceptor.options.Self}, acceptor.getAddress()); err != nil {
			t.Errorf("the dial with a callback to %s returned %v", address, err)
		}
	}
}

func TestOnlySiblingsGetAnAnswerToACallback(t *testing.T) {
	acceptor := startNode(t, makePeer(2, 0))
	acceptor.SetTargets([]Target{{Peer: makePeer(1, 0)}})
	err := tryDial(t, makePeer(1, 0), endpoint{Callback, acceptor.options.Self}, acceptor.getAddress())
	if err == nil || errors.Is(err, errNotDialed) {
		t.Errorf("the callback of another organization returned %v, expected a failed handshake", err)
	}
}

func TestProcessDialsNoPeerWhileASiblingIsLinkedToItsReplacement(t *testing.T) {
	sibling, successor, peer := startNode(t, makePeer(1, 0)), startNode(t, makePeer(1, 2)), startNode(t, makePeer(2, 2))
	replaced := startNode(t, makePeer(1, 2), func(options *Options) { options.KeepaliveInterval = 20 * time.Millisecond })
	replaced.certificate.Store(successor.certificate.Load())
	siblingTarget := Target{Peer: sibling.options.Self, QueryAddress: sibling.getAddress()}
	peer.SetTargets([]Target{{Peer: successor.options.Self}})
	successor.SetTargets([]Target{siblingTarget})
	sibling.SetTargets([]Target{successor.getTarget()})
	await(t, sibling.mesh.opened)
	if successor.queryOtherProcess(siblingTarget) {
		t.Error("the sibling reports another process to the one that it is linked to")
	}

	replaced.SetTargets([]Target{siblingTarget})
	waitUntil(t, "the process learns of its replacement", replaced.isReplaced.Load)
	replaced.SetTargets([]Target{siblingTarget, peer.getTarget()})
	time.Sleep(10 * minBackoff)
	if count := len(peer.mesh.opened); count > 0 {
		t.Fatalf("the replaced process has opened %d links to the peer", count)
	}

	successor.Close()
	await(t, peer.mesh.opened)
}
