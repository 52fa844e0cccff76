package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/api/lacev1"
)

const retryInterval = time.Second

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
	if _, isErased := errors.AsType[*lacev1.ErasedKeyError](err); isErased &&
		connect.CodeOf(err) == connect.CodeFailedPrecondition {
		return nil // An earlier run proposed it, and it has been erased since.
	} else if err != nil {
		return fmt.Errorf("order %q: %w", payment.Reference, err)
	}
	path := filepath.Join(a.mailbox, proposal.GetId())
	if err := os.WriteFile(path+".tmp", proposal.GetDisclosure(), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path+".json")
}

// closeOpenDecisions closes the answered orders whose changes the ledger's cursor has passed.
func (a *application) closeOpenDecisions(ctx context.Context) error {
	filter := &lacev1.DecisionFilter{States: []lacev1.DecisionState{
		lacev1.DecisionState_DECISION_STATE_APPROVED, lacev1.DecisionState_DECISION_STATE_REJECTED,
	}}
	var group errgroup.Group
	group.SetLimit(concurrency)
	for current, err := range a.api.Decisions(ctx, filter) {
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() error { return a.closeDecision(ctx, current) })
	}
	return group.Wait()
}

// closeDecision commits an approved order, and cancels a rejected one. It outlasts an outage of the nodes.
func (a *application) closeDecision(ctx context.Context, current *lacev1.Decision) error {
	for ; ctx.Err() == nil; time.Sleep(retryInterval) {
		switch err := a.recordClosing(ctx, current); {
		case err == nil:
			return nil
		case connect.CodeOf(err) == connect.CodeUnavailable:
			log.Printf("closing decision %s is repeated: %v", current.GetId(), err)
		case connect.CodeOf(err) == connect.CodeAlreadyExists, connect.CodeOf(err) == connect.CodeFailedPrecondition:
			// An operator has closed it, or the payee was convicted or revoked meanwhile. The stream reports either next.
			log.Printf("decision %s has changed: %v", current.GetId(), err)
			return nil
		default:
			return err
		}
	}
	return ctx.Err()
}

func (a *application) recordClosing(ctx context.Context, current *lacev1.Decision) error {
	recordVerdict := a.api.Commit
	if current.GetState() == lacev1.DecisionState_DECISION_STATE_REJECTED {
		recordVerdict = a.api.Cancel
	} else if current.GetState() != lacev1.DecisionState_DECISION_STATE_APPROVED {
		return nil
	}
	payment, err := a.readOrder(ctx, current)
	if payment != nil {
		_, err = recordVerdict(ctx, current.GetId(), nil)
	}
	return err
}
