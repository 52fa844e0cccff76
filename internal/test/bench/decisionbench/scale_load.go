package decisionbench

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/test/bench/histogram"
)

const (
	partyName = "org-1"
	// changesPerDecision counts a proposal, its approval and its commit.
	changesPerDecision = 3
	loadConcurrency    = 512
)

func countDecisions(ctx context.Context, api *client.Client) (openCount, closedCount int, _ error) {
	for listed, err := range api.Decisions(ctx, nil) {
		switch {
		case err != nil:
			return 0, 0, fmt.Errorf("list decisions: %w", err)
		case listed.GetState() == lacev1.DecisionState_DECISION_STATE_COMMITTED:
			closedCount++
		default:
			openCount++
		}
	}
	return openCount, closedCount, nil
}

// runDecision makes a proposal and, unless it stays open, approves and commits it. onReceipt gets each block's ID.
func (r *scaleRun) runDecision(ctx context.Context, staysOpen bool, onReceipt func(id string)) error {
	rule := &lacev1.Rule{Parties: []string{partyName}, Deadline: timestamppb.New(time.Now().AddDate(1, 0, 0))}
	proposal, err := r.proposer.ProposeWithRule(ctx, &lacev1.AppendRequest{Terms: []byte(`{"amount":"100.00"}`)}, rule)
	if err != nil || staysOpen {
		return err
	}
	onReceipt(proposal.GetId())
	approval, err := r.party.Approve(ctx, proposal.GetDisclosure(), nil)
	if err != nil {
		return err
	}
	onReceipt(approval.GetId())
	commit, err := r.proposer.Commit(ctx, proposal.GetId(), nil)
	onReceipt(commit.GetId())
	return err
}

// addDecisions adds the missing decisions, with the open ones spread among the closed ones.
func (r *scaleRun) addDecisions(ctx context.Context) error {
	openCount, closedCount, err := countDecisions(ctx, r.proposer)
	if err != nil {
		return err
	}
	r.result.OpenCount = max(r.OpenCount, openCount)
	r.result.DecisionCount = r.result.OpenCount + max(r.ClosedCount, closedCount)
	missingOpenCount, missingCount := r.result.OpenCount-openCount, r.result.DecisionCount-openCount-closedCount
	load, loadContext := errgroup.WithContext(ctx)
	load.SetLimit(loadConcurrency)
	for i := 0; i < missingCount && loadContext.Err() == nil; i++ {
		staysOpen := i*missingOpenCount%missingCount < missingOpenCount
		load.Go(func() error { return r.runDecision(loadContext, staysOpen, func(string) {}) })
	}
	return load.Wait()
}

// sustainChanges starts decisions on a fixed schedule, however slow the earlier ones are, while the measured node is watched.
func (r *scaleRun) sustainChanges(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.Duration+settleTimeout)
	defer cancel()
	decisionCount := int(r.ChangeRate * r.Duration.Seconds() / changesPerDecision)
	load, loadContext := errgroup.WithContext(ctx)
	var receiptTimes sync.Map
	scheduleDecisions := func() error {
		for i, start := 0, time.Now(); i < decisionCount; i++ {
			offset := r.Duration / time.Duration(decisionCount) * time.Duration(i)
			if err := sleep(loadContext, time.Until(start.Add(offset))); err != nil {
				return err
			}
			load.Go(func() error {
				return r.runDecision(loadContext, false, func(id string) { receiptTimes.Store(id, time.Now()) })
			})
		}
		return nil
	}
	changeTimes := map[string]time.Time{}
	load.Go(func() error {
		var start time.Time
		startCPU := r.node.GetCPUTime()
		for response, err := range r.measured.FollowDecisions(loadContext, &lacev1.WatchDecisionsRequest{FromNow: true}) {
			if err != nil {
				return fmt.Errorf("watch after %d changes: %w", len(changeTimes), err)
			}
			if start.IsZero() {
				start = time.Now()
				load.Go(scheduleDecisions)
			}
			for _, change := range response.GetChanges() {
				changeTimes[cmp.Or(change.GetVerdict().GetBlockId(), change.GetDecision().GetId())] = time.Now()
			}
			if len(changeTimes) >= decisionCount*changesPerDecision {
				break
			}
		}
		r.result.ChangeRate = computeRate(len(changeTimes), start)
		r.result.Cores = histogram.Value(float64(r.node.GetCPUTime()-startCPU) / float64(time.Since(start)))
		return nil
	})
	if err := load.Wait(); err != nil {
		return err
	}
	var lags histogram.Histogram
	for id, changedAt := range changeTimes {
		receivedAt, isFound := receiptTimes.Load(id)
		if !isFound {
			return fmt.Errorf("the watch has reported block %s, for which no call has a receipt", id)
		}
		lags.Add(histogram.Value(max(0, changedAt.Sub(receivedAt.(time.Time)).Seconds()*1000)), 1)
	}
	r.result.LagMilliseconds = lags.Summarize()
	return nil
}
