package ancestry_test

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/ancestry"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testquota"
	"github.com/salvora/blocklace/roster"
)

// rangesPerBase ranges of 255 blocks cost about one base.
const rangesPerBase = 120

// fixture is a requester and its source. Both hold two blocks of the offender.
type fixture struct {
	*testquota.Node
	t      *testing.T
	source *testquota.Node
	// sourceIndex is the member that the source belongs to.
	sourceIndex int
	offender    *testnetwork.Chain
	// isHeldByPeers answers for a quorum of the peers.
	isHeldByPeers                        func(block.ID) bool
	repliedRangeCount, verificationCount int
	requestCount, questionCount          int
	maxGroupBytes, batchCount            int
	lookupCount, maxStepLookupCount      int
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{Node: testquota.NewNode(t), t: t, source: testquota.NewNode(t)}
	f.offender, f.isHeldByPeers = f.NewChain(testquota.Offender), func(block.ID) bool { return false }
	f.sourceIndex, f.maxGroupBytes = testquota.SecondOffender, roster.MinGroupBytesLimit
	common := f.offender.Extend(2)
	f.StorePack(common)
	f.source.StorePack(common)
	return f
}

// extendAtSource stores rangeCount further ranges of chain at the source.
func (f *fixture) extendAtSource(chain *testnetwork.Chain, rangeCount int) (ranges []*block.HashedRange) {
	for range rangeCount {
		ranges = append(ranges, chain.Extend(255))
		f.source.StorePack(ranges[len(ranges)-1])
	}
	return ranges
}

// pointAtSource stores the first block of a member at the source, with a pointer to target.
func (f *fixture) pointAtSource(memberIndex int, target block.ID) *block.HashedRange {
	signed := f.NewChain(memberIndex).Extend(1, target)
	f.source.StorePack(signed)
	return signed
}

func (f *fixture) forkAtSource(rangeCount int) block.ID {
	fork := testquota.StartFork(f.offender, 1, 0)
	f.extendAtSource(fork, rangeCount)
	return fork.Head()
}

func (f *fixture) verifySignature(signed *block.HashedRange, key block.PublicKey) bool {
	f.verificationCount++
	check := block.SignatureCheck{Key: key, ID: signed.LastID(), Signature: signed.Signature}
	return f.Network.Roster.Verifier().Verify([]block.SignatureCheck{check})[0]
}

func (f *fixture) resolvePack(ranges ...*block.HashedRange) (isComplete bool, err error) {
	resolver := ancestry.NewResolver(ancestry.Options{
		View: countingView{f.Store.Committed(), &f.lookupCount}, Source: f.GetID(f.sourceIndex),
		MaxGroupBytes:   f.maxGroupBytes,
		VerifySignature: f.verifySignature, VerifyCredential: f.Network.Roster.VerifyCredential,
	}, ranges, func(int) bool { return true })
	for err == nil {
		plan, startCount := f.NewPlan(), f.lookupCount
		step, advanceErr := resolver.Advance(plan)
		if advanceErr != nil {
			return false, advanceErr
		}
		f.maxStepLookupCount = max(f.maxStepLookupCount, f.lookupCount-startCount)
		switch {
		case step.IsIncomplete:
		case len(step.Batch) > 0:
			f.batchCount++
			plan.Commit()
			for index, signed := range step.Batch {
				heldCount := testnetwork.Must(pack.CountHeldBlocks(signed, f.Store.Committed().Contains))
				step.Batch[index] = signed.ExpandHashes().TrimBefore(signed.First + uint64(heldCount))
			}
			f.StorePack(step.Batch...)
		case len(step.Missing) > 0:
			if f.requestCount++; f.requestCount > 1000 {
				return false, errors.New("the walk has made 1000 requests")
			}
			reply := ancestry.ReadChains(
				f.source.Store.Committed(), step.Missing, step.Depth, wire.MaxRestoredRangeCount, time.Now,
			)
			f.repliedRangeCount += len(reply)
			err = resolver.AddReply(testnetwork.Must(ancestry.HashReply(reply)))
		case len(step.Candidates) > 0:
			f.questionCount++
			var areHeld []bool
			for _, candidate := range step.Candidates {
				areHeld = append(areHeld, f.isHeldByPeers(candidate.ID))
			}
			resolver.AddExemptions(step.Candidates, areHeld)
		default:
			return resolver.IsComplete(), nil
		}
	}
	return false, err
}

