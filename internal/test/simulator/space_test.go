package simulator

import (
	"errors"
	"math"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (n *Node) setLowOnSpace(isLow bool) {
	n.Core().Replica.SetIngestPaused(isLow)
	n.Core().Sequencer.SetLowOnSpace(isLow)
}

func TestNodesThatAreLowOnSpaceStopGrowingAndStillErase(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 2})
	o, other := s.Organizations[0], s.Organizations[1]
	o.Nodes[0].setLowOnSpace(true)
	stored := o.appendAndWait(3) // Two nodes with space carry on.
	s.Clock.RunFor(time.Second)

	o.Nodes[1].setLowOnSpace(true)
	s.Clock.RunFor(time.Second)
	refused, foreign := o.AppendMany(1)[0], other.appendAndWait(1)[0]
	o.Read(stored[0])
	o.Erase(stored[1])
	hasBackup := false
	o.Nodes[1].BackUpOwnChain(func(Backup) { hasBackup = true })
	s.Clock.RunFor(20 * time.Second)
	if refused.IsAcknowledged() || o.Nodes[0].IsExposing(foreign.ID) || o.Nodes[1].IsExposing(foreign.ID) {
		t.Fatal("a node that is low on space has stored a new record or another member's block")
	}
	if stored[0].Content == nil || !stored[1].isErased || !hasBackup {
		t.Fatalf("content: %v, erased: %t, backup: %t", stored[0].Content, stored[1].isErased, hasBackup)
	}

	o.Nodes[0].setLowOnSpace(false)
	o.Nodes[1].setLowOnSpace(false)
	s.CheckFinalState()
}

// fillDisk leaves availableBytes to all classes of writes together, and is a whole disk again with math.MaxInt64.
func (n *Node) fillDisk(availableBytes int64) {
	isLow := availableBytes < math.MaxInt64
	n.space.SetMeasurement(diskspace.Measurement{AvailableBytes: availableBytes, IsLow: isLow})
	n.setLowOnSpace(isLow)
}

func (n *Node) restartWithFullDisk() {
	n.Kill()
	n.Start()
	n.setLowOnSpace(true)
}

// readOnce returns the state of record at n, or fails the test.
func (n *Node) readOnce(t *testing.T, record *Record) (state sequencer.ContentState) {
	t.Helper()
	readErr := errors.New("the read has not returned")
	n.Core().Sequencer.ReadContent(record.ID, func(content sequencer.Content, err error) {
		state, readErr = content.State, err
	})
	n.simulation.Clock.RunFor(200 * time.Millisecond)
	if readErr != nil {
		t.Fatalf("reading %v at %v: %v", record.ID, n, readErr)
	}
	return state
}

func TestRestartedNodesStillRefuseAppendsOnFullDisks(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 2})
	o := s.Organizations[0]
	stored := o.appendAndWait(1)
	o.Nodes[0].setLowOnSpace(true)
	o.Nodes[1].setLowOnSpace(true)
	for _, node := range o.Nodes[:2] {
		node.restartWithFullDisk()
		s.Clock.RunFor(5 * time.Second)
	}
	refused := o.AppendMany(1)[0]
	o.Erase(stored[0])
	s.Clock.RunFor(time.Minute)
	if refused.IsAcknowledged() || !stored[0].isErased {
		t.Fatalf("appended: %t, erased: %t, expected only the erasure", refused.IsAcknowledged(), stored[0].isErased)
	}
	o.Nodes[0].setLowOnSpace(false)
	o.Nodes[1].setLowOnSpace(false)
	s.CheckFinalState()
}

