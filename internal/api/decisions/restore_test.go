package decisions

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"maps"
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

// backup is a copy of the own chain's records.
type backup struct {
	records []sequencer.Content
	keys    map[string]uint64
}

func (s *fakeSequencer) takeBackup() backup {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return backup{slices.Clone(s.records), maps.Clone(s.keys)}
}

// restore adopts the blocks after the backup, as the peers return them, and repeats their erasures.
func (s *fakeSequencer) restore(restored backup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.history.Add(1)
	adopted := s.records[len(restored.records):]
	s.records, s.keys = slices.Clone(restored.records), map[string]uint64{}
	maps.Copy(s.keys, restored.keys)
	for _, content := range adopted {
		sequence, state := content.ID.Sequence, sequencer.ContentLost
		if content.State == sequencer.ContentEmpty {
			state = sequencer.ContentEmpty
		}
		if erased := s.erasedByBlock[sequence]; erased != 0 && s.records[erased-1].State == sequencer.ContentAvailable {
			s.markErased(erased, sequence)
		}
		s.records = append(s.records, sequencer.Content{ID: content.ID, State: state})
	}
}

// restoreBackup restores the chain beside the stored states of the time of the call, or without any.
func (n *node) restoreBackup(restored backup, keepsStates bool) {
	n.stop()
	if !keepsStates {
		must(n, os.RemoveAll(n.directory+"/decisions"))
	}
	n.own.restore(restored)
	n.start()
}

func (n *node) restoreEmptyBackup() { n.restoreBackup(backup{}, false) }

func TestStatesThatOutliveARestoreAreRebuilt(t *testing.T) {
	n, reader := newWorld(t, 2).startNode(), newConsumer(t)
	first := n.propose(n.newRule(1, 1))
	older := n.own.takeBackup()
	second := n.propose(n.newRule(1, 1))
	newer := n.own.takeBackup()
	answer(n.chains[1], first, block.VerdictApprove)
	n.receive(n.chains...)
	reader.expectState(n, first, decision.Approved)
	for _, c := range []struct {
		restored backup
		expected []block.ID
	}{{older, []block.ID{first.Block}}, {newer, []block.ID{first.Block, second.Block}}, {backup{}, nil}} {
		n.restoreBackup(c.restored, true)
		var listed []block.ID
		for _, current := range n.listAfterDamage() {
			listed = append(listed, current.ID)
		}
		if !slices.Equal(listed, c.expected) {
			t.Errorf("list is %v, expected %v", listed, c.expected)
		}
	}
	must(t, n.Import(t.Context(), first, "").Err)
	n.receive(n.chains...)
	reader.expectState(n, first, decision.Approved) // and no change repeats
}

func TestErasureThatARestoreRepeatsReachesListsAndWatches(t *testing.T) {
	for _, isSnapshot := range []bool{false, true} {
		n, reader := newWorld(t, 2).startNode(), newConsumer(t)
		proposal := n.propose(nil)
		cancellation := testnetwork.Must(n.decideOn(proposal, block.VerdictCancel))
		n.receive(n.chains...)
		reader.expectState(n, proposal, decision.Cancelled)
		restored := n.own.takeBackup()
		n.stop()
		n.own.erase(proposal.Block)
		n.own.erase(cancellation.ID)
		n.own.restore(restored)
		n.receive(n.chains...)
		if !isSnapshot {
			must(t, os.RemoveAll(n.directory+"/decisions"))
		}
		n.start()
		reader.read(n, 100)
		if listed := n.list(false); len(listed) != 0 || !reader.erasure[proposal.Block] || !reader.erasure[cancellation.ID] {
			t.Errorf("snapshot %t: %d decisions are listed, and the erasures are %v", isSnapshot, len(listed), reader.erasure)
		}
		if bytes.Contains(testnetwork.Must(os.ReadFile(n.getDatabasePath())), proposal.Terms.Salt[:]) {
			t.Errorf("snapshot %t: the file holds the erased salt", isSnapshot)
		}
	}
}

