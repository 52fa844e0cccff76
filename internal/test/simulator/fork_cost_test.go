package simulator

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/test/adversary"
)

type catchUpCost struct {
	duration                                 time.Duration
	receivedBytes, branchCount, frontierSize int
}

// measureCatchUpBesideImporters restarts an organization after a backlog. Before, each of three importers has offered
// forkCount forks, and it keeps answering every request.
func measureCatchUpBesideImporters(t *testing.T, forkCount int) (cost catchUpCost) {
	t.Helper()
	s := startScenario(t, Config{OrganizationCount: 9, Dishonest: []int{5, 6, 7, 8}})
	creator, returning, offender := s.Organizations[0], s.Organizations[1], s.Organizations[8]
	for _, dishonest := range s.Organizations[5:] {
		dishonest.appendAndWait(2)
		s.Clock.RunFor(time.Second)
		dishonest.StopSequencing()
	}
	for index, importer := range s.Organizations[5:8] {
		forks := adversary.Import{
			Offender: offender.GetIdentity(), Count: forkCount, Duration: 5 * time.Second, FirstIndex: index << 16,
		}
		if forkCount > 0 {
			importer.Attack(func(a *adversary.Adversary) { a.ImportForks(forks) })
		}
	}
	s.Clock.RunFor(20 * time.Second)
	returning.PowerOff()
	records := creator.appendAndWait(20_000)
	s.Clock.RunFor(5 * time.Second)
	countBytes := func() (byteCount int) {
		for _, node := range returning.Nodes {
			byteCount += node.countReceivedBytes()
		}
		return byteCount
	}
	start, startBytes := s.Clock.Elapsed(), countBytes()
	returning.Start()
	s.waitForExposure(creator.getHead(), returning)
	s.waitForExposure(records[len(records)-1].ID, returning)
	view := returning.Nodes[0].Core().Store.Durable()
	cost.duration, cost.receivedBytes = s.Clock.Elapsed()-start, countBytes()-startBytes
	cost.branchCount, cost.frontierSize = len(view.ListAllHeads()), len(view.Frontier())
	return cost
}

func TestImportedForksAddLittleToACatchUpAndAFrontier(t *testing.T) {
	t.Parallel()
	without, with := measureCatchUpBesideImporters(t, 0), measureCatchUpBesideImporters(t, 1500)
	t.Logf("without forks: %+v; with forks: %+v", without, with)
	if with.branchCount < 2*quota.MaxDirectBranchCount {
		t.Fatalf("the importers have brought %d branches, expected most of three allowances", with.branchCount)
	}
	expectAtMost(t, "catch-up time", with.duration, without.duration+time.Second/2)
	expectAtMost(t, "received bytes", with.receivedBytes, without.receivedBytes*3/2)
	expectAtMost(t, "heads of a cursor", with.frontierSize, without.frontierSize+3)
}
