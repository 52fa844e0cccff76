package simulator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func TestRestoredOrganizationSignsNothingUntilPeersReturnItsChain(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 3})
	restored := s.Organizations[0]
	restored.appendAndWait(5)
	backup := restored.SnapshotDisks()
	lost := restored.appendAndWait(1000)
	s.WaitForSync()

	heal := s.Isolate(restored.Nodes...)
	restored.RestoreAll(backup)
	next := restored.AppendMany(1)[0]
	for range 3 {
		restored.PowerOff()
		restored.Start()
		s.Clock.RunFor(SyncTimeout)
	}
	if next.IsAcknowledged() {
		t.Fatalf("block %v is acknowledged while no peer is reachable", next.ID)
	}
	heal()
	s.CheckFinalState()
	if next.ID.Sequence <= 1005 {
		t.Errorf("the next block has sequence %d, expected one after the 1005 published blocks", next.ID.Sequence)
	}
	var state sequencer.ContentState
	restored.Nodes[0].Core().Sequencer.ReadContent(
		lost[0].ID,
		func(content sequencer.Content, _ error) { state = content.State },
	)
	s.Clock.RunFor(time.Second)
	if state != sequencer.ContentLost {
		t.Errorf("an adopted block's content is in state %d, expected ContentLost", state)
	}
}

func TestPowerLossAtEveryStepOfAnAppendLosesNothingAcknowledged(t *testing.T) {
	t.Parallel()
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		t.Run(fmt.Sprintf("%d nodes", nodeCount), func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, Config{OrganizationCount: 2})
			organization := s.Organizations[0]
			for stepCount, wasSent := 0, false; !wasSent; stepCount++ {
				record, leader := organization.NewRecord(0), organization.FindLeader()
				previous := leader.Core().Sequencer.Status().Head
				s.observeMessages(func(from, _ *Node, message wire.Message) {
					if sent, isRange := message.(*wire.Range); isRange && sent.Range.Creator == organization.ID &&
						sent.Range.Last() > previous.Sequence {
						from.checkDurability(record)
						wasSent = true
					}
				})
				leader.Append([]*Record{record}, func(bool) {})
				eventCount := 0
				s.Clock.RunUntil(time.Second, func() bool { eventCount++; return eventCount > stepCount })
				s.ObserveFrame = nil
				for offset := range nodeCount {
					node := organization.Nodes[(leader.peer.NodeIndex+offset)%len(organization.Nodes)]
					node.Disk.DropUnsynced()
					node.PowerOff()
				}
				organization.Start()
				organization.Append(record)
				s.WaitForClients()
				s.WaitForSync()
				s.Clock.RunFor(time.Second)
			}
			s.CheckFinalState()
		})
	}
}

func TestResumedLeaderIsFenced(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2, CheckpointBytes: 4 << 10})
	organization := s.Organizations[0]
	organization.appendAndWait(1)
	leader := organization.FindLeader()
	leader.SetPaused(true)
	queued := []*Record{organization.NewRecord(0), organization.NewRecord(0)}
	leader.Append(queued, func(bool) {})
	organization.appendAndWait(500)
	s.WaitForAcknowledgment(organization.AppendMany(1)...)
	s.Clock.RunFor(SyncTimeout)

	leader.SetPaused(false)
	organization.Append(queued...)
	s.CheckFinalState()
	if sequence := queued[0].ID.Sequence; sequence <= 502 {
		t.Errorf("the queued record has sequence %d, expected one after the 502 blocks that it missed", sequence)
	}
}

func TestNodeWithStaleDiskDoesNotCountTowardAQuorum(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"wipe", "rollback"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, Config{OrganizationCount: 2})
			organization := s.Organizations[0]
			organization.appendAndWait(3)
			s.WaitForSync()
			leader := organization.FindLeader()
			stale, lagging := organization.Nodes[(leader.peer.NodeIndex+1)%3], organization.Nodes[(leader.peer.NodeIndex+2)%3]
			snapshot := stale.Disk.TakeSnapshot()
			healPeers, healLagging := s.Isolate(organization.Nodes...), s.Isolate(lagging)
			organization.appendAndWait(20)

			leader.Kill()
			if fault == "wipe" {
				stale.Wipe()
			} else {
				stale.RollBack(snapshot)
			}
			stale.Start()
			healLagging()
			healPeers()
			next := organization.AppendMany(1)[0]
			s.Clock.RunFor(2 * SyncTimeout)
			if next.IsAcknowledged() || stale.IsReady() {
				t.Fatalf(
					"without the only current node, the append has ID %v and the stale node's readiness is %v",
					next.ID,
					stale.IsReady(),
				)
			}
			leader.Start()
			s.CheckFinalState()
		})
	}
}

