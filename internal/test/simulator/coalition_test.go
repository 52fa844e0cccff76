package simulator

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/adversary"
)

// A node that has exhausted the flooder's account admits a referenced block from the referencing member's allowance,
// which holds four quotas. Tips are never sponsored.
func TestFloodDelaysNoHonestMemberAndChargesOnlyForReferences(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		referenceRate     float64
		maxSponsoredBytes uint64
	}{"tips": {0, 0}, "references": {1, smallQuota.BaseBytes / 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startCoalitionScenario(t)
			flooder := s.Organizations[5]
			earlyBlock := flooder.getHead()
			stopLoad := s.StartLoad(Load{BatchesPerSecond: 20, ReferenceRate: test.referenceRate})
			flooder.Attack(func(a *adversary.Adversary) { a.FloodWithTags(200, 16*time.Second) })
			latency := s.Organizations[0].measureWorstVisibility(16 * time.Second)
			expectAtMost(t, "honest visibility", latency, 300*time.Millisecond)
			stopLoad()
			s.Organizations[0].appendReference(earlyBlock)
			for _, node := range s.ListHonestNodes() {
				var sponsoredBytes uint64
				for _, honest := range s.ListHonest() {
					sponsoredBytes += node.getUsage(honest).SponsoredBytes
				}
				if sponsoredBytes > test.maxSponsoredBytes {
					t.Errorf("%v has charged the honest members with %d bytes of the flood", node, sponsoredBytes)
				}
			}
			s.CheckFinalState()
		})
	}
}

func TestReferenceToAFloodIsRefusedAsSoonAsThePeersDenyIt(t *testing.T) {
	t.Parallel()
	s := startCoalitionScenario(t)
	flooder, honest := s.Organizations[5], s.Organizations[0]
	for _, other := range s.ListHonest()[1:] {
		for _, node := range other.Nodes {
			node.Core().Replica.SetIngestPaused(true)
		}
	}
	flooder.Attack(func(a *adversary.Adversary) { a.FloodWithTags(200, 2*time.Second) })
	s.Clock.RunFor(time.Second)
	record := honest.NewRecord(0, honest.Nodes[0].Core().Store.Durable().Head(flooder.ID))
	start := s.Clock.Elapsed()
	honest.Nodes[0].Append([]*Record{record}, func(bool) {})
	s.Clock.RunUntil(SyncTimeout, func() bool { return record.hasDroppedReferences })
	expectAtMost(t, "time to the refusal", s.Clock.Elapsed()-start, 300*time.Millisecond)
}

func TestReferenceToAFloodWaitsUntilItsTargetHasSpread(t *testing.T) {
	t.Parallel()
	s := startCoalitionScenario(t)
	flooder, honest := s.Organizations[5], s.Organizations[0]
	flooder.Attack(func(a *adversary.Adversary) { a.FloodWithTags(10, time.Second) })
	s.Clock.RunFor(time.Second)
	start := s.Clock.Elapsed()
	honest.appendReference(honest.Nodes[0].Core().Store.Durable().Head(flooder.ID))
	if delay := s.Clock.Elapsed() - start; delay < 300*time.Millisecond || delay > 600*time.Millisecond {
		t.Errorf("the append took %v, expected 300 to 600 ms", delay)
	}
}

func TestFloodCanBeReferencedOnceThePeersHoldIt(t *testing.T) {
	t.Parallel()
	s := startCoalitionScenario(t)
	flooder, honest := s.Organizations[5], s.Organizations[0]
	heal := forkScenario{Simulation: s}.separateHonest()
	flooder.Attack(func(a *adversary.Adversary) { a.FloodWithTags(200, 20*time.Second) })
	s.Clock.RunFor(time.Second)
	target := honest.Nodes[0].Core().Store.Durable().Head(flooder.ID)
	record := honest.NewRecord(0, target)
	honest.Append(record)
	s.WaitForAcknowledgment(record)
	if !record.hasDroppedReferences {
		t.Errorf("%v has accepted a reference to %v, which no peer holds", honest, target)
	}
	heal()
	s.waitForExposure(target, s.ListHonest()...)
	s.Clock.RunFor(time.Second)
	honest.appendReference(target)
}

