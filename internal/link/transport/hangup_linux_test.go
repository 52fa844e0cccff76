package transport

import (
	"net"
	"testing"
)

func TestAbandonedHandshakeIsNotAnswered(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, isAbandoned := range []bool{false, true} {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer dialed.Close()
		if _, _ = dialed.Write([]byte{22, 3, 1}); isAbandoned {
			_ = dialed.Close() // On the loopback interface, the end has arrived when this returns.
		}
		accepted, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer accepted.Close()
		if hasData := awaitFirstByte(t.Context(), accepted); hasData == isAbandoned {
			t.Errorf("awaitFirstByte is %t with isAbandoned %t", hasData, isAbandoned)
		}
	}
}
