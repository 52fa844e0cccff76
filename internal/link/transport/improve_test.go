package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
)

// faultyPath relays connections to a node. It stands for a route with a delay or an MTU black hole.
type faultyPath struct {
	// maxPacketBytes is by direction, the dialer's first. A larger packet blocks its direction for good. 0 is no limit.
	maxPacketBytes [2]atomic.Int64
	delay          atomic.Int64
}

// start returns the address of the path's near end.
func (p *faultyPath) start(t *testing.T, address, target string) netip.AddrPort {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Skipf("listen on %s: %v", address, err)
	}
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", target)
			if err != nil {
				_ = near.Close()
				continue
			}
			wrapped, _ := newSocket(near)
			go p.relay(far, near, &p.maxPacketBytes[0], wrapped.getSegmentBytes())
			go p.relay(near, far, &p.maxPacketBytes[1], wrapped.getSegmentBytes())
		}
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

func (p *faultyPath) relay(destination, source net.Conn, limit *atomic.Int64, segmentBytes int) {
	defer destination.Close()
	buffer := make([]byte, 1<<16)
	for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
		if maxBytes := int(limit.Load()); maxBytes > 0 && min(count, segmentBytes) > maxBytes {
			_, _ = io.Copy(io.Discard, source)
			return
		}
		time.Sleep(time.Duration(p.delay.Load()))
		_, _ = destination.Write(buffer[:count])
	}
}

// startPairWithAddresses links two nodes through a name with the addresses that startPaths returns.
func startPairWithAddresses(t *testing.T, startPaths func(target string) []netip.AddrPort) *linkedPair {
	t.Parallel()
	p := &linkedPair{dialer: startNode(t, makePeer(1, 0)), acceptor: startNode(t, makePeer(2, 0))}
	addresses := startPaths(p.acceptor.getAddress())
	p.dialer.peerDialer.Lookup = func(context.Context, string) (hosts []netip.Addr, _ error) {
		for _, address := range addresses {
			hosts = append(hosts, address.Addr())
		}
		return hosts, nil
	}
	p.acceptor.SetTargets([]Target{p.dialer.getTarget()})
	p.dialer.SetTargets([]Target{{Peer: makePeer(2, 0), Address: "peer.test:" + strconv.Itoa(int(addresses[0].Port()))}})
	p.awaitLinks(t)
	return p
}

func (p *linkedPair) checkLargeFrames(t *testing.T) {
	t.Helper()
	frame := bytes.Repeat([]byte{1}, 100_000)
	p.dialerLink.Send(frame)
	p.acceptorLink.Send(frame)
	if !bytes.Equal(p.acceptor.mesh.receiveFrame(p.acceptorLink), frame) ||
		!bytes.Equal(p.dialer.mesh.receiveFrame(p.dialerLink), frame) {
		t.Fatal("a frame has arrived altered")
	}
}

func TestLinkCrossesAnMTUBlackHoleWithReducedSegmentsUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	for name, limits := range map[string][2]int64{"forward": {8500, 0}, "backward": {0, 8500}, "tiny": {600, 600}} {
		t.Run(name, func(t *testing.T) {
			var path faultyPath
			path.maxPacketBytes[0].Store(limits[0])
			path.maxPacketBytes[1].Store(limits[1])
			p := startPairWithAddresses(t, func(target string) []netip.AddrPort {
				return []netip.AddrPort{path.start(t, "127.0.0.1:0", target)}
			})
			p.checkLargeFrames(t)
			path.maxPacketBytes[0].Store(0)
			path.maxPacketBytes[1].Store(0)
			for p.dialerLink.route.SegmentBytes > 0 {
				p.awaitLinks(t)
			}
			p.checkLargeFrames(t)
		})
	}
}

// startTwoPaths returns the startPaths of a name with two addresses.
func startTwoPaths(t *testing.T, first, second *faultyPath) func(target string) []netip.AddrPort {
	return func(target string) []netip.AddrPort {
		near := first.start(t, "127.0.0.2:0", target)
		return []netip.AddrPort{near, second.start(t, "127.0.0.3:"+strconv.Itoa(int(near.Port())), target)}
	}
}

func TestAddressThatOnlyAcceptsConnectionsIsPassed(t *testing.T) {
	var broken, working faultyPath
	broken.maxPacketBytes[0].Store(1)
	startPairWithAddresses(t, startTwoPaths(t, &broken, &working)).checkLargeFrames(t)
}

func TestLinkMovesFromAnAddressThatHasBecomeSlow(t *testing.T) {
	var paths [2]faultyPath
	p := startPairWithAddresses(t, startTwoPaths(t, &paths[0], &paths[1]))
	slowAddress := p.dialerLink.route.Address
	paths[slowAddress.As4()[3]-2].delay.Store(int64(300*time.Millisecond + 2*p.dialerLink.RoundTrip()))
	for p.dialerLink.route.Address == slowAddress {
		p.awaitLinks(t)
	}
	p.checkDelivery(t)
}