func (f *fixture) expectResolution(expected bool, ranges ...*block.HashedRange) {
	f.t.Helper()
	isComplete, err := f.resolvePack(ranges...)
	isStored := testnetwork.Must(f.Store.Committed().Contains(ranges[len(ranges)-1].LastID()))
	if err != nil || isComplete != expected || isStored != expected {
		f.t.Fatalf("complete: %t, stored: %t, error: %v; expected %t", isComplete, isStored, err, expected)
	}
}

func TestLongForkIsStoredUpToTheAllowance(t *testing.T) {
	for baseCount, expected := range map[int]bool{3: true, 5: false} {
		f := newFixture(t)
		f.expectResolution(expected, f.pointAtSource(testquota.Honest, f.forkAtSource(baseCount*rangesPerBase)))
	}
}

func TestForkBeyondOneAllowanceIsStoredForASecondSponsorThePeersOrTheOwnChain(t *testing.T) {
	f := newFixture(t)
	imported := f.pointAtSource(testquota.Importer, f.forkAtSource(5*rangesPerBase))
	f.expectResolution(true, f.pointAtSource(testquota.Honest, imported.LastID()))

	f = newFixture(t)
	f.isHeldByPeers = func(id block.ID) bool { return id.Creator == f.GetID(testquota.Offender) }
	f.expectResolution(true, f.pointAtSource(testquota.Honest, f.forkAtSource(6*rangesPerBase)))

	f = newFixture(t)
	f.expectResolution(true, f.pointAtSource(testquota.Self, f.forkAtSource(5*rangesPerBase)))
}

func TestUnsponsoredForkIsDroppedEvenIfThePeersHoldIt(t *testing.T) {
	f := newFixture(t)
	f.isHeldByPeers = func(block.ID) bool { return true }
	f.expectResolution(false, testquota.StartFork(f.offender, 1, 0).Publish())
}

func TestExhaustedSponsorCausesNoRequest(t *testing.T) {
	f := newFixture(t)
	exhausted := wire.Allowance{Sponsor: f.GetID(testquota.Importer), DirectCount: quota.MaxDirectBranchCount}
	f.MergeBalances(&wire.Balances{Allowances: []wire.Allowance{exhausted}})
	f.ConvictMembers(testquota.Offender)
	f.expectResolution(false, f.pointAtSource(testquota.Importer, f.forkAtSource(1)))
	if f.requestCount != 0 || f.questionCount != 1 {
		t.Errorf("%d requests and %d questions to the peers, expected 0 and 1", f.requestCount, f.questionCount)
	}
}

func TestHistoryBeyondTheAccountIsExemptByHashAndNotBySequence(t *testing.T) {
	for _, isSameBranch := range []bool{true, false} {
		f := newFixture(t)
		sent, atPeers := testquota.StartFork(f.offender, 2, 0), testquota.StartFork(f.offender, 2, 1)
		ranges := f.extendAtSource(sent, 2*rangesPerBase)
		f.extendAtSource(atPeers, 2*rangesPerBase)
		if isSameBranch {
			atPeers = sent
		}
		f.isHeldByPeers = func(id block.ID) bool { return atPeers.IDAt(id.Sequence) == id }
		f.expectResolution(isSameBranch, ranges...)
		if f.questionCount != 1 {
			t.Errorf("%d questions to the peers, expected 1", f.questionCount)
		}
	}
}

func TestSourceThatLacksAPointersTargetEndsTheResolution(t *testing.T) {
	f := newFixture(t)
	signed := f.NewChain(testquota.Importer).Extend(1, testquota.StartFork(f.offender, 1, 0).Head())
	if _, err := f.resolvePack(signed); !errors.Is(err, ancestry.ErrNotDelivered) {
		t.Errorf("error is %v, expected ErrNotDelivered", err)
	}
}

