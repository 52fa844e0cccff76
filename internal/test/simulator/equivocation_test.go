package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
)

func TestManyForksCostABoundedAmountOfTraffic(t *testing.T) {
	t.Parallel()
	const duration = 15 * time.Second
	forkCount := selectSize(5000, 50_000)
	s := startScenario(t, Config{OrganizationCount: selectSize(12, 300), Degree: selectSize(6, 20), Dishonest: []int{0}})
	offender, nodes := s.Organizations[0], s.ListHonestNodes()
	offender.appendAndWait(3)
	offender.StopSequencing()
	stopLoad := s.StartLoad(Load{BatchesPerSecond: 1})
	s.Clock.RunFor(2 * time.Second)

	var forkBytes, proofBytes, offerBytes, proofCount int
	s.observeMessages(func(_, to *Node, message wire.Message) {
		size := len(wire.Append(nil, protocol.Current, message))
		switch message := message.(type) {
		case *wire.Range:
			if message.Range.Creator == offender.ID {
				forkBytes += size
			}
		case *wire.Conflict:
			forkBytes += size
		case *wire.Document:
			proofBytes, proofCount = proofBytes+size, proofCount+1
		case *wire.DocumentOffer, *wire.DocumentRequest:
			offerBytes += size
		}
	})
	start := s.Clock.Elapsed()
	offender.Attack(func(a *adversary.Adversary) {
		a.Equivocate(adversary.Equivocation{Count: forkCount, Duration: duration})
	})
	s.waitForProof(offender)
	expectAtMost(t, "simulated time until every node has the proof", s.Clock.Elapsed()-start, 1500*time.Millisecond)
	var latency time.Duration
	for s.Clock.Elapsed() < start+duration {
		latency = max(latency, selectOne(s.random, s.ListHonest()...).measureVisibility())
	}
	expectAtMost(t, "honest visibility", latency, time.Second)
	stopLoad()
	s.CheckFinalState()

	maxForkCount, linkCount := 0, 0
	for _, node := range nodes {
		maxForkCount = max(maxForkCount, node.countReceivedBlocks(offender))
		linkCount += len(s.mesh.ListLinks(node.peer))
	}
	expectAtMost(t, "offender's blocks received by one node", maxForkCount, 1000)
	expectAtMost(t, "proofs sent between organizations", proofCount, linkCount/2)
	t.Logf(
		"bytes between organizations: %d of forks, %d of proofs, %d of offers and requests",
		forkBytes,
		proofBytes,
		offerBytes,
	)
}

// forkScenario has the honest ring 0-1-2-3 and two dishonest organizations, each
// linked to 0 and 3. Organization 6 is an absent
// applicant with a link to 1.
type forkScenario struct {
	*Simulation
	left, right, offender, colluder, newcomer *Organization
}

func startForkScenario(t *testing.T) forkScenario {
	t.Helper()
	s := startScenario(t, Config{
		OrganizationCount: 7, Dishonest: []int{4, 5}, Absent: []int{6}, Applicant: 6,
		Edges: [][2]int{{0, 1}, {1, 2}, {2, 3}, {0, 3}, {0, 4}, {3, 4}, {0, 5}, {3, 5}, {1, 6}},
	})
	scenario := forkScenario{
		s,
		s.Organizations[0],
		s.Organizations[3],
		s.Organizations[4],
		s.Organizations[5],
		s.Organizations[6],
	}
	for _, dishonest := range []*Organization{scenario.offender, scenario.colluder} {
		dishonest.appendAndWait(2)
		s.Clock.RunFor(time.Second)
		dishonest.StopSequencing()
	}
	s.Clock.RunFor(2 * time.Second)
	// From now on the dishonest organizations relay nothing, so they cannot reveal their own forks.
	scenario.offender.SetBehaviors(adversary.StopReading)
	scenario.colluder.SetBehaviors(adversary.StopReading)
	return scenario
}

