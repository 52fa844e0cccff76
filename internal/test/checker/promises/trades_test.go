package promises

import (
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

func editTradeAnswer(state string, edit func(*trace.TradeStatus)) func(*fixture) {
	return func(f *fixture) { editResponse(f, f.findLast("SubmitTrade", state), edit) }
}

func editInbox(edit func(*trace.InboxPage)) func(*fixture) {
	return func(f *fixture) { editResponse(f, f.findLast("ListInbox", trace.InboxUnmatched), edit) }
}

// editCommittedTrade edits each request of method that has the reference of the last committed trade.
func editCommittedTrade(method string, edit func(*trace.Event, *trace.TradeRequest)) func(*fixture) {
	return func(f *fixture) {
		reference := decode[trace.TradeRequest](f, f.findLast("SubmitTrade", trace.TradeCommitted).Request).Trade.Reference
		for index, event := range f.events {
			if event.Method == method && strings.Contains(string(event.Request), reference) {
				request := decode[trace.TradeRequest](f, event.Request)
				edit(&f.events[index], &request)
				f.events[index].Request = trace.Encode(request)
			}
		}
	}
}

// commitTradeTwice gives a committed trade the committed proposal of another one.
func commitTradeTwice(f *fixture) {
	last := f.findLast("SubmitTrade", trace.TradeCommitted)
	reference := decode[trace.TradeRequest](f, last.Request).Trade.Reference
	other := f.events[slices.IndexFunc(f.events, func(event trace.Event) bool {
		return strings.Contains(string(event.Response), trace.TradeCommitted) &&
			!strings.Contains(string(event.Request), reference)
	})]
	opening := f.findLast("OpenProposal", decode[trace.TradeStatus](f, other.Response).DecisionID.String())
	request := decode[trace.TradeRequest](f, opening.Request)
	request.Trade.Reference = reference
	opening.Request = trace.Encode(request)
}

// tradeMutations is like traceMutations.
var tradeMutations = []traceMutation{
	{Trades, "takes part in both", commitTradeTwice},
	{Trades, "have not submitted equal terms", editCommittedTrade("SubmitTrade",
		func(event *trace.Event, request *trace.TradeRequest) {
			request.Trade.Terms = []byte{byte(event.Node.Organization)}
		})},
	{Trades, "with the submitted terms", editCommittedTrade("OpenProposal",
		func(_ *trace.Event, request *trace.TradeRequest) { request.Trade.Terms = []byte("other terms") })},
	{Trades, "do not support", editTradeAnswer(trace.TradeProposed,
		func(status *trace.TradeStatus) { status.State = trace.TradeApproved })},
	{Trades, "ends as", editTradeAnswer(trace.TradeCommitted,
		func(status *trace.TradeStatus) { status.State = trace.TradeApproved })},
	{Trades, "after the commit", func(f *fixture) {
		f.insert(*f.findLast("SubmitTrade", trace.TradeCommitted), 0)
		editTradeAnswer(trace.TradeCommitted, func(status *trace.TradeStatus) { status.DecisionID.Sequence++ })(f)
	}},
	{Trades, `as "", expected`, editInbox(func(page *trace.InboxPage) { page.Entries = page.Entries[1:] })},
	{Trades, "repeats the entry", editInbox(func(page *trace.InboxPage) {
		page.Entries = append(page.Entries, page.Entries[0])
	})},
	{Trades, "no open proposal", editInbox(func(page *trace.InboxPage) {
		page.Entries = append(page.Entries, trace.InboxEntry{ID: spec.ID{Sequence: 1}, State: trace.InboxUnmatched})
	})},
	{Trades, "listed no inbox", func(f *fixture) {
		f.deleteEvents(func(event trace.Event) bool { return event.Method == "ListInbox" && event.Node.Index == 1 })
	}},
}

func TestUnchangedTradesPass(t *testing.T) {
	report, err := readFixture(t, tradeFixturePath).verify()
	if err != nil {
		t.Fatal(err)
	}
	if outcome := report.Outcomes[Trades]; outcome.ViolationCount > 0 || outcome.AssertionCount == 0 {
		t.Errorf("the outcome is %+v, expected assertions without a violation", outcome)
	}
}