func TestForkFromItsOwnCreatorIsNeverSponsored(t *testing.T) {
	for _, hasForkedEnds := range []bool{true, false} {
		f := newFixture(t)
		f.sourceIndex = testquota.Offender
		for range 20 {
			last := f.offender.Append().Sequence
			sent := f.offender.Fork(last)
			if hasForkedEnds {
				sent.Append()
			}
			f.source.StorePack(sent.SignRange(last, sent.Head().Sequence))
		}
		f.expectResolution(!hasForkedEnds, f.pointAtSource(testquota.Honest, f.offender.Head()))
		if usage := f.GetUsage(testquota.Honest); usage.SponsoredBytes > 0 {
			t.Errorf("the honest member has paid %d bytes for %d branches", usage.SponsoredBytes, usage.SponsoredBranchCount)
		}
	}
}

func TestBacklogFromItsOwnCreatorIsSponsoredUpToTheAllowance(t *testing.T) {
	for baseCount, expected := range map[int]bool{4: true, 6: false} {
		f := newFixture(t)
		f.sourceIndex = testquota.Offender
		f.extendAtSource(f.offender, baseCount*rangesPerBase)
		f.expectResolution(expected, f.pointAtSource(testquota.Honest, f.offender.Head()))
	}
}

// An account stays exhausted until it has refilled for 5 s.
func TestSponsorPaysNothingThatAnExhaustedAccountIsDebitedFor(t *testing.T) {
	f := newFixture(t)
	for !f.GetUsage(testquota.Offender).IsExhausted {
		f.StorePack(f.offender.Extend(255))
	}
	f.AdvanceTime(3 * time.Second)
	usedBytes := f.GetUsage(testquota.Offender).UsedBytes
	next := f.offender.Extend(255)
	f.expectResolution(true, next, f.NewChain(testquota.Honest).Extend(1, next.LastID()))
	creator, sponsor := f.GetUsage(testquota.Offender), f.GetUsage(testquota.Honest)
	if !creator.IsExhausted || creator.UsedBytes <= usedBytes || sponsor.SponsoredBytes > 0 {
		t.Errorf("the creator has used %+v and the sponsor %+v, expected only the exhausted account to pay", creator, sponsor)
	}
}

// Ranges of one block make a chain that costs about one base cost nine.
func TestCreatorThatSplitsItsRangesCostsAllSponsorsAboutHalfABase(t *testing.T) {
	f := newFixture(t)
	f.sourceIndex = testquota.Offender
	for range rangesPerBase * 255 / 4 {
		f.source.StorePack(f.offender.Extend(1))
	}
	var sponsoredBytes uint64
	for _, sponsor := range []int{testquota.Honest, testquota.Importer} {
		f.expectResolution(false, f.pointAtSource(sponsor, f.offender.Head()))
		sponsoredBytes += f.GetUsage(sponsor).SponsoredBytes
	}
	if maxBytes := uint64(testquota.BaseBytes * 6 / 10); sponsoredBytes > maxBytes {
		t.Errorf("the sponsors have paid %d bytes, expected at most %d", sponsoredBytes, maxBytes)
	}
}

func TestCreatorThatSplitsItsRangesGainsNothingFromARestartOrASibling(t *testing.T) {
	for _, isRestart := range []bool{true, false} {
		f := newFixture(t)
		f.sourceIndex = testquota.Offender
		var ranges []*block.HashedRange
		for range rangesPerBase * 255 / 4 {
			ranges = append(ranges, f.offender.Extend(1))
			f.source.StorePack(ranges[len(ranges)-1])
		}
		reference := f.pointAtSource(testquota.Honest, f.offender.Head())
		f.expectResolution(false, reference)
		headSequence := f.Store.Committed().Head(f.GetID(testquota.Offender)).Sequence
		if isRestart {
			f.AdvanceTime(0)
			f.ReopenLedger()
		} else {
			balances := f.GetBalances()
			f.Node = newFixture(t).Node
			for _, signed := range ranges[:headSequence-2] {
				f.StorePack(signed)
			}
			f.MergeBalances(balances)
		}
		testnetwork.Must(f.resolvePack(reference))
		if count := f.Store.Committed().Head(f.GetID(testquota.Offender)).Sequence - headSequence; count > 0 {
			t.Errorf("with a restart %t, %d more ranges are sponsored, expected none", isRestart, count)
		}
	}
}

