package simulator

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func newSettings(limit roster.Quota) roster.Settings {
	settings := roster.DefaultSettings()
	settings.Quota = limit
	return settings
}

// startCoalitionScenario has the honest organizations 0 to 4, and the dishonest 5 and 6.
func startCoalitionScenario(t *testing.T) *Simulation {
	t.Helper()
	s := startScenario(t, Config{
		OrganizationCount: 7, Dishonest: []int{5, 6}, Settings: newSettings(smallQuota), MaxClockOffset: time.Hour,
		Edges: [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}, {0, 4}, {0, 2}, {1, 3}, {0, 5}, {3, 5}, {1, 6}, {4, 6}},
	})
	for _, dishonest := range s.Organizations[5:] {
		dishonest.appendAndWait(2)
		s.Clock.RunFor(time.Second)
		dishonest.StopSequencing()
	}
	s.Clock.RunFor(2 * time.Second)
	return s
}

func (n *Node) getUsage(member *Organization) quota.Usage {
	for _, usage := range n.Core().Replica.Status().Quotas {
		if usage.Member == member.ID {
			return usage
		}
	}
	return quota.Usage{}
}

func (o *Organization) measureWorstVisibility(duration time.Duration) (latency time.Duration) {
	clock := o.simulation.Clock
	for end := clock.Elapsed() + duration; clock.Elapsed() < end; {
		latency = max(latency, o.measureVisibility())
	}
	return latency
}

func TestFloodCostsOneQuotaThroughRestartsAndAPartition(t *testing.T) {
	t.Parallel()
	s := startCoalitionScenario(t)
	flooder := s.Organizations[5]
	stopLoad := s.StartLoad(Load{BatchesPerSecond: 5})
	flooder.Attack(func(a *adversary.Adversary) { a.FloodWithTags(200, 20*time.Second) })
	expectAtMost(t, "honest visibility", s.Organizations[0].measureWorstVisibility(4*time.Second), time.Second)

	heal := s.Isolate(s.Organizations[2].Nodes...)
	for range 4 {
		s.Organizations[0].PowerOff()
		s.Organizations[0].Start()
		s.Clock.RunFor(3 * time.Second)
	}
	heal()
	s.Clock.RunFor(4 * time.Second)
	stopLoad()
	s.CheckFinalState()
	quotaBytes := smallQuota.BaseBytes + smallQuota.BytesPerSecond*uint64(s.Clock.Elapsed().Seconds())
	for _, node := range s.ListHonestNodes() {
		byteCount, _, _ := node.measureStoredBytes(flooder)
		// Nearly all of the flood is tags, and a node also indexes each of those.
		const tagBytes, indexEntryBytes = 32, 22
		byteCount += byteCount / tagBytes * indexEntryBytes
		if uint64(byteCount) < smallQuota.BaseBytes/2 || uint64(byteCount) > quotaBytes+1<<20 {
			t.Errorf("%v stores %d bytes of the flooder, expected about %d", node, byteCount, quotaBytes)
		}
	}
}

func TestImportedForksAreChargedToTheImporter(t *testing.T) {
	t.Parallel()
	s := startCoalitionScenario(t)
	importer, offender := s.Organizations[5], s.Organizations[6]
	offender.Revoke(s.Organizations[0].Nodes[0], offender.getHead())
	s.Clock.RunFor(time.Second)
	stopLoad := s.StartLoad(Load{BatchesPerSecond: 5})
	forks := adversary.Import{Offender: offender.GetIdentity(), Count: 6000, Duration: 3 * time.Second}
	importer.Attack(func(a *adversary.Adversary) { a.ImportForks(forks) })
	expectAtMost(t, "honest visibility", s.Organizations[0].measureWorstVisibility(10*time.Second), time.Second)
	stopLoad()
	s.CheckFinalState()
	for _, node := range s.ListHonestNodes() {
		// A range is stored with all of its forks or not at all, and the importer's have up to MaxPointers.
		count := node.getUsage(importer).SponsoredBranchCount
		if count > quota.MaxDirectBranchCount || count+block.MaxPointers <= quota.MaxDirectBranchCount {
			t.Errorf("%v has charged the importer with %d branches, expected all that fit its allowance", node, count)
		}
		for _, honest := range s.ListHonest() {
			if usage := node.getUsage(honest); usage.SponsoredBytes > 0 {
				t.Errorf("%v has charged %v with %d bytes of forks", node, honest, usage.SponsoredBytes)
			}
		}
	}
}

