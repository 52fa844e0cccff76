package ancestry_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testquota"
)

// The importer's key is in the pointing range, in the store, or in an earlier range that has yet to be fetched.
func TestFetchedRangeSponsorsUnderWhicheverKeyHasSignedIt(t *testing.T) {
	for _, test := range []struct{ storedCount, unfetchedCount int }{{0, 0}, {1, 0}, {0, 40}, {1, 40}} {
		f := newFixture(t)
		importer := f.NewChain(testquota.Importer)
		for _, stored := range f.extendAtSource(importer, test.storedCount) {
			f.StorePack(stored)
		}
		if test.unfetchedCount > 0 {
			f.extendAtSource(importer, 1)
			importer.RotateKey()
			f.extendAtSource(importer, test.unfetchedCount)
		}
		f.source.StorePack(importer.Extend(1, f.forkAtSource(1)))
		f.expectResolution(true, f.pointAtSource(testquota.Honest, importer.Head()))
		allowances := f.GetBalances().Allowances
		if len(allowances) != 1 || allowances[0].Sponsor != f.GetID(testquota.Importer) || allowances[0].DirectCount != 1 {
			t.Errorf("with %+v the used allowances are %v, expected one direct branch of the importer", test, allowances)
		}
	}
}

// The fork fills several batches, which would be stored before the one with the forged range.
func TestForgedRangeBringsNoPast(t *testing.T) {
	for _, isBarred := range []bool{false, true} {
		f := newFixture(t)
		if isBarred {
			f.ConvictMembers(testquota.Honest)
		}
		forged := f.NewChain(testquota.Honest).Extend(1, f.forkAtSource(2*rangesPerBase))
		forged.Signature[0]++
		f.source.StorePack(forged)
		_, err := f.resolvePack(f.pointAtSource(testquota.Importer, forged.LastID()))
		if !errors.Is(err, pack.ErrInvalid) || f.batchCount > 0 {
			t.Errorf("the error is %v after %d batches, expected ErrInvalid before the first", err, f.batchCount)
		}
	}
}

// Each range has a pointer, and the key is known only once the walk has reached the first.
func TestLongChainUnderANewKeyTakesAtMostTwoVerificationsPerRange(t *testing.T) {
	const rangeCount = 1500
	f := newFixture(t)
	importer := f.NewChain(testquota.Importer)
	f.StorePack(f.extendAtSource(importer, 1)...)
	importer.RotateKey()
	target := f.forkAtSource(1)
	for range rangeCount {
		f.source.StorePack(importer.Extend(1, target))
	}
	f.expectResolution(true, f.pointAtSource(testquota.Honest, importer.Head()))
	if f.verificationCount > 2*rangeCount {
		t.Errorf("%d ranges take %d verifications, expected at most two each", rangeCount, f.verificationCount)
	}
}

// pointToForksAtSource stores count forks at the source, and blocks of chain that point to them.
func (f *fixture) pointToForksAtSource(chain *testnetwork.Chain, count int) {
	var targets []block.ID
	for index := range count {
		fork := testquota.StartFork(f.offender, 1, index)
		f.source.StorePack(fork.Publish())
		targets = append(targets, fork.Head())
	}
	for chunk := range slices.Chunk(targets, block.MaxPointers) {
		f.source.StorePack(chain.Extend(1, chunk...))
	}
}

// The accomplice points to branches that the honest member already holds, which costs it nothing there. It has spent
// its own allowance at this node on others.
func TestHonestSponsorBringsAllThatOneAccompliceCanGiveItsNodes(t *testing.T) {
	f := newFixture(t)
	f.ConvictMembers(testquota.Offender)
	spent := wire.Allowance{Sponsor: f.GetID(testquota.Importer), DirectCount: quota.MaxDirectBranchCount}
	f.MergeBalances(&wire.Balances{Allowances: []wire.Allowance{spent}})
	accomplice := f.NewChain(testquota.Importer)
	f.pointToForksAtSource(accomplice, network.NodeCount*quota.MaxSponsoredBranchCount)
	f.expectResolution(true, f.pointAtSource(testquota.Honest, accomplice.Head()))
}

// The sibling has taken the ranges from an accomplice, and has counted their ends against that one.
func TestPastFromASiblingCostsItsSponsorNothing(t *testing.T) {
	f := newFixture(t)
	f.sourceIndex = testquota.Self
	f.extendWithForkedEnds(50)
	f.expectResolution(true, f.pointAtSource(testquota.Honest, f.offender.Head()))
	if usage := f.GetUsage(testquota.Honest); usage.SponsoredBranchCount > 0 || usage.SponsoredBytes > 0 {
		t.Errorf("the sponsor has used %+v, expected nothing beyond what the sibling reports", usage)
	}
}

// Each end points to a block that continues the previous range, from its end or from the needed block. That block is
// planned before the chain leaves that range.
func TestRelayCannotPassItsEndsToTheSponsorByContinuingThem(t *testing.T) {
	for _, isFromEnd := range []bool{true, false} {
		const count = 50
		f := newFixture(t)
		var targets []block.ID
		for range count {
			first, last := f.offender.Append().Sequence, f.offender.Append().Sequence
			sent := f.offender.Fork(last)
			end := sent.Append(targets...)
			f.source.StorePack(sent.SignRange(first, end.Sequence))
			if isFromEnd {
				last = end.Sequence
			}
			continuation := testquota.StartFork(sent, last, 0)
			f.source.StorePack(continuation.Publish())
			targets = []block.ID{continuation.Head()}
		}
		reference := f.pointAtSource(testquota.Honest, f.offender.Head())
		f.expectResolution(true, f.pointAtSource(f.sourceIndex, reference.LastID()))
		if paidCount := f.GetUsage(testquota.Honest).SponsoredBranchCount; paidCount > 1 {
			t.Errorf("from the end %t, the sponsor has paid for %d branches, expected at most 1", isFromEnd, paidCount)
		}
	}
}
