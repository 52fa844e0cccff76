package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyASiblingsLinkStartsWithALargeReceiveBuffer(t *testing.T) {
	siblings := &linkedPair{dialer: startNode(t, makePeer(1, 0)), acceptor: startNode(t, makePeer(1, 1))}
	siblings.acceptor.SetTargets([]Target{siblings.dialer.getTarget()})
	siblings.dialer.SetTargets([]Target{siblings.acceptor.getTarget()})
	siblings.awaitLinks(t)
	for pair, expected := range map[*linkedPair]bool{siblings: true, startPair(t): false} {
		pair.checkDelivery(t)
		var byteCount int
		_ = pair.acceptorLink.socket.raw.Control(func(descriptor uintptr) {
			byteCount, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
		})
		if isLarge := byteCount >= siblingBufferBytes; isLarge != expected {
			t.Errorf(
				"the link to %s has a buffer of %d bytes; expected a large one: %t",
				pair.acceptorLink.peer,
				byteCount,
				expected,
			)
		}
	}
}
