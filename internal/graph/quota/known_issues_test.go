package quota_test

import (
	"flag"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/testquota"
)

var runsKnownIssues = flag.Bool("known-issues", false, "also run the tests that are expected to fail")

// Both nodes store the first batches of one past, before the sponsor's block.
func TestBytesAndDirectBranchesThatTwoSiblingsStoreAheadAreCountedOnce(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	n, chain := newNodeWithOffender(t)
	sibling, _ := newNodeWithOffender(t)
	fork := testquota.StartFork(chain, 1, 0).Publish()
	n.admitRange(fork, false, honest)
	sibling.MergeBalances(n.GetBalances())
	sibling.admitRange(fork, false, honest)
	sibling.AdvanceTime(time.Minute)
	actual, expected := sibling.GetUsage(honest), n.GetUsage(honest)
	if actual.SponsoredBytes != expected.SponsoredBytes || actual.SponsoredBranchCount != expected.SponsoredBranchCount {
		t.Errorf("the sibling has charged %d bytes and %d branches, expected %d and %d",
			actual.SponsoredBytes, actual.SponsoredBranchCount, expected.SponsoredBytes, expected.SponsoredBranchCount)
	}
}
