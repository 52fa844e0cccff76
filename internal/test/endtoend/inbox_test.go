package endtoend

import (
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/decision"
)

const (
	entryUnmatched  = lacev1.InboxState_INBOX_STATE_UNMATCHED
	entryMismatched = lacev1.InboxState_INBOX_STATE_MISMATCHED
)

// inboxTest has two members, of which low has the lower ID.
type inboxTest struct {
	*testing.T
	low, high *organization
}

func TestInbox(t *testing.T) {
	organizations := startInboxes(t, 2, 0)
	n := inboxTest{t, organizations[0], organizations[1]}
	n.checkFirstUse()
	n.checkRefusals()
	n.checkCommands()
	n.checkBreak()
	n.checkRejection()
	n.checkConcurrentSubmissions()
	n.checkPagesAndWatch()
}

func (n inboxTest) checkFirstUse() {
	requireLaceFails(n.T, "lace inbox enable", "--profile", n.low.Profile, "inbox")
	trade := newTestTrade()
	n.low.submitUntil(trade, n.high, lacev1.TradeState_TRADE_STATE_UNADDRESSABLE)
	if counts := n.low.countDecisions(); len(counts) > 0 {
		n.Errorf("an unaddressable trade and an inbox key leave the decisions %v, expected none", counts)
	}
	// The submission has enabled the first inbox, and the counterparty's enables the second.
	settleTrade(trade, n.high, n.low)
	if first, second := n.low.runInbox("enable"), n.low.runInbox("enable"); first != second {
		n.Errorf("two calls return the keys %s and %s, expected one", first, second)
	}
}

func (n inboxTest) checkRefusals() {
	for expected, change := range map[string]func(*lacev1.Trade){
		"could be guessed": func(trade *lacev1.Trade) { trade.Reference = "S-1042" },
		"needs a kind":     func(trade *lacev1.Trade) { trade.Kind = "" },
		"mislabel":         func(trade *lacev1.Trade) { trade.Kind = "commit" },
		"is this member":   func(trade *lacev1.Trade) { trade.Counterparty = n.low.Name },
		"nobody":           func(trade *lacev1.Trade) { trade.Counterparty = "nobody" },
	} {
		trade := addressTrade(newTestTrade(), n.high)
		change(trade)
		_, err := n.low.api.SubmitTrade(newContext(n.T), &lacev1.SubmitTradeRequest{Trade: trade})
		if requireCode(n.T, err, connect.CodeInvalidArgument); !strings.Contains(err.Error(), expected) {
			n.Errorf("the error is %v, expected %q", err, expected)
		}
	}
	// Such a proposal would hold no trade.
	_, err := n.low.api.ProposeWithRule(newContext(n.T), &lacev1.AppendRequest{Terms: []byte("lace/1/trade\x00")}, nil)
	requireCode(n.T, err, connect.CodeInvalidArgument)
}

func listPaymentFlags(reference, amount string) []string {
	return []string{
		"--trade-reference", reference, "--amount", amount, "--currency", "eur", "--debtor-iban", debtorIBAN,
		"--creditor-iban", creditorIBAN, "--value-date", "31.01.2027",
	}
}

func (n inboxTest) checkCommands() {
	reference := decision.NewTradeReference().String()
	fields := strings.Fields(n.low.runInbox(append(
		[]string{"submit", "--counterparty", n.high.Name}, listPaymentFlags(reference, "1,250.50")...)...))
	id := fields[len(fields)-1]
	n.high.expectInbox(map[string]lacev1.InboxState{id: entryUnmatched})
	open := []string{"--profile", n.high.Profile, "inbox", "open", id}
	requireLaceFails(n.T, "has other terms", append(open, listPaymentFlags(reference, "1250.51")...)...)
	requireLaceFails(
		n.T,
		"has another kind",
		append(open, append(listPaymentFlags(reference, "1250.5"), "--kind=fee")...)...)
	disclosure := runLace(n.T, append(open, listPaymentFlags(strings.ToUpper(reference), "1.250,5")...)...)
	path := writeTemporaryFile(n.T, "disclosure.json", disclosure)
	if review := runLace(n.T, "--profile", n.high.Profile, "review", path); !strings.Contains(review, reference) {
		n.Errorf("the review lacks the reference %s:\n%s", reference, review)
	}
	runLace(n.T, "--profile", n.high.Profile, "approve", path)
	list := writeTemporaryFile(n.T, "trades.csv", listHeader+formatListRow(reference, n.high.Name, "1250.5"))
	if output := n.low.runInbox("settle", list); output != reference+"  committed  "+id+"\n" {
		n.Errorf("settle prints %q, expected the commit of %s", output, id)
	}
	n.high.expectInbox(nil)
	report, _ := n.low.verifyExport(n.T, id, "--parts", "terms")
	if proved := report.Decision; proved.State != "committed" || proved.Trade.Reference.String() != reference {
		n.Errorf("the bundle proves %+v, expected the commit of trade %s", proved, reference)
	}
	kinds := &lacev1.Filter{Kind: "settlement"}
	if low, high := n.low.listIDs(n.T, kinds), n.high.listIDs(n.T, kinds); len(low) != 3 || len(high) != 3 {
		n.Errorf("two trades have the records %v and %v of their kind, expected all six", low, high)
	}
}