func TestRestartOnAFullDiskStoresNoMoreOfABacklogThanFits(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 2})
	o, other := s.Organizations[0], s.Organizations[1]
	full, stored := o.Nodes[2], o.appendAndWait(1)[0]
	s.Clock.RunFor(time.Second)
	full.fillDisk(20_000)
	backlog := other.appendAndWait(1000)
	s.Clock.RunFor(time.Second)
	full.restartWithFullDisk()
	s.Clock.RunFor(20 * time.Second)
	fetchCount := full.countReceivedBlocks(other)
	s.Clock.RunFor(20 * time.Second)
	expectAtMost(t, "blocks received without space for them", full.countReceivedBlocks(other)-fetchCount, 0)
	expectAtMost(t, "stored blocks of the backlog", full.Core().Store.Committed().Head(other.ID).Sequence, 20_000/33)
	if full.Core().Replica.IsRecovered() || full.readOnce(t, stored) != sequencer.ContentAvailable {
		t.Fatal("expected a node that serves its records, and gives no negative answer")
	}
	full.fillDisk(math.MaxInt64)
	s.waitForExposure(backlog[len(backlog)-1].ID, o)
	s.CheckFinalState()
}

func TestNodeWithoutSpaceForTheLogErasesAndServesTheRecordsThatItHolds(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		s := startScenario(t, Config{OrganizationCount: 2})
		o := s.Organizations[0]
		stored := o.appendAndWait(3)
		s.Clock.RunFor(time.Second)
		full := o.FindLeader()
		if !isLeader {
			full = o.Nodes[(full.peer.NodeIndex+1)%len(o.Nodes)]
		}
		full.fillDisk(0)
		later := o.appendAndWait(20)
		for index, restarts := range []bool{false, true} {
			if restarts {
				full.restartWithFullDisk()
			}
			s.Clock.RunFor(5 * time.Second)
			erased := stored[index]
			for o.Erase(erased); !erased.isErased; {
				s.Clock.RunFor(time.Millisecond)
			}
			if full.readOnce(t, stored[0]) != sequencer.ContentErased || full.readOnce(t, erased) != sequencer.ContentErased ||
				full.readOnce(t, stored[2]) != sequencer.ContentAvailable {
				t.Fatal("expected the erased records to be erased, and the other to be available")
			}
		}
		o.Erase(stored[2]) // No read follows.
		s.Clock.RunFor(20 * time.Second)
		for _, record := range slices.Concat(stored, later) {
			if paths := full.Disk.FindBytes(record.Request.Payload); len(paths) > 0 {
				t.Fatalf("%v holds the payload of %v, which is erased or had no space", paths, record.ID)
			}
		}
		report, err := ownchain.Check(
			ownchain.Options{FS: full.Disk.FS(), Directory: dataDirectory + datadir.Own, NetworkID: s.keys.ID, Member: o.ID},
			nil,
		)
		if err != nil || len(report.Problems) > 0 || report.ErasedCount != uint64(len(stored)) {
			t.Errorf("Check gives %+v and the error %v, expected %d erased records", report, err, len(stored))
		}
		expectAtMost(t, "own blocks in the full node's graph", full.Core().Store.Committed().Head(o.ID).Sequence, 3)

		full.fillDisk(math.MaxInt64)
		s.Clock.RunFor(10 * time.Second)
		if full.readOnce(t, later[0]) != sequencer.ContentAvailable {
			t.Fatal("the node has not caught up")
		}
		s.CheckFinalState()
	}
}

func TestNodeWithoutSpaceForTheLogErasesBesideASlowSibling(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 2})
	o := s.Organizations[0]
	stored := o.appendAndWait(2)
	s.Clock.RunFor(time.Second)
	leaderIndex := o.FindLeader().peer.NodeIndex
	full, slow := o.Nodes[(leaderIndex+1)%len(o.Nodes)], o.Nodes[(leaderIndex+2)%len(o.Nodes)]
	full.fillDisk(0)
	o.appendAndWait(20)
	slow.SetSyncDuration(1100 * time.Millisecond)
	defer o.StartLoad(Load{BatchesPerSecond: 15, MaxPayloadBytes: 10})()
	s.Clock.RunFor(5 * time.Second)
	o.Erase(stored[0])
	s.Clock.RunFor(20 * time.Second)
	if paths := full.Disk.FindBytes(stored[0].Request.Payload); len(paths) > 0 {
		t.Errorf("%v holds the payload of an erased record", paths)
	}
	readErr := errors.New("the read has not returned")
	full.Core().Sequencer.ReadContent(stored[1].ID, func(_ sequencer.Content, err error) { readErr = err })
	if s.Clock.RunFor(5 * time.Second); readErr != nil {
		t.Errorf("reading a held record: %v", readErr)
	}
}

