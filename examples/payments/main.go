// Payments is an example application that releases each payment exactly once, however often it or
// a node is killed. It uses only the public client.
//
// It proposes each order to its payee, and commits the order if the payee approves. Those steps
// are idempotent, so the program keeps no state for them and repeats them after a restart.
// Releasing money is not idempotent. For that step it follows its own commit blocks, and writes
// each release and the cursor to its ledger in one atomic write.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

// releaseKind is the kind of the commit records.
const releaseKind = "payment-release"

// order is a payment to settle, and the terms of its proposal.
type order struct {
	Reference string `json:"reference"`
	Payee     string `json:"payee"`
	Amount    string `json:"amount"`
}

func main() {
	profilePath := flag.String("profile", "", "client profile of the payer")
	ordersPath := flag.String("orders", "", "JSON array of orders, each with reference, payee and amount")
	outbox := flag.String("outbox", "", "directory that receives each order's disclosure, for delivery to its payee")
	ledgerPath := flag.String("ledger", "", "file of released payments")
	flag.Parse()
	if err := run(context.Background(), *profilePath, *ordersPath, *outbox, *ledgerPath); err != nil {
		log.Fatal(err)
	}
}

// run settles the orders, and releases payments until the process is stopped.
func run(ctx context.Context, profilePath, ordersPath, outbox, ledgerPath string) error {
	data, err := os.ReadFile(ordersPath)
	if err != nil {
		return err
	}
	var orders []order
	if err := json.Unmarshal(data, &orders); err != nil {
		return fmt.Errorf("%s: %w", ordersPath, err)
	}
	api, err := client.Open(profilePath)
	if err != nil {
		return err
	}
	defer api.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return releasePayments(ctx, api, ledgerPath) })
	for _, next := range orders {
		group.Go(func() error {
			if err := settleOrder(ctx, api, next, outbox); err != nil {
				return fmt.Errorf("order %q: %w", next.Reference, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func settleOrder(ctx context.Context, api *client.Client, payment order, outbox string) error {
	terms, err := json.Marshal(payment)
	if err != nil {
		return err
	}
	// The key makes a repeated proposal return the first block.
	proposal, err := api.Propose(
		ctx,
		&lacev1.AppendRequest{Kind: "payment", Terms: terms, IdempotencyKey: "payment/" + payment.Reference},
	)
	if err != nil {
		return err
	}
	path := filepath.Join(outbox, filepath.Base(payment.Reference)+".json")
	if err := os.WriteFile(path+".tmp", proposal.GetDisclosure(), 0o600); err != nil {
		return err
	}
	if err := os.Rename(path+".tmp", path); err != nil {
		return err
	}
	verdicts, err := api.WaitForVerdicts(ctx, proposal, payment.Payee)
	if err != nil {
		return err
	}
	// A member has one verdict per proposal, so committing or canceling again changes nothing.
	for _, verdict := range verdicts {
		// A node accepts a member's ID, or its name in any letter case.
		isPayee := strings.EqualFold(verdict.GetMemberName(), payment.Payee) ||
			strings.EqualFold(verdict.GetMember(), payment.Payee)
		if isPayee && verdict.GetVerdict() == lacev1.Verdict_VERDICT_APPROVE {
			if verdict.GetMemberConvicted() || verdict.GetRevoked() {
				log.Printf("order %q needs a review: its payee is convicted or revoked", payment.Reference)
				return nil
			}
			_, err := api.Commit(ctx, proposal.GetId(), &lacev1.AppendRequest{Kind: releaseKind, Payload: terms})
			return err
		}
	}
	_, err = api.Cancel(ctx, proposal.GetId(), nil)
	return err
}

func releasePayments(ctx context.Context, api *client.Client, ledgerPath string) error {
	book, cursor, err := openLedger(ledgerPath)
	if err != nil {
		return err
	}
	defer book.Close() //nolint:errcheck // Every transaction is already synced.
	for response, err := range api.Watch(ctx, &lacev1.WatchBlocksRequest{Filter: &lacev1.Filter{Kind: releaseKind}, Cursor: cursor}) {
		if err != nil {
			return err
		}
		entry := transaction{Cursor: response.GetCursor()}
		for _, commit := range response.GetBlocks() {
			content, err := api.GetContent(ctx, &lacev1.GetContentRequest{Id: commit.GetId()})
			if err != nil {
				return err
			}
			var payment order
			if err := json.Unmarshal(content.GetPayload(), &payment); err != nil {
				return fmt.Errorf("payload of block %s in state %v: %w", commit.GetId(), content.GetState(), err)
			}
			entry.Released = append(entry.Released, payment)
		}
		if len(entry.Released) > 0 {
			if err := book.commit(entry); err != nil {
				return err
			}
		}
	}
	return nil
}
