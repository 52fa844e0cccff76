package decisions

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// consumer checks that the changes of each decision form one sequence without a repetition.
type consumer struct {
	*testing.T
	cursor  string
	states  map[block.ID]decision.State
	isSeen  map[block.ID]bool
	erasure map[block.ID]bool
	isFinal map[block.ID]bool
	records map[block.ID]block.ID
	answers map[block.ID][]block.ID
}

func (c *consumer) read(n *node, limit int) (changeCount int) {
	var changes []Change
	changes, c.cursor = n.readChanges(c.cursor, limit)
	for _, change := range changes {
		if change.Kind == Erased {
			if c.erasure[change.Decision.Record] {
				c.Errorf("erasure of %s is repeated", change.Decision.Record)
			}
			c.erasure[change.Decision.Record] = true
			continue
		}
		id := change.Decision.ID
		if change.Kind == Added && change.MayRepeat && c.erasure[c.records[id]] {
			// A verdict keeps the decision in place of an erased import, so its changes begin again.
			c.states[id], c.isFinal[id] = 0, false
			for _, answer := range c.answers[id] {
				c.isSeen[answer] = false
			}
		}
		c.records[id] = change.Decision.Record
		if change.PreviousState != c.states[id] || (change.Kind == Added) != (c.states[id] == 0) {
			c.Errorf("change %+v follows the state %v", change, c.states[id])
		}
		if c.isFinal[id] && change.Answer != nil {
			c.Errorf("verdict %s follows the end of decision %s", change.Answer.Block, id)
		}
		c.states[id], c.isFinal[id] = change.Decision.State, change.Decision.IsFinal()
		if change.Answer != nil {
			if c.isSeen[change.Answer.Block] {
				c.Errorf("verdict %s is repeated", change.Answer.Block)
			}
			c.isSeen[change.Answer.Block], c.answers[id] = true, append(c.answers[id], change.Answer.Block)
		}
	}
	return len(changes)
}

func newConsumer(t *testing.T) *consumer {
	return &consumer{
		T: t, states: map[block.ID]decision.State{}, records: map[block.ID]block.ID{}, answers: map[block.ID][]block.ID{},
		isSeen: map[block.ID]bool{}, erasure: map[block.ID]bool{}, isFinal: map[block.ID]bool{},
	}
}

// hasReached reports whether the node can serve the consumer's cursor without waiting.
func (c *consumer) hasReached(n *node) bool {
	decoded, err := decodeCursor(c.cursor, n.self)
	must(c, err)
	missing, err := n.listMissing(decoded.getEnd())
	must(c, err)
	return len(missing) == 0
}

// actRandomly makes one member propose, answer, close or import.
func (n *node) actRandomly(random *rand.Rand, proposals *[]*block.Disclosure) {
	member := random.IntN(len(n.chains))
	if len(*proposals) == 0 || random.IntN(5) == 0 {
		rule := n.newRule(1+random.IntN(3), slices.Delete([]int{0, 1, 2, 3}, member, member+1)...)
		if member == 0 {
			*proposals = append(*proposals, n.propose(rule))
		} else {
			*proposals = append(*proposals, n.proposeAs(member, rule))
		}
		return
	}
	proposal := (*proposals)[max(0, len(*proposals)-1-random.IntN(6))]
	verdicts := []block.Verdict{block.VerdictApprove, block.VerdictApprove, block.VerdictReject}
	if proposal.Block.Creator == n.Members[member].ID {
		verdicts = []block.Verdict{block.VerdictCommit, block.VerdictCommit, block.VerdictCancel}
	} else if member == 0 && random.IntN(2) == 0 {
		_ = n.Import(n.Context(), proposal, "") // refused after an erasure
		return
	}
	if verdict := verdicts[random.IntN(3)]; member == 0 {
		_, _ = n.decideOn(proposal, verdict) // refused in many states
	} else {
		answer(n.chains[member], proposal, verdict)
	}
}