func TestOrganizationErasesAfterAJointRestartWhicheverFullNodeIsElected(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := startScenario(t, Config{Seed: seed + 1, OrganizationCount: 2})
		o, other := s.Organizations[0], s.Organizations[1]
		stored := o.appendAndWait(1)[0]
		full := slices.Concat(o.Nodes, o.Nodes)[seed%3:][:1+2*(seed%2)]
		// The graphs end at different blocks, and the later own blocks witness what the first node lacks.
		for _, node := range full {
			s.Clock.RunFor(time.Second)
			node.space.SetMeasurement(diskspace.Measurement{AvailableBytes: 1 << 19, ReserveBytes: 1 << 20, IsLow: true})
			node.setLowOnSpace(true)
			other.appendAndWait(5)
			s.Clock.RunFor(7 * time.Second)
		}
		o.PowerOff()
		o.Start()
		for _, node := range full {
			node.setLowOnSpace(true)
		}
		o.Erase(stored)
		if s.Clock.RunFor(25 * time.Second); !stored.isErased {
			t.Fatalf("seed %d: no erasure with %d full disks: %+v", seed+1, len(full), o.FindLeader().Core().Sequencer.Status())
		}
	}
}

func TestFullFollowerRejoinsTheQuorumIfTheRestOfTheLogFits(t *testing.T) {
	for reserveBytes, isFitting := range map[int64]bool{1 << 20: true, 1 << 10: false} {
		s := startScenario(t, Config{OrganizationCount: 2})
		o := s.Organizations[0]
		stored, leader := o.appendAndWait(1)[0], o.FindLeader()
		s.Clock.RunFor(time.Second)
		full := o.Nodes[(leader.peer.NodeIndex+1)%len(o.Nodes)]
		full.space.SetMeasurement(
			diskspace.Measurement{AvailableBytes: reserveBytes * 5 / 8, ReserveBytes: reserveBytes, IsLow: true},
		)
		full.setLowOnSpace(true)
		later := o.appendAndWait(20)
		s.Clock.RunFor(time.Second)
		leader.Kill()
		o.Read(later[0])
		o.Erase(stored)
		s.Clock.RunFor(20 * time.Second)
		isStored := len(full.Disk.FindBytes(later[0].Request.Payload)) > 0
		if isRead := later[0].Content != nil; isStored != isFitting || !isRead || stored.isErased != isFitting {
			t.Errorf("read: %t, expected true; stored: %t, erased: %t, expected %t",
				isRead, isStored, stored.isErased, isFitting)
		}
	}
}

