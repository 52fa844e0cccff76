package decisions

import (
	"bytes"
	"encoding/base64"
	"maps"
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
	must(t, n.Import(t.Context(), first).Err)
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
	if err := n.Import(t.Context(), own).Err; connect.CodeOf(err) != connect.CodeInvalidArgument {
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
		must(t, n.Import(t.Context(), proposal).Err)
	}
	n.receive(n.chains...)
	changes, _ := n.readChanges(reader.cursor, 100)
	if len(changes) != 2 || changes[0].MayRepeat || changes[1].MayRepeat {
		t.Errorf("changes are %+v, expected the two verdicts after the restore", changes)
	}
	for _, c := range []*consumer{reader, laterReader} {
		c.expectState(n, before, decision.Committed)
		c.expectState(n, after, decision.Committed)
		c.expectState(n, own, decision.Approved)
	}
}

func TestRepeatedImportOfALostImportIsFlagged(t *testing.T) {
	n := newWorld(t, 2).startNode()
	imported := n.proposeAs(1, nil)
	must(t, n.Import(t.Context(), imported).Err)
	n.receive(n.chains...)
	_, cursor := n.readChanges("", 100)
	n.restoreEmptyBackup()
	must(t, n.Import(t.Context(), imported).Err)
	must(t, n.Import(t.Context(), n.proposeAs(1, nil)).Err)
	n.receive(n.chains...)
	if changes, _ := n.readChanges(cursor, 100); len(changes) != 2 || !changes[0].MayRepeat || changes[1].MayRepeat {
		t.Errorf("changes are %+v, expected two additions of which only the first may repeat", changes)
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
