package cluster

import (
	"errors"
	"testing"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/clusterwire"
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
