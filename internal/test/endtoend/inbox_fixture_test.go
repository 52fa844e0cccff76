package endtoend

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/settlement"
)

const (
	debtorIBAN, creditorIBAN = "DE89370400440532013000", "GB29NWBK60161331926819"
	listHeader               = "reference,counterparty,amount,currency,debtor_iban,creditor_iban,value_date\n"

	tradeProposed  = lacev1.TradeState_TRADE_STATE_PROPOSED
	tradeApproved  = lacev1.TradeState_TRADE_STATE_APPROVED
	tradeCommitted = lacev1.TradeState_TRADE_STATE_COMMITTED
)

func formatListRow(reference, counterparty, amount string) string {
	return fmt.Sprintf("%s,%s,%s,EUR,%s,%s,2027-01-31\n", reference, counterparty, amount, debtorIBAN, creditorIBAN)
}

func encodePayment(amount string) []byte {
	return testnetwork.Must(settlement.Payment{
		Amount: amount, Currency: "EUR", DebtorIBAN: debtorIBAN, CreditorIBAN: creditorIBAN, ValueDate: "2027-01-31",
	}.EncodeTerms())
}

// newTestTrade returns a payment of EUR 100 without a counterparty.
func newTestTrade() *lacev1.Trade {
	return &lacev1.Trade{
		Kind:      settlement.Kind,
		Reference: decision.NewTradeReference().String(),
		Terms:     encodePayment("100"),
	}
}

// startInboxes returns ready organizations, the first of which has a lower ID than the second. A rotationInterval of 0
// selects the default.
func startInboxes(t *testing.T, count int, rotationInterval time.Duration) []*organization {
	organizations := createOrganizations(t, count)
	for _, o := range organizations {
		o.setRotationInterval(rotationInterval)
	}
	startAll(organizations...)
	if organizations[0].ID > organizations[1].ID {
		organizations[0], organizations[1] = organizations[1], organizations[0]
	}
	return organizations
}

func (o *organization) setRotationInterval(interval time.Duration) {
	for nodeIndex, node := range o.Nodes {
		settings := o.loadConfig(nodeIndex)
		settings.Inbox.RotationInterval.Duration = interval
		requireNoError(o.t, settings.Write(node.Config))
	}
}

func (o *organization) runInbox(arguments ...string) string {
	o.t.Helper()
	return runLace(o.t, append([]string{"--profile", o.Profile, "inbox"}, arguments...)...)
}

// enableInboxes returns once each organization holds the key of every other, and returns the blocks of those keys.
func enableInboxes(organizations ...*organization) (keyIDs []string) {
	for _, o := range organizations {
		response, err := o.api.EnableInbox(newContext(o.t), &lacev1.EnableInboxRequest{})
		requireNoError(o.t, err)
		keyIDs = append(keyIDs, response.GetKeyId())
		for _, other := range organizations {
			other.waitForBlock(o.t, response.GetKeyId())
		}
	}
	return keyIDs
}

func addressTrade(trade *lacev1.Trade, counterparty *organization) *lacev1.Trade {
	trade = proto.CloneOf(trade)
	trade.Counterparty = counterparty.Name
	return trade
}

func (o *organization) trySubmit(trade *lacev1.Trade, counterparty *organization) (*lacev1.SubmitTradeResponse, error) {
	return o.api.SubmitTrade(newContext(o.t), &lacev1.SubmitTradeRequest{Trade: addressTrade(trade, counterparty)})
}

// submitUntil repeats SubmitTrade until the trade has the expected state.
func (o *organization) submitUntil(
	trade *lacev1.Trade,
	counterparty *organization,
	expected lacev1.TradeState,
) (status *lacev1.SubmitTradeResponse) {
	o.t.Helper()
	waitUntil(o.t, func() (err error) {
		status, err = o.trySubmit(trade, counterparty)
		if requireNoError(o.t, err); status.GetState() != expected {
			return fmt.Errorf("%s has the trade in the state %v, expected %v", o.Name, status.GetState(), expected)
		}
		return nil
	})
	return status
}

// proposeTrade returns the proposal once party exposes it.
func proposeTrade(trade *lacev1.Trade, proposer, party *organization) (id string) {
	proposer.t.Helper()
	id = proposer.submitUntil(trade, party, tradeProposed).GetDecisionId()
	party.waitForBlock(party.t, id)
	return id
}

// settleTrade returns the proposal once both sides know its commit.
func settleTrade(trade *lacev1.Trade, proposer, party *organization) (id string) {
	proposer.t.Helper()
	id = proposeTrade(trade, proposer, party)
	party.submitUntil(trade, proposer, tradeApproved)
	expectCommit(trade, proposer, party, id)
	return id
}

// expectCommit submits the trade at both sides until both report the commit of the decision id.
func expectCommit(trade *lacev1.Trade, first, second *organization, id string) {
	first.t.Helper()
	waitUntil(first.t, func() error {
		var failure error
		for _, side := range [][2]*organization{{first, second}, {second, first}} {
			status, err := side[0].trySubmit(trade, side[1])
			if requireNoError(first.t, err); status.GetState() != tradeCommitted || status.GetDecisionId() != id {
				failure = fmt.Errorf("%s reports %v, expected the commit of %s", side[0].Name, status, id)
			}
		}
		return failure
	})
}

func listInbox(t *testing.T, api *client.Client) (entries []*lacev1.InboxEntry) {
	t.Helper()
	for page, err := range api.InboxPages(newContext(t), nil) {
		requireNoError(t, err)
		entries = append(entries, page.GetEntries()...)
	}
	return entries
}

// expectInbox waits until each node lists exactly the expected proposals, with their states.
func (o *organization) expectInbox(expected map[string]lacev1.InboxState) {
	o.t.Helper()
	for nodeIndex, api := range o.nodeAPIs {
		waitUntil(o.t, func() error {
			states := map[string]lacev1.InboxState{}
			for _, entry := range listInbox(o.t, api) {
				states[entry.GetId()] = entry.GetState()
			}
			if !maps.Equal(states, expected) {
				return fmt.Errorf("node %d of %s lists %v, expected %v", nodeIndex, o.Name, states, expected)
			}
			return nil
		})
	}
}
