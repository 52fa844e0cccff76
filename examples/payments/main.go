// Payments is both sides of a payment application. It books each payment exactly once at the payer
// and at the payee, however often either program or a node is killed. It uses only the public client.
//
//	payments pay     -profile P -mailbox DIR -ledger FILE -orders FILE
//	payments receive -profile P -mailbox DIR -ledger FILE -limit CENTS
//
// Proposing, answering and closing are idempotent, so the program keeps no state for them and repeats
// them after a restart. Booking is not. For that step it follows one stream of changes, and writes the
// payments and the stream's cursor to its ledger in one atomic write.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

// concurrency bounds the calls in progress, however many orders are open.
const concurrency = 32

// order is a payment, and the terms of its proposal.
type order struct {
	Reference string `json:"reference"`
	Payee     string `json:"payee"`
	Cents     int64  `json:"cents"`
}

type application struct {
	api *client.Client
	// mailbox is a directory that stands for the members' own channel, which carries the disclosures.
	// Each payee takes only its own from it.
	mailbox string
	// member is the ID of the program's organization.
	member  string
	isPayer bool
}

func main() {
	if len(os.Args) < 2 || os.Args[1] != "pay" && os.Args[1] != "receive" {
		log.Fatal("expected the command pay or receive")
	}
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	profilePath := flags.String("profile", "", "client profile")
	mailbox := flags.String("mailbox", "", "directory through which the disclosures travel")
	ledgerPath := flags.String("ledger", "", "file of booked payments")
	ordersPath := flags.String("orders", "", "for pay: JSON array of orders, each with reference, payee and cents")
	limit := flags.Int64("limit", 0, "for receive: the largest amount in cents to approve")
	_ = flags.Parse(os.Args[2:]) // exits on an error

	api, err := client.Open(*profilePath)
	if err != nil {
		log.Fatal(err)
	}
	member, err := readMember(context.Background(), api)
	if err != nil {
		log.Fatal(err)
	}
	a := &application{api: api, mailbox: *mailbox, member: member, isPayer: os.Args[1] == "pay"}
	group, ctx := errgroup.WithContext(context.Background())
	group.Go(func() error { return a.followDecisions(ctx, *ledgerPath) })
	if a.isPayer {
		group.Go(func() error { return a.proposeOrders(ctx, *ordersPath) })
		group.Go(func() error { return a.closeOpenDecisions(ctx) })
	} else {
		group.Go(func() error { return a.answerProposals(ctx, *limit) })
	}
	log.Fatal(group.Wait())
}

// readMember returns the ID of the program's organization. It outlasts an outage of the nodes.
func readMember(ctx context.Context, api lacev1.LaceServiceClient) (string, error) {
	for ; ctx.Err() == nil; time.Sleep(retryInterval) {
		status, err := api.GetStatus(ctx, &lacev1.GetStatusRequest{})
		if err == nil || connect.CodeOf(err) != connect.CodeUnavailable {
			return status.GetMember(), err
		}
		log.Printf("GetStatus is repeated: %v", err)
	}
	return "", ctx.Err()
}

// followDecisions acts on each change before it stores the cursor that follows it.
func (a *application) followDecisions(ctx context.Context, ledgerPath string) error {
	book, cursor, err := openLedger(ledgerPath)
	if err != nil {
		return err
	}
	defer book.Close() //nolint:errcheck // Every transaction is already synced.
	for response, err := range a.api.FollowDecisions(ctx, &lacev1.WatchDecisionsRequest{Cursor: cursor}) {
		if err != nil {
			return err
		}
		booked, err := a.handleChanges(ctx, response.GetChanges())
		if err != nil {
			return err
		}
		if len(booked) > 0 {
			if err := book.commit(transaction{Booked: booked, Cursor: response.GetCursor()}); err != nil {
				return err
			}
		}
	}
	return nil
}

// handleChanges returns the orders that have become committed.
func (a *application) handleChanges(ctx context.Context, changes []*lacev1.DecisionChange) ([]*order, error) {
	booked := make([]*order, len(changes))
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
				booked[index], err = a.readOrder(ctx, current)
				return err
			})
		case state == lacev1.DecisionState_DECISION_STATE_DISPUTED:
			log.Printf("decision %s needs a review: it is disputed", current.GetId())
		case a.isPayer:
			group.Go(func() error { return a.closeDecision(ctx, current) })
		}
	}
	err := group.Wait()
	return slices.DeleteFunc(booked, func(payment *order) bool { return payment == nil }), err
}

// readOrder returns nil for a decision of the member's other applications, or of the other side of this one.
func (a *application) readOrder(ctx context.Context, current *lacev1.Decision) (*order, error) {
	isProposer := strings.HasPrefix(current.GetId(), a.member+":")
	if a.isPayer && !isProposer || !a.isPayer && !a.isPayee(current.GetRule()) {
		return nil, nil
	}
	response, err := a.api.GetDecision(ctx, &lacev1.GetDecisionRequest{Proposal: &lacev1.Proposal{Id: current.GetId()}})
	if err != nil {
		return nil, err
	}
	return parseOrder(response.GetTerms()), nil
}

// isPayee reports whether rule has this member as its sole party. Under any other rule, the payer could commit
// without this member's approval.
func (a *application) isPayee(rule *lacev1.Rule) bool {
	return slices.Equal(rule.GetParties(), []string{a.member})
}

// parseOrder returns nil unless terms are those of an order.
func parseOrder(terms []byte) *order {
	var payment order
	if json.Unmarshal(terms, &payment) != nil || payment.Payee == "" {
		return nil
	}
	return &payment
}
