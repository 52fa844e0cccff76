package decisions

import (
	"encoding/base64"
	"os"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// restoreEmptyBackup keeps the own blocks, as the peers return them, and loses their records.
func (n *node) restoreEmptyBackup() {
	n.stop()
	must(n, os.RemoveAll(n.directory+"/decisions"))
	for i, content := range n.own.records {
		n.own.records[i] = sequencer.Content{ID: content.ID, State: sequencer.ContentLost}
	}
	clear(n.own.keys)
	n.start()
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
