package routing

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// runWithDelay lets every neighbor send its clock ten times per second. Those named in delayed arrive late.
func (f *fixture) runWithDelay(duration, delay time.Duration, delayed ...string) {
	for end := f.now.Add(duration); f.now.Before(end); f.advance(100 * time.Millisecond) {
		sentAt := map[string]time.Time{}
		for name := range f.neighbors {
			sentAt[name] = f.now
		}
		for _, name := range delayed {
			sentAt[name] = f.now.Add(-delay)
		}
		for name, instant := range sentAt {
			f.receive(name, &wire.Clock{Milliseconds: uint64(instant.UnixMilli())})
		}
		f.SelectParents(f.now)
	}
}

func TestOnlyAStandingQueueInFrontOfTheNodeSuspendsSubscriptions(t *testing.T) {
	for name, test := range map[string]struct {
		duration    time.Duration
		delayed     []string
		isSuspended bool
	}{
		"one slow sibling":     {time.Second, []string{"sibling"}, false},
		"a minority of peers":  {time.Second, []string{"a", "b"}, false},
		"a pause of the node":  {congestionPeriod / 2, []string{"sibling", "a", "b", "c", "d"}, false},
		"a sibling and a peer": {time.Second, []string{"sibling", "a"}, true},
		"most peers":           {time.Second, []string{"a", "b", "c"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, peer := range []string{"a", "b", "c", "d"} {
				f.addPeer(peer, 30)
			}
			f.addNeighbor("sibling", network.Peer{Member: selfID, NodeIndex: 1}, wire.Unreachable)
			f.runWithDelay(time.Second, 0)
			f.runWithDelay(test.duration, 2*MaxQueueDelay, test.delayed...)
			if f.Backlog.IsLiveSuspended() != test.isSuspended {
				t.Errorf("IsLiveSuspended is %t, expected %t", f.Backlog.IsLiveSuspended(), test.isSuspended)
			}
			f.runWithDelay(2*congestionRetention, 0)
			if f.Backlog.IsLiveSuspended() {
				t.Error("subscriptions stay suspended after the queue has drained")
			}
		})
	}
}

func TestGrowingQueueStopsSubscriptionsAndRangesToSiblingsAtOnce(t *testing.T) {
	for growth, isCongested := range map[time.Duration]bool{60 * time.Millisecond: true, -60 * time.Millisecond: false} {
		f := newFixture(t)
		f.addPeer("parent", 30)
		peer := f.addPeer("subscriber", wire.Unreachable)
		sibling := f.addNeighbor("sibling", network.Peer{Member: selfID, NodeIndex: 1}, wire.Unreachable)
		f.receive("sibling", &wire.Subscribe{Creator: creatorIndex})
		f.receive("subscriber", &wire.Subscribe{Creator: creatorIndex})
		f.runWithDelay(time.Second, 0)
		f.runWithDelay(100*time.Millisecond, 2*MaxQueueDelay, "sibling", "parent")
		f.runWithDelay(100*time.Millisecond, 2*MaxQueueDelay+growth, "sibling", "parent")
		f.deliver("parent", 10)
		replayedCount := sibling.Replay(f, 1)
		if f.Backlog.IsLiveSuspended() != isCongested || (len(sibling.sentLasts) == 0) != isCongested ||
			replayedCount > 0 || len(peer.sentLasts) != 1 {
			t.Errorf("after a growth of %v, IsLiveSuspended is %t, the sibling has got %v and the peer %v",
				growth, f.Backlog.IsLiveSuspended(), sibling.sentLasts, peer.sentLasts)
		}
		f.runWithDelay(2*congestionRetention, 0)
		if sibling.Replay(f, 1); len(sibling.sentLasts) != 1 {
			t.Errorf("the sibling has got %v after the queues have drained, expected one range", sibling.sentLasts)
		}
	}
}

func TestLongerRouteStopsCountingAsAQueue(t *testing.T) {
	f := newFixture(t)
	f.addPeer("a", 30)
	f.addPeer("b", 30)
	f.runWithDelay(time.Second, 0)
	f.runWithDelay(2*basePeriod+queueSampleLifetime+congestionRetention, time.Second, "a", "b")
	if f.Backlog.IsLiveSuspended() {
		t.Error("a constant delay keeps subscriptions suspended")
	}
}

func TestSaturatedNodeDoesNotTakeItsOwnDelayForCongestion(t *testing.T) {
	f := newFixture(t)
	f.addPeer("a", 30)
	f.addPeer("b", 30)
	f.runWithDelay(time.Second, 0)
	f.OwnDelay.Set(100*time.Millisecond, false)
	f.runWithDelay(time.Second, time.Second, "a", "b")
	if f.Congestion.IsCongested(f.now) {
		t.Error("IsCongested is true")
	}
}

func TestWaitingForSiblingsDoesNotProlongCongestion(t *testing.T) {
	f := newFixture(t)
	f.addPeer("a", 30)
	for nodeIndex, name := range []string{"first", "second"} {
		f.addNeighbor(name, network.Peer{Member: selfID, NodeIndex: nodeIndex + 1}, wire.Unreachable)
	}
	f.runWithDelay(time.Second, 0)
	f.runWithDelay(time.Second, time.Second, "a", "first")
	if !f.Congestion.IsCongested(f.now) {
		t.Fatal("IsCongested is false beside standing queues")
	}
	// The siblings take 400 ms for each batch of blocks, without a queue.
	for sequence := uint64(5000); sequence <= 60_000; sequence += 5000 {
		f.SetProgress(creatorIndex, sequence, sequence)
		f.runWithDelay(400*time.Millisecond, 0)
		f.advertise("first", sequence)
		f.advertise("second", sequence)
		f.runWithDelay(100*time.Millisecond, 0)
	}
	if f.Congestion.IsCongested(f.now) {
		t.Error("IsCongested is true long after the queues have drained")
	}
}
