package quota_test

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testquota"
)

const (
	self, honest, importer = testquota.Self, testquota.Honest, testquota.Importer
	offender               = testquota.Offender
	// A range of rangeBlockCount blocks costs less than a hundredth of the base.
	rangeBlockCount = 256
)

type node struct{ *testquota.Node }

func (n node) admitRange(signed *block.HashedRange, isExempt bool, sponsors ...int) bool {
	sponsorship := quota.Sponsorship{IsExempt: isExempt}
	for _, index := range sponsors {
		sponsorship.Sponsors = append(sponsorship.Sponsors, n.GetID(index))
	}
	plan := n.NewPlan()
	if !plan.Add([]*block.HashedRange{signed}, []quota.Sponsorship{sponsorship}) {
		return false
	}
	plan.Commit()
	n.StorePack(signed)
	return true
}

// extendUntilDeferred returns the admitted bytes in bases, and the first deferred range.
func (n node) extendUntilDeferred(chain *testnetwork.Chain, sponsors ...int) (float64, *block.HashedRange) {
	const maxBaseCount = 20
	for baseCount := 0.0; ; {
		signed := chain.Extend(rangeBlockCount - 1)
		if baseCount > maxBaseCount || !n.admitRange(signed, false, sponsors...) {
			return baseCount, signed
		}
		baseCount += float64(signed.EncodedSize()) / testquota.BaseBytes
	}
}

// newNodeWithOffender returns a node that holds two blocks of the offender.
func newNodeWithOffender(t *testing.T) (node, *testnetwork.Chain) {
	t.Helper()
	n := node{testquota.NewNode(t)}
	chain := n.NewChain(offender)
	n.StorePack(chain.Extend(2))
	return n, chain
}

func expectBaseCount(t *testing.T, actual, expected float64) {
	t.Helper()
	if actual < 0.95*expected || actual > 1.01*expected {
		t.Errorf("admitted %.2f bases, expected %.0f", actual, expected)
	}
}

func TestAccountPaysOneBaseAndRefillsAtItsRate(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	n.AdvanceTime(time.Hour)
	baseCount, deferred := n.extendUntilDeferred(chain, offender)
	expectBaseCount(t, baseCount, 1)
	if limit := n.Limits[n.GetID(offender)]; limit != 0 {
		t.Errorf("limit is %d, expected 0", limit)
	}
	n.AdvanceTime(time.Second)
	if n.admitRange(deferred, false) {
		t.Error("the account has resumed after 1 s")
	}
	n.AdvanceTime(5 * time.Second)
	if !n.admitRange(deferred, false) {
		t.Error("the account has not resumed after 6 s")
	}
}

func TestAllowanceGrowsWithTheSecondConvictionAndSparesTheAccount(t *testing.T) {
	convicted := []int{offender, testquota.SecondOffender, importer}
	for convictionCount, expected := range []float64{4, 4, 15, 15} {
		n, chain := newNodeWithOffender(t)
		n.ConvictMembers(convicted[:convictionCount]...)
		baseCount, _ := n.extendUntilDeferred(testquota.StartFork(chain, 1, 0), honest)
		expectBaseCount(t, baseCount, expected)
		baseCount, _ = n.extendUntilDeferred(n.NewChain(honest))
		expectBaseCount(t, baseCount, 1)
	}
}

func TestForkCostsWhatTheMainBranchDoes(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	usedBytes := n.GetUsage(offender).UsedBytes
	n.admitRange(testquota.StartFork(chain, 2, 0).Extend(9), false, honest)
	expected := n.GetUsage(offender).UsedBytes - usedBytes
	n.admitRange(testquota.StartFork(chain, 2, 1).Extend(9), false, honest)
	if actual := n.GetUsage(honest).SponsoredBytes; actual != expected || actual == 0 {
		t.Errorf("the sponsor has paid %d bytes, expected %d", actual, expected)
	}
}

