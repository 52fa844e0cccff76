package decisions

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (n *node) getDatabasePath() string { return filepath.Join(n.directory, "decisions", databaseName) }

func TestSuccessiveErasuresLeaveTheFileWhileTheLogIsSuspended(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 2).startNode()
	for range 2 {
		n.propose(n.newRule(1, 1))
	}
	n.receive(n.chains...)
	n.waitForTracker()
	listed := n.list(false)
	if len(listed) != 2 {
		t.Fatalf("%d decisions are listed, expected 2", len(listed))
	}
	n.own.heldSequence.Store(2)
	for _, erased := range listed {
		n.own.erase(erased.Record)
		n.waitUntil("the file lacks the salt", func() bool {
			data, err := os.ReadFile(n.getDatabasePath())
			return err == nil && !bytes.Contains(data, erased.TermsSalt[:])
		})
	}
}

func TestErasedDecisionLeavesTheFile(t *testing.T) {
	t.Parallel()
	for _, condition := range []string{"listed", "barred", "overloaded", "recovering", "disk full", "log suspended"} {
		t.Run(condition, func(t *testing.T) {
			t.Parallel()
			checkErasedDecisionLeavesTheFile(t, condition)
		})
	}
}

func checkErasedDecisionLeavesTheFile(t *testing.T, condition string) {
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
		data, _ := os.ReadFile(n.getDatabasePath()) // a rebuild removes it
		return slices.ContainsFunc([][]byte{erased.TermsSalt[:], erased.ID.Hash[:], listingKey},
			func(trace []byte) bool { return bytes.Contains(data, trace) })
	}
	if !hasTrace() {
		t.Fatal("the file lacks the decision before its erasure")
	}
	n.isOverloaded.Store(condition == "overloaded")
	var isFull atomic.Bool
	if condition == "recovering" || condition == "disk full" {
		n.stop()
		n.isRecovering.Store(condition == "recovering")
		n.statesFS = hookfs.Wrap(vfs.Default, func(operation hookfs.Operation, _ string) error {
			if operation == hookfs.Sync && isFull.Load() {
				return syscall.ENOSPC
			}
			return nil
		})
		n.start()
	}
	if condition == "disk full" {
		n.waitForTracker()
		isFull.Store(true)
	}
	if condition == "barred" {
		n.convict(0)
		n.own.mutex.Lock()
		n.own.records[erased.Record.Sequence-1].State = sequencer.ContentErased
		n.own.mutex.Unlock()
	} else {
		if condition == "log suspended" {
			n.own.heldSequence.Store(uint64(len(proposals)))
		}
		n.own.erase(erased.Record)
	}
	waitForRemoval := func() { n.waitUntil("the file has no trace of the decision", func() bool { return !hasTrace() }) }
	if condition != "listed" && condition != "barred" {
		waitForRemoval() // without a step, and without the erasure's block in the graph
	}
	n.isRecovering.Store(false)
	isFull.Store(false)
	n.own.heldSequence.Store(0)
	n.waitForTracker()
	if listedCount := len(n.list(false)); listedCount != len(proposals)-1 {
		t.Errorf("%s: %d decisions are listed after the erasure, expected %d", condition, listedCount, len(proposals)-1)
	}
	waitForRemoval()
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

// listAfterDamage returns the first list that succeeds. Until then each must be unavailable.
func (n *node) listAfterDamage() (listed []*Decision) {
	n.waitUntil("a list succeeds", func() bool {
		listed = nil
		_, _, err := n.List(n.Context(), ListRequest{}, 1000, func(d *Decision) bool {
			listed = append(listed, d)
			return true
		})
		if err != nil && connect.CodeOf(err) != connect.CodeUnavailable {
			n.Fatalf("error is %v, expected unavailable", err)
		}
		return err == nil
	})
	return listed
}

