package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
)

// States is the channel on which a node copies derived state from a sibling. That state holds salts, so the channel
// admits only the process at the other end of the cluster link. After the hellos it is a plain byte stream.
const States Channel = "lace-states/1"

// DialStates returns a connection to the sibling at nodeIndex, which closes at the latest with the cluster link.
func (t *Transport) DialStates(ctx context.Context, nodeIndex int) (net.Conn, error) {
	sibling := network.Peer{Member: t.options.Self.Member, NodeIndex: nodeIndex}
	clusterLink, err := t.findClusterLink(sibling)
	if err != nil {
		return nil, err
	}
	l, err := t.dial(ctx, endpoint{States, sibling}, cmp.Or(clusterLink.target.Address, clusterLink.target.QueryAddress))
	if err != nil {
		return nil, err
	}
	return t.openStates(l)
}

func (t *Transport) findClusterLink(sibling network.Peer) (*link, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.links[endpoint{Cluster, sibling}]
	if found == nil || found.version < protocol.V5 {
		return nil, fmt.Errorf("node %s has no cluster link of protocol version %d or later", sibling, protocol.V5)
	}
	return found, nil
}

// findStatesTarget makes the acceptor call back wherever it knows an address that it can reach.
func (t *Transport) findStatesTarget(sibling network.Peer) (Target, error) {
	clusterLink, err := t.findClusterLink(sibling)
	if err != nil {
		return Target{}, err
	}
	return Target{
		Peer:            sibling,
		CallbackAddress: cmp.Or(clusterLink.target.Address, clusterLink.target.CallbackAddress),
	}, nil
}

// statesConnection is a link of the channel States.
type statesConnection struct {
	net.Conn
	link   *link
	detach func() bool
}

func (c *statesConnection) Close() error {
	c.detach()
	c.link.Close(nil)
	return nil
}

// openStates ties l to the cluster link, so that whatever ends that link also ends l.
func (t *Transport) openStates(l *link) (net.Conn, error) {
	clusterLink, err := t.findClusterLink(l.peer)
	if err == nil && clusterLink.processID != l.processID {
		err = fmt.Errorf("another process of node %s has the cluster link", l.peer)
	}
	if err != nil {
		l.Close(err)
		return nil, err
	}
	l.socket.isBuffering = false
	return &statesConnection{l.tls, l, context.AfterFunc(clusterLink.ctx, func() { l.Close(nil) })}, nil
}

func (t *Transport) serveStates(l *link) {
	connection, err := t.openStates(l)
	if err != nil {
		return
	}
	if t.options.ServeStates != nil {
		t.options.ServeStates(connection)
	}
	_ = connection.Close()
}