func TestBranchesThatGrowInTurnKeepTheirOwnPrices(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	branches := []*testnetwork.Chain{testquota.StartFork(chain, 1, 0), testquota.StartFork(chain, 1, 1)}
	expected := make([]float64, len(branches))
	for _, index := range []int{0, 0, 1, 0, 1, 1} {
		signed := branches[index].Extend(1 + index)
		n.StorePack(signed)
		expected[index] += float64(n.ComputeCost(signed))
	}
	for index, branch := range branches {
		if price := n.GetBranchPrice(branch.Head()); price != expected[index] {
			t.Errorf("branch %d costs %v bytes, expected %v", index, price, expected[index])
		}
	}
}

func TestForkAndBarredBlockNeedAnotherMemberInGoodStanding(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	fork := testquota.StartFork(chain, 1, 0).Publish()
	if n.admitRange(fork, true, offender) {
		t.Error("a creator has sponsored its own fork")
	}
	n.ConvictMembers(offender, importer)
	for _, signed := range []*block.HashedRange{fork, chain.Extend(1)} {
		if n.admitRange(signed, true) || n.admitRange(signed, true, importer) {
			t.Fatalf("%v is admitted without a sponsor in good standing", signed.LastID())
		}
		if !n.admitRange(signed, false, importer, honest) {
			t.Errorf("%v is deferred although an honest block needs it", signed.LastID())
		}
	}
	if near, far := n.GetUsage(importer), n.GetUsage(honest); near.SponsoredBranchCount != 1 || far.SponsoredBytes != 0 {
		t.Errorf("the sponsors have paid %+v and %+v, expected the first alone to pay", near, far)
	}
}

func TestBranchLimitHoldsThroughTimeRestartsAndSiblings(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	sibling, _ := newNodeWithOffender(t)
	for _, current := range []node{n, sibling} {
		current.ConvictMembers(offender, testquota.SecondOffender)
	}
	count := 0
	admitNext := func(current node, sponsors ...int) bool {
		return current.admitRange(testquota.StartFork(chain, 1, count).Publish(), false, sponsors...)
	}
	for count <= quota.MaxSponsoredBranchCount && admitNext(n, importer) {
		count++
	}
	if count != quota.MaxDirectBranchCount {
		t.Fatalf("the importer has brought %d direct branches, expected %d", count, quota.MaxDirectBranchCount)
	}
	for count < 2*quota.MaxIndirectBranchCount && admitNext(n, testquota.SecondOffender, importer) {
		count++
	}
	const expectedCount = quota.MaxDirectBranchCount + quota.MaxIndirectBranchCount
	if actual := n.GetUsage(importer).SponsoredBranchCount; actual != expectedCount {
		t.Fatalf("the importer has brought %d branches, expected %d", actual, expectedCount)
	}
	n.AdvanceTime(24 * time.Hour)
	n.ReopenLedger()
	sibling.MergeBalances(n.GetBalances())
	sibling.AdvanceTime(30 * time.Second)
	for index, current := range []node{n, sibling} {
		if admitNext(current, importer) || admitNext(current, testquota.SecondOffender, importer) ||
			!admitNext(current, importer, honest) {
			t.Errorf("node %d does not charge a further branch to the next sponsor", index)
		}
	}
}

func TestBarredSponsorBringsFewerIndirectBranches(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	n.ConvictMembers(offender, importer)
	const expectedCount = quota.MaxSponsoredBranchCount - quota.MaxDirectBranchCount
	spent := wire.Allowance{Sponsor: n.GetID(testquota.SecondOffender), DirectCount: quota.MaxDirectBranchCount}
	n.MergeBalances(&wire.Balances{Allowances: []wire.Allowance{spent}})
	for index := range expectedCount + 1 {
		n.admitRange(testquota.StartFork(chain, 1, index).Publish(), false, testquota.SecondOffender, importer)
	}
	if actual := n.GetUsage(importer).SponsoredBranchCount; actual != expectedCount {
		t.Errorf("the barred sponsor has brought %d branches, expected %d", actual, expectedCount)
	}
}

