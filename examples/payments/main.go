// Payments is a settlement application, of which each side runs a copy with its own list of trades. It books each
// trade that both lists have with equal terms exactly once, however often a copy or a node is killed. Nothing passes
// between the copies but blocks. It uses only the public packages.
//
//	payments -profile P -trades FILE.csv -ledger FILE [-deadline TIME -notaries A,B,C]
//
// Submitting a trade is idempotent, so the program keeps no state for that and repeats it after a restart. Booking is
// not. For that step it follows one stream of changes, and writes the payments and the stream's cursor to its ledger in
// one atomic write. "lace inbox" lists the breaks.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/settlement"
)

// concurrency bounds the reads in progress, however many trades commit at once.
const concurrency = 32

func main() {
	profilePath := flag.String("profile", "", "client profile")
	tradesPath := flag.String("trades", "", "CSV file of this member's trades, as for 'lace inbox settle'")
	ledgerPath := flag.String("ledger", "", "file of booked payments")
	var deadline time.Time
	flag.TextVar(&deadline, "deadline", deadline, "whole minute, in RFC 3339, at which open trades expire")
	notaries := flag.String("notaries", "", "members whose stamps decide that, separated by commas")
	flag.Parse()
	trades, err := readTrades(*tradesPath)
	if err != nil {
		log.Fatal(err)
	}
	for i := 0; i < len(trades) && (*notaries != "" || !deadline.IsZero()); i++ {
		trades[i].Deadline, trades[i].Notaries = timestamppb.New(deadline), strings.Split(*notaries, ",")
	}
	log.Fatal(run(context.Background(), *profilePath, *ledgerPath, trades))
}

// run returns only with an error.
func run(ctx context.Context, profilePath, ledgerPath string, trades []*lacev1.Trade) error {
	profile, err := client.LoadProfile(profilePath)
	if err != nil {
		return err
	}
	api, err := client.New(profile, client.Options{RetryTimeout: -time.Second}) // Calls outlast any outage.
	if err != nil {
		return err
	}
	defer api.Close()
	book, cursor, err := openLedger(ledgerPath)
	if err != nil {
		return err
	}
	defer book.Close() //nolint:errcheck // Every transaction is already synced.
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return settleTrades(ctx, api, trades) })
	group.Go(func() error { return bookCommits(ctx, api, book, cursor) })
	return group.Wait()
}

func readTrades(path string) ([]*lacev1.Trade, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close() //nolint:errcheck // It is only read.
	trades, err := settlement.ReadTrades(file, settlement.Kind)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trades, nil
}

// settleTrades proposes, approves and commits, whichever each trade needs, and reports those that need a person.
func settleTrades(ctx context.Context, api *client.Client, trades []*lacev1.Trade) error {
	for update, err := range api.SettleTrades(ctx, slices.Values(trades)) {
		if err != nil {
			return err
		}
		switch state := update.Status.GetState(); {
		case update.Err != nil:
			log.Printf("trade %s is refused: %v", update.Trade.GetReference(), update.Err)
		case state == lacev1.TradeState_TRADE_STATE_MISMATCHED, state == lacev1.TradeState_TRADE_STATE_REJECTED:
			log.Printf("trade %s needs a review: %v", update.Trade.GetReference(), state)
		case state == lacev1.TradeState_TRADE_STATE_EXPIRED:
			log.Printf("trade %s has expired at both sides, so its funds are free", update.Trade.GetReference())
		}
	}
	return nil
}

// bookCommits acts on each change before it stores the cursor that follows it.
func bookCommits(ctx context.Context, api *client.Client, book ledger, cursor string) error {
	for response, err := range api.FollowDecisions(ctx, &lacev1.WatchDecisionsRequest{Cursor: cursor}) {
		if err != nil {
			return err
		}
		booked, err := readCommitted(ctx, api, response.GetChanges())
		if err == nil && len(booked) > 0 {
			err = book.commit(transaction{Booked: booked, Cursor: response.GetCursor()})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readCommitted returns the payments that changes commit.
func readCommitted(ctx context.Context, api *client.Client, changes []*lacev1.DecisionChange) ([]*booking, error) {
	booked := make([]*booking, len(changes))
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index, change := range changes {
		current := change.GetDecision()
		switch state := current.GetState(); {
		case change.GetKind() == lacev1.ChangeKind_CHANGE_KIND_ERASED && change.GetMayRepeat():
			log.Printf("record %s needs a review: it was erased, and its commit may be unread", current.GetRecordId())
		case change.GetKind() == lacev1.ChangeKind_CHANGE_KIND_LOST:
			log.Printf("record %s needs a review: a restore has lost it, and it may have been erased", current.GetRecordId())
		case state == change.GetPreviousState():
		case state == lacev1.DecisionState_DECISION_STATE_COMMITTED && change.GetMayRepeat():
			log.Printf("decision %s needs a review: it may have been booked before the restore", current.GetId())
		case state == lacev1.DecisionState_DECISION_STATE_COMMITTED:
			group.Go(func() (err error) {
				booked[index], err = readBooking(ctx, api, current.GetId())
				return err
			})
		case state == lacev1.DecisionState_DECISION_STATE_DISPUTED:
			log.Printf("decision %s needs a review: it is disputed", current.GetId())
		}
	}
	err := group.Wait()
	return slices.DeleteFunc(booked, func(payment *booking) bool { return payment == nil }), err
}

// readBooking returns nil for a decision of the member's other applications.
func readBooking(ctx context.Context, api *client.Client, id string) (*booking, error) {
	response, err := api.GetDecision(ctx, &lacev1.GetDecisionRequest{Proposal: &lacev1.Proposal{Id: id}})
	if code := connect.CodeOf(err); code == connect.CodeFailedPrecondition || code == connect.CodeInvalidArgument {
		log.Printf("decision %s needs a review: it is committed, but its terms are erased", id)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	trade := response.GetTrade()
	payment := &booking{Reference: trade.GetReference(), DecisionID: id}
	if trade.GetKind() != settlement.Kind || trade.GetCounterparty() == "" ||
		json.Unmarshal(response.GetTerms(), &payment.Payment) != nil {
		return nil, nil
	}
	return payment, nil
}
