package decisions

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/graph/stamps"
)

// checkNotariesSupported precedes each record that holds rule, which may be nil.
func (s *Service) checkNotariesSupported(rule *decision.Rule) error {
	if rule == nil || len(rule.Notaries) == 0 || s.isUpgradeFinalized() {
		return nil
	}
	return connect.NewError(connect.CodeFailedPrecondition,
		"a rule with notaries needs a finalized upgrade, because a node of the previous release cannot read it")
}

// readNotaryClocks returns the notaries of rule without a recent stamp, and whether a majority has reached the deadline.
func (s *evaluator) readNotaryClocks(
	ctx context.Context,
	rule *decision.Rule,
) (silent []block.MemberID, hasPassed bool, _ error) {
	passedCount := 0
	for _, notary := range rule.Notaries {
		switch minute, err := s.stamps.FindRecentMinute(ctx, notary, time.Now()); {
		case err != nil:
			return nil, false, err
		case minute == 0:
			silent = append(silent, notary)
		case minute >= rule.GetDeadlineMinute():
			passedCount++
		}
	}
	return silent, passedCount > len(rule.Notaries)/2, nil
}

// HasDeadlinePassed reports whether no block that the node lacks can commit a decision with rule.
func (s *Service) HasDeadlinePassed(ctx context.Context, rule *decision.Rule) (bool, error) {
	_, hasPassed, err := s.readNotaryClocks(ctx, rule)
	return hasPassed, err
}

// CheckNotariesActive refuses to propose or approve under a rule, which may be nil, whose decision might never end.
func (s *Service) CheckNotariesActive(ctx context.Context, rule *decision.Rule) error {
	if rule == nil || len(rule.Notaries) == 0 {
		return nil
	}
	for _, notary := range rule.Notaries {
		if s.getStanding().isBarred(notary) {
			return connect.Errorf(connect.CodeFailedPrecondition, "notary %s is convicted or revoked", s.getName(notary))
		}
	}
	silent, _, err := s.readNotaryClocks(ctx, rule)
	if len(silent) > len(rule.Notaries)/2 {
		return connect.Errorf(connect.CodeFailedPrecondition,
			"%d of %d notaries, such as %s, have no stamp of the last %v at this node, so the decision could not end",
			len(silent), len(rule.Notaries), s.getName(silent[0]), stamps.MaxSilence)
	}
	return err
}

// checkProposable refuses a new proposal with rule, which may be nil, if its notaries could not commit it.
func (s *Service) checkProposable(ctx context.Context, rule *decision.Rule) error {
	if err := cmp.Or(s.checkNotariesSupported(rule), s.CheckNotariesActive(ctx, rule)); err != nil || rule == nil {
		return err
	}
	hasPassed, err := s.HasDeadlinePassed(ctx, rule)
	if hasPassed {
		return connect.Errorf(connect.CodeFailedPrecondition,
			"the deadline %s has passed by the notaries' stamps", rule.Deadline.Format(time.RFC3339))
	}
	return err
}

func (s *Service) getName(id block.MemberID) string {
	if member, isKnown := s.replica.Roster().Member(id); isKnown {
		return member.Name
	}
	return id.String()
}