// Each node of one organization gets its own branch of nearly a base, from each of two offenders.
func TestBranchesOfTwoForkersReachEveryNodeAndSpareHonestAccounts(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 4, Dishonest: []int{2, 3}, Settings: newSettings(smallQuota)})
	recipient, offenders := s.Organizations[0], s.Organizations[2:]
	recipient.PowerOff()
	var heads []block.ID
	for _, offender := range offenders {
		offender.PowerOff()
		for index, node := range recipient.Nodes {
			ranges, head := offender.GetIdentity().SignBranch(adversary.Branch{
				Parent: block.ID{Creator: offender.ID, Hash: s.keys.ID}, Index: index,
				BlockCount: int(smallQuota.BaseBytes) / (90 * block.MaxTags), TagCount: block.MaxTags,
			})
			node.loadRanges(ranges)
			heads = append(heads, head)
		}
	}
	recipient.Start()
	s.CheckFinalState()
	for _, head := range heads {
		s.waitForExposure(head, s.ListHonest()...)
	}
	expectAtMost(t, "honest visibility", recipient.measureVisibility(), time.Second)
	s.Clock.RunFor(time.Second) // a status snapshot lags
	for _, node := range s.Organizations[1].Nodes {
		expectAtMost(t, "used bytes of the honest account", node.getUsage(recipient).UsedBytes, smallQuota.BaseBytes/16)
	}
}

// startImportScenario has three honest organizations, and an importer and an offender that do not run.
func startImportScenario(t *testing.T) (s *Simulation, importer, offender *Organization) {
	t.Helper()
	s = startScenario(t, Config{OrganizationCount: 5, Dishonest: []int{3, 4}})
	importer, offender = s.Organizations[3], s.Organizations[4]
	importer.PowerOff()
	offender.PowerOff()
	return s, importer, offender
}

// signForks returns count branches of one block each, and the pointers to them.
func (o *Organization) signForks(firstIndex, count int) (ranges []block.Range, pointers []block.Pointer) {
	for index := range count {
		fork, head := o.GetIdentity().SignBranch(adversary.Branch{
			Parent: block.ID{Creator: o.ID, Hash: o.simulation.keys.ID}, Index: firstIndex + index, BlockCount: 1,
		})
		ranges, pointers = append(ranges, fork...), append(pointers, block.Pointer{ID: head})
	}
	return ranges, pointers
}

// signImport returns as many forks of offender as an importer may bring, and then a chain that points to them.
func (o *Organization) signImport(offender *Organization, chainIndex int) []block.Range {
	ranges, pointers := offender.signForks(chainIndex<<16, quota.MaxDirectBranchCount)
	head := block.ID{Creator: o.ID, Hash: o.simulation.keys.ID}
	for chunk := range slices.Chunk(pointers, block.MaxPointers) {
		var next []block.Range
		next, head = o.GetIdentity().SignBranch(adversary.Branch{Parent: head, BlockCount: 1, Pointers: chunk})
		ranges = append(ranges, next...)
	}
	return ranges
}

func TestImporterThatSpendsItsAllowanceAtEachNodeDefersNoHonestBlock(t *testing.T) {
	t.Parallel()
	s, importer, offender := startImportScenario(t)
	recipient := s.Organizations[0]
	recipient.PowerOff()
	for index, node := range recipient.Nodes {
		node.loadRanges(importer.signImport(offender, index))
	}
	recipient.Start()
	s.waitForProof(importer)
	s.CheckFinalState()
	expectAtMost(t, "honest visibility", recipient.measureVisibility(), time.Second)
}