func TestForksThatNobodyPointsToAreNotStored(t *testing.T) {
	t.Parallel()
	s := startCoalitionScenario(t)
	relay, offender := s.Organizations[5], s.Organizations[6]
	offender.Revoke(s.Organizations[0].Nodes[0], offender.getHead())
	s.Clock.RunFor(time.Second)
	var data []byte
	for index := range 100 {
		ranges, _ := offender.GetIdentity().SignBranch(
			adversary.Branch{Parent: offender.getHead(), Index: index, BlockCount: 1},
		)
		data = ranges[0].AppendEncoding(data)
	}
	ranges, head := relay.GetIdentity().SignBranch(adversary.Branch{Parent: relay.getHead(), BlockCount: 1})
	relay.Attack(func(a *adversary.Adversary) { a.ServePack(ranges[0].AppendEncoding(data)) })
	relay.SetBehaviors(adversary.InflateProgress)
	s.waitForExposure(head, s.ListHonest()...)
	for _, node := range s.ListHonestNodes() {
		stored := node.Core().Store.Committed().Frontier().HeadsOf(offender.ID)
		if len(stored) != 1 || stored[0].Sequence != offender.getHead().Sequence {
			t.Errorf("%v stores the heads %v of the offender, expected only its last good block", node, stored)
		}
	}
}

// The branches exceed what a resolver keeps in memory, so it walks back through checkpoints.
func TestLongSponsoredForkIsFetchedByHash(t *testing.T) {
	t.Parallel()
	settings := roster.DefaultSettings()
	settings.MaxGroupBytes = roster.MinGroupBytesLimit
	s := startScenario(t, Config{
		OrganizationCount: 3, Dishonest: []int{2}, Settings: settings, Edges: [][2]int{{0, 1}, {0, 2}, {1, 2}},
	})
	offender := s.Organizations[2]
	offender.StopSequencing()
	s.Clock.RunFor(2 * time.Second)
	offender.SetBehaviors(adversary.StopReading)
	heal := s.Partition(func(from, to *Node) bool {
		return from.organization != to.organization && from.organization.isHonest && to.organization.isHonest
	})
	var heads []block.ID
	for index, recipient := range s.ListHonest() {
		head := offender.getHead()
		for range 10 {
			var ranges []block.Range
			branch := adversary.Branch{Parent: head, Index: index, BlockCount: 200, TagCount: block.MaxTags}
			ranges, head = offender.GetIdentity().SignBranch(branch)
			offender.sendRanges(ranges, recipient)
			s.waitForExposure(head, recipient)
		}
		recipient.appendReference(head)
		heads = append(heads, head)
	}
	heal()
	s.CheckFinalState()
	for _, head := range heads {
		s.waitForExposure(head, s.ListHonest()...)
	}
}

func TestNewNodeTakesAHistoryOfManyQuotasAtOnce(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{
		OrganizationCount: 4, Absent: []int{2, 3}, Dishonest: []int{2}, Settings: newSettings(smallQuota),
		Edges: [][2]int{{0, 1}, {0, 3}, {1, 3}},
	})
	creator, newcomer := s.Organizations[2], s.Organizations[3]
	genesis := block.ID{Creator: creator.ID, Hash: s.keys.ID}
	ranges, head := creator.GetIdentity().SignBranch(
		adversary.Branch{Parent: genesis, BlockCount: 5000, TagCount: block.MaxTags},
	)
	for _, holder := range s.Organizations[:2] {
		holder.loadRanges(ranges)
	}
	for _, organization := range []*Organization{s.Organizations[0], s.Organizations[1], newcomer} {
		organization.Start()
	}
	s.waitForExposure(head, newcomer)
	s.Clock.RunFor(time.Second)
	for _, node := range newcomer.Nodes {
		expectAtMost(t, "bytes charged for the history", node.getUsage(creator).UsedBytes, smallQuota.BaseBytes/8)
	}
}