// extendWithForkedEnds stores at the source count blocks of the offender, each in a range that ends in a fork.
func (f *fixture) extendWithForkedEnds(count int) (blocks []block.ID) {
	for range count {
		blocks = append(blocks, f.offender.Append())
		last := f.offender.Head().Sequence
		sent := f.offender.Fork(last)
		f.source.StorePack(sent.SignRange(last, sent.Append().Sequence))
	}
	return blocks
}

func (f *fixture) countOffenderBranches() int {
	return len(f.Store.Committed().ListAllHeads().HeadsOf(f.GetID(testquota.Offender)))
}

func TestRelayCannotSpendASponsorsBranchesOnForkedEnds(t *testing.T) {
	const maxBranchCount = 11
	for _, isOneReference := range []bool{true, false} {
		f := newFixture(t)
		honest, targets := f.NewChain(testquota.Honest), f.extendWithForkedEnds(quota.MaxDirectBranchCount)
		if isOneReference {
			targets = targets[len(targets)-1:]
		}
		for _, target := range targets {
			signed := honest.Extend(1, target)
			f.source.StorePack(signed)
			testnetwork.Must(f.resolvePack(signed))
		}
		paidCount := f.GetUsage(testquota.Honest).SponsoredBranchCount
		if count := f.countOffenderBranches(); count > maxBranchCount || paidCount > 1 {
			t.Errorf("the node stores %d branches and the sponsor has paid for %d, expected at most %d and 1",
				count, paidCount, maxBranchCount)
		}
	}
}

// The relay's own blocks bring the ranges with the forked ends, and the honest blocks each need the range after one.
func TestRelayPaysForTheForkedEndsThatItsOwnBlocksBring(t *testing.T) {
	f := newFixture(t)
	honest, relay := f.NewChain(testquota.Honest), f.NewChain(f.sourceIndex)
	for range 30 {
		first := relay.Extend(1, f.extendWithForkedEnds(1)[0])
		f.source.StorePack(first)
		last := f.offender.Append().Sequence
		f.source.StorePack(f.offender.SignRange(last, last))
		second := honest.Extend(1, f.offender.Head())
		f.source.StorePack(second)
		f.expectResolution(true, first)
		f.expectResolution(true, second)
	}
	if count := f.GetUsage(testquota.Honest).SponsoredBranchCount; count > 1 {
		t.Errorf("the honest member has paid for %d branches, expected at most 1", count)
	}
}

// An honest relay can hold no other ranges.
func TestRelayThatSponsorsForkedEndsDeliversThemAtItsOwnCost(t *testing.T) {
	const count = 2 * quota.MaxDirectBranchCount
	f := newFixture(t)
	f.extendWithForkedEnds(count)
	reference := f.pointAtSource(testquota.Honest, f.offender.Head())
	f.expectResolution(true, f.pointAtSource(f.sourceIndex, reference.LastID()))
	honest, relay := f.GetUsage(testquota.Honest), f.GetUsage(f.sourceIndex)
	if honest.SponsoredBranchCount > 1 || honest.SponsoredBytes > relay.SponsoredBytes/10 {
		t.Errorf("the sponsor has used %+v and the relay %+v, expected the relay to pay", honest, relay)
	}
}

