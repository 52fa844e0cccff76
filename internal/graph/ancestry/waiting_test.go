package ancestry_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testquota"
)

// expectArrival repeats the fetch of a range each minute, and expects it to be deferred for expectedDelay.
func (f *fixture) expectArrival(signed *block.HashedRange, expectedDelay time.Duration) {
	f.t.Helper()
	var delay time.Duration
	for ; !testnetwork.Must(f.resolvePack(signed)); delay += time.Minute {
		if delay > expectedDelay {
			f.t.Fatalf("the block is deferred after %v, expected it after %v", delay, expectedDelay)
		}
		f.AdvanceTime(time.Minute)
	}
	if delay != expectedDelay {
		f.t.Fatalf("the block has arrived after %v, expected %v", delay, expectedDelay)
	}
}

func (f *fixture) spendBranches(memberIndex int, directCount, indirectCount uint64) {
	spent := wire.Allowance{Sponsor: f.GetID(memberIndex), DirectCount: directCount, IndirectCount: indirectCount}
	f.MergeBalances(&wire.Balances{Allowances: []wire.Allowance{spent}})
	f.AdvanceTime(time.Minute)
}

// signReferenceBesideFork lets the accomplice continue the offender's chain with a fork, and returns an honest
// reference to the chain's next block.
func (f *fixture) signReferenceBesideFork(honest, accomplice *testnetwork.Chain) *block.HashedRange {
	fork := testquota.StartFork(f.offender, f.offender.Head().Sequence, 0)
	f.source.StorePack(fork.Publish())
	imported := accomplice.Extend(1, fork.Head())
	f.source.StorePack(imported)
	f.expectResolution(true, imported)
	f.source.StorePack(f.offender.Extend(1))
	reference := honest.Extend(1, f.offender.Head())
	f.source.StorePack(reference)
	return reference
}

// A direct branch takes 7.2 minutes, and time without a refusal earns none.
func TestHonestChainContinuesAfterAnAccompliceHasSpentItsBranches(t *testing.T) {
	f := newFixture(t)
	honest, accomplice := f.NewChain(testquota.Honest), f.NewChain(f.sourceIndex)
	for range quota.MaxDirectBranchCount {
		f.expectResolution(true, f.signReferenceBesideFork(honest, accomplice))
	}
	f.AdvanceTime(24 * time.Hour)
	for _, delay := range []time.Duration{8 * time.Minute, 7 * time.Minute, 7 * time.Minute} {
		f.expectArrival(f.signReferenceBesideFork(honest, accomplice), delay)
	}
}

func TestBlockThatNeedsMoreThanAWholeLimitArrivesAndRaisesTheAlert(t *testing.T) {
	f := newFixture(t)
	honest := f.NewChain(testquota.Honest)
	f.pointToForksAtSource(honest, quota.MaxDirectBranchCount+2)
	merged := honest.SignRange(1, honest.Head().Sequence)
	f.expectResolution(false, merged)
	if usage := f.GetUsage(testquota.Honest); usage.SponsoredBranchCount > 0 || usage.AllowanceUsedShare < 1 {
		t.Errorf("the waiting sponsor has used %+v, expected no branch and a share of 1", usage)
	}
	f.expectArrival(merged, 15*time.Minute)
}

// Several forkers have used the honest member's indirect branches, of which one takes 27 s.
func TestHonestChainContinuesAfterACoalitionHasSpentItsIndirectBranches(t *testing.T) {
	f := newFixture(t)
	f.spendBranches(testquota.Honest, 0, quota.MaxIndirectBranchCount)
	f.spendBranches(testquota.Importer, quota.MaxDirectBranchCount, 0)
	f.ConvictMembers(testquota.Offender, testquota.Importer)
	importer := f.NewChain(testquota.Importer)
	f.pointToForksAtSource(importer, 10)
	f.expectArrival(f.pointAtSource(testquota.Honest, importer.Head()), 5*time.Minute)
}