// Both nodes store the first batches of one past, before the sponsor's block.
func TestIndirectBranchesThatTwoSiblingsStoreAheadAreCountedOnce(t *testing.T) {
	const count = 20
	n, chain := newNodeWithOffender(t)
	sibling, _ := newNodeWithOffender(t)
	spent := wire.Allowance{Sponsor: n.GetID(importer), DirectCount: quota.MaxDirectBranchCount}
	n.MergeBalances(&wire.Balances{Allowances: []wire.Allowance{spent}})
	for index := range count {
		fork := testquota.StartFork(chain, 1, index).Publish()
		n.admitRange(fork, false, importer, honest)
		sibling.MergeBalances(n.GetBalances())
		sibling.AdvanceTime(time.Second)
		sibling.admitRange(fork, false, importer, honest)
		n.MergeBalances(sibling.GetBalances())
	}
	for index, current := range []node{n, sibling} {
		current.AdvanceTime(time.Minute)
		if actual := current.GetUsage(honest).SponsoredBranchCount; actual != count {
			t.Errorf("node %d has charged %d branches, expected %d", index, actual, count)
		}
	}
}

func TestForksThatASiblingHasReportedAreDebitedOnce(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	fetching, _ := newNodeWithOffender(t)
	relayed, _ := newNodeWithOffender(t)
	fork, importing := testquota.StartFork(chain, 1, 0).Publish(), n.NewChain(importer).Extend(1)
	n.admitRange(fork, false, importer)
	n.StorePack(importing)
	fetching.MergeBalances(n.GetBalances())
	fetching.admitRange(fork, false, importer)
	fetching.StorePack(importing)
	relayed.MergeBalances(n.GetBalances())
	relayed.StorePack(fork, importing)
	for index, sibling := range []node{fetching, relayed} {
		if count := sibling.GetUsage(importer).SponsoredBranchCount; count != 1 {
			t.Errorf("sibling %d has charged the importer with %d branches, expected 1", index, count)
		}
	}
}

func TestEmptyBlockCostsAsMuchAsARecord(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	before := n.GetUsage(offender).UsedBytes
	for range rangeBlockCount {
		chain.AppendHeader(block.Header{Empty: true})
	}
	n.StorePack(chain.Publish())
	if cost := n.GetUsage(offender).UsedBytes - before; cost < rangeBlockCount*uint64(len(block.Hash{})) {
		t.Errorf("%d empty blocks cost %d bytes, expected at least a commitment each", rangeBlockCount, cost)
	}
}

func TestRangeOfAnUnknownCreatorChargesNoMember(t *testing.T) {
	n := testquota.NewNode(t)
	n.StorePack(n.Network.NewApplicant(len(n.Network.Members)).NewChain().Extend(1))
	for _, usage := range n.ListUsage() {
		if usage.UsedBytes > 0 {
			t.Errorf("member %v has paid %d bytes", usage.Member, usage.UsedBytes)
		}
	}
}

func TestAlternatingExtensionsCountEachBranchOnce(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	forks := []*testnetwork.Chain{testquota.StartFork(chain, 1, 0), testquota.StartFork(chain, 1, 1)}
	for index := range 10 {
		n.admitRange(forks[index%2].Extend(1), false, honest)
	}
	if count := n.GetUsage(honest).SponsoredBranchCount; count != 2 {
		t.Errorf("the sponsor has paid for %d branches, expected 2", count)
	}
}

