package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
)

// settlingDuration is long enough for links to open and a leader to commit, and too short for a pairing.
const settlingDuration = 2 * simnet.MaxReconnectDelay

// startOrganization returns the nodes of a lone organization, its leader first. No peer can reveal a lost block.
func startOrganization(t *testing.T) (s *Simulation, a, b, c *Node) {
	t.Helper()
	s = startScenario(t, Config{OrganizationCount: 1})
	s.Organizations[0].appendAndWait(1)
	a = s.Organizations[0].FindLeader()
	siblings := a.listSiblings()
	return s, a, siblings[0], siblings[1]
}

// cutLink blocks the traffic between two nodes, and closes their cluster link at once.
func (s *Simulation) cutLink(first, second *Node) (heal func()) {
	heal = s.Partition(func(from, to *Node) bool { return from == first && to == second || from == second && to == first })
	for _, link := range s.cluster.ListLinks(first.peer) {
		if link.Peer() == second.peer {
			s.cluster.ResetLink(link)
		}
	}
	return heal
}

// tryAppend attempts an append at the node for a few seconds, and returns the record if it is acknowledged.
func (n *Node) tryAppend() (acknowledged *Record) {
	s, record := n.simulation, n.organization.NewRecord(0)
	for range 25 {
		n.Append([]*Record{record}, func(bool) {})
		if s.Clock.RunUntil(clientRetryDelay, record.IsAcknowledged) {
			return record
		}
	}
	n.organization.Append(record) // The final check expects every record.
	return nil
}

// snapshotPairedDisk returns the disk of node while it is paired with the sibling that is not absent.
func (s *Simulation) snapshotPairedDisk(node, absent *Node) *simdisk.Snapshot {
	heal := s.Isolate(absent)
	s.Clock.RunFor(pairingDuration)
	snapshot := node.Disk.TakeSnapshot()
	heal()
	s.Clock.RunFor(2 * settlingDuration)
	s.WaitUntilReady()
	return snapshot
}

// expectNoAppendAfterRollback rolls back b, which can reach only c. If a and b have
// committed without c, a block of b and c would repeat a sequence.
func (s *Simulation) expectNoAppendAfterRollback(t *testing.T, a, b *Node, snapshot *simdisk.Snapshot, heal func()) {
	t.Helper()
	healA := s.Isolate(a)
	b.RollBack(snapshot)
	heal()
	b.Start()
	s.Clock.RunFor(2 * settlingDuration)
	b.tryAppend()
	healA()
	s.CheckFinalState()
}

func TestTwoIntactDisksContinueBesideADeadNode(t *testing.T) {
	for name, disturb := range map[string]func(b, c *Node){
		"one is killed":   func(b, _ *Node) { b.Kill() },
		"one loses power": func(_, c *Node) { c.PowerOff() },
		"both lose power": func(b, _ *Node) { b.organization.PowerOff() },
	} {
		t.Run(name, func(t *testing.T) {
			s, a, b, c := startOrganization(t)
			a.PowerOff()
			s.Clock.RunFor(pairingDuration)
			for range 3 {
				disturb(b, c)
				b.Start()
				c.Start()
				b.organization.appendAndWait(1)
			}
			a.Start()
			s.WaitUntilReady()
			// The pair has ended, so either of its nodes may fail.
			b.PowerOff()
			b.organization.appendAndWait(1)
			b.Start()
			s.CheckFinalState()
		})
	}
}

func TestFullDiskRightAfterASiblingsDeathNeedsNoAnswer(t *testing.T) {
	s, a, b, _ := startOrganization(t)
	a.PowerOff()
	b.SetDiskFull(true)
	records := b.organization.AppendMany(1)
	s.Clock.RunFor(3 * time.Second)
	b.SetDiskFull(false)
	s.WaitForAcknowledgment(records...)
	a.Start()
	s.CheckFinalState()
}

