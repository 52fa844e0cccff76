package decisions

import (
	"context"
	"crypto/sha256"
	"slices"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// A restore loses a trade's idempotency keys with their records, and can lose the salts that open its verdict tags. So
// each approval and commit of a trade has a second tag that names the trade, and a lost block with that name holds the
// trade until a record keeps its decision. The name counts the earlier approvals, so that the tags of one trade differ.
// See journal/bugs/893-approval-lost-with-its-key-is-repeated.md.

func settlesTrade(verdict block.Verdict) bool {
	return verdict == block.VerdictApprove || verdict == block.VerdictCommit
}

func (c ownChain) lookUpMark(ctx context.Context, name string) (sequencer.MarkLookup, error) {
	var lookup sequencer.MarkLookup
	outcome := make(chan error, 1)
	c.LookUpMark(name, func(result sequencer.MarkLookup, err error) {
		lookup = result
		outcome <- err
	})
	select {
	case err := <-outcome:
		return lookup, err
	case <-ctx.Done():
		return sequencer.MarkLookup{}, ctx.Err()
	}
}

// SelectTradeMark returns the suffix of the second tag of the trade's next approval or commit. It fails if a restore has lost one whose
// decision none of bindings keeps.
func (s *Service) SelectTradeMark(
	ctx context.Context,
	trade TradeID,
	reference decision.TradeReference,
	bindings []TradeBinding,
) (mark block.TagSuffix, _ error) {
	var approvals []block.ID
	for i := range bindings {
		if bindings[i].Proposal == nil {
			continue
		}
		current, _, err := s.EvaluateBinding(ctx, &bindings[i])
		if err != nil {
			return mark, err
		}
		for _, answer := range current.Answers {
			if answer.Block.Creator == s.self && settlesTrade(answer.Verdict) {
				approvals = append(approvals, answer.Block)
			}
		}
	}
	// Each approval before a lost one has a binding, or is lost too and fails the call first.
	for index := range len(bindings) + 1 {
		lookup, err := s.chain.lookUpMark(ctx, trade.FormatKey(s.replica.Roster(), index))
		if err != nil {
			return mark, err
		}
		for _, lost := range lookup.Lost {
			if !slices.Contains(approvals, lost) {
				return mark, connect.Errorf(connect.CodeFailedPrecondition,
					"block %s has approved or committed trade %s, and a restore has lost its record; "+
						"import the counterparty's disclosure of that decision", lost, reference)
			}
		}
		if index == len(approvals) {
			mark = lookup.Suffix
		}
	}
	return mark, nil
}

// addTradeMark gives every verdict on an own trade a second tag, since its absence would reveal the outcome.
func (c *verdictCall) addTradeMark(ctx context.Context) error {
	trade, isOwnTrade := c.IdentifyTrade(c.proposal)
	if !isOwnTrade || !c.isUpgradeFinalized() {
		return nil
	}
	digest := sha256.Sum256(slices.Concat([]byte("lace/1/void-mark\x00"), c.proposal.TermsSalt[:], c.tag[:]))
	mark := block.TagSuffix(digest[:])
	if settlesTrade(c.Verdict) {
		bindings, err := c.ReadTradeBindings(ctx, trade, true) // selectKeys has passed a barrier.
		if err != nil {
			return err
		}
		// The proposal's own binding has no approval yet.
		others := slices.DeleteFunc(slices.Clone(bindings), func(binding TradeBinding) bool {
			return binding.Proposal != nil && binding.Proposal.ID == c.proposal.ID
		})
		// An approval takes the trade's next key, and a commit relies on that of its proposal.
		if c.Verdict == block.VerdictCommit && len(others) == len(bindings) {
			return connect.Errorf(connect.CodeFailedPrecondition,
				"no record binds proposal %s to trade %s, as after a restore; import its disclosure first, or cancel it",
				c.proposal.ID, c.proposal.Trade.Reference)
		}
		if mark, err = c.SelectTradeMark(ctx, trade, c.proposal.Trade.Reference, others); err != nil {
			return err
		}
	}
	tags := block.NewTagPair(c.tag, mark)
	c.Record.Tags = tags[:]
	return nil
}
