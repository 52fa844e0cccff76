package simulator

import (
	"path"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/datadir"
)

// tryShow reports whether the node passes the barrier that precedes a response with id, within timeout.
func (n *Node) tryShow(id block.ID, timeout time.Duration) bool {
	const pollInterval = 20 * time.Millisecond
	for ; timeout > 0; timeout -= pollInterval {
		if n.IsExposing(id) && len(n.Core().Replica.SelectUnconfirmed([]block.ID{id})) == 0 {
			return true
		}
		n.simulation.Clock.RunFor(pollInterval)
	}
	return false
}

// tryFrontierBarrier reports whether the node passes the barrier that precedes a negative answer, within a second.
func (n *Node) tryFrontierBarrier() bool {
	barrier := n.Core().Replica.StartFrontierBarrier(func(block.MemberID) bool { return true })
	return n.simulation.Clock.RunUntil(time.Second, barrier.IsPassed)
}

// checkNoDenial fails the run if one of nodes would deny id within the next seconds.
func (s *Simulation) checkNoDenial(id block.ID, nodes ...*Node) {
	for range 10 {
		for _, node := range nodes {
			if node.tryFrontierBarrier() && !node.IsExposing(id) {
				s.failf("absence: %v would answer not_found for block %s, which its organization has shown", node, id)
			}
		}
		s.Clock.RunFor(200 * time.Millisecond)
	}
}

// checkAnswers fails the run unless each of nodes soon shows id and gives negative answers.
func (s *Simulation) checkAnswers(id block.ID, nodes ...*Node) {
	for _, node := range nodes {
		if !s.Clock.RunUntil(SyncTimeout, node.IsReady) || !node.tryShow(id, SyncTimeout) || !node.tryFrontierBarrier() {
			s.failf("%v does not answer for block %s after the fault", node, id)
		}
	}
}

// startTwoHolders returns a block that only the first two nodes of an organization hold, and that the first has shown.
// The organization is cut off from the block's creator, and the third node from all others.
func startTwoHolders(
	t *testing.T,
	beforeBlock func(nodes []*Node),
) (_ *Simulation, _ block.ID, healThird, healPeers func()) {
	t.Helper()
	s := startScenario(t, Config{OrganizationCount: 2})
	nodes := s.Organizations[0].Nodes
	s.Organizations[0].appendAndWait(1)
	s.WaitForSync()
	healThird = s.Isolate(nodes[2])
	beforeBlock(nodes)
	id := s.Organizations[1].appendAndWait(1)[0].ID
	if !nodes[0].tryShow(id, 5*time.Second) {
		t.Fatalf("%v does not show %s", nodes[0], id)
	}
	return s, id, healThird, s.Isolate(nodes...)
}

func TestShownBlockSurvivesTheDiskOfEitherHolder(t *testing.T) {
	t.Parallel()
	for lostIndex, name := range []string{"node that showed it", "node that confirmed it"} {
		t.Run(name, func(t *testing.T) {
			s, id, healThird, healPeers := startTwoHolders(t, func([]*Node) {})
			nodes := s.Organizations[0].Nodes
			lost, remaining := nodes[lostIndex], nodes[1-lostIndex]
			healRemaining := s.Isolate(remaining)
			lost.Wipe()
			healThird()
			lost.Start()
			s.checkNoDenial(id, lost, nodes[2])
			healRemaining()
			s.checkNoDenial(id, nodes...)
			s.checkAnswers(id, nodes...)
			healPeers()
			s.CheckFinalState()
		})
	}
}

func TestShownBlockSurvivesARollbackWhilePaired(t *testing.T) {
	t.Parallel()
	var rollBack func()
	s, id, healThird, healPeers := startTwoHolders(t, func(nodes []*Node) {
		nodes[0].simulation.Clock.RunFor(pairingDuration)
		snapshot := nodes[0].Disk.TakeSnapshot()
		rollBack = func() { nodes[0].RollBack(snapshot) }
	})
	pair := s.Organizations[0].Nodes[:2]
	rollBack()
	pair[0].Start()
	s.checkNoDenial(id, pair...)
	s.checkAnswers(id, pair...)
	healThird()
	healPeers()
	s.CheckFinalState()
}

// The block is at the node that loses its graph and at the dead one. The partner vouches only once it has the block too.
func TestPartnerThatLacksAShownBlockDoesNotVouch(t *testing.T) {
	t.Parallel()
	s, id, healThird, healPeers := startTwoHolders(
		t,
		func(nodes []*Node) { nodes[2].Core().Replica.SetIngestPaused(true) },
	)
	nodes := s.Organizations[0].Nodes
	holder, dead, partner := nodes[0], nodes[1], nodes[2]
	dead.PowerOff()
	healThird()
	s.Clock.RunFor(2 * pairingDuration)
	if status := holder.Core().Sequencer.Status(); !status.HasPairingState || status.IsPaired {
		t.Errorf("%v has a promise: %t, and is paired: %t; expected a promise only", holder, status.HasPairingState,
			status.IsPaired)
	}
	partner.Core().Replica.SetIngestPaused(false)
	if !s.Clock.RunUntil(pairingDuration, func() bool { return holder.Core().Sequencer.Status().IsPaired }) {
		t.Fatal("the nodes do not pair after the partner has caught up")
	}
	holder.Kill()
	holder.hasLostData, holder.promisedFrontier = true, nil
	if err := holder.Disk.FS().RemoveAll(path.Join(dataDirectory, datadir.Graph)); err != nil {
		t.Fatal(err)
	}
	holder.Start()
	s.checkNoDenial(id, holder, partner)
	s.checkAnswers(id, holder, partner)
	dead.Start()
	healPeers()
	s.CheckFinalState()
}