func TestDamageToAnyPageChangesNoAnswer(t *testing.T) {
	t.Parallel()
	const pageBytes, sectorBytes = 4096, 512
	n, reader, random := newWorld(t, 2).startNode(), newConsumer(t), rand.New(rand.NewPCG(1, 0))
	var proposals []*block.Disclosure
	for range 40 {
		proposals = append(proposals, n.propose(n.newRule(1, 1)))
	}
	n.receive(n.chains...)
	reader.read(n, 1000)
	older := testnetwork.Must(os.ReadFile(n.getDatabasePath()))
	for round, proposal := range proposals {
		isStopped := round%2 == 1
		if isStopped {
			n.stop()
		}
		var file *os.File
		n.waitUntil("no rebuild has removed the file", func() bool {
			file, _ = os.OpenFile(n.getDatabasePath(), os.O_RDWR, 0)
			return file != nil
		})
		pageCount := max(int(testnetwork.Must(file.Stat()).Size())/pageBytes, 1)
		offset := round/2%pageCount*pageBytes + sectorBytes*random.IntN(pageBytes/sectorBytes)*(round/2%2)
		sector := make([]byte, sectorBytes)
		switch round / 2 % 3 {
		case 0:
			_, _ = file.ReadAt(sector, int64(offset)) // a new file can be empty
			sector[random.IntN(sectorBytes)] ^= 1 << random.IntN(8)
		case 1:
			copy(sector, older[min(offset, len(older)):])
		}
		testnetwork.Must(file.WriteAt(sector, int64(offset)))
		if round%7 == 6 {
			must(t, file.Truncate(int64(offset)))
		}
		must(t, file.Close())
		if isStopped {
			n.start()
		}
		answer(n.chains[1], proposal, block.VerdictApprove)
		n.receive(n.chains...)
		listed := n.listAfterDamage()
		approvedCount := slices.IndexFunc(append(listed, new(Decision)), func(d *Decision) bool {
			return d.State != decision.Approved
		})
		if len(listed) != len(proposals) || approvedCount != round+1 {
			t.Fatalf("round %d: %d decisions are listed, and the first %d are approved", round, len(listed), approvedCount)
		}
		var changes []Change
		n.waitUntil("a watch succeeds", func() bool {
			var cursor string
			var err error
			if changes, cursor, err = n.tryReadChanges(reader.cursor, 1000); err == nil {
				reader.cursor = cursor
			}
			return err == nil
		})
		if len(changes) != 1 || changes[0].Decision.ID != proposal.Block {
			t.Fatalf("round %d: changes are %+v, expected the approval of %s", round, changes, proposal.Block)
		}
	}
}

func TestSaltThatReturnsToTheFileIsOverwritten(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 2).startNode()
	proposal := n.propose(nil)
	n.receive(n.chains...)
	n.waitForTracker()
	older := testnetwork.Must(os.ReadFile(n.getDatabasePath()))
	n.own.erase(proposal.Block)
	n.waitForTracker()
	hasNoSalt := func() bool {
		data, _ := os.ReadFile(n.getDatabasePath()) // a rebuild removes it
		return !bytes.Contains(data, proposal.Terms.Salt[:])
	}
	n.waitUntil("the salt is overwritten", hasNoSalt)
	// The link keeps the contents of a file that is merely removed.
	linkPath := filepath.Join(n.directory, "link")
	must(t, os.Link(n.getDatabasePath(), linkPath))
	file := testnetwork.Must(os.OpenFile(linkPath, os.O_RDWR, 0))
	testnetwork.Must(file.WriteAt(older, 0))
	must(t, file.Close())
	n.waitUntil("the salt is overwritten again", func() bool {
		return !bytes.Contains(testnetwork.Must(os.ReadFile(linkPath)), proposal.Terms.Salt[:])
	})
	if listed := n.listAfterDamage(); len(listed) != 0 {
		t.Errorf("list is %+v, expected none", listed)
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
		18: {Parties: []block.MemberID{n.Members[1].ID}},
		8:  {OverdueAt: now},
		2:  {OverdueAt: now, Parties: []block.MemberID{n.Members[2].ID}, States: []decision.State{decision.Approved}},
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
	// The answer arrives only with a sibling's frontier.
	awaitAnswers := sync.OnceValue(func() error { n.receive(n.chains...); return nil })
	if err := n.checkErasable(t.Context(), []block.ID{answered.Block}, awaitAnswers); err == nil {
		t.Error("a proposal whose answer a sibling holds is erasable")
	}
	must(t, n.checkErasable(t.Context(), []block.ID{unanswered.Block}, awaitAnswers))
	for _, proposal := range []*block.Disclosure{withRule, answered} {
		ids := []block.ID{unanswered.Block, proposal.Block}
		if err := n.checkErasable(t.Context(), ids, awaitAnswers); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("error is %v, expected failed_precondition", err)
		}
		testnetwork.Must(n.decideOn(proposal, block.VerdictCancel))
		must(t, n.checkErasable(t.Context(), ids, awaitAnswers))
	}
}

func TestCheckOfScatteredErasuresReadsThemInPages(t *testing.T) {
	n := newWorld(t, 2).startNode()
	var ids []block.ID
	for range 40 {
		proposal := n.propose(n.newRule(1, 1))
		ids = append(ids, proposal.Block, testnetwork.Must(n.decideOn(proposal, block.VerdictCancel)).ID)
		for range 40 {
			must(t, n.chain.append(t.Context(), sequencer.AppendRequest{}).Err)
		}
	}
	n.receive(n.chains...)
	n.Service.stop() // the tracker reads too
	n.worker.Wait()
	n.own.readCount = 0
	must(t, n.checkErasable(t.Context(), ids, nil))
	if n.own.readCount > 4 {
		t.Errorf("the check of %d IDs takes %d reads of the own chain, expected at most 4", len(ids), n.own.readCount)
	}
}
