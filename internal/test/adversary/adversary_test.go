package adversary

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// endpoint is a handler that keeps its links and decodes what arrives.
type endpoint struct {
	links    []network.Link
	messages []wire.Message
}

func (e *endpoint) HandleOpen(link network.Link) { e.links = append(e.links, link) }
func (*endpoint) HandleClose(network.Link)       {}

func (e *endpoint) HandleReadable(link network.Link) {
	for frame := link.Receive(); frame != nil; frame = link.Receive() {
		filterMessages(
			frame,
			protocol.Current,
			func(message wire.Message) bool { e.messages = append(e.messages, message); return false },
		)
	}
}

func (e *endpoint) listRanges() (ranges []block.Range) {
	for _, message := range e.messages {
		if carried, isRange := message.(*wire.Range); isRange {
			ranges = append(ranges, carried.Range)
		}
	}
	return ranges
}

// fixture links the adversary of member 0 to members 1 and 2. Every member has one block.
type fixture struct {
	clock     *scheduler.Scheduler
	keys      *testnetwork.Network
	adversary *Adversary
	inner     endpoint
	peers     [2]endpoint
}

func newFixture() *fixture {
	f := &fixture{clock: scheduler.New(1), keys: testnetwork.New(1, 3)}
	heads := map[block.MemberID]block.ID{}
	for _, member := range f.keys.Members {
		heads[member.ID] = member.NewChain().Append()
	}
	self := f.keys.Members[0]
	f.adversary = New(Options{
		Inner: &f.inner, Loop: f.clock.NewLoop(), GetHead: func(creator block.MemberID) block.ID { return heads[creator] },
		Identity: Identity{NetworkID: f.keys.ID, Signer: self.SigningKey, Credential: self.Credential, MaxRangeBlocks: 4},
		Peers:    []block.MemberID{f.keys.Members[1].ID, f.keys.Members[2].ID},
	})
	mesh := simnet.New(f.clock, simnet.Options{})
	mesh.Attach(network.Peer{Member: self.ID}, f.adversary)
	for index, member := range f.keys.Members[1:] {
		mesh.Attach(network.Peer{Member: member.ID}, &f.peers[index])
		mesh.Connect(network.Peer{Member: self.ID}, network.Peer{Member: member.ID}, false)
	}
	f.clock.RunFor(time.Second)
	return f
}

func (f *fixture) attest(signed block.Range) block.Attestation {
	index := slices.IndexFunc(f.keys.Members, func(member *testnetwork.Member) bool { return member.ID == signed.Creator })
	return block.Attestation{Range: signed, Credential: f.keys.Members[index].Credential}
}

func TestEquivocationGivesEachPeerItsOwnConflictingBranches(t *testing.T) {
	f := newFixture()
	f.adversary.Equivocate(Equivocation{Count: 10, Depth: 5, Duration: time.Second})
	f.clock.RunFor(2 * time.Second)
	first, second := f.peers[0].listRanges(), f.peers[1].listRanges()
	if len(first) != 10 || len(second) != 10 {
		t.Fatalf("the peers have %d and %d ranges, expected 5 branches of 2 ranges each", len(first), len(second))
	}
	err := f.keys.Roster.VerifyEquivocation(
		&block.EquivocationProof{First: f.attest(first[0]), Second: f.attest(second[0])},
	)
	if err != nil {
		t.Error(err)
	}
}

func TestOnlyTheForgeryWithoutAPredecessorHasAValidSignature(t *testing.T) {
	f := newFixture()
	f.adversary.Forge(6, time.Second)
	f.clock.RunFor(2 * time.Second)
	var validities []bool
	for _, signed := range f.peers[0].listRanges() {
		_, err := f.keys.Roster.VerifyAttestation(new(f.attest(signed)))
		validities = append(validities, err == nil)
		if !IsForged(&testnetwork.Must(signed.Headers())[0]) {
			t.Errorf("IsForged does not recognize forgery %d", len(validities))
		}
	}
	if expected := []bool{false, false, true}; !slices.Equal(validities, expected) {
		t.Errorf("signature validities are %v, expected %v", validities, expected)
	}
}

func TestBehaviorsFilterWhatTheHonestReplicaSends(t *testing.T) {
	cases := map[Behavior]string{
		0:                  "[*wire.Routes *wire.Range *wire.Range *wire.Document *wire.Heads]",
		Withhold:           "[*wire.Routes *wire.Range *wire.Heads]",
		Trickle:            "[*wire.Routes *wire.Range *wire.Document *wire.Heads *wire.Range]",
		InflateProgress:    "[*wire.Progress *wire.Routes *wire.Range *wire.Range *wire.Document *wire.Heads]",
		UnderstateDistance: "[*wire.Routes *wire.Range *wire.Range *wire.Document *wire.Heads]",
	}
	for behaviors, expected := range cases {
		f := newFixture()
		f.adversary.SetBehaviors(behaviors)
		frame := wire.Append(nil, protocol.Current, &wire.Routes{})
		for _, member := range f.keys.Members[:2] {
			frame = wire.Append(frame, protocol.Current, &wire.Range{Range: member.NewChain().Extend(1).Range})
		}
		frame = wire.Append(frame, protocol.Current, &wire.Document{Kind: wire.EquivocationProof})
		f.inner.links[0].Send(wire.Append(frame, protocol.Current, &wire.Heads{}))
		f.clock.RunFor(time.Second)
		var types []string
		for _, message := range f.peers[0].messages {
			types = append(types, fmt.Sprintf("%T", message))
		}
		if actual := fmt.Sprint(types); actual != expected {
			t.Errorf("with behaviors %b the peer received %s, expected %s", behaviors, actual, expected)
		}
	}
}

func TestReadingResumesWhenTheBehaviorEnds(t *testing.T) {
	f := newFixture()
	f.adversary.SetBehaviors(StopReading)
	f.peers[0].links[0].Send(wire.Append(nil, protocol.Current, &wire.Heads{}))
	f.clock.RunFor(time.Second)
	countBefore := len(f.inner.messages)
	f.adversary.SetBehaviors(0)
	if countBefore != 0 || len(f.inner.messages) != 1 {
		t.Errorf("the replica had %d and then %d messages, expected 0 and 1", countBefore, len(f.inner.messages))
	}
}