func TestExemptBlocksAreDebitedDownToZeroAndLiveRangesOverdrawLittle(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	for range 400 {
		if !n.admitRange(chain.Extend(rangeBlockCount), true) {
			t.Fatal("an exempt range is deferred")
		}
	}
	expectBaseCount(t, float64(n.GetUsage(offender).UsedBytes)/testquota.BaseBytes, 1)
	liveBytes := 0
	for n.MayAdmitLive(n.GetID(offender)) && liveBytes < testquota.BaseBytes {
		signed := chain.Extend(rangeBlockCount)
		n.Charge([]*block.HashedRange{signed}, true)
		liveBytes += signed.EncodedSize()
	}
	if liveBytes == 0 || liveBytes > testquota.BaseBytes/4 {
		t.Errorf("admitted %d live bytes beyond the account, expected 1 to %d", liveBytes, testquota.BaseBytes/4)
	}
}

func TestSiblingsFollowTheLeadersOwnAccount(t *testing.T) {
	leader, follower := testquota.NewNode(t), testquota.NewNode(t)
	chain, staleBalances := leader.NewChain(self), follower.GetBalances()
	for range 70 {
		signed := chain.Extend(rangeBlockCount)
		leader.RecordPublication(signed.Last())
		for _, current := range []*testquota.Node{leader, follower} {
			current.StorePack(signed)
			current.AdvanceTime(0)
		}
	}
	if err := follower.CheckOwnQuota(); err != nil {
		t.Errorf("a node has charged own blocks that it did not publish: %v", err)
	}
	leader.MergeBalances(staleBalances)
	follower.MergeBalances(leader.GetBalances())
	if leader.CheckOwnQuota() == nil || follower.CheckOwnQuota() == nil {
		t.Errorf("refusals are %v and %v, expected two errors", leader.CheckOwnQuota(), follower.CheckOwnQuota())
	}
}

func TestReturningNodeAdoptsTheRefilledOwnAccountAndAWipedOneResetsNothing(t *testing.T) {
	leader, returning, wiped := testquota.NewNode(t), testquota.NewNode(t), testquota.NewNode(t)
	chain := leader.NewChain(self)
	for range 70 {
		signed := chain.Extend(rangeBlockCount)
		leader.RecordPublication(signed.Last())
		leader.StorePack(signed)
		returning.StorePack(signed)
	}
	returning.MergeBalances(leader.GetBalances())
	for _, current := range []*testquota.Node{leader, returning} {
		current.AdvanceTime(0)
		current.ReopenLedger()
		current.MergeBalances(wiped.GetBalances())
		if current.CheckOwnQuota() == nil {
			t.Fatal("a restart beside a wiped sibling has refilled the own account")
		}
	}
	leader.SharedOwnSequence = chain.Head().Sequence
	leader.AdvanceTime(time.Hour)
	leader.MergeBalances(returning.GetBalances())
	returning.MergeBalances(leader.GetBalances())
	if err := errors.Join(leader.CheckOwnQuota(), returning.CheckOwnQuota()); err != nil {
		t.Errorf("appends are refused after an hour: %v", err)
	}
}

func TestPointersFollowABurstAfterADelay(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	id := n.GetID(offender)
	for range 100 {
		n.StorePack(chain.Extend(rangeBlockCount))
	}
	head := chain.Head().Sequence
	if limit := max(n.GetTipLimit(id), n.GetReferenceLimit(id).HeldSequence); limit >= head {
		t.Errorf("limit is %d during the burst, expected less than %d", limit, head)
	}
	for range 5 {
		n.AdvanceTime(time.Second)
	}
	if limit := min(n.GetTipLimit(id), n.GetReferenceLimit(id).HeldSequence); limit < head {
		t.Errorf("limit is %d after the burst, expected at least %d", limit, head)
	}
}

func TestReferencesFollowAFloodAfterItsSpreadPeriod(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	for range 100 {
		n.StorePack(chain.Extend(rangeBlockCount))
	}
	for step, expected := range []bool{false, false, false, true} {
		n.AdvanceTime(100 * time.Millisecond)
		limit := n.GetReferenceLimit(n.GetID(offender))
		if hasSpread := limit.SpreadSequence >= chain.Head().Sequence; hasSpread != expected {
			t.Errorf("the limit is %+v at step %d, with the head at %d", limit, step, chain.Head().Sequence)
		}
	}
}

