package simulator

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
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

func TestArchiveGrowsWhileTheWriterReceivesNoLogEntries(t *testing.T) {
	t.Parallel()
	s, stopLoad := startArchives(t)
	o := s.Organizations[0]
	var writer *Node
	s.ObserveSiblingFrame = s.decodeFrames(func(from, _ *Node, message wire.Message) {
		if _, isProposal := message.(*wire.ArchiveProposal); isProposal && from.organization == o {
			writer = from
		}
	})
	s.Clock.RunUntil(10*time.Second, func() bool { return writer != nil })
	isolated, leader := writer.peer, o.FindLeader()
	s.cluster.Partition(func(from, to network.Peer) bool { return from == isolated || to == isolated })
	count := leader.CountFloorSegments()
	if s.Clock.RunFor(20 * time.Second); leader.CountFloorSegments() < count+5 {
		t.Errorf("the floor has risen from %d to %d, expected at least 5 more", count, leader.CountFloorSegments())
	}
	s.cluster.Partition(s.isBlocked)
	stopLoad()
	s.CheckFinalState()
}

func TestBacklogThatExceedsTheDiskWaitsForTheArchive(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{
		OrganizationCount: 3, Edges: [][2]int{{0, 2}}, Absent: []int{1}, HasArchives: true, SegmentBytes: 32 << 10,
		WindowBytes: 256 << 10, Link: simnet.Options{BytesPerSecond: 400 << 10},
	})
	o, holder := s.Organizations[0], s.Organizations[2]
	ranges, head := s.Organizations[1].signChain(200_000)
	holder.loadRanges(ranges)
	holder.Start()
	s.Clock.RunUntil(time.Minute, func() bool { return o.Nodes[0].CountFloorSegments() > 0 })
	o.SetStoreDown(true)
	for range 200 {
		for _, node := range o.Nodes {
			node.space.SetMeasurement(diskspace.Measurement{AvailableBytes: 2 << 20})
		}
		s.Clock.RunFor(100 * time.Millisecond)
	}
	for _, node := range o.Nodes {
		expectAtMost(t, "local segments", node.countLocalLogs(), 60)
		node.fillDisk(math.MaxInt64)
	}
	o.SetStoreDown(false)
	s.Clock.RunUntil(time.Minute, func() bool { return o.Nodes[1].IsExposing(head) }) // The link needs 16 s.
	s.waitForExposure(head, o)
}

// The nodes receive different packs, and one pack exceeds the window. So the verifier of an archive segment can need a
// further pack before it may delete anything.
func TestBacklogThatWaitsForTheArchiveEndsWithASmallWindow(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{
		OrganizationCount: 3, Edges: [][2]int{{0, 2}}, Absent: []int{1}, HasArchives: true, SegmentBytes: 32 << 10,
		WindowBytes: 64 << 10, Link: simnet.Options{BytesPerSecond: 400 << 10},
	})
	o, holder := s.Organizations[0], s.Organizations[2]
	ranges, head := s.Organizations[1].signChain(200_000)
	holder.loadRanges(ranges)
	holder.Start()
	s.WaitUntil(2*time.Minute, "the end of the backlog", func() (err error) {
		for _, node := range o.Nodes {
			if node.space.SetMeasurement(diskspace.Measurement{AvailableBytes: 5 << 20}); !node.IsExposing(head) {
				err = fmt.Errorf("%v lacks block %s, and reports %q", node, head, node.getArchiveProblem())
			}
		}
		return err
	})
}