func TestTipsToBarredHeadsDelayHonestBlocksByAboutOneRoundTrip(t *testing.T) {
	t.Parallel()
	s, _, offender := startImportScenario(t)
	for index, recipient := range s.ListHonest() {
		forks, _ := offender.signForks(2*index, 2)
		recipient.loadRanges(forks)
		recipient.Start()
	}
	s.WaitUntilReady()
	s.waitForProof(offender)
	s.Organizations[0].measureVisibility() // The subscriptions start.
	stopLoad := s.StartLoad(lightLoad)
	latency := s.Organizations[0].measureWorstVisibility(5 * time.Second)
	stopLoad()
	expectAtMost(t, "honest visibility", latency, 4*s.config.RoundTrip)
	if err := s.compareDishonestBlocks(); err != nil {
		t.Errorf("the heads have not spread during the measurement: %v", err)
	}
}

func TestImportersChainIsNotFetchedOneRangePerRoundTrip(t *testing.T) {
	t.Parallel()
	s := startForkScenario(t)
	s.colluder.SetBehaviors(0)
	s.offender.Revoke(s.left.Nodes[0], s.offender.getHead())
	s.Clock.RunFor(time.Second)
	countFetches := func() uint64 { return s.left.Nodes[0].Core().Replica.Status().Counters.Fetches }
	startCount := countFetches()
	forks := adversary.Import{Offender: s.offender.GetIdentity(), Count: 3000, Duration: time.Second}
	s.colluder.Attack(func(a *adversary.Adversary) { a.ImportForks(forks) })
	s.Clock.RunFor(5 * time.Second)
	expectAtMost(t, "fetches", countFetches()-startCount, 30)
}

// An importer that ends a long walk early leaves forks to which no block points.
func TestOrganizationWithholdsTipsThatItsAllowanceCannotPay(t *testing.T) {
	t.Parallel()
	s, _, offender := startImportScenario(t)
	recipient := s.Organizations[0]
	forks, _ := offender.signForks(0, quota.MaxDirectBranchCount+5)
	recipient.loadRanges(forks)
	recipient.Start()
	s.waitForProof(offender)
	s.Clock.RunFor(BlockSetTimeout)
	expectAtMost(t, "honest visibility", recipient.measureVisibility(), time.Second)
	withheldCount := recipient.FindLeader().Core().Replica.Status().WithheldHeadCount
	spreadCount := len(s.Organizations[1].Nodes[0].Core().Store.Durable().ListAllHeads().HeadsOf(offender.ID))
	if withheldCount == 0 || withheldCount+spreadCount != len(forks) {
		t.Errorf("%d heads are withheld and %d have spread, expected %d together", withheldCount, spreadCount, len(forks))
	}
}

// The importer answers a walk through its chain with one range per round trip.
func TestSlowWalkThroughAncestorsDoesNotDelayASiblingsBlocks(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 3, Dishonest: []int{1, 2}})
	importer, offender := s.Organizations[1], s.Organizations[2]
	for _, dishonest := range s.Organizations[1:] {
		dishonest.appendAndWait(2)
		s.Clock.RunFor(time.Second)
		dishonest.StopSequencing()
	}
	s.Clock.RunFor(2 * time.Second)
	offender.Revoke(s.Organizations[0].Nodes[0], offender.getHead())
	s.Clock.RunFor(time.Second)
	var lastRange block.Range
	var walker *Node
	s.observeMessages(func(from, _ *Node, message wire.Message) {
		switch message := message.(type) {
		case *wire.Range:
			if from.organization == importer && message.Range.Creator == importer.ID {
				lastRange = message.Range
				lastRange.Bodies = bytes.Clone(lastRange.Bodies)
			}
		case *wire.AncestorRequest:
			if from.organization.isHonest {
				walker = cmp.Or(walker, from)
			}
		}
	})
	forks := adversary.Import{Offender: offender.GetIdentity(), Count: 1500, Duration: 100 * time.Millisecond}
	importer.Attack(func(a *adversary.Adversary) { a.ImportForks(forks) })
	s.Clock.RunFor(300 * time.Millisecond)
	importer.Attack(func(a *adversary.Adversary) { a.ServePack(lastRange.AppendEncoding(nil)) })
	if !s.Clock.RunUntil(SyncTimeout, func() bool { return walker != nil }) {
		t.Fatal("no node has requested an ancestor")
	}

	// No subscription delivers a barred member's block, so it takes a fetch from the sibling.
	sibling := walker.organization.Nodes[(walker.peer.NodeIndex+1)%network.NodeCount]
	unimported := adversary.Branch{Parent: offender.getHead(), Index: forks.Count + 1, BlockCount: 1}
	ranges, barredBlock := offender.GetIdentity().SignBranch(unimported)
	if walker.IsExposing(barredBlock) {
		t.Fatalf("the walker exposes %v before its sibling holds it", barredBlock)
	}
	sibling.PowerOff()
	sibling.loadRanges(ranges)
	sibling.Start()
	start := s.Clock.Elapsed()
	s.Clock.RunUntil(SyncTimeout, func() bool { return walker.IsExposing(barredBlock) })
	expectAtMost(t, "time to take the sibling's block", s.Clock.Elapsed()-start, time.Second)
}