func TestImportAfterARestoreContinuesTheDecisionsChanges(t *testing.T) {
	n, reader := newWorld(t, 2).startNode(), newConsumer(t)
	before, after, own := n.proposeAs(1, n.newRule(1, 0)), n.proposeAs(1, n.newRule(1, 0)), n.propose(n.newRule(1, 1))
	if err := n.Import(t.Context(), own, "").Err; connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("import of an available own proposal returns %v, expected invalid_argument", err)
	}
	testnetwork.Must(n.decideOn(before, block.VerdictApprove))
	testnetwork.Must(n.decideOn(after, block.VerdictApprove))
	answer(n.chains[1], before, block.VerdictCommit)
	n.receive(n.chains...)
	reader.expectState(n, before, decision.Committed)

	// Both readers pass these verdicts while no record keeps their decisions.
	n.restoreEmptyBackup()
	answer(n.chains[1], after, block.VerdictCommit)
	answer(n.chains[1], own, block.VerdictApprove)
	n.receive(n.chains...)
	laterReader := newConsumer(t)
	reader.read(n, 100)
	laterReader.read(n, 100)
	for _, proposal := range []*block.Disclosure{before, after, own} {
		must(t, n.Import(t.Context(), proposal, "").Err)
	}
	n.receive(n.chains...)
	changes, _ := n.readChanges(reader.cursor, 100)
	if len(changes) != 3 || slices.ContainsFunc(changes, func(change Change) bool { return change.MayRepeat }) ||
		changes[0].Kind != Reevaluated || changes[0].PreviousState != changes[0].Decision.State ||
		changes[1].Kind != Answered || changes[2].Kind != Answered {
		t.Errorf("changes are %+v, expected a new record, and the two verdicts after the restore", changes)
	}
	for _, c := range []*consumer{reader, laterReader} {
		c.expectState(n, before, decision.Committed)
		c.expectState(n, after, decision.Committed)
		c.expectState(n, own, decision.Approved)
		for _, listed := range n.list(false) {
			if c.records[listed.ID] != listed.Record {
				t.Errorf("the watch has the record %s for %s, expected %s", c.records[listed.ID], listed.ID, listed.Record)
			}
		}
	}
}

func TestImportReplacesALostVerdictThatFollowedAnErasedImport(t *testing.T) {
	n, reader := newWorld(t, 2).startNode(), newLedger(t)
	proposal := n.proposeAs(1, n.newRule(1, 0))
	imported := n.Import(t.Context(), proposal, "")
	restored := n.own.takeBackup()
	n.own.erase(imported.ID)
	if err := n.Import(t.Context(), proposal, "").Err; connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("an import after the erasure returns %v, expected failed_precondition", err)
	}
	testnetwork.Must(n.decideOn(proposal, block.VerdictApprove))
	n.receive(n.chains...)
	reader.readAll(n)
	n.restoreBackup(restored, false)
	second, retry := n.Import(t.Context(), proposal, ""), n.Import(t.Context(), proposal, "")
	if second.Err != nil || retry.Err != nil || retry.ID != second.ID {
		t.Fatalf("imports after the restore return %+v and %+v, expected one block", second, retry)
	}
	answer(n.chains[1], proposal, block.VerdictCommit)
	n.receive(n.chains...)
	if reader.readAll(n); reader.states[proposal.Block] != decision.Committed {
		t.Errorf("watch ends at %v, expected committed", reader.states[proposal.Block])
	}
	n.own.erase(second.ID)
	if err := n.Import(t.Context(), proposal, "").Err; connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("an import after the second erasure returns %v, expected failed_precondition", err)
	}
}

func TestRepeatedImportOfALostImportIsFlagged(t *testing.T) {
	n := newWorld(t, 2).startNode()
	imported := n.proposeAs(1, nil)
	must(t, n.Import(t.Context(), imported, "").Err)
	n.receive(n.chains...)
	_, cursor := n.readChanges("", 100)
	n.restoreEmptyBackup()
	must(t, n.Import(t.Context(), imported, "").Err)
	must(t, n.Import(t.Context(), n.proposeAs(1, nil), "").Err)
	n.receive(n.chains...)
	if changes, _ := n.readChanges(cursor, 100); len(changes) != 2 || !changes[0].MayRepeat || changes[1].MayRepeat {
		t.Errorf("changes are %+v, expected two additions of which only the first may repeat", changes)
	}
}

// ledger follows a watch across restores, and checks that no change repeats without its flag.
type ledger struct {
	*testing.T
	cursor string
	states map[block.ID]decision.State
	// isSeen has the verdicts and the erased records, and isFinal the decisions that were seen to end.
	isSeen, isFinal map[block.ID]bool
	isLost          map[block.ID]bool
	// unflaggedErasures has the records whose erasure came with the claim that nothing was missed.
	unflaggedErasures []block.ID
}

func newLedger(t *testing.T) *ledger {
	return &ledger{
		T: t, states: map[block.ID]decision.State{}, isSeen: map[block.ID]bool{}, isFinal: map[block.ID]bool{},
		isLost: map[block.ID]bool{},
	}
}

