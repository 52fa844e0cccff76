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
		fork := testquota.StartFork(f.offender, f.offender.Head().Sequence, 0)
		f.source.StorePack(fork.Publish())
		imported := accomplice.Extend(1, fork.Head())
		f.source.StorePack(imported)
		f.expectResolution(true, imported)
		f.source.StorePack(f.offender.Extend(1))
		reference := honest.Extend(1, f.offender.Head())
		f.source.StorePack(reference)
		if !testnetwork.Must(f.resolvePack(reference)) {
			t.Fatalf("honest block %d is deferred", index+1)
		}
	}
}
