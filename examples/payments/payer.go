package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/api/lacev1"
)

func (a *application) proposeOrders(ctx context.Context, ordersPath string) error {
	data, err := os.ReadFile(ordersPath)
	if err != nil {
		return err
	}
	var orders []order
	if err := json.Unmarshal(data, &orders); err != nil {
		return fmt.Errorf("%s: %w", ordersPath, err)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, payment := range orders {
		group.Go(func() error { return a.proposeOrder(ctx, payment) })
	}
	return group.Wait()
}

func (a *application) proposeOrder(ctx context.Context, payment order) error {
	terms, err := json.Marshal(payment)
	if err != nil {
		return err
	}
	// The key makes a repeated proposal return the first block.
	record := &lacev1.AppendRequest{Kind: "payment", Terms: terms, IdempotencyKey: "payment/" + payment.Reference}
	proposal, err := a.api.ProposeWithRule(ctx, record, &lacev1.Rule{Parties: []string{payment.Payee}})
	if err != nil {
		return fmt.Errorf("order %q: %w", payment.Reference, err)
	}
	path := filepath.Join(a.mailbox, proposal.GetId())
	if err := os.WriteFile(path+".tmp", proposal.GetDisclosure(), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path+".json")
}

// closeDecision commits an approved order, and cancels a rejected one.
func (a *application) closeDecision(ctx context.Context, current *lacev1.Decision) (err error) {
	if current.GetState() == lacev1.DecisionState_DECISION_STATE_APPROVED {
		_, err = a.api.Commit(ctx, current.GetId(), nil)
	} else if current.GetState() == lacev1.DecisionState_DECISION_STATE_REJECTED {
		_, err = a.api.Cancel(ctx, current.GetId(), nil)
	}
	if err != nil && connect.CodeOf(err) == connect.CodeFailedPrecondition {
		// The payee was convicted or revoked meanwhile, which the stream reports next.
		log.Printf("decision %s stays open: %v", current.GetId(), err)
		return nil
	}
	return err
}