func TestEachChangeArrivesOnceWhileTheStreamMovesBetweenNodes(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			w := newWorld(t, 4)
			nodes := []*node{w.startNode(), w.startNode(), w.startNode()}
			reader := newConsumer(t)
			var proposals []*block.Disclosure
			erased := map[block.ID]bool{}
			for range 60 {
				for range 5 {
					nodes[random.IntN(3)].actRandomly(random, &proposals)
					nodes[random.IntN(3)].receive(w.chains[random.IntN(4)])
				}
				n := nodes[random.IntN(3)]
				switch random.IntN(12) {
				case 0:
					n.stop()
					must(t, os.RemoveAll(n.directory+"/decisions"))
					n.start()
				case 1, 2:
					n.stop()
					n.start()
				case 3:
					if last := w.own.records; len(last) > 0 && len(last[len(last)-1].Tags) > 0 {
						id := w.chains[0].Head()
						erased[id] = true
						// Two overlapping calls each sign a block.
						w.own.erase(id)
						w.own.erase(id)
					}
				}
				for _, index := range random.Perm(4) {
					if !reader.hasReached(n) {
						n.receive(w.chains[index])
					}
				}
				reader.read(n, 1+random.IntN(8))
			}
			for _, n := range nodes {
				n.receive(w.chains...)
			}
			for reader.read(nodes[random.IntN(3)], 7) > 0 {
			}
			if len(reader.erasure) != len(erased) {
				t.Errorf("stream has %d erasures, expected %d", len(reader.erasure), len(erased))
			}
			reader.compareWithList(nodes[0])
		})
	}
}

func TestApprovalAfterTheOneThatCompletesACommitMakesNoChange(t *testing.T) {
	w := newWorld(t, 4)
	n, reader := w.startNode(), newConsumer(t)
	proposal := w.proposeAs(1, w.newRule(1, 0, 2, 3))
	answer(w.chains[1], proposal, block.VerdictCommit)
	n.receive(w.chains...)
	must(t, n.Import(n.Context(), proposal, "").Err)
	n.receive(w.chains...)
	reader.read(n, 10)
	answer(w.chains[2], proposal, block.VerdictApprove)
	answer(w.chains[3], proposal, block.VerdictApprove)
	n.receive(w.chains...)
	if count := reader.read(n, 10); count != 1 || reader.states[proposal.Block] != decision.Committed {
		t.Errorf("%d changes lead to the state %v, expected 1 and committed", count, reader.states[proposal.Block])
	}
}

func (n *node) list(isOpenOnly bool) []*Decision {
	if isOpenOnly {
		return n.listSelected(ListRequest{States: []decision.State{decision.Pending, decision.Approved, decision.Rejected}})
	}
	return n.listSelected(ListRequest{})
}

func (n *node) listSelected(request ListRequest) (listed []*Decision) {
	for hasMore := true; hasMore; {
		var err error
		pageEnd := len(listed) + 3
		request.StartSequence, hasMore, err = n.List(n.Context(), request, 2+len(listed)%4, func(next *Decision) bool {
			if len(listed) == pageEnd {
				return false
			}
			listed = append(listed, next)
			return true
		})
		must(n, err)
	}
	return listed
}

func (c *consumer) compareWithList(n *node) {
	n.waitForTracker()
	all := n.list(false)
	var openCount int
	for _, current := range all {
		if c.states[current.ID] != current.State {
			c.Errorf("stream ends at %v for %s, expected %v", c.states[current.ID], current.ID, current.State)
		}
		if current.IsFinal() {
			continue
		}
		openCount++
		for _, given := range current.Answers {
			if !c.isSeen[given.Block] {
				c.Errorf("stream lacks the verdict %s on the open decision %s", given.Block, current.ID)
			}
		}
	}
	if open := n.list(true); len(open) != openCount || openCount == 0 || openCount == len(all) {
		c.Errorf("%d of %d decisions are listed as open, expected %d, and some of each", len(open), len(all), openCount)
	}
}

func TestConvictionChangesOpenDecisionsOnly(t *testing.T) {
	n := newWorld(t, 2).startNode()
	open, closed := n.propose(n.newRule(1, 1)), n.propose(n.newRule(1, 1))
	answer(n.chains[1], open, block.VerdictApprove)
	answer(n.chains[1], closed, block.VerdictApprove)
	n.receive(n.chains...)
	_, err := n.decideOn(closed, block.VerdictCommit)
	must(t, err)
	n.receive(n.chains...)
	reader := newConsumer(t)
	reader.read(n, 100)
	n.convict(1)
	changeCount := reader.read(n, 100) + reader.read(n, 100)
	if changeCount != 1 || reader.states[open.Block] != decision.Disputed ||
		reader.states[closed.Block] != decision.Committed {
		t.Errorf("%d changes lead to %v, expected one that disputes %s", changeCount, reader.states, open.Block)
	}
}

