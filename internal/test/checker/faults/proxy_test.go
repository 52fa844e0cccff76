package faults

import (
	"errors"
	"io"
	"net"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

var testLink = trace.Link{To: trace.Node{Index: 1}}

// connectThroughProxy returns both ends of a connection over testLink.
func connectThroughProxy(t *testing.T) (p *mesh, dialer, acceptor net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if p, err = startMesh(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.proxy.Close)
	address := p.addRoute(testLink, listener.Addr().String())
	if dialer, err = net.Dial("tcp", address); err != nil {
		t.Fatal(err)
	}
	if acceptor, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialer.Close(); acceptor.Close() })
	return p, dialer, acceptor
}

func writeByte(t *testing.T, connection net.Conn) {
	if _, err := connection.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
}

// expectRead reads one byte and compares the error with expected.
func expectRead(t *testing.T, connection net.Conn, expected error) {
	t.Helper()
	timeout := time.Minute
	if errors.Is(expected, os.ErrDeadlineExceeded) {
		timeout = 100 * time.Millisecond
	}
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		t.Fatal(err)
	}
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, expected) {
		t.Fatalf("Read returned the error %v, expected %v", err, expected)
	}
}

func TestCutHoldsBackOneDirectionUntilEveryFaultHasEnded(t *testing.T) {
	p, dialer, acceptor := connectThroughProxy(t)
	links := []trace.Link{testLink}
	p.addToCounts(p.cutCounts, links, 2)
	writeByte(t, dialer)
	writeByte(t, acceptor)
	expectRead(t, dialer, nil)
	dialer.Close()
	for range 2 {
		expectRead(t, acceptor, os.ErrDeadlineExceeded)
		p.addToCounts(p.cutCounts, links, -1)
	}
	expectRead(t, acceptor, nil)
	expectRead(t, acceptor, io.EOF)
}

func TestClosingConnectionsReachesBothNodes(t *testing.T) {
	p, dialer, acceptor := connectThroughProxy(t)
	writeByte(t, dialer)
	expectRead(t, acceptor, nil)
	p.closeConnections(testLink.Reverse())
	expectRead(t, dialer, io.EOF)
	expectRead(t, acceptor, io.EOF)
}

func TestKillInCatchUpGetsItsOwnRound(t *testing.T) {
	actual := splitRound([]string{"kill-in-catch-up", "", "wipe-one", faultKillNetwork})
	expected := [][]string{
		{faultKillNetwork, faultKillNetwork, "wipe-one", faultKillNetwork},
		{"kill-in-catch-up", "", "", ""},
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("rounds are %q, expected %q", actual, expected)
	}
}
