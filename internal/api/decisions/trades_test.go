package decisions

import (
	"crypto/rand"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// tradeNode is a node with one trade, whose counterparty is member 1.
type tradeNode struct {
	*node
	trade inbox.Trade
	id    TradeID
}

func startTradeNode(t *testing.T) *tradeNode {
	n := &tradeNode{node: newWorld(t, 3).startNode()}
	n.trade.TradeLabel = decision.TradeLabel{Kind: "settlement", Reference: decision.NewTradeReference()}
	n.id = TradeID{n.Members[1].ID, inbox.HashLabel(&n.trade.TradeLabel)}
	return n
}

func (n *tradeNode) receiveProposal(member int) *block.Disclosure {
	proposed := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, n.trade.EncodeEnvelope(n.self), nil))
	n.chains[member].AppendHeader(block.Header{Commitment: proposed.Commitment(n.Members[member].ID)})
	n.receive(n.chains[member])
	return proposed.Disclose(n.chains[member].Head(), block.PartTerms)
}

func (n *tradeNode) proposeTrade() *block.Disclosure {
	result := n.chain.append(n.Context(), sequencer.AppendRequest{
		Terms: n.trade.EncodeEnvelope(n.id.Counterparty), Tags: drawDecoyTag(),
		IdempotencyKey: n.id.FormatKey(n.Roster, 0),
	})
	must(n, result.Err)
	return testnetwork.Must(n.chain.readRecord(n.Context(), result.ID.Sequence)).getKeptDisclosure()
}

func (n *tradeNode) expectRefusal(proposal *block.Disclosure) {
	n.Helper()
	head := n.chains[0].Head()
	_, err := n.decideOn(proposal, block.VerdictApprove)
	for _, err := range []error{err, n.Import(n.Context(), proposal, "").Err} {
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || n.chains[0].Head() != head {
			n.Fatalf("a second decision of the trade returns %v, expected failed_precondition and no block", err)
		}
	}
	if record, err := n.FindRecord(
		n.Context(),
		testnetwork.Must(decision.OpenProposal(proposal)),
	); record.ID.Sequence != 0 {
		n.Fatalf("FindRecord of the refused proposal = %v, %v, expected no record", record, err)
	}
}

func TestTradeHasOneApprovalAmongConcurrentDuplicates(t *testing.T) {
	n := startTradeNode(t)
	var proposals []*block.Disclosure
	for range 16 {
		proposals = append(proposals, n.receiveProposal(1))
	}
	var calls sync.WaitGroup
	for _, proposal := range proposals {
		calls.Go(func() { _, _ = n.decideOn(proposal, block.VerdictApprove) })
	}
	calls.Wait()
	if count := n.chains[0].Head().Sequence; count != 1 {
		t.Errorf("the member has appended %d blocks, expected one approval", count)
	}
}

func TestTradeIsReleasedOnlyByTheFailureOfItsDecision(t *testing.T) {
	n := startTradeNode(t)
	own, first, second, third := n.proposeTrade(), n.receiveProposal(1), n.receiveProposal(1), n.receiveProposal(1)
	n.expectRefusal(first)
	testnetwork.Must(n.decideOn(own, block.VerdictCancel)) // It is not published.

	must(t, n.Import(n.Context(), first, "").Err)
	n.expectRefusal(second)
	testnetwork.Must(n.decideOn(first, block.VerdictReject))

	approval := testnetwork.Must(n.decideOn(second, block.VerdictApprove))
	if repeated, err := n.decideOn(second, block.VerdictApprove); err != nil || repeated.ID != approval.ID {
		t.Errorf("the repeated approval returns %v, %v, expected block %s", repeated.ID, err, approval.ID)
	}
	if imported := n.Import(n.Context(), second, ""); imported.Err != nil || imported.ID != approval.ID {
		t.Errorf("the import returns %v, %v, expected block %s", imported.ID, imported.Err, approval.ID)
	}
	n.expectRefusal(third)
	answer(n.chains[1], second, block.VerdictCancel)
	n.receive(n.chains[1])

	approval = testnetwork.Must(n.decideOn(third, block.VerdictApprove))
	answer(n.chains[1], third, block.VerdictCommit)
	n.expectRefusal(n.receiveProposal(1))
	n.own.erase(approval.ID)
	n.expectRefusal(n.receiveProposal(1))
	// Another counterparty's leg of the same payment is another trade.
	testnetwork.Must(n.decideOn(n.receiveProposal(2), block.VerdictApprove))
}

func TestInboxKeyIsNoDecision(t *testing.T) {
	n := newWorld(t, 2).startNode()
	key := n.chain.append(n.Context(), sequencer.AppendRequest{Tags: []block.Tag{inbox.KeyMarker, {1}}})
	n.receive(n.chains[0])
	changes, cursor := n.readChanges("", 10)
	n.own.erase(key.ID)
	n.receive(n.chains[0])
	if later, _ := n.readChanges(cursor, 10); len(changes)+len(later) > 0 {
		t.Errorf("the changes are %+v and %+v, expected none", changes, later)
	}
}