func (s forkScenario) admitNewcomer() {
	s.AdmitApplicant()
	s.newcomer.Start()
}

// separateHonest cuts the honest organizations off from each other.
func (s forkScenario) separateHonest() (heal func()) {
	return s.Partition(func(from, to *Node) bool {
		return from.organization != to.organization && from.organization.isHonest && to.organization.isHonest
	})
}

// sendBranch gives recipient a branch of creator and waits until it exposes the head.
func (s forkScenario) sendBranch(creator, recipient *Organization, branch adversary.Branch) block.ID {
	ranges, head := creator.GetIdentity().SignBranch(branch)
	creator.sendRanges(ranges, recipient)
	s.waitForExposure(head, recipient)
	return head
}

func (o *Organization) appendReference(target block.ID) {
	record := o.NewRecord(0, target)
	o.Append(record)
	o.simulation.WaitForAcknowledgment(record)
	if record.hasDroppedReferences {
		o.simulation.failf("%v has refused a reference to %v", o, target)
	}
}

func TestForksOfAnyHeightsAreProvedAndTheirDependentsExposed(t *testing.T) {
	t.Parallel()
	const longBranch = causal.MaxPendingBytesPerCreator / 33
	cases := map[string]struct {
		leftCount, rightCount int
		isReferenced          bool
	}{
		"equal heights":                 {1, 1, false},
		"different heights":             {2, 700, false},
		"referenced":                    {1, 1, true},
		"referenced, different heights": {600, 3, true},
		"longer than the pending set":   {longBranch, longBranch + 100, true},
	}
	for name, fork := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startForkScenario(t)
			heal, parent := s.separateHonest(), s.offender.getHead()
			leftHead := s.sendBranch(s.offender, s.left, adversary.Branch{Parent: parent, BlockCount: fork.leftCount})
			rightHead := s.sendBranch(
				s.offender,
				s.right,
				adversary.Branch{Parent: parent, Index: 1, BlockCount: fork.rightCount},
			)
			if fork.isReferenced {
				s.left.appendReference(leftHead)
				s.right.appendReference(rightHead)
			}
			heal()
			s.waitForProof(s.offender)
			s.WaitForSync()

			// The newcomer learns the proof first, and then needs both branches.
			s.admitNewcomer()
			s.waitForProof(s.offender)
			s.CheckFinalState()
			s.waitForExposure(leftHead, s.ListHonest()...)
			s.waitForExposure(rightHead, s.ListHonest()...)
		})
	}
}

func TestForkIsProvedWithoutAnyHonestBlockPointingToIt(t *testing.T) {
	t.Parallel()
	for name, isRevoked := range map[string]bool{"member": false, "revoked member": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startForkScenario(t)
			// Without a leader, an organization appends no witness block.
			for _, organization := range s.ListHonest() {
				organization.StopSequencing()
			}
			heal, parent := s.separateHonest(), s.offender.getHead()
			for index, recipient := range []*Organization{s.left, s.right} {
				s.sendBranch(s.offender, recipient, adversary.Branch{Parent: parent, Index: index, BlockCount: 5})
				if isRevoked {
					s.offender.Revoke(recipient.Nodes[0], block.ID{Creator: s.offender.ID, Hash: s.keys.ID})
				}
			}
			s.Clock.RunFor(2 * simnet.SilenceTimeout)
			heal()
			s.waitForProof(s.offender)
		})
	}
}