// The relay has taken the ranges from an accomplice, and its own blocks have them in their past.
func TestRelayRecoversFromTheForkedEndsThatItHasDelivered(t *testing.T) {
	const maxRelayedCount = quota.MaxSponsoredBranchCount - quota.MaxDirectBranchCount
	f := newFixture(t)
	honest, relay := f.NewChain(testquota.Honest), f.NewChain(f.sourceIndex)
	signNextBlocks := func(endCount int) (reference, tip *block.HashedRange) {
		f.extendWithForkedEnds(endCount)
		reference = honest.Extend(1, f.offender.Head())
		tip = relay.Extend(1, reference.LastID())
		f.source.StorePack(reference, tip)
		return reference, tip
	}
	_, tip := signNextBlocks(maxRelayedCount)
	f.expectResolution(true, tip)
	_, tip = signNextBlocks(50)
	f.expectResolution(false, tip)
	f.SetFrontierHeadCount(wire.MaxFrontierHeadCount)
	f.AdvanceTime(24 * time.Hour)
	f.expectResolution(false, tip)
	f.SetFrontierHeadCount(0)
	f.AdvanceTime(7 * time.Hour)
	f.expectResolution(true, tip)
	f.AdvanceTime(4 * 24 * time.Hour)
	reference, _ := signNextBlocks(2)
	f.expectResolution(true, reference)
}

func TestReferencesIntoTheRangesOfOneForkCostItsRelayNothing(t *testing.T) {
	f := newFixture(t)
	honest, fork := f.NewChain(testquota.Honest), testquota.StartFork(f.offender, 1, 0)
	for range 50 {
		f.source.StorePack(fork.Extend(3))
		signed := honest.Extend(1, fork.IDAt(fork.Head().Sequence-1))
		f.source.StorePack(signed)
		f.expectResolution(true, signed)
	}
}

// The peers hold the offender's chain, but none of the forks in which the accomplice's ranges end.
func TestExemptionDoesNotCoverTheForkedEndsOfRanges(t *testing.T) {
	f := newFixture(t)
	f.extendWithForkedEnds(2 * quota.MaxDirectBranchCount)
	exhausted := wire.Allowance{Sponsor: f.GetID(testquota.Honest), DirectCount: quota.MaxDirectBranchCount - 1}
	f.MergeBalances(&wire.Balances{Allowances: []wire.Allowance{exhausted}})
	f.isHeldByPeers = func(id block.ID) bool {
		return id.Creator != f.offender.Head().Creator ||
			id.Sequence <= f.offender.Head().Sequence && f.offender.IDAt(id.Sequence) == id
	}
	testnetwork.Must(f.resolvePack(f.pointAtSource(testquota.Honest, f.offender.Head())))
	if count := f.countOffenderBranches(); count > 2 {
		t.Errorf("the node stores %d branches, expected at most 2", count)
	}
}

func TestForksThatEndAfterTheNeededBlocksAreExemptIfThePeersHoldTheirEnds(t *testing.T) {
	f := newFixture(t)
	exhausted := wire.Allowance{Sponsor: f.GetID(testquota.Honest), DirectCount: quota.MaxDirectBranchCount}
	f.MergeBalances(&wire.Balances{Allowances: []wire.Allowance{exhausted}})
	var targets []block.ID
	for index := range 20 {
		fork := testquota.StartFork(f.offender, 1, index)
		targets = append(targets, fork.Head())
		f.source.StorePack(fork.Extend(3))
	}
	signed := f.NewChain(testquota.Honest).Extend(1, targets...)
	f.source.StorePack(signed)
	f.isHeldByPeers = func(block.ID) bool { return true }
	f.expectResolution(true, signed)
}

func TestForkedEndsThatThePeersHoldTakeFewQuestionsAndNoneOfASponsorsBranches(t *testing.T) {
	const count, maxQuestionCount = 600, 6
	f := newFixture(t)
	f.extendWithForkedEnds(count)
	f.isHeldByPeers = func(block.ID) bool { return true }
	f.expectResolution(true, f.pointAtSource(testquota.Honest, f.offender.Head()))
	if f.questionCount > maxQuestionCount {
		t.Errorf("%d ends take %d questions, expected at most %d", count, f.questionCount, maxQuestionCount)
	}
	if paidCount := f.GetUsage(testquota.Honest).SponsoredBranchCount; paidCount > 1 {
		t.Errorf("the sponsor has paid for %d branches, expected at most 1", paidCount)
	}
}

// countingView counts the lookups in the store.
type countingView struct {
	ancestry.View
	lookupCount *int
}