func TestCursorOfALostOwnBlockIsRefusedForGood(t *testing.T) {
	lost, restored := newWorld(t, 2).startNode(), newWorld(t, 2).startNode()
	for _, n := range []*node{lost, restored} {
		n.propose(nil)
		n.receive(n.chains...)
	}
	_, cursor := lost.readChanges("", 100)
	if _, err := restored.Watch(t.Context(), cursor, false); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("error is %v, expected failed_precondition", err)
	}
}

func TestNodeWithoutCheckpointFindsTheOpenDecisionsOfALongChain(t *testing.T) {
	n := newWorld(t, 2).startNode()
	n.stop()
	must(t, os.RemoveAll(n.directory+"/decisions"))
	open, closed := n.propose(n.newRule(1, 1)), n.propose(nil)
	for range maxStepRecords + 10 {
		must(t, n.chain.append(t.Context(), sequencer.AppendRequest{}).Err)
	}
	n.receive(n.chains...)
	n.start()
	_, err := n.decideOn(closed, block.VerdictCancel)
	must(t, err)
	last := n.propose(nil)
	n.receive(n.chains...)
	n.waitForTracker()
	if listed := n.list(true); len(listed) != 2 || listed[0].ID != open.Block || listed[1].ID != last.Block {
		t.Errorf("open decisions are %+v, expected %s and %s", listed, open.Block, last.Block)
	}
}

func TestWatchThatVisitsAllRowsRepeatsNoErasure(t *testing.T) {
	n, reader := newWorld(t, 2).startNode(), newConsumer(t)
	n.own.erase(n.propose(nil).Block)
	n.receive(n.chains...)
	reader.read(n, 100)
	n.propose(nil)
	n.receive(n.chains...)
	n.waitForTracker()
	stream := testnetwork.Must(n.Watch(t.Context(), reader.cursor, false))
	defer stream.Close()
	// This is the selection of a stream that is more than maxListedChanges behind.
	stream.cursor.to = n.tracker.result.Load().position
	stream.remaining = selection{first: 1, last: n.chains[0].Head().Sequence}
	var kinds []ChangeKind
	testnetwork.Must(stream.Read(t.Context(), func(change *Change) bool {
		kinds = append(kinds, change.Kind)
		return true
	}))
	if !slices.Equal(kinds, []ChangeKind{Added}) {
		t.Errorf("kinds of the changes are %v, expected only the addition", kinds)
	}
}

func TestOtherMembersBlocksLeaveAnIdleStreamCurrent(t *testing.T) {
	n := newWorld(t, 3).startNode()
	proposal := n.propose(n.newRule(1, 1))
	n.receive(n.chains...)
	stream := testnetwork.Must(n.Watch(t.Context(), "", false))
	defer stream.Close()
	countChanges := func() (count int) {
		for hasMore := true; hasMore; {
			hasMore = testnetwork.Must(stream.Read(t.Context(), func(*Change) bool { count++; return true }))
		}
		return count
	}
	countChanges()
	// A checkpoint is saved every saveInterval, and ends the stream's wait.
	outdatedCount := 0
	for range 20 {
		n.chains[2].AppendHeader(block.Header{Tags: drawDecoyTag()})
		n.receive(n.chains...)
		if n.waitForTracker(); !stream.IsCurrent() {
			outdatedCount += 1 + countChanges()
		}
	}
	if outdatedCount > 10 {
		t.Errorf("%d of 20 unrelated blocks make the stream read, expected none but for checkpoints", outdatedCount)
	}
	// A list stores the row of a record before its block is published.
	for index, addBlock := range []func(){
		func() { answer(n.chains[1], proposal, block.VerdictApprove) },
		func() { n.propose(nil); n.waitForTracker(); countChanges() },
	} {
		addBlock()
		n.receive(n.chains...)
		if n.waitForTracker(); stream.IsCurrent() || countChanges() != 1 {
			t.Errorf("block %d makes no single change", index)
		}
	}
}