func TestBlocksThatPointIntoTheForksOfTwoColludersAreExposed(t *testing.T) {
	t.Parallel()
	s := startForkScenario(t)
	heal := s.separateHonest()
	var heads []block.ID
	for index, recipient := range []*Organization{s.left, s.right} {
		offenderHead, colluderHead := s.offender.getHead(), s.colluder.getHead()
		for range 5 {
			offenderHead = s.sendBranch(
				s.offender,
				recipient,
				adversary.Branch{Parent: offenderHead, Index: index, BlockCount: 40, Pointers: []block.Pointer{{ID: colluderHead}}},
			)
			colluderHead = s.sendBranch(
				s.colluder,
				recipient,
				adversary.Branch{Parent: colluderHead, Index: index, BlockCount: 40, Pointers: []block.Pointer{{ID: offenderHead}}},
			)
		}
		recipient.appendReference(colluderHead)
		heads = append(heads, colluderHead)
	}
	heal()
	s.admitNewcomer()
	s.waitForProof(s.offender)
	s.waitForProof(s.colluder)
	s.CheckFinalState()
	for _, head := range heads {
		s.waitForExposure(head, s.ListHonest()...)
	}
}

func TestProofSurvivesPowerLossAtEveryHolderAndReachesANewcomer(t *testing.T) {
	t.Parallel()
	s := startForkScenario(t)
	heal := s.separateHonest()
	s.offender.Attack(func(a *adversary.Adversary) {
		a.Equivocate(adversary.Equivocation{Count: 2, Recipients: [][]block.MemberID{{s.left.ID}}})
	})
	isConvicting := func(node *Node) bool { return len(node.Core().Replica.Evidence()) > 0 }
	if !s.Clock.RunUntil(SyncTimeout, func() bool { return slices.ContainsFunc(s.left.Nodes, isConvicting) }) {
		t.Fatal("the recipient of both forks has no proof")
	}
	for _, node := range s.left.Nodes {
		node.Disk.DropUnsynced()
	}
	s.left.PowerOff()
	s.offender.PowerOff()
	heal()
	s.Clock.RunFor(time.Minute)
	s.left.Start()
	s.waitForProof(s.offender)

	s.admitNewcomer()
	s.waitForProof(s.offender)
	s.CheckFinalState()
	s.Isolate(s.newcomer.Nodes...)
	s.newcomer.PowerOff()
	s.newcomer.Start()
	s.waitForProof(s.offender)
}

func TestAccompliceThatImportsForksDoesNotStallHonestBlocks(t *testing.T) {
	t.Parallel()
	s := startForkScenario(t)
	s.colluder.SetBehaviors(0)
	stopLoad := s.StartLoad(lightLoad)
	const duration = 5 * time.Second
	forkCount := selectSize(1000, 50_000)
	forks := adversary.Import{Offender: s.offender.GetIdentity(), Count: forkCount, Duration: duration}
	s.colluder.Attack(func(a *adversary.Adversary) { a.ImportForks(forks) })
	var latency time.Duration
	for start := s.Clock.Elapsed(); s.Clock.Elapsed() < start+duration; {
		latency = max(latency, s.left.measureVisibility())
	}
	expectAtMost(t, "honest visibility", latency, SyncTimeout/2)
	s.waitForProof(s.offender)
	stopLoad()
	s.admitNewcomer()
	s.CheckFinalState()
	s.Clock.RunFor(time.Second) // a status snapshot lags
	maxForkCount := 0
	for _, node := range s.ListHonestNodes() {
		maxForkCount = max(maxForkCount, node.countReceivedBlocks(s.offender))
		// The first fork may become the main branch. Each of the offender's two peers may have another main branch.
		const allowedCount = quota.MaxDirectBranchCount
		if count := node.getUsage(s.colluder).SponsoredBranchCount; count < allowedCount-1 || count > allowedCount {
			t.Errorf("%v attributes %d branches to the accomplice, expected %d", node, count, allowedCount)
		}
		var otherCount uint64
		for _, honest := range s.ListHonest() {
			otherCount += node.getUsage(honest).SponsoredBranchCount
		}
		if otherCount > 2 {
			t.Errorf("%v attributes %d branches to honest members, expected at most 2", node, otherCount)
		}
	}
	expectAtMost(t, "copies of each fork at the worst node", float64(maxForkCount)/float64(forkCount), 10)
}
