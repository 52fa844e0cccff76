//go:build ignore

package main

import (
	"flag"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/decision"
)

var otherHistoryCount = flag.Int(
	"other-history",
	100_000,
	"records that organization 1 appends before the inbox is timed",
)

// tradePair is one trade, as organizations 0 and 1 submit it.
type tradePair struct{ own, other *lacev1.SubmitTradeRequest }

func newTradePair(termsBytes int) tradePair {
	reference, terms := decision.NewTradeReference().String(), newPayload(termsBytes)
	newRequest := func(counterparty string) *lacev1.SubmitTradeRequest {
		trade := &lacev1.Trade{Kind: "settlement", Reference: reference, Counterparty: counterparty, Terms: terms}
		return &lacev1.SubmitTradeRequest{Trade: trade}
	}
	return tradePair{newRequest("org-1"), newRequest("org-0")}
}

func newInboxFeatures(own, other *client.Client, writeFile func([]byte) string, genesis string) []feature {
	for range *otherHistoryCount / 4000 {
		must(other.BatchAppend(ctx, newBatch(4000, 16)))
	}
	waitForBlock(own, must(other.EnableInbox(ctx, &lacev1.EnableInboxRequest{})).GetKeyId())
	start := time.Now()
	keyID := must(own.EnableInbox(ctx, &lacev1.EnableInboxRequest{})).GetKeyId()
	must(own.ListInbox(ctx, &lacev1.ListInboxRequest{}))
	fmt.Println("first EnableInbox and ListInbox:", time.Since(start))
	waitForBlock(other, keyID)
	// publish returns once to has all blocks of from.
	publish := func(from, to *client.Client) { waitForBlock(to, appendRecords(from, 1, 1)[0]) }
	entryCount := 0
	fillInbox := func(count int) {
		var calls errgroup.Group
		for ; entryCount < count; entryCount++ {
			calls.Go(func() error {
				_, err := other.SubmitTrade(ctx, newTradePair(128).other)
				return err
			})
		}
		must(0, calls.Wait())
		publish(other, own)
	}
	clearInbox := func() {
		oldID := keyID
		keyID, entryCount = must(own.EnableInbox(ctx, &lacev1.EnableInboxRequest{ReplaceKey: true})).GetKeyId(), 0
		must(own.Erase(ctx, &lacev1.EraseRequest{Ids: []string{oldID}}))
		time.Sleep(3 * time.Second)
	}
	listFlags := func(trade *lacev1.Trade) []any {
		return []any{
			"--counterparty=org-1",
			"--trade-reference",
			trade.GetReference(),
			"--terms",
			writeFile(trade.GetTerms()),
		}
	}
	// submit times the step that follows stepCount others, the last of which is that of organization 1.
	submit := func(stepCount int, expected lacev1.TradeState) func(int) trial {
		return func(scale int) trial {
			pair := newTradePair(scale * 16 << 10)
			if stepCount >= 2 {
				must(own.SubmitTrade(ctx, pair.own))
				publish(own, other)
			}
			if stepCount >= 1 {
				must(other.SubmitTrade(ctx, pair.other))
				publish(other, own)
			}
			return trial{func(s service) {
				if state := must(s.SubmitTrade(ctx, pair.own)).GetState(); state != expected {
					panic(fmt.Sprint("the trade is ", state, ", expected ", expected))
				}
			}, append([]any{"inbox", "submit"}, listFlags(pair.own.GetTrade())...)}
		}
	}
	newKindRequest := func(scale int) *lacev1.ExportRequest {
		return &lacev1.ExportRequest{
			FirstSequence: 3, LastSequence: uint64(scale*1000 + 2), Parts: &lacev1.Parts{Metadata: true},
			Kind: "rare", KindParts: &lacev1.Parts{Metadata: true, Payload: true},
		}
	}
	return []feature{
		{"Inbox: EnableInbox, repeated", func(int) trial {
			return trial{func(s service) { must(s.EnableInbox(ctx, &lacev1.EnableInboxRequest{})) }, []any{"inbox", "enable"}}
		}},
		{"Inbox: WatchInbox 1,000", func(scale int) trial {
			fillInbox(scale * 1000)
			return trial{call: func(s service) {
				stream := must(s.WatchInbox(ctx, &lacev1.WatchInboxRequest{}))
				defer stream.Close()
				for count := 0; count < entryCount; {
					count += len(must(stream.Receive()).GetEntries())
				}
			}}
		}},
		{"Inbox: ListInbox 1,000", func(scale int) trial {
			if entryCount > scale*1000 {
				clearInbox()
			}
			fillInbox(scale * 1000)
			return trial{func(s service) {
				request := &lacev1.ListInboxRequest{}
				for hasMore := true; hasMore; {
					page := must(s.ListInbox(ctx, request))
					request.Cursor, hasMore = page.GetCursor(), page.GetHasMore()
				}
			}, []any{"inbox", "list"}}
		}},
		{"Inbox: SubmitTrade proposes 16 KiB", submit(0, lacev1.TradeState_TRADE_STATE_PROPOSED)},
		{"Inbox: SubmitTrade approves 16 KiB", submit(1, lacev1.TradeState_TRADE_STATE_APPROVED)},
		{"Inbox: SubmitTrade commits 16 KiB", submit(2, lacev1.TradeState_TRADE_STATE_COMMITTED)},
		{"Inbox: OpenProposal 16 KiB", func(scale int) trial {
			pair := newTradePair(scale * 16 << 10)
			id := must(other.SubmitTrade(ctx, pair.other)).GetDecisionId()
			waitForBlock(own, id)
			request := &lacev1.OpenProposalRequest{Id: id, Trade: pair.own.GetTrade()}
			return trial{
				func(s service) { must(s.OpenProposal(ctx, request)) },
				append([]any{"inbox", "open", id}, listFlags(request.GetTrade())...),
			}
		}},
		{"Inbox: Export one kind of 1,000", func(scale int) trial {
			request := newKindRequest(scale)
			return trial{
				func(s service) { must(countExportBytes(ctx, s, request)) },
				[]any{
					"export",
					"--first=3",
					"--last",
					request.GetLastSequence(),
					"--kind=rare",
					"--parts=payload",
					"--other-metadata",
				},
			}
		}},
		{"Inbox: Verify 1,000 as complete", func(scale int) trial {
			path := writeFile(must(own.ExportBundle(ctx, newKindRequest(scale))))
			return trial{command: []any{"verify", path, "--genesis", genesis, "--require=payload", "--kind=rare"}}
		}},
	}
}
