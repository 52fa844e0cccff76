package cluster

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
)

// fakeLink has a certificate of generation 1, and knows of a renewed one of generation 2.
type fakeLink struct{ network.Link }

func (fakeLink) PartialBytes() int   { return 0 }
func (fakeLink) Generation() uint64  { return 1 }
func (fakeLink) Certificate() string { return "first" }

func (fakeLink) VerifySiblingCertificate(_ int, encoding string) (uint64, error) {
	if encoding != "renewed" {
		return 0, errors.New("invalid signature")
	}
	return 2, nil
}

func TestOnlyACertificateRaisesAGeneration(t *testing.T) {
	for certificate, expected := range map[string]uint64{"": 0, "forged": 0, "renewed": 2} {
		f := fence{membership: &clusterwire.Membership{}, Options: &Options{Process: new(Process)}, record: new(recordFile)}
		hello := &clusterwire.Hello{Certificates: clusterwire.Certificates{certificate, "", certificate}}
		hello.Generations = [...]uint64{9, 9, 9}
		hello.Incarnations = [...]clusterwire.Incarnation{{Generation: 9}, {Generation: 1}, {Generation: 9}}
		err := f.mergeHello(&sibling{nodeIndex: 1, connection: connection{link: fakeLink{}, generation: 1}}, hello)
		if errors.Is(err, ErrInvalidMessage) != (certificate == "forged") {
			t.Errorf("certificate %q gives error %v", certificate, err)
		}
		actual := f.record.Identities
		if actual.Generations[0] != expected || actual.Generations[1] > 1 || actual.Generations[2] != expected ||
			actual.Incarnations[0].Generation != 0 || actual.Incarnations[2].Generation != 0 {
			t.Errorf("certificate %q gives %+v, expected generation %d", certificate, actual, expected)
		}
	}
}

func TestIncarnationIsAnnouncedOnlyOnceDurable(t *testing.T) {
	peer := &sibling{nodeIndex: 1, connection: connection{link: fakeLink{}, generation: 1}}
	f := fence{membership: &clusterwire.Membership{},
		Options: &Options{Process: new(Process)}, record: new(recordFile), consensus: new(consensus),
		siblings: siblings{peer, new(sibling)}, incarnation: clusterwire.Incarnation{Counter: 2},
	}
	if f.announce(); peer.isFlushDue {
		t.Error("a hello precedes the write of its incarnation")
	}
	f.record.durableIncarnation, f.record.Incarnations[0] = f.incarnation, f.incarnation
	if f.announce(); !peer.isFlushDue {
		t.Error("no hello follows the write")
	}
}

func TestWaitingProcessOutbidsOnlyThoseThatStartedBeforeIt(t *testing.T) {
	const wait = time.Minute
	for name, test := range map[string]struct {
		counterLead, age time.Duration
		isSuperseded     bool
	}{
		"started during the wait":            {wait / 2, wait / 2, true},
		"has a clock that is ahead":          {time.Hour, wait / 2, false},
		"started earlier, by a clock ahead":  {wait / 2, 2 * wait, false},
		"both siblings know only from disks": {wait / 2, 0, false},
	} {
		clock := scheduler.New(0)
		f := fence{membership: &clusterwire.Membership{},
			Options: &Options{Process: new(Process), Executor: NewExecutor(clock.NewLoop(), Hooks{}), Random: clock.NewRandom()},
			record:  new(recordFile), consensus: new(consensus), siblings: newSiblings(0),
		}
		f.chooseIncarnation()
		own := f.incarnation
		other := clusterwire.Incarnation{Counter: uint64(clock.Now().Add(test.counterLead).UnixMicro())}
		clock.RunFor(wait)
		hello := &clusterwire.Hello{}
		hello.Incarnations[0], hello.Ages[0] = other, uint64(test.age.Microseconds())
		var reason string
		for index, peer := range f.siblings {
			peer.link, peer.generation = fakeLink{}, 1
			mergeErr := f.mergeHello(peer, hello)
			var err error
			if reason, err = f.checkSelf(); errors.Join(mergeErr, err) != nil {
				t.Fatalf("a process that %s gives errors %v and %v", name, mergeErr, err)
			}
			if index == 0 && test.age == 0 && f.incarnation != own {
				t.Errorf("a process that %s is outbid after one hello", name)
			}
		}
		if (reason != "") != test.isSuperseded || f.incarnation.IsBefore(other) != test.isSuperseded {
			t.Errorf("a process that %s gives reason %q and incarnation %+v", name, reason, f.incarnation)
		}
	}
}

func TestRefusalHelloAdmitsNoSibling(t *testing.T) {
	clock := scheduler.New(0)
	newFence := func(nodeIndex int) *fence {
		options := &Options{
			Process: new(Process), Executor: NewExecutor(clock.NewLoop(), Hooks{}), Random: clock.NewRandom(),
			Self: network.Peer{NodeIndex: nodeIndex},
		}
		f := &fence{Options: options, record: new(recordFile), consensus: new(consensus), siblings: newSiblings(nodeIndex)}
		f.chooseIncarnation()
		return f
	}
	dialer, acceptor := newFence(0), newFence(1)
	acceptor.announced.Incarnations = [...]clusterwire.Incarnation{dialer.incarnation, acceptor.incarnation, {}}
	peer := dialer.siblings.get(1)
	peer.link, peer.generation = fakeLink{}, 1
	for _, isRefusal := range []bool{false, true} {
		hello := acceptor.addAges(acceptor.announced)
		if isRefusal {
			hello = refusalHandler{acceptor}.createHello()
		}
		if err := dialer.mergeHello(peer, hello); err != nil || dialer.mayAdmit(peer) == isRefusal {
			t.Errorf("with isRefusal %t, mayAdmit is %t and the error %v", isRefusal, dialer.mayAdmit(peer), err)
		}
	}
}
