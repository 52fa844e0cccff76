package transport

import (
	"errors"
	"io"
	"net"
	"testing"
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