func TestNodeWhosePartnerDiesWaitsForAnOverride(t *testing.T) {
	s, a, b, c := startOrganization(t)
	heal := s.Isolate(a)
	s.Clock.RunFor(pairingDuration)
	c.PowerOff()
	heal()
	s.Clock.RunFor(pairingDuration)
	expected := fmt.Sprintf("a release from node %d", c.peer.NodeIndex)
	if waitingFor := b.Core().Sequencer.Status().WaitingFor; !strings.HasPrefix(waitingFor, expected) {
		t.Fatalf("%v waits for %q, expected %q", b, waitingFor, expected)
	}
	b.Core().Sequencer.OverrideSiblings()
	b.organization.appendAndWait(1)
	c.Start()
	s.CheckFinalState()
}

func TestReleaseWaitsOnlyForTheRemovalOfAStoredVoucher(t *testing.T) {
	for name, hasStoredVoucher := range map[string]bool{"no stored voucher": false, "stored voucher": true} {
		t.Run(name, func(t *testing.T) {
			s, a, b, c := startOrganization(t)
			heal := s.Isolate(a)
			if !s.Clock.RunUntil(pairingDuration, func() bool { return c.Core().Sequencer.Status().HasPairingState }) {
				t.Fatalf("%v has made no promise", c)
			}
			c.SetJobsHanging(!hasStoredVoucher)
			s.Clock.RunFor(500 * time.Millisecond)
			if !b.Core().Sequencer.Status().HasPairingState {
				t.Fatalf("%v has made no promise", b)
			}
			c.SetJobsHanging(true)
			heal()
			s.Clock.RunFor(2 * settlingDuration)
			c.PowerOff()
			if isAcknowledged := b.tryAppend() != nil; isAcknowledged == hasStoredVoucher {
				t.Errorf("the append's acknowledgment is %v, expected %v", isAcknowledged, !hasStoredVoucher)
			}
			c.SetJobsHanging(false)
			c.Start()
			s.CheckFinalState()
		})
	}
}

func TestRolledBackPromiseIsNoVoucher(t *testing.T) {
	s, a, b, c := startOrganization(t)
	snapshot := s.snapshotPairedDisk(b, a)
	heal := s.Isolate(c)
	if b.tryAppend() == nil {
		t.Fatal("two connected nodes have not committed")
	}
	s.expectNoAppendAfterRollback(t, a, b, snapshot, heal)
}

func TestRolledBackVoucherDoesNotOutliveRecovery(t *testing.T) {
	s, a, b, c := startOrganization(t)
	snapshotOfB, snapshotOfC := s.snapshotPairedDisk(b, a), s.snapshotPairedDisk(c, a)
	// c gets the answer of a, and only then that of b, so that it never sees a back in Raft.
	healBC := s.cutLink(b, c)
	c.RollBack(snapshotOfC)
	c.Start()
	s.Clock.RunFor(settlingDuration)
	healAC := s.cutLink(a, c)
	healBC()
	s.Clock.RunFor(settlingDuration)
	healBC = s.cutLink(b, c)
	if b.tryAppend() == nil {
		t.Fatal("two connected nodes have not committed")
	}
	if c.Core().Sequencer.Status().Role == sequencer.RoleRecovering {
		t.Fatalf("%v has not recovered, so no other disk may fail", c)
	}
	s.expectNoAppendAfterRollback(t, a, b, snapshotOfB, func() {
		healAC()
		healBC()
	})
}

func TestRolledBackVoucherDoesNotBreakAPromise(t *testing.T) {
	s, a, b, c := startOrganization(t)
	snapshotOfA := s.snapshotPairedDisk(a, c)
	a.Kill()
	s.Clock.RunFor(pairingDuration)
	snapshotOfB := b.Disk.TakeSnapshot()
	// a returns with a voucher for b and gets the answer of c. Then b restarts and reaches only a.
	healAB, healBC := s.cutLink(a, b), s.cutLink(b, c)
	a.RollBack(snapshotOfA)
	a.Start()
	s.Clock.RunFor(settlingDuration)
	healAC := s.cutLink(a, c)
	b.Kill()
	b.Start()
	s.Clock.RunFor(settlingDuration) // b announces itself only once its incarnation is durable
	// b cannot answer before it has stored a's incarnation, so a still has its voucher when it answers b.
	b.SetJobsHanging(true)
	healAB()
	s.Clock.RunFor(settlingDuration)
	b.SetJobsHanging(false)
	if b.tryAppend() == nil {
		healAC()
		healBC()
		s.CheckFinalState()
		return
	}
	t.Errorf("%v has committed with %v although %v vouches for it", b, a, c)
	s.expectNoAppendAfterRollback(t, a, b, snapshotOfB, func() {
		healAC()
		healBC()
	})
}