func TestNodeWithAPromiseShowsNothingThatOnlyTheThirdNodeConfirms(t *testing.T) {
	t.Parallel()
	s, _, healThird, healPeers := startTwoHolders(
		t,
		func(nodes []*Node) { nodes[0].simulation.Clock.RunFor(pairingDuration) },
	)
	nodes := s.Organizations[0].Nodes
	bound, partner, third := nodes[0], nodes[1], nodes[2]
	healPartner := s.Isolate(partner)
	healThird()
	healPeers()
	id := s.Organizations[1].appendAndWait(1)[0].ID
	if bound.tryShow(id, 10*time.Second) || third.tryShow(id, time.Second) || !bound.IsExposing(id) ||
		!third.IsExposing(id) {
		t.Fatalf("expected %v and %v to hold %s, and neither to show it without the partner", bound, third, id)
	}
	// The partner may meanwhile show blocks together with a replacement of the bound node.
	if bound.tryFrontierBarrier() || third.tryFrontierBarrier() {
		t.Fatalf("%v or %v gives a negative answer without the partner", bound, third)
	}
	healPartner()
	s.checkAnswers(id, nodes...)
	s.CheckFinalState()
}

// An earlier process of the same node index could still work with the third node, and deny the block.
func TestProcessThatOneSiblingHasNotHeardOfIsNoHolder(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	nodes := s.Organizations[0].Nodes
	replacement, sibling := nodes[0], nodes[1]
	replacement.Wipe()
	heal := s.Isolate(nodes[2])
	replacement.Start()
	id := s.Organizations[1].appendAndWait(1)[0].ID
	if sibling.tryShow(id, 10*time.Second) || replacement.tryShow(id, time.Second) || !replacement.IsExposing(id) {
		t.Fatalf("expected %v to hold %s, and neither it nor %v to show it", replacement, id, sibling)
	}
	heal()
	s.checkAnswers(id, nodes...)
	s.CheckFinalState()
}

// Only the cluster channel tells a replaced process from the current one.
func TestSiblingWithOnlyAMeshLinkIsNoHolder(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	nodes := s.Organizations[0].Nodes
	s.cluster.Partition(func(from, _ network.Peer) bool { return from.Member == nodes[0].peer.Member })
	heal := s.Isolate(nodes[1])
	s.Clock.RunFor(pairingDuration)
	id := s.Organizations[1].appendAndWait(1)[0].ID
	if nodes[0].tryShow(id, 10*time.Second) || nodes[2].tryShow(id, time.Second) || !nodes[0].IsExposing(id) {
		t.Fatalf("expected %v to hold %s, and neither it nor %v to show it", nodes[0], id, nodes[2])
	}
	if nodes[0].tryFrontierBarrier() || nodes[2].tryFrontierBarrier() {
		t.Fatalf("%v or %v gives a negative answer", nodes[0], nodes[2])
	}
	s.cluster.Partition(s.isBlocked)
	heal()
	s.checkAnswers(id, nodes...)
	s.CheckFinalState()
}

// A replaced process can open a mesh link before it notices that its cluster link is dead.
func TestMeshLinkOfAProcessThatTheClusterChannelHasNotAdmittedIsNoHolder(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	nodes := s.Organizations[0].Nodes
	setMeshProcess := func(id uint64) {
		for _, node := range nodes[:2] {
			s.mesh.SetProcessID(node.peer, id)
			for _, link := range s.mesh.ListLinks(node.peer) {
				s.mesh.ResetLink(link)
			}
		}
		s.Clock.RunFor(3 * time.Second)
	}
	setMeshProcess(nodes[0].processCount + 1)
	id := s.Organizations[1].appendAndWait(1)[0].ID
	for _, node := range nodes {
		if node.tryShow(id, 3*time.Second) || node.tryFrontierBarrier() {
			t.Fatalf("%v takes a process that is not admitted for a second holder", node)
		}
	}
	nodes[2].Kill()
	nodes[2].Start()
	if s.Clock.RunUntil(5*time.Second, nodes[2].Core().Replica.IsRecovered) {
		t.Fatalf("%v has recovered from processes that are not admitted", nodes[2])
	}
	setMeshProcess(nodes[0].processCount)
	s.checkAnswers(id, nodes...)
	s.CheckFinalState()
}
