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
		f := fence{Options: &Options{Process: new(Process)}, record: new(recordFile)}
		hello := &clusterwire.Hello{Certificates: clusterwire.Certificates{certificate, "", certificate}}
		hello.Generations = [...]uint64{9, 9, 9}
		hello.Incarnations = [...]clusterwire.Incarnation{{Generation: 9}, {Generation: 1}, {Generation: 9}}
		err := f.mergeHello(&sibling{nodeIndex: 1, connection: connection{link: fakeLink{}}}, hello)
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
	peer := &sibling{nodeIndex: 1, connection: connection{link: fakeLink{}}}
	f := fence{
		Options: &Options{Process: new(Process)}, record: new(recordFile), consensus: new(consensus),
		siblings: siblings{peer, new(sibling)}, incarnation: clusterwire.Incarnation{Counter: 2},
	}
	if f.announce(); peer.hasSentHello {
		t.Error("a hello precedes the write of its incarnation")
	}
	f.record.durableIncarnation = f.incarnation
	if f.announce(); !peer.hasSentHello {
		t.Error("no hello follows the write")
	}
}

func TestWaitingProcessOutbidsOnlyThoseThatStartedBeforeIt(t *testing.T) {
	for name, test := range map[string]struct {
		otherStart   time.Duration
		isSuperseded bool
	}{
		"started during the wait":   {30 * time.Second, true},
		"has a clock that is ahead": {time.Hour, false},
	} {
		clock := scheduler.New(0)
		f := fence{
			Options: &Options{Process: new(Process), Executor: NewExecutor(clock.NewLoop(), Hooks{}), Random: clock.NewRandom()},
			record:  new(recordFile), consensus: new(consensus),
		}
		f.chooseIncarnation()
		other := clusterwire.Incarnation{Counter: uint64(clock.Now().Add(test.otherStart).UnixMicro())}
		clock.RunFor(time.Minute)
		f.record.Incarnations[0] = other
		if reason := f.checkSelf(); (reason != "") != test.isSuperseded ||
			f.incarnation.IsBefore(other) != test.isSuperseded {
			t.Errorf("a process that %s gives reason %q and incarnation %+v", name, reason, f.incarnation)
		}
	}
}