// The backlog needs the allowances of several witnesses. Each of those pays for more than one group.
func TestBacklogOfSeveralBasesArrivesAtOnceFromItsCreatorAlone(t *testing.T) {
	t.Parallel()
	limit := roster.Quota{BaseBytes: 3 << 20, BytesPerSecond: 256 << 10}
	// With fewer members, the creator alone is a quorum of the holders of a witness's block.
	s := startScenario(t, Config{OrganizationCount: 5, Settings: newSettings(limit)})
	creator, returning := s.Organizations[0], s.Organizations[4]
	creator.measureVisibility()
	heal := s.Isolate(returning.Nodes...)
	var last block.ID
	for usedBytes := int64(0); usedBytes < 8*int64(limit.BaseBytes); s.Clock.RunFor(500 * time.Millisecond) {
		requests := make([]sequencer.AppendRequest, 64)
		for index := range requests {
			requests[index].Tags = make([]block.Tag, block.MaxTags)
		}
		creator.FindLeader().Core().Sequencer.Append(requests, func(results []sequencer.AppendResult) {
			for _, result := range results {
				if result.Err == nil {
					last, usedBytes = result.ID, usedBytes+quota.EstimateBlockCost(0, block.MaxTags)
				}
			}
		})
		for _, witness := range s.Organizations[1:4] {
			witness.appendAndWait(1)
		}
	}
	s.Clock.RunFor(10 * time.Second)
	heal()
	s.Partition(func(from, to *Node) bool {
		return (from.organization == returning) != (to.organization == returning) &&
			from.organization != creator && to.organization != creator
	})
	start := s.Clock.Elapsed()
	s.Clock.RunUntil(time.Minute, func() bool { return returning.Nodes[0].IsExposing(last) })
	expectAtMost(t, "time to take the backlog", s.Clock.Elapsed()-start, 10*time.Second)
	s.Clock.RunFor(time.Second) // a status snapshot lags
	payerCount := 0
	for _, witness := range s.Organizations[1:4] {
		if returning.Nodes[0].getUsage(witness).SponsoredBytes > limit.BaseBytes/2 {
			payerCount++
		}
	}
	if payerCount < 2 {
		t.Errorf("%d witnesses have paid for over half a base, expected at least 2", payerCount)
	}
}

func TestOrganizationRefusesAppendsThatOthersWouldDefer(t *testing.T) {
	t.Parallel()
	limit := roster.Quota{BaseBytes: roster.MinQuotaBaseBytes, BytesPerSecond: 4 << 10}
	s := startScenario(t, Config{OrganizationCount: 3, Settings: newSettings(limit)})
	o := s.Organizations[0]
	erased := o.appendAndWait(1)[0]
	heal := s.Isolate(o.Nodes...)
	var last block.ID
	var refusal error
	appendBatch := func() {
		requests := make([]sequencer.AppendRequest, 16)
		for index := range requests {
			requests[index].Tags = make([]block.Tag, block.MaxTags)
		}
		o.FindLeader().Core().Sequencer.Append(requests, func(results []sequencer.AppendResult) {
			refusal = results[len(results)-1].Err
			if refusal == nil {
				last = results[len(results)-1].ID
			}
		})
		s.Clock.RunFor(100 * time.Millisecond)
	}
	// Without a peer the account does not refill, however long the partition lasts.
	for range 3 {
		for range 100 {
			appendBatch()
		}
		s.Clock.RunFor(time.Minute)
	}
	appendBatch()
	if !errors.Is(refusal, sequencer.ErrQuotaExhausted) {
		t.Fatalf("error is %v, expected ErrQuotaExhausted", refusal)
	}
	o.Erase(erased)
	s.WaitForClients()

	heal()
	s.waitForExposure(last, s.Organizations...)
	s.Clock.RunFor(2 * time.Second) // a status snapshot lags
	for _, node := range s.ListHonestNodes() {
		if used := node.getUsage(o).UsedBytes; used < limit.BaseBytes*3/8 || used > limit.BaseBytes*5/8 {
			t.Errorf("%v has charged %d bytes, expected about half of %d", node, used, limit.BaseBytes)
		}
	}
	increase := &roster.QuotaIncrease{Quota: roster.DefaultQuota(), Member: &o.ID}
	s.Organizations[1].Nodes[0].Amend(roster.Change{RaiseQuota: increase})
	s.WaitUntil(SyncTimeout, "an append under the raised quota", func() error {
		appendBatch()
		if refusal != nil {
			return fmt.Errorf("append: %w", refusal)
		}
		return nil
	})
}

