package dialer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"testing"
)

// establishRoute returns the route that wins if the handshake hangs wherever works is false.
func establishRoute(t *testing.T, works func(context.Context, Route) bool) Route {
	t.Helper()
	d := &Dialer{Lookup: func(context.Context, string) ([]netip.Addr, error) {
		return []netip.Addr{loopback, loopback}, nil
	}}
	address := fmt.Sprintf("node.test:%d", startServer(t, echoBytes))
	route, err := Establish(t.Context(), d, address, func(ctx context.Context, _ net.Conn, route Route) (Route, error) {
		if !works(ctx, route) {
			<-ctx.Done()
			return route, errors.New("the handshake hangs")
		}
		return route, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return route
}

func TestSegmentsShrinkUntilTheHandshakePasses(t *testing.T) {
	t.Parallel()
	route := establishRoute(t, func(_ context.Context, route Route) bool { return route.SegmentBytes == 536 })
	if route.SegmentBytes != 536 {
		t.Errorf("the route has segments of %d bytes, expected 536", route.SegmentBytes)
	}
}

func TestFailedHandshakeEndsItsAttemptsWithReducedSegments(t *testing.T) {
	t.Parallel()
	errRefused, reducedStarted := errors.New("refused"), make(chan struct{})
	address := fmt.Sprintf("127.0.0.1:%d", startServer(t, echoBytes))
	handshake := func(ctx context.Context, _ net.Conn, route Route) (struct{}, error) {
		if route.SegmentBytes == 1200 {
			close(reducedStarted)
		}
		if route.SegmentBytes > 0 {
			<-ctx.Done()
		}
		<-reducedStarted
		return struct{}{}, errRefused
	}
	if _, err := Establish(t.Context(), new(Dialer), address, handshake); !errors.Is(err, errRefused) {
		t.Errorf("the error is %v, expected the handshake's", err)
	}
}
