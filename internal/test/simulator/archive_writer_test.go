package simulator

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
)

func TestFollowersWriteAndVerifyTheArchiveWhileBothRun(t *testing.T) {
	t.Parallel()
	s, stopLoad := startArchives(t)
	o := s.Organizations[0]
	leader := o.FindLeader()
	var writer, verifier *Node
	leaderOfferCount := 0
	s.ObserveSiblingFrame = s.decodeFrames(func(from, to *Node, message wire.Message) {
		if _, isOffer := message.(*wire.ArchiveOffer); isOffer && from.organization == o {
			if writer, verifier = from, to; from == leader || to == leader {
				leaderOfferCount++
			}
		}
	})
	expectProgress := func() {
		t.Helper()
		count := leader.CountFloorSegments()
		if s.Clock.RunFor(15 * time.Second); leader.CountFloorSegments() < count+3 {
			t.Fatalf("the floor has risen from %d to %d, expected at least 3 more", count, leader.CountFloorSegments())
		}
	}
	if expectProgress(); leaderOfferCount > 0 {
		t.Fatalf("the leader has written or verified %d segments, expected 0", leaderOfferCount)
	}
	absent := writer
	absent.Kill()
	if expectProgress(); writer != leader || verifier == absent {
		t.Errorf("%v writes and %v verifies while %v is down, expected the leader %v", writer, verifier, absent, leader)
	}
	absent.Start()
	stopLoad()
	s.CheckFinalState()
}
