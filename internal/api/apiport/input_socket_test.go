package apiport

import (
	"net"
	"testing"

	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestSocketReportsUnreadInputWithoutConsumingIt(t *testing.T) {
	listener := testnetwork.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	caller := testnetwork.Must(net.Dial("tcp", listener.Addr().String()))
	defer caller.Close()
	socket := newInputSocket(testnetwork.Must(listener.Accept()))
	defer socket.Close()
	testnetwork.Must(caller.Write([]byte("x")))
	waitUntil(t, "the socket has input", socket.hasUnreadInput)
	buffer := make([]byte, 2)
	if count, err := socket.Read(buffer); string(buffer[:count]) != "x" || err != nil || socket.hasUnreadInput() {
		t.Errorf("Read returns %q and %v, expected the whole input", buffer[:count], err)
	}
}