func (l *ledger) read(n *node, limit int) (changes []Change) {
	changes, l.cursor = n.readChanges(l.cursor, limit)
	for _, change := range changes {
		subject := change.Decision.Record
		if change.Kind == Lost {
			isAdoptedErasure := func(later sequencer.Content) bool { return newRecord(later).isAdoptedErasure() }
			if n.own.records[subject.Sequence-1].State != sequencer.ContentLost || !change.MayRepeat ||
				!slices.ContainsFunc(n.own.records[subject.Sequence:], isAdoptedErasure) {
				l.Errorf("change %+v lacks its flag, or names no lost record before an adopted erasure", change)
			}
			l.isLost[subject] = true
			continue
		}
		if change.Kind == Erased && !change.MayRepeat {
			l.unflaggedErasures = append(l.unflaggedErasures, subject)
		} else if change.Kind != Erased {
			id := change.Decision.ID
			if !change.MayRepeat && change.PreviousState != l.states[id] {
				l.Errorf("change %+v follows the state %v, and lacks its flag", change, l.states[id])
			}
			l.states[id], l.isFinal[id] = change.Decision.State, l.isFinal[id] || change.Decision.IsFinal()
			if change.Answer == nil {
				continue
			}
			subject = change.Answer.Block
			subject.Hash[0]++ // an own verdict can be erased too
		}
		if l.isSeen[subject] && !change.MayRepeat {
			l.Errorf("change %+v repeats without its flag", change)
		}
		l.isSeen[subject] = true
	}
	return changes
}

func (l *ledger) readAll(n *node) {
	for len(l.read(n, 100)) > 0 {
	}
	for _, listed := range n.list(false) {
		if l.states[listed.ID] != listed.State {
			l.Errorf("watch ends at %v for %s, expected %v", l.states[listed.ID], listed.ID, listed.State)
		}
	}
}

func TestWatchEndsInTheListedStatesAfterAnyRestores(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, n := rand.New(rand.NewPCG(seed, 1)), newWorld(t, 4).startNode()
			prompt, slow := newLedger(t), newLedger(t)
			backups, erasedDecisions := []backup{{}}, map[block.ID]block.ID{}
			var proposals []*block.Disclosure
			for range 60 {
				for range 3 {
					n.actRandomly(random, &proposals)
					n.receive(n.chains...)
				}
				switch listed := n.list(false); random.IntN(10) {
				case 0, 1:
					backups = append(backups, n.own.takeBackup())
				case 2:
					n.restoreBackup(backups[max(len(backups)-1-random.IntN(4), 0)], random.IntN(2) == 0)
				case 3:
					for _, proposal := range proposals {
						_ = n.Import(n.Context(), proposal, "") // refused unless its record is lost
					}
				case 4:
					if seed%2 == 0 && len(listed) > 0 {
						erased := listed[max(len(listed)-1-random.IntN(3), 0)]
						erasedDecisions[erased.Record] = erased.ID
						n.own.erase(erased.Record)
					}
				}
				n.receive(n.chains...)
				prompt.readAll(n)
				slow.read(n, random.IntN(3))
			}
			slow.readAll(n)
			for _, content := range n.own.records {
				if content.State == sequencer.ContentErased && (!prompt.isSeen[content.ID] || !slow.isSeen[content.ID]) {
					t.Errorf("a watch omits the erasure of %s", content.ID)
				}
			}
			for _, l := range []*ledger{prompt, slow} {
				for id := range erasedDecisions {
					if !l.isSeen[id] && !l.isLost[id] {
						t.Errorf("a watch reports %s neither as erased nor as lost", id)
					}
				}
				for _, id := range l.unflaggedErasures {
					if !l.isFinal[erasedDecisions[id]] {
						t.Errorf("erasure of %s lacks its flag, although the decision's end was not delivered", id)
					}
				}
			}
		})
	}
}