func (v countingView) Contains(id block.ID) (bool, error) {
	*v.lookupCount++
	return v.View.Contains(id)
}

func TestEachPointerIsLookedUpOnceAndInBoundedSteps(t *testing.T) {
	const rangeCount, blockCount, maxStepLookupCount = 40, 10, 5000
	f := newFixture(t)
	honest := f.NewChain(testquota.Honest)
	stored := honest.Extend(block.MaxPointers)
	f.StorePack(stored)
	f.source.StorePack(stored)
	var targets []block.ID
	for sequence := range uint64(block.MaxPointers) {
		targets = append(targets, honest.IDAt(sequence+1))
	}
	fork := testquota.StartFork(f.offender, 1, 0)
	for range rangeCount {
		for range blockCount {
			fork.Append(targets...)
		}
		f.source.StorePack(fork.Publish())
	}
	f.maxGroupBytes = 4 << 20
	f.expectResolution(true, f.pointAtSource(testquota.Importer, fork.Head()))
	if pointerCount := rangeCount * blockCount * block.MaxPointers; f.lookupCount > pointerCount+10*rangeCount {
		t.Errorf("%d pointers cause %d lookups, expected about one each", pointerCount, f.lookupCount)
	}
	if f.maxStepLookupCount > maxStepLookupCount || f.batchCount < 2 {
		t.Errorf("a step makes %d lookups, and there are %d batches; expected at most %d, and several",
			f.maxStepLookupCount, f.batchCount, maxStepLookupCount)
	}
}

// Every range of the importer needs the same long fork, and a block that is missing.
func TestWaitingRootsDoNotEachPlanTheirCommonPastAgain(t *testing.T) {
	const forkRangeCount, rootCount = 500, 500
	f := newFixture(t)
	fork := testquota.StartFork(f.offender, 1, 0)
	var ranges []*block.HashedRange
	for range forkRangeCount {
		ranges = append(ranges, fork.Extend(1))
	}
	f.ConvictMembers(testquota.Offender)
	importer, missing := f.NewChain(testquota.Importer), f.NewChain(testquota.Honest).Extend(1).LastID()
	for index := range rootCount {
		root := testquota.StartFork(importer, 0, index)
		root.Append(fork.Head())
		ranges = append(ranges, root.Extend(1, missing))
	}
	f.maxGroupBytes = 4 << 20
	if _, err := f.resolvePack(ranges...); !errors.Is(err, ancestry.ErrNotDelivered) {
		t.Fatalf("error is %v, expected ErrNotDelivered", err)
	}
	if maxCount := 20 * len(ranges); f.lookupCount > maxCount {
		t.Errorf("%d ranges cause %d lookups, expected at most %d", len(ranges), f.lookupCount, maxCount)
	}
}

