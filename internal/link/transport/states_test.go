package transport

import (
	"errors"
	"io"
	"net"
	"testing"
)

func TestStatesAreServedOnlyToTheProcessOfTheClusterLink(t *testing.T) {
	serve := func(options *Options) {
		options.ServeStates = func(connection net.Conn) {
			if _, err := connection.Write([]byte("state")); err == nil {
				_, _ = connection.Read(make([]byte, 1)) // It returns when the connection closes.
			}
		}
	}
	first, second := startNode(t, makePeer(2, 0), serve), startNode(t, makePeer(2, 1), serve)
	other := startNode(t, makePeer(3, 1), serve)
	if _, err := first.DialStates(t.Context(), 1); err == nil {
		t.Fatal("the dial without a cluster link succeeded")
	}
	second.SetTargets([]Target{{Peer: first.options.Self, QueryAddress: first.getAddress()}, other.getTarget()})
	first.SetTargets([]Target{second.getTarget()})
	await(t, first.cluster.opened)
	await(t, second.cluster.opened)

	// A holder of a sibling's key, or another organization, claims a cluster link that it does not have.
	for _, pair := range [][2]*testNode{{first, second}, {second, first}, {other, second}} {
		holder, acceptor := startNode(t, pair[0].options.Self), pair[1]
		holder.certificate.Store(pair[0].certificate.Load())
		claimed := &link{version: spokenVersions[0], ctx: t.Context()}
		holder.mutex.Lock()
		holder.links[endpoint{Cluster, acceptor.options.Self}] = claimed
		holder.mutex.Unlock()
		l, err := holder.dial(t.Context(), endpoint{States, acceptor.options.Self}, acceptor.getAddress())
		holder.mutex.Lock()
		clear(holder.links)
		holder.mutex.Unlock()
		if err == nil {
			l.socket.isBuffering = false
			if count, _ := l.tls.Read(make([]byte, 1)); count > 0 {
				t.Errorf("another process with the key of %s has received a state", holder.options.Self)
			}
			l.Close(nil)
		}
	}

	var connections []net.Conn
	for index, dialer := range []*testNode{second, first} {
		connection, err := dialer.DialStates(t.Context(), index)
		received := make([]byte, len("state"))
		if err == nil {
			_, err = io.ReadFull(connection, received)
		}
		if string(received) != "state" {
			t.Fatalf("node %d sent %q with the error %v, expected its state", index, received, err)
		}
		connections = append(connections, connection)
	}
	first.SetTargets(nil)
	for _, connection := range connections {
		if _, err := connection.Read(make([]byte, 1)); errors.Join(err, connection.Close()) == nil {
			t.Error("a read succeeded after the end of the cluster link")
		}
	}
}
