package trace

import "github.com/salvora/blocklace/internal/test/checker/spec"

// The JSON names of the states of a trade that the workload can reach.
const (
	TradeUnaddressable = "TRADE_STATE_UNADDRESSABLE"
	TradeProposed      = "TRADE_STATE_PROPOSED"
	TradeMismatched    = "TRADE_STATE_MISMATCHED"
	TradeApproved      = "TRADE_STATE_APPROVED"
	TradeCommitted     = "TRADE_STATE_COMMITTED"
)

// The JSON names of the states of the entries that the workload leaves in an inbox.
const (
	InboxUnmatched  = "INBOX_STATE_UNMATCHED"
	InboxMismatched = "INBOX_STATE_MISMATCHED"
)

// GetTradeKind returns the kind of the run's trades.
func (s *Setup) GetTradeKind() string { return s.Kind + "/trade" }

// Trade is one side's version of a trade.
type Trade struct {
	Kind         string      `json:"kind"`
	Reference    string      `json:"reference"`
	Counterparty spec.Member `json:"counterparty"`
	Terms        []byte      `json:"terms"`
}

// TradeLabel names the trade of a Change.
type TradeLabel struct {
	Reference string `json:"reference"`
}

// TradeRequest is the request of SubmitTrade and, with ID, of OpenProposal, whose response is a Proposal.
type TradeRequest struct {
	ID    *spec.ID `json:"id,omitempty"`
	Trade Trade    `json:"trade"`
}

// TradeStatus is the response of SubmitTrade. An ID that the node has not set is zero.
type TradeStatus struct {
	State      string  `json:"state"`
	DecisionID spec.ID `json:"decision_id"`
	MismatchID spec.ID `json:"mismatch_id"`
}

// InboxEntry is an open proposal to the member.
type InboxEntry struct {
	ID    spec.ID `json:"id"`
	State string  `json:"state"`
}

// InboxPage is the response of ListInbox, whose request is a DecisionQuery with a kind.
type InboxPage struct {
	Entries []InboxEntry `json:"entries"`
	Cursor  string       `json:"cursor"`
	HasMore bool         `json:"has_more"`
}
