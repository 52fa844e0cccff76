package ancestry_test

import (
	"flag"
	"testing"

	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testquota"
)

var runsKnownIssues = flag.Bool("known-issues", false, "also run the tests that are expected to fail")

// skipKnownIssue skips a test that is expected to fail. testdata/known-issues runs those.
func skipKnownIssue(t *testing.T) {
	t.Helper()
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
}

// After each block that the honest member references, the accomplice points to another successor of that block.
func TestAccompliceCannotSpendAnHonestMembersBranches(t *testing.T) {
	skipKnownIssue(t)
	f := newFixture(t)
	honest, accomplice := f.NewChain(testquota.Honest), f.NewChain(f.sourceIndex)
	for index := range quota.MaxDirectBranchCount + 1 {
		if !testnetwork.Must(f.resolvePack(f.signReferenceBesideFork(honest, accomplice))) {
			t.Fatalf("honest block %d is deferred", index+1)
		}
	}
}

// A reply has about 512 KiB, and the next request follows it.
func TestRoundTripsDoNotGrowWithTheForksInAnHonestBlocksPast(t *testing.T) {
	skipKnownIssue(t)
	countRequests := func(rangeCount int) int {
		f := newFixture(t)
		f.maxGroupBytes = 4 << 20
		f.expectResolution(true, f.pointAtSource(testquota.Honest, f.forkAtSource(rangeCount)))
		return f.requestCount
	}
	if short, long := countRequests(rangesPerBase), countRequests(7*rangesPerBase/2); long > short+2 {
		t.Errorf("a past of one base takes %d round trips, and one of 3.5 takes %d, expected at most 2 more", short, long)
	}
}

func TestForkerAndImporterCostAtMostTheirTwoQuotas(t *testing.T) {
	skipKnownIssue(t)
	f := newFixture(t)
	testnetwork.Must(f.resolvePack(f.pointAtSource(testquota.Importer, f.forkAtSource(7*rangesPerBase/2))))
	if byteCount := f.GetUsage(testquota.Importer).SponsoredBytes; byteCount > 2*testquota.BaseBytes {
		t.Errorf("the node stores %d bytes of forks, expected at most %d", byteCount, 2*testquota.BaseBytes)
	}
}

// The creator has published each block by itself. Its witness's allowance would pay for all of them.
func TestSparseBacklogFromItsOwnCreatorArrivesAtOnce(t *testing.T) {
	skipKnownIssue(t)
	f := newFixture(t)
	f.sourceIndex = testquota.Offender
	for range rangesPerBase * 255 / 4 {
		f.source.StorePack(f.offender.Extend(1))
	}
	if !testnetwork.Must(f.resolvePack(f.pointAtSource(testquota.Honest, f.offender.Head()))) {
		t.Errorf("the backlog is deferred after %d of %d blocks",
			f.Store.Committed().Head(f.offender.Head().Creator).Sequence, f.offender.Head().Sequence)
	}
}
