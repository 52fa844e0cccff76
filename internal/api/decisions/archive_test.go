package decisions

import (
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// startArchivingNode returns a node whose graph uses shared.
func (w *world) startArchivingNode(shared *testgraph.Archive) *node {
	n := &node{world: w, directory: w.TempDir(), statesFS: vfs.Default, indexFS: vfs.Default}
	n.store = testnetwork.Must(blockstore.Open(shared.NewStoreOptions(testgraph.ArchiveSegmentBytes)))
	n.start()
	w.Cleanup(func() {
		n.stop()
		must(w, n.store.Close())
	})
	return n
}

// replaceDisk restarts the node without its index and its states.
func (n *node) replaceDisk() {
	n.stop()
	n.directory = n.TempDir()
	n.start()
}

// expectListedStates checks the states of all decisions, as of the stored rows.
func (n *node) expectListedStates(expected map[block.ID]decision.State) {
	n.Helper()
	n.waitForTracker()
	listedCount := 0
	_, _, err := n.List(n.Context(), ListRequest{}, 2*len(expected), func(listed *Decision) bool {
		if listedCount++; listed.State != expected[listed.ID] {
			n.Errorf("decision %s is listed as %v, expected %v", listed.ID, listed.State, expected[listed.ID])
		}
		return true
	})
	if must(n, err); listedCount != len(expected) {
		n.Errorf("%d decisions are listed, expected %d", listedCount, len(expected))
	}
}

func TestStatesAreRebuiltFromTheArchive(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5)
	shared := testgraph.NewArchive(w.Network.Roster)
	n := w.startArchivingNode(shared)
	proposer, party, withholder, silent := w.chains[1], w.chains[2], w.chains[3], w.chains[4]
	silent.Append()
	party.Append()
	withholder.Append()
	n.receive(silent, party, withholder)
	expected := map[block.ID]decision.State{}
	importAs := func(proposal *block.Disclosure, state decision.State) {
		must(t, n.Import(t.Context(), proposal, "").Err)
		expected[proposal.Block] = state
	}
	// This verdict precedes its proposal by more segments than share a start.
	withheld := w.proposeAs(3, w.newRule(1, 2))
	answer(party, withheld, block.VerdictReject)
	for round := range 120 {
		proposer.Append(party.Head(), silent.Head())
		answered, unanswered := w.proposeAs(1, w.newRule(1, 2)), w.proposeAs(1, w.newRule(1, 4))
		n.receive(party, proposer)
		answer(party, answered, block.VerdictApprove)
		importAs(answered, decision.Approved)
		if importAs(unanswered, decision.Pending); round == 90 {
			n.receive(withholder)
			importAs(withheld, decision.Rejected)
		}
		n.receive(party, w.chains[0])
		shared.AddSegment(n.store)
	}
	n.expectListedStates(expected)
	shared.RaiseFloor(n.store, 1000)
	if !n.view.IsBelowFloor(withheld.Block.Creator, withheld.Block.Sequence) || shared.Checkpoint.SegmentCount < 25 {
		t.Fatalf("the floor has not passed the withheld proposal in %d segments", shared.Checkpoint.SegmentCount)
	}
	n.replaceDisk()
	n.expectListedStates(expected)
}

func TestSavedStatesStayAboveTheFloor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	shared := testgraph.NewArchive(w.Network.Roster)
	n := w.startArchivingNode(shared)
	n.propose(w.newRule(1, 1))
	for range 30 {
		for range 20 {
			w.chains[1].Append()
		}
		n.receive(w.chains...)
		n.waitForTracker()
		shared.AddSegment(n.store)
	}
	if shared.RaiseFloor(n.store, 1000) == 0 {
		t.Fatal("the floor has not risen")
	}
	must(t, n.database.view(func(stored tables) error {
		saved, err := stored.getLatestCheckpoint()
		if head := saved.position.heads[w.chains[1].Head().Creator]; head.Sequence == 0 ||
			n.view.IsBelowFloor(head.Creator, head.Sequence+1) {
			t.Errorf("a start would match the archived blocks after %s", head)
		}
		return err
	}))
}
