package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
)

// Callback is the channel on which a node asks the sibling at Target.CallbackAddress whether it has dialed a
// connection. A sibling gets content, so on the port that faces other members its key alone must not admit it.
//
// After the hellos, the dialer sends that connection's channelBinding. The answer is one byte of flags.
const Callback Channel = "lace-callback/1"

const (
	// flagDialed is set if the acceptor has dialed the connection.
	flagDialed = 1 << iota
	// flagOtherProcess is set if the acceptor has a mesh link to another process with the dialer's node index.
	flagOtherProcess
)

// refusedLinkDuration lets the dialer read what Options.RefusalHandler sends.
const refusedLinkDuration = 500 * time.Millisecond

var errNotDialed = errors.New("the node there has not dialed this connection; " +
	"if another machine has its mesh key, stop that machine or renew the key")

// channelBinding identifies a TLS connection as in RFC 9266. Only its two ends know it, and neither can choose it.
type channelBinding [32]byte

// pendingDial is a connection to a sibling that awaits the acceptor's hello.
type pendingDial struct {
	peer    network.Peer
	binding channelBinding
}

func (h *handshake) exportBinding() (channelBinding, error) {
	state := h.tls.ConnectionState()
	material, err := state.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, len(channelBinding{}))
	if err != nil {
		return channelBinding{}, err
	}
	return channelBinding(material), nil
}

// registerDial lets the acceptor's callback succeed until unregister is called.
func (h *handshake) registerDial() (unregister func(), _ error) {
	binding, err := h.exportBinding()
	if err != nil {
		return nil, err
	}
	key := pendingDial{h.endpoint.peer, binding}
	h.transport.pendingDials.Store(key, nil)
	return func() { h.transport.pendingDials.Delete(key) }, nil
}

// verifyDialer fails unless the node at Target.CallbackAddress, if there is one, has dialed this connection.
func (h *handshake) verifyDialer(ctx context.Context) error {
	address := h.target.CallbackAddress
	if address == "" {
		return nil
	}
	binding, err := h.exportBinding()
	if err != nil {
		return err
	}
	callback := &handshake{dialed: &endpoint{Callback, h.endpoint.peer}, queriedBinding: binding}
	l, err := h.transport.connect(ctx, callback, address)
	if err == nil {
		l.Close(nil)
		if callback.callbackFlags&flagDialed == 0 {
			err = errNotDialed
		}
	}
	if err != nil {
		return fmt.Errorf("a sibling that dials mesh.listen must answer at its address %s, "+
			"from mesh.siblings or the roster: %w", address, err)
	}
	return nil
}

// runRefusedLink returns refusal once the link has closed. The link displaces no other.
func (t *Transport) runRefusedLink(l *link, refusal error) error {
	ctx, cancel := context.WithTimeout(t.ctx, refusedLinkDuration)
	defer cancel()
	context.AfterFunc(ctx, func() { l.Close(refusal) })
	_ = l.run(t.options.RefusalHandler)
	return refusal
}

func (h *handshake) exchangeCallback() error {
	var answer [1]byte
	if h.dialed == nil {
		if _, err := io.ReadFull(h.tls, h.queriedBinding[:]); err != nil {
			return err
		}
		if _, isPending := h.transport.pendingDials.Load(pendingDial{h.endpoint.peer, h.queriedBinding}); isPending {
			answer[0] = flagDialed
		}
		if h.transport.hasOtherProcess(h.endpoint.peer, h.peerProcessID) {
			answer[0] |= flagOtherProcess
		}
		_, err := h.tls.Write(answer[:])
		return err
	}
	if _, err := h.tls.Write(h.queriedBinding[:]); err != nil {
		return err
	}
	_, err := io.ReadFull(h.tls, answer[:])
	h.callbackFlags = answer[0]
	return err
}
