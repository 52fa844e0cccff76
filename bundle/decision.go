package bundle

import (
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

func (e *evidence) reportDecision(id block.ID) (*DecisionReport, error) {
	attested, err := e.findBlock(id)
	if err != nil {
		return nil, fmt.Errorf("decision: %w", err)
	}
	report := &DecisionReport{Block: e.reportBlock(attested), Answers: []Answer{}}
	proposal := attested.proposal
	if proposal == nil {
		for _, candidate := range e.listTaggedBlocks() {
			if slices.Contains(candidate.header.ListReferences(), id) {
				report.Answers = append(report.Answers, Answer{Block: e.reportBlock(candidate)})
			}
		}
		return report, nil
	}
	answers := e.findAnswers(proposal)
	report.Commit = e.reportCommit(proposal, answers)
	proposer, _ := e.members.Member(id.Creator)
	report.State = proposal.Evaluate(answers, proposer.Revocation != nil).State.String()
	hasAnswered := map[block.MemberID]bool{}
	for _, answer := range answers {
		hasAnswered[answer.Block.Creator] = true
		report.Answers = append(report.Answers, Answer{e.reportBlock(e.blocks[answer.Block]), answer.Verdict})
	}
	report.Rule = proposal.Rule
	if proposal.Rule != nil {
		for _, party := range proposal.Rule.Parties {
			if !hasAnswered[party] {
				report.MissingParties = append(report.MissingParties, party)
			}
		}
	}
	return report, nil
}

// listTaggedBlocks returns the blocks that can give a verdict, by creator and sequence.
func (e *evidence) listTaggedBlocks() []*attestedBlock {
	var tagged []*attestedBlock
	for _, id := range slices.SortedFunc(maps.Keys(e.blocks), block.ID.Compare) {
		if len(e.blocks[id].header.Tags) > 0 {
			tagged = append(tagged, e.blocks[id])
		}
	}
	return tagged
}

// findAnswers returns each member's earliest verdict in the bundle.
func (e *evidence) findAnswers(proposal *decision.Proposal) []decision.Answer {
	var answers []decision.Answer
	for _, candidate := range e.listTaggedBlocks() {
		if len(answers) > 0 && answers[len(answers)-1].Block.Creator == candidate.id.Creator {
			continue
		}
		if verdict, isFound := proposal.FindVerdict(candidate.header); isFound {
			isRevoked := e.members.IsRevoked(candidate.id)
			answers = append(answers, decision.Answer{Block: candidate.id, Verdict: verdict, IsDisputed: isRevoked})
		}
	}
	return answers
}

// reportCommit returns nil if answers has no commit. A block can name another by hash only once
// that exists, so a named approval was given before the commit.
func (e *evidence) reportCommit(proposal *decision.Proposal, answers []decision.Answer) *CommitReport {
	index := slices.IndexFunc(answers, func(a decision.Answer) bool { return a.Verdict == block.VerdictCommit })
	if index < 0 {
		return nil
	}
	commit := e.blocks[answers[index].Block]
	named := commit.header.ListReferences()
	if commit.envelope != nil {
		named = append(named, commit.envelope.Approvals...)
	}
	report := &CommitReport{ID: commit.id, Approvals: []block.ID{}}
	for _, answer := range answers {
		answer.MarkIfNamed(named)
		if answer.IsNamed {
			report.Approvals = append(report.Approvals, answer.Block)
		}
	}
	if proposal.Rule != nil {
		report.MeetsRule = new(len(report.Approvals) >= proposal.Rule.RequiredApprovals)
	}
	return report
}

// indexProposalsByTag maps the tag of each verdict that member may give to its readable proposal.
// A verdict is then found although its own terms are withheld, erased or name another subject.
func (e *evidence) indexProposalsByTag(member block.MemberID) map[block.Tag]*decision.Proposal {
	proposals := map[block.Tag]*decision.Proposal{}
	for _, attested := range e.blocks {
		if attested.proposal == nil {
			continue
		}
		for _, tag := range attested.proposal.ComputeTags(member) {
			proposals[tag] = attested.proposal
		}
	}
	return proposals
}

// findVerdict returns the verdict of the block's first tag that is in proposals.
func findVerdict(header *block.Header, proposals map[block.Tag]*decision.Proposal) (block.Verdict, *block.ID) {
	for _, tag := range header.Tags {
		if proposal := proposals[tag]; proposal != nil {
			verdict, _ := proposal.FindVerdict(header)
			return verdict, &proposal.ID
		}
	}
	return 0, nil
}
