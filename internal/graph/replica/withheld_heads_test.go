package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testquota"
)

// newForkFixture is a node that holds branchCount forks of member 2, and has convicted it.
func newForkFixture(t *testing.T, branchCount int) *costFixture {
	f, fs := &costFixture{consortium: testnetwork.New(1, 4)}, simdisk.New(0).FS()
	f.chain = f.consortium.Members[2].NewChain()
	ranges := []*block.HashedRange{f.chain.Extend(2)}
	for index := range branchCount {
		ranges = append(ranges, testquota.StartFork(f.chain, 1, index).Publish())
	}
	store := testnetwork.Must(blockstore.Open(blockstore.Options{FS: fs, Directory: "graph", NetworkID: f.consortium.ID}))
	for index := range ranges {
		testnetwork.Must(0, store.Append(ranges[index:index+1], time.Unix(1, 0)))
	}
	testnetwork.Must(0, errors.Join(store.Flush(), store.Sync(), store.Close()))
	f.node, f.loop, f.view = startManualReplicaOn(t, fs, f.consortium, 0)
	f.loop.runFor(2500)
	return f
}

func (f *costFixture) createOffer() *wire.WithheldHeads {
	return &wire.WithheldHeads{IDs: []block.ID{testquota.StartFork(f.chain, 2, 0).Head()}}
}

func TestNodeTakesOneOfferPerSecondFromItsPeersInTurn(t *testing.T) {
	const secondCount = 6
	f := newForkFixture(t, 1)
	links := []*recordingLink{f.openLink(f.node, 1), f.openLink(f.node, 3)}
	for range 20 * secondCount {
		for _, link := range links {
			f.sendMessages(link, f.createOffer())
			for _, message := range link.sent[max(len(link.sent)-3, 0):] {
				if request, isRequest := message.(*wire.AncestorRequest); isRequest {
					f.sendMessages(link, &wire.AncestorReply{FetchID: request.FetchID})
				}
			}
		}
		f.loop.runFor(50)
	}
	for _, link := range links {
		if count := countSent[*wire.AncestorRequest](link); count < 2 || count > secondCount/2 {
			t.Errorf("%v has got %d requests, expected 2 to %d", link.peer, count, secondCount/2)
		}
	}
}

func TestNodeTakesNoOfferWhileItsFrontierIsFull(t *testing.T) {
	for branchCount, expectedCount := range map[int]int{wire.MaxFrontierHeadCount - 2: 1, wire.MaxFrontierHeadCount: 0} {
		f := newForkFixture(t, branchCount)
		link := f.openLink(f.node, 1)
		f.sendMessages(link, f.createOffer())
		if f.loop.runFor(2000); countSent[*wire.AncestorRequest](link) != expectedCount {
			t.Errorf("with %d branches the node sends %d requests, expected %d",
				branchCount, countSent[*wire.AncestorRequest](link), expectedCount)
		}
	}
}