// Most peers hold the offender's chain, so the newcomer asks for it, but that chain
// needs a fork that nobody pays for. The honest backlog follows several packs of it.
func TestRefusedRangesDoNotBlockTheHonestBlocksBehindThem(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{
		OrganizationCount: 4, Absent: []int{2, 3}, Dishonest: []int{3}, Edges: [][2]int{{0, 1}, {0, 2}, {1, 2}},
	})
	newcomer, offender := s.Organizations[2], s.Organizations[3]
	identity := offender.GetIdentity()
	ranges, parent := offender.signChain(1)
	mainRanges, mainHead := identity.SignBranch(adversary.Branch{Parent: parent, BlockCount: 1})
	forkRanges, fork := identity.SignBranch(adversary.Branch{Parent: parent, Index: 1, BlockCount: 1})
	pointerRanges, head := identity.SignBranch(
		adversary.Branch{Parent: mainHead, BlockCount: 1, Pointers: []block.Pointer{{ID: fork}}})
	laterRanges, _ := identity.SignBranch(adversary.Branch{Parent: head, BlockCount: 1000, TagCount: block.MaxTags})
	for _, holder := range s.Organizations[:2] {
		holder.loadRanges(slices.Concat(ranges, mainRanges, forkRanges, pointerRanges, laterRanges))
		holder.Start()
	}
	s.waitForProof(offender)
	s.WaitUntilReady()
	record := s.Organizations[0].appendAndWait(routing.MaxLiveGapPerCreator + 1)[routing.MaxLiveGapPerCreator]
	newcomer.Start()
	s.waitForExposure(record.ID, newcomer)
}

func TestRefusedForkStillConvicts(t *testing.T) {
	t.Parallel()
	s := startCoalitionScenario(t)
	relay, offender := s.Organizations[5], s.Organizations[6]
	genesis := block.ID{Creator: offender.ID, Hash: s.keys.ID}
	ranges, fork := offender.GetIdentity().SignBranch(adversary.Branch{Parent: genesis, BlockCount: 1})
	relay.Attack(func(a *adversary.Adversary) { a.ServePack(ranges[0].AppendEncoding(nil)) })
	relay.SetBehaviors(adversary.InflateProgress)
	s.waitForProof(offender)
	for _, node := range s.ListHonestNodes() {
		if node.IsExposing(fork) {
			t.Errorf("%v stores a fork that nobody points to", node)
		}
	}
}

// startOwnQuotaScenario has a quota that hardly refills.
func startOwnQuotaScenario(t *testing.T) (s *Simulation, o *Organization) {
	t.Helper()
	limit := roster.Quota{BaseBytes: roster.MinQuotaBaseBytes, BytesPerSecond: 1 << 10}
	s = startScenario(t, Config{OrganizationCount: 2, Settings: newSettings(limit)})
	return s, s.Organizations[0]
}

func (s *Simulation) expectOwnBlocksUndeferred(t *testing.T, o *Organization) {
	t.Helper()
	s.Clock.RunFor(3 * time.Second)
	head := o.FindLeader().Core().Store.Durable().Head(o.ID)
	for _, node := range s.ListHonestNodes() {
		if usage := node.getUsage(o); !node.IsExposing(head) || usage.UsedBytes > usage.Quota.BaseBytes*15/16 {
			t.Errorf("%v exposes %v: %t, and has charged %d bytes", node, head, node.IsExposing(head), usage.UsedBytes)
		}
	}
}

