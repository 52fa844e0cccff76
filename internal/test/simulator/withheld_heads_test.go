package simulator

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/roster"
)

// startPathScenario has a path of three honest organizations, and a sponsor and an offender that do not run.
// The second has a third peer, so that the first alone exempts nothing there.
func startPathScenario(t *testing.T, limit roster.Quota) (s *Simulation, sponsor, offender *Organization) {
	t.Helper()
	s = startScenario(t, Config{
		OrganizationCount: 6, Dishonest: []int{3, 4, 5}, Settings: newSettings(limit),
		Edges: [][2]int{{0, 1}, {1, 2}, {0, 3}, {0, 4}, {1, 5}},
	})
	for _, dishonest := range s.Organizations[3:] {
		dishonest.PowerOff()
	}
	return s, s.Organizations[3], s.Organizations[4]
}

// signForkedEnds returns a chain of count blocks, each in a range that continues into a fork, and its head.
func (o *Organization) signForkedEnds(count int) (ranges []block.Range, head block.ID) {
	head = block.ID{Creator: o.ID, Hash: o.simulation.keys.ID}
	for index := range count {
		branch := adversary.Branch{Parent: head, Index: index, BlockCount: 1}
		_, head = o.GetIdentity().SignBranch(branch)
		branch.BlockCount = 2
		extended, _ := o.GetIdentity().SignBranch(branch)
		ranges = append(ranges, extended...)
	}
	return ranges, head
}

// signForksOfOneBlock returns a first block and count successors of it, which need no credential.
func (o *Organization) signForksOfOneBlock(count int) []block.Range {
	ranges, pointers := o.signForks(0, 1)
	for index := range count {
		fork, _ := o.GetIdentity().SignBranch(adversary.Branch{Parent: pointers[0].ID, Index: index, BlockCount: 1})
		ranges = append(ranges, fork...)
	}
	return ranges
}

func (n *Node) countBranches(creator *Organization) int {
	return 1 + n.Core().Store.Durable().CountForkBranches(creator.ID)
}

// An importer that ends a long walk early leaves forks to which no block points.
func TestHeadsBeyondAnAllowanceSpreadWithoutTips(t *testing.T) {
	t.Parallel()
	s, _, offender := startPathScenario(t, roster.DefaultQuota())
	recipient := s.Organizations[0]
	forks, _ := offender.signForks(0, 3*quota.MaxDirectBranchCount)
	recipient.loadRanges(forks)
	recipient.Start()
	s.waitForProof(offender)
	s.WaitUntil(BlockSetTimeout, "equal block sets", s.compareDishonestBlocks)
	s.Clock.RunFor(BlockSetTimeout)
	if count := recipient.FindLeader().Core().Replica.Status().WithheldHeadCount; count == 0 {
		t.Error("the organization points to all heads, expected it to withhold some")
	}
	for _, honest := range s.ListHonest() {
		expectAtMost(t, "honest visibility", honest.measureVisibility(), time.Second)
	}
	messageCount := 0
	s.observeMessages(func(_, _ *Node, message wire.Message) {
		if _, isOffer := message.(*wire.WithheldHeads); isOffer {
			messageCount++
		}
	})
	s.Clock.RunFor(10 * time.Second)
	expectAtMost(t, "offers between equal block sets", messageCount, 0)
}

// The account pays for 1,024 branches at once, at all three nodes together, and then for 16 per second.
func TestWithheldHeadsBeyondAnAccountSpreadAsItRefills(t *testing.T) {
	t.Parallel()
	const branchCount = 1500
	s, _, offender := startPathScenario(t, roster.Quota{BaseBytes: 64 << 20, BytesPerSecond: 1 << 20})
	s.Organizations[2].PowerOff()
	s.Organizations[0].loadRanges(offender.signForksOfOneBlock(branchCount))
	s.Organizations[0].Start()
	receiver := s.Organizations[1].Nodes[0]
	s.Clock.RunFor(15 * time.Second)
	expectAtMost(t, "branches after 15 s", receiver.countBranches(offender), 1024+16*15+quota.MaxDirectBranchCount)
	s.Clock.RunFor(25 * time.Second)
	if count := receiver.countBranches(offender); count != branchCount {
		t.Errorf("%v holds %d branches after 40 s, expected %d", receiver, count, branchCount)
	}
}

// The first organization has more forked ends in its chain's past than a node takes from one relay.
func TestHonestChainBehindForkedEndsPassesItsOnlyRelay(t *testing.T) {
	t.Parallel()
	s, sponsor, offender := startPathScenario(t, roster.DefaultQuota())
	ranges, head := offender.signForkedEnds(quota.MaxSponsoredBranchCount - quota.MaxDirectBranchCount + 50)
	reference, target := sponsor.GetIdentity().SignBranch(adversary.Branch{
		Parent: block.ID{Creator: sponsor.ID, Hash: s.keys.ID}, BlockCount: 1, Pointers: []block.Pointer{{ID: head}},
	})
	s.Organizations[2].PowerOff()
	relay := s.Organizations[0]
	s.Partition(func(from, to *Node) bool { return from.organization != to.organization && from.peer.NodeIndex > 0 })
	relay.loadRanges(append(ranges, reference...))
	relay.Start()
	record := relay.NewRecord(0, target)
	relay.Append(record)
	s.WaitForAcknowledgment(record)
	s.waitForExposure(record.ID, s.Organizations[1])
}

// The default account pays for 1,024 branches, and then for one in 24 s. testdata/known-issues runs this test.
func TestAnyNumberOfWithheldHeadsSpreadsInTime(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	s, _, offender := startPathScenario(t, roster.DefaultQuota())
	s.Organizations[0].loadRanges(offender.signForksOfOneBlock(1500))
	s.Organizations[0].Start()
	s.waitForProof(offender)
	s.Clock.RunFor(BlockSetTimeout)
	if err := s.compareDishonestBlocks(); err != nil {
		t.Errorf("the block sets differ: %v", err)
	}
}
