package apiserver

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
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
	for _, notary := range rule.Notaries {
		described.Notaries = append(described.Notaries, notary.String())
		described.NotaryNames = append(described.NotaryNames, s.getName(notary))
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
	described := s.summarizeDecision(current, s.describeProposal(current), time.Now())
	described.Verdicts = s.describeVerdicts(current.Answers)
	return described
}

// describedProposal has the fields of a decision that never change. Its messages share them.
type describedProposal struct {
	record                                 block.ID
	id, recordID, proposerName, supersedes string
	rule                                   *lacev1.Rule
}

func (s standing) describeProposal(current *decisions.Decision) describedProposal {
	described := describedProposal{record: current.Record}
	if current.Record.Sequence != 0 {
		described.recordID = current.Record.String()
	}
	if current.Proposal == nil {
		return described
	}
	if described.id = described.recordID; current.ID != current.Record {
		described.id = current.ID.String()
	}
	described.proposerName, described.rule = s.getName(current.ID.Creator), s.describeRule(current.Rule)
	if current.Supersedes != nil {
		described.supersedes = current.Supersedes.String()
	}
	return described
}

// summarizeDecision omits the verdicts.
func (s standing) summarizeDecision(
	current *decisions.Decision,
	proposal describedProposal,
	now time.Time,
) *lacev1.Decision {
	if current.Proposal == nil {
		return &lacev1.Decision{RecordId: proposal.recordID, Kind: current.Kind}
	}
	described := &lacev1.Decision{
		Id: proposal.id, RecordId: proposal.recordID, ProposerName: proposal.proposerName, Rule: proposal.rule,
		Supersedes: proposal.supersedes, State: lacev1.DecisionState(current.State), Overdue: current.IsOverdue(now),
		Kind: current.Kind,
	}
	for _, party := range current.ListAwaited() {
		described.AwaitedNames = append(described.AwaitedNames, s.getName(party))
	}
	return described
}

// changeDescriber converts the changes of one response, in which those of a decision are adjacent.
type changeDescriber struct {
	standing
	now      time.Time
	proposal describedProposal
}

func (d *changeDescriber) describeChange(change *decisions.Change) *lacev1.DecisionChange {
	if d.proposal.record != change.Decision.Record {
		d.proposal = d.describeProposal(&change.Decision)
	}
	described := &lacev1.DecisionChange{
		Kind:          lacev1.ChangeKind(change.Kind),
		Decision:      d.summarizeDecision(&change.Decision, d.proposal, d.now),
		PreviousState: lacev1.DecisionState(change.PreviousState),
		MayRepeat:     change.MayRepeat,
	}
	if change.Answer != nil {
		described.Verdict = d.describeVerdict(change.Answer)
	}
	return described
}
