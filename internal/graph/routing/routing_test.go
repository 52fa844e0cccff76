package routing

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

var (
	selfID    = block.MemberID{1}
	creatorID = block.MemberID{2}
)

const creatorIndex = 1

// fakeNeighbor is a link and an outbox that tracks the subscription to creatorID.
type fakeNeighbor struct {
	network.Link
	*Neighbor
	peer         network.Peer
	roundTrip    time.Duration
	isFull       bool
	isSubscribed bool
	sentLasts    []uint64
}

func (n *fakeNeighbor) Peer() network.Peer { return n.peer }
func (n *fakeNeighbor) IsStandby() bool    { return false }

func (*fakeNeighbor) Version() protocol.Version { return protocol.Current }

func (n *fakeNeighbor) RoundTrip() time.Duration {
	if n.peer.Member == selfID {
		return 0
	}
	return cmp.Or(n.roundTrip, 40*time.Millisecond)
}

type fakeOutbox struct{ *fakeNeighbor }

func (o fakeOutbox) IsFull() bool { return o.isFull }

func (o fakeOutbox) Send(message wire.Message) {
	switch message := message.(type) {
	case *wire.Subscribe:
		o.isSubscribed = true
	case *wire.Unsubscribe:
		o.isSubscribed = false
	case *wire.Range:
		o.sentLasts = append(o.sentLasts, message.Range.Last())
	}
}

// fixture is node 0 of selfID, with one foreign creator whose ranges have 10 blocks.
type fixture struct {
	*testing.T
	*Table
	now       time.Time
	neighbors map[string]*fakeNeighbor
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{
		T:         t,
		Table:     NewTable(network.Peer{Member: selfID}, false),
		now:       time.Unix(1e9, 0),
		neighbors: map[string]*fakeNeighbor{},
	}
	f.AddCreators([]block.MemberID{selfID, creatorID})
	return f
}

func (f *fixture) addNeighbor(name string, peer network.Peer, distance uint64) *fakeNeighbor {
	added := &fakeNeighbor{peer: peer}
	added.Neighbor = f.AddNeighbor(added, fakeOutbox{added})
	f.neighbors[name] = added
	f.receive(name, &wire.Members{IDs: []block.MemberID{selfID, creatorID}})
	f.receive(name, &wire.Routes{Entries: []wire.RouteEntry{{Creator: creatorIndex, Distance: distance}}})
	f.SelectParents(f.now)
	return added
}

func (f *fixture) addPeer(name string, distance uint64) *fakeNeighbor {
	return f.addNeighbor(name, network.Peer{Member: block.MemberID{byte(10 + len(f.neighbors))}}, distance)
}

func (f *fixture) receive(name string, message wire.Message) {
	f.Helper()
	if err := f.neighbors[name].Handle(message, f.now); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) advertise(name string, sequence uint64) {
	increase := sequence - f.neighbors[name].Advertised(creatorIndex)
	f.receive(name, &wire.Progress{Entries: []wire.ProgressEntry{{Creator: creatorIndex, Increase: increase}}})
}

func (f *fixture) deliver(name string, last uint64) {
	isFresh := last > f.Committed(creatorIndex)
	f.RecordDelivery(f.neighbors[name].Neighbor, creatorIndex, last, isFresh, f.now)
	if isFresh {
		signed, _ := f.ReadSignedRange(creatorID, last)
		f.RecordCommit(creatorIndex, last)
		f.Forward(creatorIndex, &signed)
	}
}

func (f *fixture) Head(creator block.MemberID) block.ID { return block.ID{Creator: creator} }

func (f *fixture) ReadSignedRange(creator block.MemberID, sequence uint64) (block.Range, error) {
	return block.Range{Creator: creator, First: (sequence-1)/10*10 + 1, Count: 10}, nil
}

func (f *fixture) advance(duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); {
		f.now = f.now.Add(10 * time.Millisecond)
		f.HedgeLateNeighbors(false, f.now)
		f.Repair(f.now)
	}
}

func (f *fixture) expectSubscriptions(expected ...string) {
	f.Helper()
	var names []string
	for name, neighbor := range f.neighbors {
		if neighbor.isSubscribed {
			names = append(names, name)
		}
		if count := neighbor.CountSubscriptions(); (count > 0) != neighbor.isSubscribed {
			f.Errorf("CountSubscriptions is %d at %s, whose isSubscribed is %t", count, name, neighbor.isSubscribed)
		}
	}
	slices.Sort(names)
	if !slices.Equal(names, expected) {
		f.Fatalf("subscribed at %v, expected %v", names, expected)
	}
}

