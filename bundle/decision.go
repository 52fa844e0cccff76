package bundle

import (
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

func (e *evidence) reportDecision(id block.ID, notes noteSet) (*DecisionReport, error) {
	attested, err := e.findBlock(id)
	if err != nil {
		return nil, fmt.Errorf("decision: %w", err)
	}
	report := &DecisionReport{Block: e.reportBlock(attested), Answers: []Answer{}}
	notes.checkRecord(&report.Block)
	proposal := attested.proposal
	if proposal == nil {
		for _, candidate := range e.listTaggedBlocks() {
			if slices.Contains(candidate.header.ListReferences(), id) {
				report.Answers = append(report.Answers, Answer{Block: e.reportBlock(candidate)})
				notes.addIf(true, NoteUnreadableTag, candidate.id)
			}
		}
		return report, nil
	}
	if envelope := attested.envelope; envelope != nil && envelope.Verdict == block.VerdictSupersede {
		report.Supersedes = envelope.Subject
	}
	answers := e.findAnswers(attested, notes)
	report.Commit = e.reportCommit(proposal, answers)
	proposer, _ := e.members.Member(id.Creator)
	outcome := proposal.Evaluate(answers, proposer.Revocation != nil)
	if proposal.HasNotaries() {
		tally := e.countVotes(proposal, answers)
		outcome = proposal.EvaluateVotes(answers, tally)
		notes.addIf(!outcome.IsFinal(), NoteVotesMissing, id)
		// One dishonest notary can have voted in an omitted stamp, and the proposer can have closed in an omitted block.
		isUnanimous := len(tally.Votes)+tally.BarredCount == len(proposal.Rule.Notaries)
		notes.addIf(outcome.IsFinal() && (!isUnanimous || e.hasGapBefore(outcome.Closing.Block, id)), NoteOutcomeUnproved, id)
	}
	report.State = outcome.State.String()
	hasAnswered := map[block.MemberID]bool{}
	for _, answer := range answers {
		hasAnswered[answer.Block.Creator] = true
		report.Answers = append(report.Answers, Answer{e.reportBlock(e.blocks[answer.Block]), answer.Verdict})
	}
	report.Rule, report.Trade = proposal.Rule, proposal.Trade
	if proposal.Rule != nil {
		for _, party := range proposal.Rule.Parties {
			if !hasAnswered[party] {
				report.MissingParties = append(report.MissingParties, party)
			}
		}
	}
	e.checkAnswers(report, notes)
	return report, nil
}

// listTaggedBlocks returns the blocks that can give a verdict, by creator and sequence.
func (e *evidence) listTaggedBlocks() []*attestedBlock {
	var tagged []*attestedBlock
	for _, id := range slices.SortedFunc(maps.Keys(e.blocks), block.ID.Compare) {
		if len(e.blocks[id].header.Tags) > 0 && !e.blocks[id].isStamp {
			tagged = append(tagged, e.blocks[id])
		}
	}
	return tagged
}

// findAnswers returns each member's earliest verdict in the bundle, or its reversal, and notes the later ones.
//
// The first release, whose proposals have neither tag nor rule, read only verdicts that reference
// the proposal. For such a proposal those take precedence, so that its bundles keep their meaning.
func (e *evidence) findAnswers(subject *attestedBlock, notes noteSet) []decision.Answer {
	verdictsByMember := map[block.MemberID][]decision.Answer{}
	for _, candidate := range e.listTaggedBlocks() {
		if verdict, isFound := subject.proposal.FindVerdict(candidate.header); isFound {
			id := candidate.id
			verdictsByMember[id.Creator] = append(verdictsByMember[id.Creator],
				decision.Answer{Block: id, Verdict: verdict, IsDisputed: e.members.IsRevoked(id)})
		}
	}
	var answers []decision.Answer
	for _, member := range slices.SortedFunc(maps.Keys(verdictsByMember), block.MemberID.Compare) {
		verdicts, index := verdictsByMember[member], 0
		if len(subject.header.Tags) == 0 && subject.proposal.Rule == nil {
			index = slices.IndexFunc(verdicts, func(a decision.Answer) bool {
				return slices.Contains(e.blocks[a.Block].header.ListReferences(), subject.id)
			})
			notes.addIf(index != 0, NoteAmbiguousVerdict, verdicts[0].Block)
			index = max(index, 0)
		}
		answer := verdicts[index]
		for _, repeated := range verdicts[index+1:] {
			notes.addIf(true, NoteRepeatedVerdict, repeated.Block)
			if subject.proposal.IsReversal(answer.Verdict, repeated.Verdict) {
				answer = repeated
			}
		}
		answers = append(answers, answer)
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

// checkAnswers notes what could make the state of a readable decision differ from the report's.
func (e *evidence) checkAnswers(report *DecisionReport, notes noteSet) {
	var named []block.ID
	if commit := report.Commit; commit != nil {
		named = commit.Approvals
		isUnproved := len(named) == 0 || commit.MeetsRule != nil && !*commit.MeetsRule
		notes.addIf(isUnproved && !report.HasNotaries(), NoteCommitUnproved, commit.ID)
	}
	// An earlier rejection voids even a named approval, and a further party has then seen the decision fail.
	if report.Rule != nil && len(report.Rule.Parties) > 1 && !report.HasNotaries() {
		named = nil
	}
	isClosed := false
	for i := range report.Answers {
		answer := &report.Answers[i]
		isClosed = isClosed || answer.ID.Creator == report.ID.Creator
		notes.checkVerdictTime(e.blocks[answer.ID], e.blocks[report.ID], answer.Verdict)
		notes.addIf(answer.Metadata == nil && hasDeadline(report.Rule, answer.Verdict), NoteMetadataUnopened, answer.ID)
		notes.addIf(answer.IsCreatorRevoked, NoteCreatorRevoked, answer.ID)
		notes.addIf(!slices.Contains(named, answer.ID) && e.hasGapBefore(answer.ID, report.ID), NoteChainGap, answer.ID)
	}
	notes.addIf(!isClosed, NoteNoClosing, report.ID)
	notes.addIf(report.Rule == nil, NoteNoRule, report.ID)
	notes.addIf(len(report.MissingParties) > 0, NoteMissingVerdict, report.ID)
}

// hasGapBefore reports whether the attested predecessors of id reach neither proposal nor the start of their chain.
func (e *evidence) hasGapBefore(id, proposal block.ID) bool {
	for id.Sequence > 0 && id != proposal {
		attested := e.blocks[id]
		if attested == nil {
			return true
		}
		id.Sequence, id.Hash = id.Sequence-1, attested.header.PreviousHash
	}
	return false
}