func TestRetryAfterLostReplyAndFailoverReturnsTheOriginalBlock(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	organization := s.Organizations[0]
	record, leader := organization.NewRecord(0), organization.FindLeader()
	leader.Append([]*Record{record}, func(bool) { s.Clock.Schedule(0, leader.PowerOff) })
	s.WaitForAcknowledgment(record)
	original := record.ID
	organization.Append(record)
	s.CheckFinalState()
	if head := organization.FindLeader().Core().Sequencer.Status().Head; head != original {
		t.Errorf("the head is %v after the retry, expected the original block %v", head, original)
	}
}

func TestAppendsResumeWithinTwoSecondsOfALeaderFailure(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*Node){
		"kill":          (*Node).Kill,
		"power loss":    (*Node).PowerOff,
		"pause":         func(node *Node) { node.SetPaused(true) },
		"hanging fsync": func(node *Node) { node.SetJobsHanging(true) },
		"full disk":     func(node *Node) { node.SetDiskFull(true) },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, Config{OrganizationCount: 2})
			organization := s.Organizations[0]
			organization.appendAndWait(1)
			leader := organization.FindLeader()
			inject(leader)
			// The payload exceeds the space that the log has allocated.
			records, start := []*Record{organization.NewRecord(64 << 10)}, s.Clock.Elapsed()
			s.WaitUntil(SyncTimeout, "an append", func() error {
				if records[0].IsAcknowledged() {
					return nil
				}
				follower := organization.Nodes[(leader.peer.NodeIndex+1)%3]
				follower.Append(records, func(bool) {})
				return nodeError{follower}
			})
			expectAtMost(t, "simulated time without appends", s.Clock.Elapsed()-start, 2*time.Second)
			s.waitForExposure(records[0].ID, s.Organizations[1])
		})
	}
}

func TestAppendsContinueInAPartition(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 3})
	organization := s.Organizations[0]
	stopLoad := s.StartLoad(lightLoad)
	s.Clock.RunFor(time.Second)
	heal := s.Isolate(organization.Nodes...)
	for range 3 {
		leader := organization.FindLeader()
		leader.Kill()
		organization.appendAndWait(1)
		leader.Start()
		s.WaitUntilReady()
	}
	heal()
	stopLoad()
	s.CheckFinalState()
}

func TestHistoryAcrossKeyRotationsIsFetchedOnce(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 3, Absent: []int{2}})
	rotating, offline := s.Organizations[0], s.Organizations[2]
	for range 3 {
		rotating.appendAndWait(100)
		rotating.RotateKey()
		s.Clock.RunFor(time.Second)
	}
	rotating.appendAndWait(100)
	s.WaitForSync()
	offline.Start()
	s.CheckFinalState()
	status := rotating.FindLeader().Core().Sequencer.Status()
	if expected := rotating.listPublicKeys()[3]; status.SigningKey != expected {
		t.Errorf("the signing key is %v, expected %v", status.SigningKey, expected)
	}
	var err error
	rotating.Nodes[0].Core().Sequencer.RotateKey(rotating.keys[1].Credential, func(result error) { err = result })
	s.Clock.RunFor(time.Second)
	if !errors.Is(err, sequencer.ErrInvalid) {
		t.Errorf("a rotation back to a retired key has returned %v, expected ErrInvalid", err)
	}
	// While routes settle, a second neighbor can send the same small history.
	for _, node := range offline.Nodes {
		expectAtMost(t, "blocks received", node.countReceivedBlocks(rotating), 2*int(status.Head.Sequence))
	}
}

// A restored organization takes a recovered peer's progress for all that the peer holds.
func TestWipedNodeAdvertisesItsBlocksBeforeItReportsRecovery(t *testing.T) {
	t.Parallel()
	const blockCount = 5
	s := startScenario(t, Config{OrganizationCount: 2, RoundTrip: 2 * time.Millisecond})
	s.Organizations[0].appendAndWait(blockCount)
	s.WaitForSync()
	for _, wiped := range s.Organizations[1].Nodes {
		advertisedCount, reportCount := uint64(0), 0
		s.observeMessages(func(from, _ *Node, message wire.Message) {
			if progress, isProgress := message.(*wire.Progress); isProgress && from == wiped {
				for _, entry := range progress.Entries {
					advertisedCount += entry.Increase
				}
			}
			if state, isState := message.(*wire.State); isState && from == wiped && state.IsRecovered {
				reportCount++
				if advertisedCount < blockCount {
					t.Errorf("%v reports recovery after advertising %d blocks, expected %d", wiped, advertisedCount, blockCount)
				}
			}
		})
		wiped.Wipe()
		wiped.Start()
		s.Clock.RunFor(2 * time.Second)
		if reportCount == 0 {
			t.Errorf("%v has not reported recovery", wiped)
		}
	}
}