func TestBatchesAtAllThreeNodesDoNotOverdrawTheQuota(t *testing.T) {
	t.Parallel()
	s, o := startOwnQuotaScenario(t)
	requests := slices.Repeat([]sequencer.AppendRequest{{Tags: make([]block.Tag, block.MaxTags)}}, 150)
	receiptCount := 0
	for range 20 {
		for _, node := range slices.Concat(o.Nodes, o.Nodes) {
			node.Core().Sequencer.Append(requests, func(results []sequencer.AppendResult) {
				for _, result := range results {
					if result.Err == nil {
						receiptCount++
					}
				}
			})
		}
		s.Clock.RunFor(50 * time.Millisecond)
	}
	s.expectOwnBlocksUndeferred(t, o)
	if minCount := roster.MinQuotaBaseBytes / 2 / int(quota.EstimateBlockCost(0, block.MaxTags)); receiptCount < minCount {
		t.Errorf("%d records are appended, expected at least %d", receiptCount, minCount)
	}
}

func TestBulkErasureWaitsForTheQuotaAndThenContinues(t *testing.T) {
	t.Parallel()
	s, o := startOwnQuotaScenario(t)
	var ids []block.ID
	for range 12 {
		o.FindLeader().Core().Sequencer.Append(make([]sequencer.AppendRequest, 1000), func(results []sequencer.AppendResult) {
			for _, result := range results {
				ids = append(ids, testnetwork.Must(result.ID, result.Err))
			}
		})
		s.Clock.RunFor(500 * time.Millisecond)
	}
	var err error
	eraseNext := func() {
		o.FindLeader().Core().Sequencer.EraseRecords(ids[:500], func(_ int, erasureErr error) {
			if err = erasureErr; err == nil {
				ids = ids[500:]
			}
		})
		s.Clock.RunFor(500 * time.Millisecond)
	}
	for err == nil && len(ids) > 0 {
		eraseNext()
	}
	s.expectOwnBlocksUndeferred(t, o)
	if !errors.Is(err, sequencer.ErrQuotaExhausted) {
		t.Fatalf("error is %v, expected ErrQuotaExhausted", err)
	}
	s.Clock.RunFor(time.Minute)
	if eraseNext(); err != nil {
		t.Errorf("the erasure fails after a refill: %v", err)
	}
}

func TestKeyRotationsWaitForTheQuotaAndDelayNoAppend(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2, Settings: newSettings(smallQuota)})
	o := s.Organizations[0]
	o.appendAndWait(1)
	for range 200 {
		o.RotateKey()
		s.Clock.RunFor(50 * time.Millisecond)
	}
	if !s.Clock.RunUntil(time.Second, o.AppendMany(1)[0].IsAcknowledged) {
		t.Fatalf("an append waits for over 1 s after %d keys", len(o.keys))
	}
	s.WaitForClients()
	s.expectOwnBlocksUndeferred(t, o)
	// A quarter of the base pays for 16 keys, and half of the refill for one per 1.3 s.
	if expected := 16 + 5; len(o.keys) < expected {
		t.Errorf("the organization has had %d keys, expected at least %d", len(o.keys), expected)
	}
}

// Each credential costs a 64th of the small quota.
func TestOnlyTheFirstBlockCarriesTheFirstKey(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2, Settings: newSettings(smallQuota)})
	o := s.Organizations[0]
	for _, node := range o.Nodes {
		node.SetSyncDuration(200 * time.Millisecond)
	}
	for range 60 {
		o.AppendMany(1)
		s.Clock.RunFor(5 * time.Millisecond)
	}
	s.WaitForClients()
	s.WaitForSync()
	if used, limit := o.FindLeader().getUsage(o).UsedBytes, 2*smallQuota.BaseBytes/64; used >= limit {
		t.Errorf("60 records take %d bytes of the quota, expected less than the %d of two keys", used, limit)
	}
}
