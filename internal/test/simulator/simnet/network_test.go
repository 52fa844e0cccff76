package simnet

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
)

type recorder struct {
	peer   network.Peer
	link   network.Link
	events []string
}

func (r *recorder) HandleOpen(link network.Link) { r.link, r.events = link, append(r.events, "open") }
func (r *recorder) HandleClose(network.Link)     { r.events = append(r.events, "close") }
func (*recorder) HandleReadable(network.Link)    {}

func (r *recorder) expectEvents(t *testing.T, expected ...string) {
	t.Helper()
	for frame := r.link.Receive(); frame != nil; frame = r.link.Receive() {
		r.events = append(r.events, string(frame))
	}
	if !slices.Equal(r.events, expected) {
		t.Fatalf("node %v saw %q, expected %q", r.peer, r.events, expected)
	}
	r.events = nil
}

func connectPair(
	t *testing.T,
	options Options,
) (clock *scheduler.Scheduler, channel *Network, first, second *recorder) {
	t.Helper()
	clock = scheduler.New(1)
	channel = New(clock, options)
	first, second = &recorder{}, &recorder{peer: network.Peer{NodeIndex: 1}}
	channel.Attach(first.peer, first)
	channel.Attach(second.peer, second)
	channel.Connect(first.peer, second.peer, false)
	clock.RunFor(time.Second)
	first.expectEvents(t, "open")
	second.expectEvents(t, "open")
	return clock, channel, first, second
}

func TestLiveFramesKeepOrderAndOvertakeBulkFrames(t *testing.T) {
	clock, channel, first, second := connectPair(t, Options{BytesPerSecond: 100, MaxJitter: 20 * time.Millisecond})
	first.link.SendBulk([]byte("a long bulk frame"))
	first.link.Send([]byte("1"))
	first.link.Send([]byte("2"))
	clock.RunFor(time.Second)
	second.expectEvents(t, "1", "2", "a long bulk frame")
	if actual, expected := channel.GetReceived(second.peer), (Traffic{3, 19}); actual != expected {
		t.Errorf("traffic is %v, expected %v", actual, expected)
	}
}

func TestUndrainedLinkQueuesAtTheSender(t *testing.T) {
	clock, _, first, second := connectPair(t, Options{WindowBytes: 2})
	first.link.Send([]byte("ab"))
	first.link.Send([]byte("cde"))
	clock.RunFor(time.Second)
	if live, _ := first.link.QueuedBytes(); live != 3 {
		t.Errorf("%d bytes are queued, expected 3", live)
	}
	second.expectEvents(t, "ab")
	clock.RunFor(time.Second)
	second.expectEvents(t, "cde")
}

func TestOneWayPartitionDelaysFramesAndThenTimesOut(t *testing.T) {
	clock, channel, first, second := connectPair(t, Options{})
	isFromFirst := func(from, _ network.Peer) bool { return from == first.peer }
	channel.Partition(isFromFirst)
	first.link.Send([]byte("delayed"))
	second.link.Send([]byte("reverse"))
	clock.RunFor(time.Second)
	first.expectEvents(t, "reverse")
	second.expectEvents(t)
	channel.Heal()
	clock.RunFor(time.Second)
	second.expectEvents(t, "delayed")

	channel.Partition(isFromFirst)
	first.link.Send([]byte("lost"))
	clock.RunFor(2 * SilenceTimeout)
	channel.Heal()
	clock.RunFor(2 * MaxReconnectDelay)
	first.expectEvents(t, "close", "open")
	second.expectEvents(t, "close", "open")
}

func TestKillIsNoticedAtOnceAndPowerOffAfterTimeout(t *testing.T) {
	clock, channel, first, second := connectPair(t, Options{})
	channel.Kill(first.peer)
	clock.RunFor(time.Millisecond)
	second.expectEvents(t, "close")
	channel.Attach(first.peer, first)
	clock.RunFor(2 * MaxReconnectDelay)
	channel.PowerOff(first.peer)
	clock.RunFor(SilenceTimeout - time.Second)
	second.expectEvents(t, "open")
	clock.RunFor(2 * time.Second)
	second.expectEvents(t, "close")
	first.expectEvents(t, "open")
}

func TestClosedLinkIsReplaced(t *testing.T) {
	clock, _, first, second := connectPair(t, Options{})
	first.link.Close(errors.New("test"))
	clock.RunFor(2 * MaxReconnectDelay)
	first.expectEvents(t, "close", "open")
	second.expectEvents(t, "close", "open")
}