// The relay has taken the ends at its three nodes. One beyond its limit takes 108 s.
func TestRelayDeliversMoreForkedEndsThanItsLimitAfterADelay(t *testing.T) {
	f := newFixture(t)
	f.extendWithForkedEnds(quota.MaxSponsoredBranchCount - quota.MaxDirectBranchCount + 3)
	reference := f.pointAtSource(testquota.Honest, f.offender.Head())
	f.expectArrival(f.pointAtSource(f.sourceIndex, reference.LastID()), 2*time.Minute)
}

// A flood on each side of a partition leaves a long fork. An accomplice can also relay a chain in ranges of one block.
func TestPastBeyondTheAllowancesBytesArrivesAsThoseRefill(t *testing.T) {
	for blockCount, rangeCount := range map[int]int{255: 6 * rangesPerBase, 1: 128 * rangesPerBase} {
		f := newFixture(t)
		fork := testquota.StartFork(f.offender, 1, 0)
		for range rangeCount {
			f.source.StorePack(fork.Extend(blockCount))
		}
		f.expectArrival(f.pointAtSource(testquota.Honest, fork.Head()), time.Minute)
	}
}

// The honest member has relayed ranges that continue past the blocks that it references. While its next block waits, the
// accomplice leaves one of those ranges every 5 minutes, which is sooner than the member earns a branch.
func TestAccompliceCannotSpendTheCreditOfAWaitingMember(t *testing.T) {
	const endCount, expectedDelay = 10, 8 * time.Minute
	f := newFixture(t)
	f.sourceIndex = testquota.Honest
	honest, accomplice := f.NewChain(testquota.Honest), f.NewChain(testquota.Importer)
	signPointer := func(chain, fork *testnetwork.Chain, target block.ID) *block.HashedRange {
		signed := chain.Extend(1, target)
		f.source.StorePack(fork.Publish(), signed)
		return signed
	}
	var forks []*testnetwork.Chain
	for index := range endCount {
		fork := testquota.StartFork(f.offender, 1, index)
		fork.Append()
		f.expectResolution(true, signPointer(honest, fork, fork.IDAt(2)))
		forks = append(forks, fork)
	}
	f.spendBranches(testquota.Honest, quota.MaxDirectBranchCount, 0)
	last := testquota.StartFork(f.offender, 1, endCount)
	waiting := signPointer(honest, last, last.Head())
	var delay time.Duration
	for ; !testnetwork.Must(f.resolvePack(waiting)); delay += time.Minute {
		if delay%(5*time.Minute) == 4*time.Minute && len(forks) > 0 {
			leaving := testquota.StartFork(forks[0], 2, 0)
			f.expectResolution(true, signPointer(accomplice, leaving, leaving.Head()))
			forks = forks[1:]
		}
		f.AdvanceTime(time.Minute)
	}
	if count := f.GetUsage(testquota.Importer).SponsoredBranchCount; delay != expectedDelay || count != 1 {
		t.Errorf("the block has arrived after %v, and the accomplice has paid for %d branches; expected %v and 1",
			delay, count, expectedDelay)
	}
}

// The relay has passed on another sponsor's past. A third member then leaves the last of its ranges.
// The first range is on the main branch and the last is not left yet, so two ends do not count.
func TestRelayPaysForAnotherMembersBranchOnlyWithinItsLimit(t *testing.T) {
	const maxRelayedCount = quota.MaxSponsoredBranchCount - quota.MaxDirectBranchCount
	for endCount, expected := range map[int]uint64{maxRelayedCount + 1: 0, maxRelayedCount + 2: 1} {
		f := newFixture(t)
		f.extendWithForkedEnds(endCount)
		reference := f.pointAtSource(testquota.Honest, f.offender.Head())
		f.expectResolution(true, f.pointAtSource(f.sourceIndex, reference.LastID()))
		last := f.offender.Append().Sequence
		f.source.StorePack(f.offender.SignRange(last, last))
		f.expectResolution(true, f.pointAtSource(testquota.Importer, f.offender.Head()))
		if count := f.GetUsage(testquota.Importer).SponsoredBranchCount; count != expected {
			t.Errorf("after %d ends the third member has paid for %d branches, expected %d", endCount, count, expected)
		}
	}
}