func (n inboxTest) checkBreak() {
	trade := newTestTrade()
	mistyped := proto.CloneOf(trade)
	mistyped.Terms = encodePayment("1000")
	wrongID := proposeTrade(mistyped, n.low, n.high)
	status := n.high.submitUntil(trade, n.low, lacev1.TradeState_TRADE_STATE_MISMATCHED)
	if status.GetMismatchId() != wrongID {
		n.Errorf("the status is %v, expected a mismatch with %s", status, wrongID)
	}
	n.high.expectInbox(map[string]lacev1.InboxState{wrongID: entryMismatched})
	n.low.expectInbox(map[string]lacev1.InboxState{status.GetDecisionId(): entryMismatched})
	if listed := n.low.runInbox("--state", "mismatched"); !strings.Contains(listed, trade.GetReference()) {
		n.Errorf("the list of breaks is %q, expected the reference %s", listed, trade.GetReference())
	}
	list := writeTemporaryFile(n.T, "trades.csv", listHeader+formatListRow(trade.GetReference(), n.low.Name, "100"))
	requireLaceFails(
		n.T,
		"1 of 1 trades are not committed",
		"--profile",
		n.high.Profile,
		"inbox",
		"settle",
		list,
		"--wait=100ms",
	)

	_, err := n.low.trySubmit(trade, n.high)
	requireCode(n.T, err, connect.CodeAlreadyExists)
	runLace(n.T, "--profile", n.low.Profile, "cancel", wrongID)
	n.high.expectInbox(nil)
	n.low.expectInbox(map[string]lacev1.InboxState{status.GetDecisionId(): entryUnmatched})
	expectCommit(trade, n.low, n.high, status.GetDecisionId())
}

func (n inboxTest) checkRejection() {
	trade := newTestTrade()
	id := proposeTrade(trade, n.low, n.high)
	opened, err := n.high.api.OpenProposal(newContext(n.T), &lacev1.OpenProposalRequest{Id: id, Trade: trade})
	requireNoError(n.T, err)
	_, err = n.high.api.Reject(newContext(n.T), opened.GetDisclosure(), nil)
	requireNoError(n.T, err)
	n.low.submitUntil(trade, n.high, lacev1.TradeState_TRADE_STATE_REJECTED)
	n.high.expectInbox(nil)
	runLace(n.T, "--profile", n.low.Profile, "cancel", id)
	id = settleTrade(trade, n.low, n.high)

	runLace(n.T, "--profile", n.low.Profile, "erase", id)
	n.low.submitUntil(trade, n.high, lacev1.TradeState_TRADE_STATE_ERASED)
}

// checkConcurrentSubmissions submits each trade at all six nodes at once.
func (n inboxTest) checkConcurrentSubmissions() {
	const tradeCount = 20
	const committed = lacev1.DecisionState_DECISION_STATE_COMMITTED
	expectedCount := n.high.countDecisions()[committed] + tradeCount
	var trades []*lacev1.Trade
	for range tradeCount {
		trades = append(trades, newTestTrade())
	}
	var calls sync.WaitGroup
	for _, side := range [][2]*organization{{n.low, n.high}, {n.high, n.low}} {
		for _, api := range side[0].nodeAPIs {
			calls.Go(func() {
				addressed := func(yield func(*lacev1.Trade) bool) {
					for i := 0; i < len(trades) && yield(addressTrade(trades[i], side[1])); i++ {
					}
				}
				for update, err := range api.SettleTrades(newContext(n.T), addressed) {
					if err != nil || update.IsFinal() && update.Status.GetState() != tradeCommitted {
						n.Errorf("%s gets the update %+v, %v, expected a commit", side[0].Name, update, err)
					}
				}
			})
		}
	}
	calls.Wait()
	if counts := n.high.countDecisions(); counts[committed] != expectedCount {
		n.Errorf("the decisions are %v, expected %d commits", counts, expectedCount)
	}
	n.low.expectInbox(nil)
	n.high.expectInbox(nil)
}

func (n inboxTest) checkPagesAndWatch() {
	fee := newTestTrade()
	fee.Kind = "fee"
	ids := []string{proposeTrade(newTestTrade(), n.low, n.high), proposeTrade(fee, n.low, n.high)}
	request := &lacev1.ListInboxRequest{Limit: 1}
	var listed []string
	for nodeIndex, hasMore := 0, true; hasMore; nodeIndex++ {
		page, err := n.high.nodeAPIs[nodeIndex%len(n.high.Nodes)].ListInbox(newContext(n.T), request)
		requireNoError(n.T, err)
		for _, entry := range page.GetEntries() {
			listed = append(listed, entry.GetId())
		}
		request.Cursor, hasMore = page.GetCursor(), page.GetHasMore()
	}
	if strings.Join(listed, " ") != strings.Join(ids, " ") {
		n.Errorf("the pages of three nodes have %v, expected %v", listed, ids)
	}
	_, err := n.low.api.ListInbox(newContext(n.T), request)
	requireCode(n.T, err, connect.CodeFailedPrecondition)

	// The watch has the open fee, and then the next one, but no trade of another kind.
	expectedID, entryCount := ids[1], 0
	watch := &lacev1.WatchInboxRequest{Filter: &lacev1.InboxFilter{Kind: "fee", Proposer: n.low.Name}}
	for response, err := range n.high.api.FollowInbox(newContext(n.T), watch) {
		requireNoError(n.T, err)
		for _, entry := range response.GetEntries() {
			if entry.GetId() != expectedID || entry.GetKind() != "fee" || entry.GetReference() != "" {
				n.Fatalf("the watch has %v, expected the fee %s without a reference", entry, expectedID)
			}
			if entryCount++; entryCount == 2 {
				return
			}
			proposeTrade(newTestTrade(), n.low, n.high)
			fee.Reference = decision.NewTradeReference().String()
			expectedID = proposeTrade(fee, n.low, n.high)
		}
	}
}