func TestQuietCreatorMovesToTheNearestNeighborAtOnce(t *testing.T) {
	f := newFixture(t)
	f.addPeer("far", 60)
	near := f.addPeer("near", 30)
	f.expectSubscriptions("near")
	f.RemoveNeighbor(near.Neighbor, f.now)
	delete(f.neighbors, "near")
	f.expectSubscriptions("far")
}

func TestOrganizationTakesACreatorThroughOneNode(t *testing.T) {
	f := newFixture(t)
	f.addPeer("peer", 30) // 60 with the link's cost
	f.addNeighbor("farther sibling", network.Peer{Member: selfID, NodeIndex: 1}, 61)
	f.expectSubscriptions("peer")
	f.addNeighbor("nearer sibling", network.Peer{Member: selfID, NodeIndex: 2}, 59)
	f.expectSubscriptions("nearer sibling")
}

func TestNearerNeighborBecomesParentOnlyByDelivering(t *testing.T) {
	f := newFixture(t)
	f.addPeer("honest", 60)
	f.deliver("honest", 10)
	f.addPeer("dishonest", 0)
	f.expectSubscriptions("dishonest", "honest")
	f.deliver("honest", 20)
	f.advance(300 * time.Millisecond)
	f.SelectParents(f.now)
	f.expectSubscriptions("honest")

	f.addPeer("nearer", 30)
	f.deliver("honest", 30)
	f.deliver("nearer", 30)
	f.expectSubscriptions("nearer")
}

func TestRepairReplacesAParentThatWithholdsOrTrickles(t *testing.T) {
	f := newFixture(t)
	f.addPeer("parent", 0)
	f.addPeer("witness", 60)
	f.advertise("witness", 30)
	f.advance(RepairDelay - 10*time.Millisecond)
	f.deliver("parent", 10)
	f.expectSubscriptions("parent")
	f.advance(10 * time.Millisecond)
	f.expectSubscriptions("parent", "witness")
	f.deliver("witness", 20)
	f.deliver("witness", 30)
	f.SelectParents(f.now)
	f.expectSubscriptions("witness")
}

func TestRepairEndsWhenTheParentDeliversFirst(t *testing.T) {
	f := newFixture(t)
	f.addPeer("parent", 0)
	f.addPeer("witness", 60)
	f.advertise("witness", 10)
	f.advance(RepairDelay)
	f.deliver("parent", 10)
	f.expectSubscriptions("parent")
}

func TestHugeLeadIsLeftToPacks(t *testing.T) {
	f := newFixture(t)
	f.addPeer("parent", 30)
	ahead := f.addPeer("ahead", 60)
	f.advertise("ahead", 1<<62)
	f.advance(RepairDelay)
	f.expectSubscriptions("parent")
	if !ahead.IsStalled(f.now) || f.neighbors["parent"].IsStalled(f.now) {
		t.Error("only the neighbor that is far ahead should be stalled")
	}
}

func TestSlowSubscriberIsReplayedFromTheStoreWithoutGaps(t *testing.T) {
	f := newFixture(t)
	f.addPeer("parent", 0)
	child := f.addPeer("child", wire.Unreachable)
	f.receive("child", &wire.Subscribe{Creator: creatorIndex})
	f.deliver("parent", 10)
	child.isFull = true
	f.deliver("parent", 20)
	child.isFull = false
	f.deliver("parent", 30)
	child.Replay(f, 100)
	f.deliver("parent", 40)
	if expected := []uint64{10, 20, 30, 40}; !slices.Equal(child.sentLasts, expected) || child.IsLagging() {
		t.Errorf("sent %v, lagging %t; expected %v", child.sentLasts, child.IsLagging(), expected)
	}
}

func TestUnannouncedIndexIsAProtocolViolation(t *testing.T) {
	f := newFixture(t)
	if err := f.addPeer("peer", 0).Handle(&wire.Subscribe{Creator: 2}, f.now); err == nil {
		t.Error("Handle accepted member index 2 of 2")
	}
}

func TestSaturatedNodeLeavesTheEntryToASibling(t *testing.T) {
	f := newFixture(t)
	f.addPeer("peer", 30) // 60 with the link's cost
	f.addNeighbor("sibling", network.Peer{Member: selfID, NodeIndex: 1}, 70)
	for _, step := range []struct {
		delayMs  int
		expected string
	}{{19, "peer"}, {20, "sibling"}, {11, "sibling"}, {9, "peer"}} {
		f.OwnDelay.Set(time.Duration(step.delayMs)*time.Millisecond, false)
		f.SelectParents(f.now)
		f.advance(entryHandoverDelay)
		f.SelectParents(f.now)
		f.expectSubscriptions(step.expected)
	}
}

