package apiserver

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/decisions"
)

// The enumerations of verdicts, states and kinds of changes have the same values in the API.

func (s standing) describeRule(rule *decision.Rule) *lacev1.Rule {
	if rule == nil {
		return nil
	}
	described := &lacev1.Rule{Parties: formatAll(rule.Parties), RequiredApprovals: uint32(rule.RequiredApprovals)}
	for _, party := range rule.Parties {
		described.PartyNames = append(described.PartyNames, s.getName(party))
	}
	if !rule.Deadline.IsZero() {
		described.Deadline = timestamppb.New(rule.Deadline)
	}
	return described
}

func (s standing) describeVerdict(answer *decisions.Answer) *lacev1.MemberVerdict {
	member := answer.Block.Creator
	return &lacev1.MemberVerdict{
		Member:          member.String(),
		MemberName:      s.getName(member),
		MemberConvicted: s.convicted[member],
		Revoked:         s.roster.IsRevoked(answer.Block),
		Verdict:         lacev1.Verdict(answer.Verdict),
		BlockId:         answer.Block.String(),
		ExposedAt:       timestamppb.New(answer.ExposedAt),
		Disputed:        answer.IsDisputed,
		Counts:          answer.Counts(),
	}
}

func (s standing) describeVerdicts(answers []decisions.Answer) []*lacev1.MemberVerdict {
	var verdicts []*lacev1.MemberVerdict
	for i := range answers {
		verdicts = append(verdicts, s.describeVerdict(&answers[i]))
	}
	slices.SortStableFunc(verdicts, func(a, b *lacev1.MemberVerdict) int {
		return a.GetExposedAt().AsTime().Compare(b.GetExposedAt().AsTime())
	})
	return verdicts
}

func (s standing) describeDecision(current *decisions.Decision) *lacev1.Decision {
	described := s.summarizeDecision(current)
	described.Verdicts = s.describeVerdicts(current.Answers)
	return described
}

// summarizeDecision omits the verdicts.
func (s standing) summarizeDecision(current *decisions.Decision) *lacev1.Decision {
	described := &lacev1.Decision{}
	if current.Record.Sequence != 0 {
		described.RecordId = current.Record.String()
	}
	if current.Proposal == nil {
		return described
	}
	described.Id = current.ID.String()
	described.ProposerName = s.getName(current.ID.Creator)
	described.State = lacev1.DecisionState(current.State)
	described.Rule = s.describeRule(current.Rule)
	described.Overdue = current.IsOverdue(time.Now())
	if current.Supersedes != nil {
		described.Supersedes = current.Supersedes.String()
	}
	for _, party := range current.ListAwaited() {
		described.AwaitedNames = append(described.AwaitedNames, s.getName(party))
	}
	return described
}

func (s standing) describeChange(change *decisions.Change) *lacev1.DecisionChange {
	described := &lacev1.DecisionChange{
		Kind:          lacev1.ChangeKind(change.Kind),
		Decision:      s.summarizeDecision(&change.Decision),
		PreviousState: lacev1.DecisionState(change.PreviousState),
	}
	if change.Answer != nil {
		described.Verdict = s.describeVerdict(change.Answer)
	}
	return described
}