func TestLeaderThatCannotCommitServesOnlyRecordsThatNoEntryErases(t *testing.T) {
	// The leader dies at each moment of an erasure. The survivor can hold that entry without knowing of its commit.
	unknownCount := 0
	for delay := time.Duration(0); delay < 6*time.Millisecond; delay += 500 * time.Microsecond {
		s := startScenario(t, Config{OrganizationCount: 2})
		o := s.Organizations[0]
		stored, leader := o.appendAndWait(2), o.FindLeader()
		s.Clock.RunFor(time.Second)
		full, survivor := o.Nodes[(leader.peer.NodeIndex+1)%3], o.Nodes[(leader.peer.NodeIndex+2)%3]
		full.fillDisk(0)
		later := o.appendAndWait(20)[0]
		s.Clock.RunFor(time.Second)
		isAcknowledged := false
		leader.Core().Sequencer.EraseRecords([]block.ID{stored[0].ID}, func(_ int, err error) { isAcknowledged = err == nil })
		s.Clock.RunFor(delay)
		leader.Kill()
		s.Clock.RunFor(20 * time.Second)
		for _, record := range []*Record{stored[1], later} {
			if state := survivor.readOnce(t, record); state != sequencer.ContentAvailable {
				t.Errorf("after %v, record %v has the state %v, expected it to be available", delay, record.ID, state)
			}
		}
		readErased := func() (state sequencer.ContentState, isAnswered bool) {
			survivor.Core().Sequencer.ReadContent(stored[0].ID, func(content sequencer.Content, err error) {
				state, isAnswered = content.State, err == nil
			})
			s.Clock.RunFor(time.Second)
			return state, isAnswered
		}
		state, isAnswered := readErased()
		if !isAnswered {
			unknownCount++
		} else if isAcknowledged && state != sequencer.ContentErased {
			t.Errorf("after %v, the survivor serves a record whose erasure was acknowledged", delay)
		}
		full.fillDisk(math.MaxInt64)
		s.Clock.RunFor(20 * time.Second)
		if final, isFinal := readErased(); !isFinal || isAnswered && final != state {
			t.Errorf("after %v, the state %v has become %v with space (answered: %t)", delay, state, final, isFinal)
		}
	}
	if unknownCount == 0 {
		t.Error("no survivor has held the erasure unapplied")
	}
}

func TestJointRestartGivesALaggingFullNodeNoBacklog(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 2})
	o := s.Organizations[0]
	stored := o.appendAndWait(1)[0]
	s.Clock.RunFor(time.Second)
	lagging := o.Nodes[0]
	lagging.fillDisk(0)
	first := o.appendAndWait(1)[0]
	for range 8 {
		o.Append(o.NewRecord(64 << 10))
		s.Clock.RunFor(200 * time.Millisecond)
	}
	o.Nodes[1].fillDisk(0)
	for range 4 {
		o.PowerOff()
		o.Start()
		lagging.setLowOnSpace(true)
		o.Nodes[1].setLowOnSpace(true)
		s.Clock.RunFor(5 * time.Second)
	}
	o.Erase(stored)
	s.Clock.RunFor(20 * time.Second)
	if paths := lagging.Disk.FindBytes(first.Request.Payload); len(paths) > 0 || !stored.isErased {
		t.Errorf("%v holds a record that had no space, or the erasure has failed: %t", paths, !stored.isErased)
	}
}

func TestFullFollowerThatIsCutOffFromTheOtherStoresNoRecords(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 2})
	o := s.Organizations[0]
	stored, leader := o.appendAndWait(1)[0], o.FindLeader()
	full, other := leader.listSiblings()[0], leader.listSiblings()[1]
	s.Partition(func(from, to *Node) bool { return from == full && to == other || from == other && to == full })
	s.Clock.RunFor(5 * time.Second)
	full.fillDisk(0)
	s.Clock.RunFor(time.Second)
	for range 20 {
		record := o.appendAndWait(1)[0]
		if s.Clock.RunFor(200 * time.Millisecond); len(full.Disk.FindBytes(record.Request.Payload)) > 0 {
			t.Fatalf("%v holds the payload of %v, which had no space", full, record.ID)
		}
	}
	if full.readOnce(t, stored) != sequencer.ContentAvailable {
		t.Fatal("the full node does not serve the record that it holds")
	}
}

