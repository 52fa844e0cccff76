package replica_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/test/testquota"
)

// The process loses the CPU while it sends each request. testdata/known-issues runs this test.
func TestStarvedNodeWalksThroughAnHonestPastWithoutPauses(t *testing.T) {
	if !*replica.RunsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	const rangeCount = 60
	countLoopSteps := func(stallDuration time.Duration) (stepCount int) {
		f := newCostFixture(t)
		fork, ranges := testquota.StartFork(f.chain, f.chain.Head().Sequence-1, 0), map[block.ID]block.Range{}
		for range rangeCount {
			signed := fork.Extend(1)
			ranges[signed.LastID()] = signed.Range
		}
		honest, link := f.consortium.Members[1].NewChain().Extend(1, fork.Head()), f.openLink(f.node, 1)
		f.startFetch(t, link)
		link.onSend = func() { f.loop.workDuration += stallDuration }
		f.sendMessages(link, encodePack(honest.Range))
		for ; f.view.Head(honest.Creator) != honest.LastID() && stepCount < 10_000; stepCount++ {
			f.loop.runFor(1)
			for _, message := range link.sent {
				if request, isRequest := message.(*wire.AncestorRequest); isRequest {
					f.sendMessages(link, &wire.AncestorReply{FetchID: 1, Ranges: []block.Range{ranges[request.Blocks[0]]}})
				}
			}
			link.sent = nil
		}
		return stepCount
	}
	normal, starved := countLoopSteps(0), countLoopSteps(200*time.Millisecond)
	if normal == 10_000 {
		t.Fatal("the honest block is not stored at a node that is not starved")
	}
	if starved > 2*normal {
		t.Errorf("the walk takes %d steps of the starved loop, expected about %d", starved, normal)
	}
}