func TestReplacedMachineThatReturnsInAPartitionDoesNotCount(t *testing.T) {
	for _, isCloned := range []bool{false, true} {
		for _, hasNewCertificate := range []bool{false, true} {
			t.Run(fmt.Sprintf("cloned %t, new certificate %t", isCloned, hasNewCertificate), func(t *testing.T) {
				s, a, b, c := startOrganization(t)
				var snapshot *simdisk.Snapshot
				if isCloned {
					snapshot = a.Disk.TakeSnapshot()
				}
				former := a.Replace(snapshot, hasNewCertificate)
				s.WaitUntilReady()
				heal := s.cutLink(b, c)
				former.ReachedSiblings = []*Node{b}
				s.Clock.RunFor(2 * settlingDuration)
				if c.tryAppend() == nil {
					t.Error("the successor and its sibling have not committed")
				}
				if b.tryAppend() != nil {
					t.Error("the former machine and its sibling have committed")
				}
				expected := map[bool]string{false: "another process", true: "a later mesh certificate"}[hasNewCertificate]
				if alarm := former.Status().Alarm; !strings.HasPrefix(alarm, expected) {
					t.Errorf("the former machine has alarm %q, expected %q", alarm, expected)
				}
				former.Stop()
				heal()
				s.CheckFinalState()
			})
		}
	}
}

func TestReplacedCertificateStaysFencedAfterRestartsAndAWipe(t *testing.T) {
	s, a, b, c := startOrganization(t)
	a.Replace(nil, true).Stop()
	s.WaitUntilReady()
	a.organization.PowerOff()
	b.Wipe()
	// An empty machine starts with the replaced certificate.
	disk := a.Disk
	a.Disk = simdisk.New(1)
	a.generation--
	a.hasLostData = true
	a.promisedFrontier = nil
	s.cluster.SetGeneration(a.peer, a.generation)
	heal := s.cutLink(a, c)
	a.organization.Start()
	s.Clock.RunFor(pairingDuration)
	if status := a.Core().Sequencer.Status(); status.Head.Sequence != 0 || status.Alarm == "" {
		t.Errorf(
			"the replaced certificate's holder has head %v and alarm %q, expected none and one",
			status.Head,
			status.Alarm,
		)
	}
	a.Kill()
	heal()
	a.Disk = disk
	a.generation++
	s.cluster.SetGeneration(a.peer, a.generation)
	a.Start()
	s.CheckFinalState()
}

func TestRestartedNodeIsNotReadyWhileASiblingIsBoundToIt(t *testing.T) {
	s, a, b, c := startOrganization(t)
	isBound := func() bool { return c.Core().Sequencer.Status().HasPairingState }
	healA := s.Isolate(a)
	s.Clock.RunUntil(pairingDuration, isBound)
	healLink := s.cutLink(a, c)
	b.PowerOff() // before it has stored its own promise
	healA()
	b.Start()
	s.Clock.RunFor(settlingDuration)
	if !isBound() || b.IsReady() {
		t.Fatalf("%v is bound: %v; %v is ready: %v", c, isBound(), b, b.IsReady())
	}
	healLink()
	s.WaitUntilReady()
	b.Kill()
	if c.tryAppend() == nil {
		t.Error("the two remaining nodes acknowledge no append")
	}
	b.Start()
	s.CheckFinalState()
}