func TestBurstOfLargeAppendsStopsAtTheRoomOfEachDisk(t *testing.T) {
	const roomBytes, payloadBytes = 2 << 20, 1 << 20
	for name, tightOffsets := range map[string][]int{"a follower": {1}, "both followers": {1, 2}, "the leader": {0}} {
		s := startScenario(t, Config{OrganizationCount: 2})
		o := s.Organizations[0]
		stored, leader := o.appendAndWait(1)[0], o.FindLeader()
		var tight []*Node
		for _, offset := range tightOffsets {
			node := o.Nodes[(leader.peer.NodeIndex+offset)%len(o.Nodes)]
			node.space.SetMeasurement(diskspace.Measurement{AvailableBytes: roomBytes + 1<<20, ReserveBytes: 4 << 20})
			tight = append(tight, node)
		}
		s.Clock.RunFor(time.Second)
		for range 8 {
			o.Append(o.NewRecord(payloadBytes))
		}
		s.Clock.RunFor(2 * time.Second)
		for _, node := range tight {
			info := testnetwork.Must(node.Disk.FS().Stat(path.Join(datadir.Own, "log")))
			if info.Size() < roomBytes || info.Size() > roomBytes+2*payloadBytes {
				t.Errorf("%s: the log of %v has %d bytes, expected about %d", name, node, info.Size(), roomBytes)
			}
			node.fillDisk(1 << 16)
		}
		o.Erase(stored)
		if s.Clock.RunFor(10 * time.Second); !stored.isErased {
			t.Errorf("%s: the erasure has failed", name)
		}
		for _, node := range tight {
			node.fillDisk(math.MaxInt64)
		}
		s.CheckFinalState()
	}
}

func TestFullFollowersTakeTheRecordsInFlightIfTheyFitAtAll(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 2})
	o := s.Organizations[0]
	stored, leader := o.appendAndWait(1)[0], o.FindLeader()
	s.Clock.RunFor(time.Second)
	// The leader admits the record before it learns that the followers are low.
	for _, follower := range leader.listSiblings() {
		follower.space.SetMeasurement(diskspace.Measurement{AvailableBytes: 4 << 20, ReserveBytes: 8 << 20, IsLow: true})
	}
	leader.Append([]*Record{o.NewRecord(3 << 20)}, func(bool) {})
	s.Clock.RunFor(time.Second)
	for _, follower := range leader.listSiblings() {
		follower.setLowOnSpace(true)
	}
	s.Clock.RunFor(time.Second)
	o.Erase(stored)
	if s.Clock.RunFor(10 * time.Second); !stored.isErased {
		t.Error("the erasure has failed")
	}
}

// The log grows by more than a page of entries during each barrier.
func TestNodeWithoutSpaceForTheLogErasesBesideASlowSiblingUnderLargeAppends(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 1})
	o := s.Organizations[0]
	stored := o.appendAndWait(2)
	s.Clock.RunFor(time.Second)
	leaderIndex := o.FindLeader().peer.NodeIndex
	full, slow := o.Nodes[(leaderIndex+1)%len(o.Nodes)], o.Nodes[(leaderIndex+2)%len(o.Nodes)]
	full.fillDisk(0)
	o.appendAndWait(20)
	slow.SetSyncDuration(1100 * time.Millisecond)
	appendFor := func(duration time.Duration) {
		const interval = 250 * time.Millisecond
		for range duration / interval {
			o.FindLeader().Append([]*Record{o.NewRecord(300_000)}, func(bool) {})
			s.Clock.RunFor(interval)
		}
	}
	appendFor(20 * time.Second)
	o.Erase(stored[0])
	appendFor(7 * time.Second)
	if paths := full.Disk.FindBytes(stored[0].Request.Payload); !stored[0].isErased || len(paths) > 0 {
		t.Errorf("erased: %t, and %v holds the payload", stored[0].isErased, paths)
	}
	readErr := errors.New("the read has not returned")
	full.Core().Sequencer.ReadContent(stored[1].ID, func(_ sequencer.Content, err error) { readErr = err })
	if appendFor(5 * time.Second); readErr != nil {
		t.Errorf("reading a held record: %v", readErr)
	}
}