func TestSponsorListsDoNotGrowWithTheDepthOfAPast(t *testing.T) {
	const depth, maxBytesPerRange = 3000, 4 << 10
	f := newFixture(t)
	members := testnetwork.New(1, depth)
	f.SetMembers(members.Roster, func(member block.MemberID) bool { return member != members.Members[depth-1].ID })
	var ranges []*block.HashedRange
	target := members.Members[0].NewChain().Extend(1).LastID()
	for _, member := range members.Members[1:] {
		ranges = append(ranges, member.NewChain().Extend(1, target))
		target = ranges[len(ranges)-1].LastID()
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := f.resolvePack(ranges...)
	runtime.ReadMemStats(&after)
	if byteCount := (after.TotalAlloc - before.TotalAlloc) / depth; err == nil || byteCount > maxBytesPerRange {
		t.Errorf("each range takes %d bytes, and the error is %v; expected at most %d, and an error",
			byteCount, err, maxBytesPerRange)
	}
}

// extendInTurns stores at the source a chain of the offender and one of the importer that point to each other. It
// returns the importer's blocks as one merged range, and its ranges as the source holds them.
func (f *fixture) extendInTurns(turnCount int) (merged *block.HashedRange, ranges []*block.HashedRange) {
	importer := f.NewChain(testquota.Importer)
	for range turnCount {
		f.extendAtSource(f.offender, rangesPerBase/10)
		ranges = append(ranges, importer.Extend(1, f.offender.Head()))
		f.source.StorePack(ranges[len(ranges)-1])
		f.source.StorePack(f.offender.Extend(1, importer.Head()))
	}
	return importer.SignRange(1, importer.Head().Sequence), ranges
}

func TestWalkEndsAlthoughAMergedRangeFormsACycleBeyondItsMemory(t *testing.T) {
	f := newFixture(t)
	merged, ranges := f.extendInTurns(35)
	for attemptCount := 0; !testnetwork.Must(f.Store.Committed().Contains(merged.LastID())); attemptCount++ {
		if attemptCount == 10 {
			t.Fatalf("the range is not stored after %d packs", attemptCount)
		}
		held := f.Store.Committed().Head(merged.Creator).Sequence
		if _, err := f.resolvePack(merged.TrimBefore(held + 1)); err != nil {
			t.Fatalf("%v, with %d of %d ranges stored", err, held, len(ranges))
		}
	}
}

// measureOverlapCost returns what a sponsor pays for 5 blocks of the offender, each in a range of its own that also
// repeats overlapCount stored blocks. Those include a credential.
func measureOverlapCost(t *testing.T, sourceIndex int, isFork bool, overlapCount uint64) uint64 {
	t.Helper()
	f := newFixture(t)
	f.sourceIndex = sourceIndex
	chain := f.offender
	if isFork {
		chain = testquota.StartFork(f.offender, 1, 0)
	} else {
		for range rangesPerBase + 10 {
			f.StorePack(chain.Extend(255))
		}
	}
	f.StorePack(chain.Extend(100))
	chain.RotateKey()
	f.StorePack(chain.Extend(10))
	honest := f.NewChain(testquota.Honest)
	for range 5 {
		target := chain.Append()
		f.expectResolution(true, chain.SignRange(target.Sequence-overlapCount, target.Sequence), honest.Extend(1, target))
	}
	return f.GetUsage(testquota.Honest).SponsoredBytes
}

func TestSponsorPaysNothingForTheStoredPrefixOfARange(t *testing.T) {
	for name, test := range map[string]struct {
		sourceIndex int
		isFork      bool
	}{
		"main branch from its creator": {testquota.Offender, false},
		"main branch from a relay":     {testquota.SecondOffender, false},
		"fork from a relay":            {testquota.SecondOffender, true},
	} {
		t.Run(name, func(t *testing.T) {
			expected := measureOverlapCost(t, test.sourceIndex, test.isFork, 0)
			if expected == 0 {
				t.Fatal("the sponsor has paid nothing for the new blocks")
			}
			for _, overlapCount := range []uint64{1, 100} {
				if actual := measureOverlapCost(t, test.sourceIndex, test.isFork, overlapCount); actual != expected {
					t.Errorf("with an overlap of %d blocks the sponsor has paid %d bytes, expected %d",
						overlapCount, actual, expected)
				}
			}
		})
	}
}

// Each fork leaves the stored chain near its head, and points to the fork before it.
func TestRepliesForChainedForksHoldFewStoredRanges(t *testing.T) {
	const storedCount, forkCount, maxRangesPerFork = 300, 30, 8
	f := newFixture(t)
	for range storedCount {
		signed := f.offender.Extend(1)
		f.StorePack(signed)
		f.source.StorePack(signed)
	}
	var targets []block.ID
	for index := range forkCount {
		fork := f.offender.Fork(uint64(storedCount - forkCount + index))
		fork.AppendHeader(block.Header{Commitment: block.Hash{1}})
		f.source.StorePack(fork.Extend(1, targets...))
		targets = []block.ID{fork.Head()}
	}
	f.expectResolution(true, f.pointAtSource(testquota.Honest, targets[0]))
	if f.repliedRangeCount > forkCount*maxRangesPerFork {
		t.Errorf("the replies for %d forks have %d ranges, expected at most %d each",
			forkCount, f.repliedRangeCount, maxRangesPerFork)
	}
}
