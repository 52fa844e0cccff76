package ancestry_test

import (
	"errors"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/ancestry"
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
	isHeldByPeers               func(block.ID) bool
	areSignaturesValid          bool
	requestCount, questionCount int
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{Node: testquota.NewNode(t), t: t, source: testquota.NewNode(t), areSignaturesValid: true}
	f.offender, f.isHeldByPeers = f.NewChain(testquota.Offender), func(block.ID) bool { return false }
	f.sourceIndex = testquota.SecondOffender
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

func (f *fixture) resolvePack(ranges ...*block.HashedRange) (isComplete bool, err error) {
	resolver := ancestry.NewResolver(ancestry.Options{
		View: f.Store.Committed(), Source: f.GetID(f.sourceIndex), MaxGroupBytes: roster.MinGroupBytesLimit,
		VerifySignature: func(*block.HashedRange) bool { return f.areSignaturesValid },
	}, ranges, func(int) bool { return true })
	for err == nil {
		plan := f.NewPlan()
		switch step := testnetwork.Must(resolver.Advance(plan)); {
		case len(step.Batch) > 0:
			plan.Commit()
			f.StorePack(step.Batch...)
		case len(step.Missing) > 0:
			f.requestCount++
			reply := ancestry.ReadChains(f.source.Store.Committed(), step.Missing, step.Depth, wire.MaxRestoredRangeCount)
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

func TestFetchedRangeSponsorsOnlyWithAValidSignature(t *testing.T) {
	for isValid, payer := range map[bool]int{true: testquota.Importer, false: testquota.Honest} {
		f := newFixture(t)
		f.areSignaturesValid = isValid
		imported := f.pointAtSource(testquota.Importer, f.forkAtSource(1))
		f.expectResolution(true, f.pointAtSource(testquota.Honest, imported.LastID()))
		allowances := f.GetBalances().Allowances
		// The importer is between the honest member and the fork.
		if len(allowances) != 1 || allowances[0].Sponsor != f.GetID(payer) || (allowances[0].DirectCount == 1) != isValid {
			t.Errorf("with validity %t the used allowances are %v, expected that of member %d", isValid, allowances, payer)
		}
	}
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

func TestRangeFromItsOwnCreatorIsNeverSponsored(t *testing.T) {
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
