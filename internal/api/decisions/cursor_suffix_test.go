package decisions

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// suffixReader is a reader of one stream that accepts suffixes.
type suffixReader struct {
	*node
	stream *Stream
	cursor string
}

func (n *node) openSuffixReader(cursor string) *suffixReader {
	r := &suffixReader{node: n, stream: testnetwork.Must(n.Watch(n.Context(), cursor, false))}
	n.Cleanup(r.stream.Close)
	r.cursor = r.stream.TakeCursorUpdate(true).Text
	return r
}

// readResponse returns up to limit changes, and the update that the reader's cursor has got with them.
func (r *suffixReader) readResponse(limit int) (changes []Change, update CursorUpdate) {
	r.waitForTracker()
	_, err := r.stream.Read(r.Context(), func(change *Change) bool {
		if len(changes) == limit {
			return false
		}
		changes = append(changes, *change)
		return true
	})
	must(r, err)
	if update = r.stream.TakeCursorUpdate(true); !update.IsSuffix {
		r.cursor = ""
	}
	r.cursor += update.Text
	return changes, update
}

// publishEverywhere gives the node a new block of each member.
func (n *node) publishEverywhere() {
	for _, chain := range n.chains[1:] {
		chain.Append()
	}
	n.receive(n.chains...)
}

// importFromAll returns a proposal of each other member, which the node has imported.
func (n *node) importFromAll() (proposals []*block.Disclosure) {
	for member := 1; member < len(n.chains); member++ {
		proposals = append(proposals, n.proposeAs(member, n.newRule(1, 0, 1+member%(len(n.chains)-1))))
		n.receive(n.chains[member])
		must(n, n.Import(n.Context(), proposals[member-1], "").Err)
	}
	n.receive(n.chains...)
	return proposals
}

func TestWholeCursorNamesOnlyCounterparties(t *testing.T) {
	t.Parallel()
	var lengths []int
	for _, memberCount := range []int{10, 100} {
		n := newWorld(t, memberCount).startNode()
		answer(n.chains[1], n.propose(n.newRule(1, 1)), block.VerdictApprove)
		n.publishEverywhere()
		changes, cursor := n.readChanges("", 10)
		if lengths = append(lengths, len(cursor)); len(changes) != 2 {
			t.Errorf("the stream has %d changes, expected 2", len(changes))
		}
	}
	if lengths[0] != lengths[1] {
		t.Errorf("the cursors have %v bytes among 10 and 100 members, expected equal lengths", lengths)
	}
}

func TestCursorDropsOtherMembersAfterTheUpgradeAndLosesNoChange(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	w.isUpgrading.Store(true)
	n, reader := w.startNode(), newConsumer(t)
	first := n.propose(n.newRule(1, 1))
	n.publishEverywhere()
	reader.read(n, 10)
	countHeads := func() int { return len(testnetwork.Must(decodeCursor(reader.cursor, n.self)).from.heads) }
	if count := countHeads(); count != 20 {
		t.Errorf("before the upgrade is finalized, the cursor has %d heads, expected 20", count)
	}
	n.stop()
	w.isUpgrading.Store(false)
	answer(n.chains[1], first, block.VerdictApprove)
	answer(n.chains[2], n.propose(n.newRule(1, 2)), block.VerdictApprove)
	n.publishEverywhere()
	n.start()
	if count := reader.read(n, 10); count != 3 || countHeads() != 3 {
		t.Errorf("the stream has %d changes and %d heads, expected 3 of each", count, countHeads())
	}
}

func TestSuffixFollowsTheChangesInsteadOfTheCounterparties(t *testing.T) {
	t.Parallel()
	var lengths []int
	for _, memberCount := range []int{30, 300} {
		n := newWorld(t, memberCount).startNode()
		proposals := n.importFromAll()
		_, cursor := n.readChanges("", 1000)
		reader := n.openSuffixReader(cursor)
		answer(n.chains[1], proposals[0], block.VerdictCancel)
		n.publishEverywhere()
		changes, update := reader.readResponse(10)
		if lengths = append(lengths, len(update.Text)); len(changes) != 1 || !update.IsSuffix || len(update.Heads) != 3 {
			t.Errorf("the response has %d changes and the update %+v, expected 1 and a suffix of 3 heads", len(changes), update)
		}
	}
	if lengths[1] > lengths[0]+4 { // A larger own sequence takes another byte.
		t.Errorf("the suffixes have %v bytes among 30 and 300 counterparties, expected equal lengths", lengths)
	}
}

func TestCursorWithSuffixesResumesLikeTheWholeOne(t *testing.T) {
	t.Parallel()
	random, w := rand.New(rand.NewPCG(1, 0)), newWorld(t, 60)
	n, sibling := w.startNode(), w.startNode()
	proposals := n.importFromAll()
	reader, suffixCount := n.openSuffixReader(""), 0
	// Two resumptions can cut their intervals differently, which reorders the changes of different decisions only.
	readRest := func(cursor string) map[block.ID][]block.ID {
		changes, _ := sibling.readChanges(cursor, 1000)
		verdicts := map[block.ID][]block.ID{}
		for _, change := range changes {
			id := change.Decision.ID
			if change.Answer != nil {
				id = change.Answer.Block
			}
			verdicts[change.Decision.ID] = append(verdicts[change.Decision.ID], id)
			slices.SortFunc(verdicts[change.Decision.ID], block.ID.Compare)
		}
		return verdicts
	}
	for step := range 90 {
		for range random.IntN(4) {
			if index := random.IntN(len(proposals)); random.IntN(2) == 0 {
				answer(w.chains[1+(index+1)%len(proposals)], proposals[index], block.VerdictApprove)
			} else {
				answer(w.chains[index+1], proposals[index], block.VerdictCommit)
			}
		}
		n.publishEverywhere()
		sibling.receive(w.chains...)
		if _, update := reader.readResponse(random.IntN(8)); update.IsSuffix {
			suffixCount++
		}
		actual, expected := readRest(reader.cursor), readRest(reader.stream.cursor.encode(n.self))
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("at step %d the suffixes resume with %v, expected %v", step, actual, expected)
		}
	}
	if suffixCount < 45 || suffixCount > 88 {
		t.Errorf("%d of 90 responses have a suffix, expected most, and some whole cursors", suffixCount)
	}
}

func TestPartialCheckpointFollowsTheChangesAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	n, reader := newWorld(t, 2*maxWholeHeadCount).startNode(), newConsumer(t)
	proposals := n.importFromAll()
	reader.read(n, 1000)
	n.stopTracker()
	// The imports can have been stored with partial checkpoints, which the next one would include.
	n.tracker.whole.dueAt, n.tracker.savedAt = time.Time{}, time.Time{}
	testnetwork.Must(n.tracker.step(t.Context(), true, true))
	answer(n.chains[1], proposals[0], block.VerdictCancel)
	n.publishEverywhere()
	n.tracker.whole.dueAt = time.Now().Add(time.Hour)
	testnetwork.Must(n.tracker.step(t.Context(), true, true))
	must(t, n.database.view(func(stored tables) error {
		partial, err := decodeCheckpoint(stored.checkpoints.get(partialCheckpointKey))
		if count := len(partial.position.heads); count != 3 {
			t.Errorf("the partial checkpoint has %d heads, expected those of the decision's 3 members", count)
		}
		return err
	}))
	n.stop()
	answer(n.chains[9], proposals[8], block.VerdictCancel)
	n.publishEverywhere()
	n.start()
	if count := reader.read(n, 1000); count != 2 {
		t.Errorf("the stream has %d changes after the restart, expected 2", count)
	}
	reader.compareWithList(n)
}