// An append that references the block waits until a second node holds it.
func TestSiblingsBlockIsTakenWhileItsCreatorIsExhausted(t *testing.T) {
	t.Parallel()
	s := startCoalitionScenario(t)
	flooder, honest := s.Organizations[5], s.Organizations[0]
	holder, sibling := honest.Nodes[0], honest.Nodes[1]
	flooder.Attack(func(a *adversary.Adversary) { a.FloodWithTags(200, time.Second) })
	s.Clock.RunFor(1500 * time.Millisecond)
	s.Partition(func(from, to *Node) bool { return (from.organization == honest) != (to.organization == honest) })
	s.Clock.RunFor(200 * time.Millisecond)
	parent := holder.Core().Store.Durable().Head(flooder.ID)
	ranges, target := flooder.GetIdentity().SignBranch(adversary.Branch{Parent: parent, BlockCount: 1})
	holder.PowerOff()
	holder.loadRanges(ranges)
	holder.Start()
	start := s.Clock.Elapsed()
	s.Clock.RunUntil(SyncTimeout, func() bool { return sibling.IsExposing(target) })
	expectAtMost(t, "time to take the sibling's block", s.Clock.Elapsed()-start, 1500*time.Millisecond)
	if !sibling.getUsage(flooder).IsExhausted {
		t.Errorf("%v has refilled the account of %v, expected it to be exhausted", sibling, flooder)
	}
}

// The flood is within its quota, and faster than one honest organization's line. testdata/known-issues runs this test.
func TestReferenceToAFloodDelaysNoLaterHonestBlock(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	const maxLatency = 500 * time.Millisecond
	measureLatency := func(isFlooding bool) time.Duration {
		s := startScenario(t, Config{OrganizationCount: 4, Dishonest: []int{3}, Edges: [][2]int{{0, 1}, {1, 2}, {0, 3}}})
		honest, flooder := s.Organizations[0], s.Organizations[3]
		s.mesh.AddLine(s.Organizations[2].ID, 8<<20)
		flooder.appendAndWait(2)
		flooder.StopSequencing()
		honest.measureVisibility()
		s.Clock.RunFor(2 * time.Second)
		if isFlooding {
			flooder.Attack(func(a *adversary.Adversary) { a.FloodWithTags(1000, 500*time.Millisecond) })
		}
		s.Clock.RunFor(500 * time.Millisecond)
		honest.appendReference(honest.Nodes[0].Core().Store.Durable().Head(flooder.ID))
		return honest.measureVisibility()
	}
	expectAtMost(t, "honest visibility without a flood", measureLatency(false), maxLatency)
	if latency := measureLatency(true); latency > maxLatency {
		t.Errorf("an honest block takes %v beside the flood, expected at most %v", latency, maxLatency)
	}
}