func TestRedundantEntryTakesTheTwoNearestOfThreeEntries(t *testing.T) {
	f := newFixture(t)
	f.isEntryRedundant = true
	f.addPeer("peer", 30) // 60 with the link's cost
	f.addNeighbor("sibling 1", network.Peer{Member: selfID, NodeIndex: 1}, 59)
	f.expectSubscriptions("peer", "sibling 1")
	f.addNeighbor("sibling 2", network.Peer{Member: selfID, NodeIndex: 2}, 58)
	f.expectSubscriptions("sibling 1", "sibling 2")
}

func TestSecondEntryPausesAfterABacklogAndForLongerAfterACongestion(t *testing.T) {
	f := newFixture(t)
	f.isEntryRedundant = true
	f.addPeer("peer", 30)
	f.addNeighbor("sibling", network.Peer{Member: selfID, NodeIndex: 1}, 59)
	for _, test := range []struct {
		cause *time.Time
		pause time.Duration
	}{{&f.Backlog.backlogSeenAt, singleEntryAfterBacklog}, {&f.Congestion.congestedAt, singleEntryAfterCongestion}} {
		*test.cause = f.now
		f.now = f.now.Add(test.pause - time.Millisecond)
		f.SelectParents(f.now)
		f.expectSubscriptions("sibling")
		f.now = f.now.Add(time.Millisecond)
		f.SelectParents(f.now)
		f.expectSubscriptions("peer", "sibling")
	}
}

func TestSecondEntryPausesForLongerWhileEachReturnMakesTheLinksLate(t *testing.T) {
	f := newFixture(t)
	f.isEntryRedundant = true
	f.addPeer("peer", 30)
	f.addNeighbor("sibling", network.Peer{Member: selfID, NodeIndex: 1}, 59)
	for _, step := range []struct{ timelySeconds, pauseSeconds int }{{1, 10}, {1, 20}, {1, 40}, {5, 10}} {
		f.now = f.now.Add(time.Duration(step.timelySeconds) * time.Second)
		f.Congestion.recordLateLinks(true, f.now.Add(-minLateLinksPeriod))
		f.Congestion.recordLateLinks(true, f.now)
		f.Congestion.recordLateLinks(false, f.now)
		f.now = f.now.Add(time.Duration(step.pauseSeconds)*time.Second - time.Millisecond)
		f.SelectParents(f.now)
		f.expectSubscriptions("sibling")
		f.now = f.now.Add(time.Millisecond)
		f.SelectParents(f.now)
		f.expectSubscriptions("peer", "sibling")
	}
}

func TestSlowNodeRepairsLaterButWithinABound(t *testing.T) {
	for ownDelay, extension := range map[time.Duration]time.Duration{
		100 * time.Millisecond: 400 * time.Millisecond, time.Hour: 2 * time.Second,
	} {
		f := newFixture(t)
		f.addPeer("parent", 0)
		f.addPeer("witness", 60)
		f.OwnDelay.Set(ownDelay, false)
		f.advertise("witness", 30)
		f.advance(extension + RepairDelay - 10*time.Millisecond)
		f.expectSubscriptions("parent")
		f.advance(10 * time.Millisecond)
		f.expectSubscriptions("parent", "witness")
	}
}

// An exhausted creator's limit follows the neighbors' advertisements, so it rises only after them.
func TestRaisedLimitRepairsTheGapToEachNeighbor(t *testing.T) {
	for name, member := range map[string]block.MemberID{"sibling": selfID, "peer": {9}} {
		f := newFixture(t)
		neighbor := f.addNeighbor(name, network.Peer{Member: member, NodeIndex: 1}, wire.Unreachable)
		f.SetLimit(creatorIndex, 0, f.now)
		f.advertise(name, 10)
		f.SetLimit(creatorIndex, 10, f.now)
		f.advance(stallDelay + neighbor.RoundTrip() + 2*gapCheckInterval)
		if !neighbor.IsStalled(f.now) {
			t.Errorf("IsStalled is false for a %s that stays ahead within the limit, expected true", name)
		}
	}
}

func TestSilentParentIsRepairedAtTheFirstCheck(t *testing.T) {
	f := newFixture(t)
	f.addPeer("parent", 0)
	f.addPeer("witness", 60)
	f.advance(10 * time.Millisecond)
	f.deliver("parent", 10)
	f.advance(interruptionPeriod - gapCheckInterval)
	f.advertise("witness", 20)
	f.advance(gapCheckInterval - 10*time.Millisecond)
	f.expectSubscriptions("parent")
	f.advance(10 * time.Millisecond)
	f.expectSubscriptions("parent", "witness")
}
