package decisions

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (n *node) getDatabasePath() string { return filepath.Join(n.directory, "decisions", databaseName) }

func TestErasedDecisionLeavesTheFile(t *testing.T) {
	t.Parallel()
	for _, condition := range []string{"listed", "barred", "overloaded"} {
		n := newWorld(t, 2).startNode()
		var proposals []*block.Disclosure
		for range 200 {
			proposals = append(proposals, n.proposeAs(1, n.newRule(1, 0)))
			testnetwork.Must(n.decideOn(proposals[len(proposals)-1], block.VerdictApprove))
		}
		n.receive(n.chains...)
		n.waitForTracker()
		for _, proposal := range proposals {
			answer(n.chains[1], proposal, block.VerdictCommit)
		}
		n.receive(n.chains...)
		erased := n.list(false)[100]
		listingKey := encodeIntegers(getListingPrefix(erased.ID.Creator, decision.Committed), erased.Record.Sequence)
		hasTrace := func() bool {
			data := testnetwork.Must(os.ReadFile(n.getDatabasePath()))
			return slices.ContainsFunc([][]byte{erased.TermsSalt[:], erased.ID.Hash[:], listingKey},
				func(trace []byte) bool { return bytes.Contains(data, trace) })
		}
		if !hasTrace() {
			t.Fatal("the file lacks the decision before its erasure")
		}
		n.isOverloaded.Store(condition == "overloaded")
		if condition == "barred" {
			n.convict(0)
			n.own.mutex.Lock()
			n.own.records[erased.Record.Sequence-1].State = sequencer.ContentErased
			n.own.mutex.Unlock()
		} else {
			n.own.erase(erased.Record)
		}
		waitForRemoval := func() { n.waitUntil("the file has no trace of the decision", func() bool { return !hasTrace() }) }
		if condition == "overloaded" {
			waitForRemoval() // without a step, and without the erasure's block in the graph
		}
		if listedCount := len(n.list(false)); listedCount != len(proposals)-1 {
			t.Errorf("%s: %d decisions are listed after the erasure, expected %d", condition, listedCount, len(proposals)-1)
		}
		waitForRemoval()
	}
}

func TestCorruptFileIsRebuilt(t *testing.T) {
	n := newWorld(t, 2).startNode()
	proposal := n.propose(n.newRule(1, 1))
	answer(n.chains[1], proposal, block.VerdictApprove)
	n.receive(n.chains...)
	n.waitForTracker()
	for name, corrupt := range map[string]func([]byte) []byte{
		"zeroed":    func(data []byte) []byte { return make([]byte, len(data)) },
		"truncated": func(data []byte) []byte { return data[:2*os.Getpagesize()] },
		"row": func(data []byte) []byte {
			return bytes.ReplaceAll(data, proposal.Terms.Salt[:], make([]byte, len(block.Salt{})))
		},
	} {
		n.stop()
		must(t, os.WriteFile(n.getDatabasePath(), corrupt(testnetwork.Must(os.ReadFile(n.getDatabasePath()))), 0o600))
		n.start()
		var listed []*Decision
		n.waitUntil("a list succeeds", func() bool {
			_, _, err := n.List(t.Context(), ListRequest{}, 10, func(d *Decision) bool {
				listed = append(listed, d)
				return true
			})
			return err == nil
		})
		if len(listed) != 1 || listed[0].State != decision.Approved || listed[0].TermsSalt != proposal.Terms.Salt {
			t.Errorf("%s: list is %+v, expected the approved decision", name, listed)
		}
	}
}

func TestListFiltersInBothOrders(t *testing.T) {
	n, now := newWorld(t, 3).startNode(), time.Now()
	for i := range 36 {
		rule := n.newRule(1, 1+i%2)
		rule.Deadline = []time.Time{{}, now.Add(-time.Hour), now.Add(time.Hour)}[i%3]
		if proposal := n.propose(rule); i >= 24 {
			testnetwork.Must(n.decideOn(proposal, block.VerdictCancel))
		} else if i >= 12 {
			answer(n.chains[1+i%2], proposal, block.VerdictApprove)
		}
	}
	n.receive(n.chains...)
	for expectedCount, request := range map[int]ListRequest{
		36: {},
		24: {States: []decision.State{decision.Cancelled, decision.Pending}},
		18: {Party: n.Members[1].ID},
		8:  {OverdueAt: now},
		2:  {OverdueAt: now, Party: n.Members[2].ID, States: []decision.State{decision.Approved}},
		0:  {States: []decision.State{decision.Disputed}},
	} {
		oldestFirst := n.listSelected(request)
		request.IsNewestFirst, request.StartSequence = true, block.MaxSequence
		reversed := n.listSelected(request)
		slices.Reverse(reversed)
		compare := func(a, b *Decision) int { return a.Record.Compare(b.Record) }
		if len(oldestFirst) != expectedCount || slices.CompareFunc(oldestFirst, reversed, compare) != 0 ||
			!slices.IsSortedFunc(oldestFirst, compare) {
			t.Errorf("%+v lists %d and %d decisions, expected %d in opposite orders",
				request, len(oldestFirst), len(reversed), expectedCount)
		}
	}
}

func TestOwnProposalIsErasableOnceClosed(t *testing.T) {
	n := newWorld(t, 2).startNode()
	withRule, answered, unanswered := n.propose(n.newRule(1, 1)), n.propose(nil), n.propose(nil)
	answer(n.chains[1], answered, block.VerdictApprove)
	n.receive(n.chains...)
	must(t, n.CheckErasable(t.Context(), []block.ID{unanswered.Block}))
	for _, proposal := range []*block.Disclosure{withRule, answered} {
		ids := []block.ID{unanswered.Block, proposal.Block}
		if err := n.CheckErasable(t.Context(), ids); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("error is %v, expected failed_precondition", err)
		}
		testnetwork.Must(n.decideOn(proposal, block.VerdictCancel))
		must(t, n.CheckErasable(t.Context(), ids))
	}
}