func TestCommitReachesTheWatchAfterItsRecordReturns(t *testing.T) {
	for _, cause := range []string{"newer backup", "import after an erasure", "undone erasure"} {
		n, reader := newWorld(t, 2).startNode(), newLedger(t)
		proposal := n.proposeAs(1, n.newRule(1, 0))
		approval := testnetwork.Must(n.decideOn(proposal, block.VerdictApprove))
		newer := n.own.takeBackup()
		n.receive(n.chains...)
		reader.readAll(n)
		if cause == "newer backup" {
			n.restoreEmptyBackup()
		} else {
			n.own.erase(approval.ID)
		}
		answer(n.chains[1], proposal, block.VerdictCommit)
		if n.receive(n.chains[1]); cause != "undone erasure" {
			n.receive(n.chains[0])
		}
		reader.readAll(n)
		switch cause {
		case "import after an erasure":
			n.restoreEmptyBackup()
			must(t, n.Import(t.Context(), proposal, "").Err)
			n.receive(n.chains...)
		case "undone erasure":
			n.stop()
			n.own.records = newer.records // the erasure's block was never published
			n.start()
		default:
			n.restoreBackup(newer, false)
		}
		changes := reader.read(n, 100)
		if len(changes) == 0 || changes[len(changes)-1].Decision.State != decision.Committed {
			t.Errorf("%s: changes are %+v, expected that they end with the commit", cause, changes)
		} else if isExact := cause == "newer backup"; isExact && (len(changes) != 1 || changes[0].MayRepeat) {
			t.Errorf("%s: changes are %+v, expected only the commit, without a flag", cause, changes)
		}
	}
}

func TestErasureIsFlaggedIfTheWatchMayHaveMissedAChange(t *testing.T) {
	n := newWorld(t, 2).startNode()
	proposals := []*block.Disclosure{n.propose(nil), n.propose(nil)}
	n.receive(n.chains...)
	prompt, slow, interrupted := newLedger(t), newLedger(t), newLedger(t)
	slow.readAll(n)
	interrupted.readAll(n)
	for _, proposal := range proposals {
		testnetwork.Must(n.decideOn(proposal, block.VerdictCommit))
	}
	n.receive(n.chains...)
	prompt.readAll(n)
	interrupted.read(n, 1)
	n.own.erase(proposals[1].Block)
	// These readers pass the deleted row before the erasure's block is published.
	prompt.readAll(n)
	interrupted.readAll(n)
	n.receive(n.chains...)
	for reader, expected := range map[*ledger]bool{prompt: false, slow: true, interrupted: true} {
		changes := reader.read(n, 100)
		if last := changes[len(changes)-1]; last.Kind != Erased || last.MayRepeat != expected {
			t.Errorf("last change is %+v, expected an erasure whose flag is %t", last, expected)
		}
	}
}

func TestCursorOfFormat3Resumes(t *testing.T) {
	n := newWorld(t, 2).startNode()
	lost := n.propose(nil)
	n.restoreEmptyBackup()
	proposal := n.propose(n.newRule(1, 1))
	approval := answer(n.chains[1], proposal, block.VerdictApprove)
	n.receive(n.chains...)
	// It has the head of self, no sanction and no fork, and then the count and the last sequence of the lost records.
	data := append(proposal.Block.AppendEncoding([]byte{'E', 1}), 0, 0, 1, byte(lost.Block.Sequence), 0)
	cursor := base64.RawURLEncoding.EncodeToString(data)
	changes, _ := n.readChanges(cursor, 100)
	if len(changes) != 1 || changes[0].Answer.Block != approval || changes[0].MayRepeat {
		t.Errorf("changes are %+v, expected the approval", changes)
	}
	n.restoreEmptyBackup()
	must(t, n.Import(t.Context(), proposal, "").Err)
	n.receive(n.chains...)
	if changes, _ = n.readChanges(cursor, 100); len(changes) != 2 || !changes[0].MayRepeat || !changes[1].MayRepeat {
		t.Errorf("changes after another restore are %+v, expected the addition and the approval with flags", changes)
	}
}

func TestCursorOfFormat2Resumes(t *testing.T) {
	n := newWorld(t, 2).startNode()
	proposal := n.propose(n.newRule(1, 1))
	approval := answer(n.chains[1], proposal, block.VerdictApprove)
	n.receive(n.chains...)
	own := proposal.Block
	encodePosition := func(partySequence uint64) []byte {
		return slices.Concat(own.Hash[:], []byte{2}, own.Creator[:], []byte{byte(own.Sequence)},
			approval.Creator[:], []byte{byte(partySequence), 0})
	}
	emptyPosition := make([]byte, len(own.Hash)+2)
	for _, data := range [][]byte{
		encodePosition(0),
		slices.Concat(emptyPosition, encodePosition(approval.Sequence), []byte{byte(own.Sequence), 1}),
	} {
		changes, _ := n.readChanges(base64.RawURLEncoding.EncodeToString(append([]byte{'D'}, data...)), 100)
		if len(changes) != 1 || changes[0].Answer.Block != approval || changes[0].PreviousState != decision.Pending {
			t.Errorf("changes are %+v, expected the approval", changes)
		}
	}
}