// extendWithKeys returns a range of keyCount blocks that each carry a new key.
func extendWithKeys(chain *testnetwork.Chain, keyCount int) *block.HashedRange {
	for range keyCount {
		chain.RotateKey()
		chain.Append()
	}
	return chain.Publish()
}

// The base pays for 64 keys.
func TestKeysNeverOverdrawAnAccount(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	if !n.admitRange(extendWithKeys(chain, 40), false) {
		t.Fatal("keys that the balance covers are deferred")
	}
	second := extendWithKeys(chain, 40)
	if n.admitRange(second, false) || n.MayAdmitLiveKeys(second.Creator, 40) {
		t.Fatal("keys that exceed the balance are admitted")
	}
	n.AdvanceTime(time.Minute)
	if !n.MayAdmitLiveKeys(second.Creator, 40) || !n.admitRange(second, false) {
		t.Error("the keys are deferred after the account has refilled")
	}
}

func TestOneAllowancePaysForTheAccountsOfThreeNodesWithTheirOverdrafts(t *testing.T) {
	distant, chain := newNodeWithOffender(t)
	distant.StorePack(testquota.StartFork(chain, 2, network.NodeCount).Publish())
	for index := range network.NodeCount {
		recipient, _ := newNodeWithOffender(t)
		branch := testquota.StartFork(chain, 2, index)
		for _, keyCount := range []int{62, 255} {
			head := branch.Head().Sequence
			signed := extendWithKeys(branch, keyCount)
			if !recipient.admitRange(signed, false) {
				branch = branch.Fork(head)
			} else if !distant.admitRange(signed, false, honest) {
				t.Fatalf("the allowance does not pay for %d keys on branch %d", keyCount, index)
			}
		}
		for signed := branch.Extend(255); recipient.admitRange(signed, false); signed = branch.Extend(255) {
			if !distant.admitRange(signed, false, honest) {
				t.Fatalf("the allowance does not pay for block %v on branch %d", signed.LastID(), index)
			}
		}
	}
}

func TestTipsToForksStopBeforeTheAllowanceIsSpentAndResumeAsItRefills(t *testing.T) {
	const branchCount = 5
	n, chain := newNodeWithOffender(t)
	var heads []block.ID
	for index := range branchCount {
		branch := testquota.StartFork(chain, 1, index)
		n.StorePack(extendWithKeys(branch, 60))
		heads = append(heads, branch.Head())
	}
	selectHeads := func() []block.ID {
		return n.Store.Committed().SelectHeadsWithinLimit(heads, n.GetID(self), n.GetOwnBranchLimit(), n.Ledger)
	}
	selected := selectHeads()
	n.StorePack(n.NewChain(self).Extend(1, selected...))
	if again := selectHeads(); len(selected) != 3 || len(again) != 3 {
		t.Fatalf("%d and then %d heads of almost a base are selected, expected 3", len(selected), len(again))
	}
	n.AdvanceTime(time.Minute)
	if count := len(selectHeads()); count != branchCount {
		t.Errorf("%d heads are selected after a refill, expected %d", count, branchCount)
	}
}

func TestBranchCountsForTipsAlthoughAnotherMemberPointsIntoIt(t *testing.T) {
	n, chain := newNodeWithOffender(t)
	pointing := n.NewChain(honest)
	var heads []block.ID
	for index := range quota.MaxDirectBranchCount {
		branch := testquota.StartFork(chain, 1, index)
		n.StorePack(branch.Extend(1))
		n.StorePack(pointing.Extend(1, branch.IDAt(2)))
		heads = append(heads, branch.Head())
	}
	limit := n.GetOwnBranchLimit()
	count := len(n.Store.Committed().SelectHeadsWithinLimit(heads, n.GetID(self), limit, n.Ledger))
	if count != int(limit.Direct) {
		t.Errorf("%d heads are selected, expected %d", count, limit.Direct)
	}
}

// countingBudget counts the branches that a selection visits.
type countingBudget struct {
	*quota.Ledger
	visitCount int
}

func (b *countingBudget) GetBranchPrice(head block.ID) float64 {
	b.visitCount++
	return b.Ledger.GetBranchPrice(head)
}

// Each branch leaves the one before, so the past of the last head has them all.
func TestSelectionOfTipsAmongNestedBranchesDoesBoundedWork(t *testing.T) {
	const branchCount = 2000
	n, chain := newNodeWithOffender(t)
	var heads []block.ID
	for range branchCount {
		last := chain.Append().Sequence
		sent := testquota.StartFork(chain, last, 0)
		n.StorePack(sent.SignRange(last, last+1))
		heads = append(heads, sent.Head())
	}
	for name, test := range map[string]struct {
		heads         []block.ID
		maxVisitCount int
	}{"all heads": {heads, 2 * branchCount}, "only heads with a long past": {heads[branchCount/2:], 70_000}} {
		budget := &countingBudget{Ledger: n.Ledger}
		n.Store.Committed().SelectHeadsWithinLimit(test.heads, n.GetID(self), n.GetOwnBranchLimit(), budget)
		if budget.visitCount > test.maxVisitCount {
			t.Errorf("%s: %d branches are visited, expected at most %d", name, budget.visitCount, test.maxVisitCount)
		}
	}
}

// publishRanges charges the leader's own account with about half of its base.
func publishRanges(chain *testnetwork.Chain, leader *testquota.Node, followers ...*testquota.Node) {
	for range 60 {
		signed := chain.Extend(rangeBlockCount)
		leader.RecordPublication(signed.Last())
		for _, current := range append(followers, leader) {
			current.StorePack(signed)
		}
	}
}

func expectOwnRefill(t *testing.T, n *testquota.Node, startBytes uint64, duration time.Duration) {
	t.Helper()
	share := float64(startBytes-n.GetUsage(self).UsedBytes) / duration.Seconds() / testquota.BytesPerSecond
	if share < 0.7 || share > 0.77 {
		t.Errorf("the own account has refilled at %.2f of the rate, expected 0.75", share)
	}
}

// The nodes refill at different moments, and each sends its balance after that.
func TestExchangeOfBalancesDoesNotSpeedUpTheOwnRefill(t *testing.T) {
	const stepCount, step = 100, 100 * time.Millisecond
	nodes := []*testquota.Node{testquota.NewNode(t), testquota.NewNode(t), testquota.NewNode(t)}
	chain := nodes[0].NewChain(self)
	publishRanges(chain, nodes[0], nodes[1], nodes[2])
	startBytes := nodes[0].GetUsage(self).UsedBytes
	for _, current := range nodes {
		current.SharedOwnSequence = chain.Head().Sequence
		current.MergeBalances(nodes[0].GetBalances())
	}
	for index := range stepCount {
		for _, current := range nodes {
			current.AdvanceClock(step)
		}
		sender := nodes[index%len(nodes)]
		sender.AdvanceTime(0)
		for _, current := range nodes {
			current.MergeBalances(sender.GetBalances())
		}
	}
	expectOwnRefill(t, nodes[0], startBytes, stepCount*step)
}

func TestLeaderWithoutAPeerLinkRefillsWhileASiblingsPeerTakesItsBlocks(t *testing.T) {
	const stepCount = 20
	leader, follower := testquota.NewNode(t), testquota.NewNode(t)
	chain := leader.NewChain(self)
	publishRanges(chain, leader, follower)
	startBytes := leader.GetUsage(self).UsedBytes
	for range stepCount {
		follower.SharedOwnSequence++
		leader.MergeBalances(follower.GetBalances())
		leader.AdvanceTime(time.Second)
	}
	expectOwnRefill(t, leader, startBytes, stepCount*time.Second)
	leader.AdvanceTime(10 * time.Second)
	expectOwnRefill(t, leader, startBytes, stepCount*time.Second)
}
