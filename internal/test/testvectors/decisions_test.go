package testvectors

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// ruleScenario is a proposal of member 0 that needs the approvals of members 1 and 2.
type ruleScenario struct {
	*testnetwork.Network
	chains      [3]*testnetwork.Chain
	proposal    *block.Disclosure
	recordCount int
	// parts are those that appendRecord discloses.
	parts []block.Part
}

func newRuleScenario() *ruleScenario {
	s := &ruleScenario{Network: newNetwork(), parts: []block.Part{block.PartMetadata, block.PartTerms}}
	for i := range s.chains {
		s.chains[i] = s.Members[i].NewChain()
	}
	parties := []block.MemberID{s.Members[1].ID, s.Members[2].ID}
	slices.SortFunc(parties, block.MemberID.Compare)
	rule := &decision.Rule{Parties: parties, RequiredApprovals: 2, Deadline: recordTime.Add(time.Hour)}
	s.proposal = s.appendRecord(0, "", &decision.Envelope{Rule: rule, Terms: []byte("pay 100 EUR")}, block.Tag{1})
	s.proposal.Metadata = nil
	return s
}

// appendRecord records each block one hour after the last, and returns its disclosure.
func (s *ruleScenario) appendRecord(
	member int,
	kind string,
	terms *decision.Envelope,
	tag block.Tag,
) *block.Disclosure {
	s.recordCount++
	metadata := block.Metadata{Kind: kind, RecordedAt: recordTime.Add(time.Duration(s.recordCount) * time.Hour)}
	record := newRecord(byte(s.recordCount), metadata, string(terms.Encode()), "")
	s.chains[member].AppendHeader(
		block.Header{Commitment: record.Commitment(s.Members[member].ID), Tags: []block.Tag{tag}},
	)
	return record.Disclose(s.chains[member].Head(), s.parts...)
}

// answer labels every verdict as an approval, as a dishonest member may.
func (s *ruleScenario) answer(member int, verdict block.Verdict, approvals ...block.ID) *block.Disclosure {
	envelope := &decision.Envelope{Subject: &s.proposal.Block, Verdict: block.VerdictApprove, Approvals: approvals}
	if member != 0 {
		envelope.Copy = s.proposal
	}
	tag := block.VerdictTag(s.proposal.Terms.Salt, s.proposal.Block, s.Members[member].ID, verdict)
	return s.appendRecord(member, "approve", envelope, tag)
}

func (s *ruleScenario) encode(b *bundle.Bundle, members []int, disclosures ...*block.Disclosure) []byte {
	for _, member := range members {
		b.AddAttestation(new(s.chains[member].Attest(1, s.chains[member].Head().Sequence)))
	}
	b.Disclosures = disclosures
	return must(b.Encode())
}

func (s *ruleScenario) encodeDecision(members []int, disclosures ...*block.Disclosure) []byte {
	return s.encode(bundle.NewDecision(s.Roster, s.proposal.Block), members, append(disclosures, s.proposal)...)
}

func listRuleCases() []bundleCase {
	everyone := []int{0, 1, 2}
	proper := newRuleScenario()
	first, second := proper.answer(1, block.VerdictApprove), proper.answer(2, block.VerdictApprove)
	properCommit := proper.answer(0, block.VerdictCommit, first.Block, second.Block)

	early := newRuleScenario()
	earlyCommit := early.answer(0, block.VerdictCommit, early.answer(1, block.VerdictApprove).Block)
	early.answer(2, block.VerdictApprove)

	rejected := newRuleScenario()
	rejected.answer(1, block.VerdictApprove)
	rejection := rejected.answer(2, block.VerdictReject)
	rejected.chains[2].Append()
	interval := func(lost ...block.ID) *bundle.Bundle {
		b := bundle.NewInterval(rejected.Roster, 1, rejected.chains[2].Head())
		b.Lost = lost
		return b
	}

	malformed := newRuleScenario()
	ownRule := &decision.Rule{Parties: []block.MemberID{malformed.Members[0].ID}, RequiredApprovals: 1}
	malformed.proposal = malformed.appendRecord(0, "", &decision.Envelope{Rule: ownRule}, block.Tag{})

	falseCopy := newRuleScenario()
	falseCopy.proposal.Terms.Salt[0] ^= 1
	falseApproval := falseCopy.answer(1, block.VerdictApprove)

	// The proposer hides a false copy of its previous block in the proposal.
	poisoned := newRuleScenario()
	envelope := must(decision.DecodeEnvelope(poisoned.Members[0].ID, poisoned.proposal.Terms.Content))
	envelope.Subject, envelope.Copy = &poisoned.proposal.Block, falseCopy.proposal
	poisoned.proposal = poisoned.appendRecord(0, "", envelope, block.Tag{2})
	poisonedCommit := poisoned.answer(0, block.VerdictCommit,
		poisoned.answer(1, block.VerdictApprove).Block, poisoned.answer(2, block.VerdictApprove).Block)

	reversed := newRuleScenario()
	reversed.answer(1, block.VerdictReject)
	reversal := reversed.answer(1, block.VerdictApprove)

	return []bundleCase{
		{
			"rule-met", proper.encodeDecision(everyone, properCommit),
			"0:1 disclosed, 0:2 commit, 1:1 approve, 2:1 approve, committed, rests on 2 meeting the rule: true",
		},
		{
			"rule-commit-before-approval", early.encodeDecision(everyone, earlyCommit),
			"0:1 disclosed, 0:2 commit, 1:1 approve, 2:1 approve, committed, rests on 1 meeting the rule: false",
		},
		{"rule-rejected", rejected.encodeDecision(everyone), "0:1 disclosed, 1:1 approve, 2:1 reject, rejected"},
		{"rule-rejection-left-out", rejected.encodeDecision([]int{0, 1}), "0:1 disclosed, 1 missing, 1:1 approve, pending"},
		{
			"interval-with-rejection-and-loss", rejected.encode(interval(rejected.chains[2].Head()), []int{0, 2}, rejection),
			"2:1 disclosed, 2:1 reject, 2:2 lost",
		},
		{name: "lost-record-with-disclosure", file: rejected.encode(interval(rejection.Block), []int{2}, rejection)},
		{name: "rule-with-proposer-as-party", file: malformed.encodeDecision([]int{0})},
		{
			"copy-of-other-terms",
			falseCopy.encode(bundle.NewInterval(falseCopy.Roster, 1, falseApproval.Block), []int{0, 1}, falseApproval),
			"1:1 disclosed",
		},
		{
			"rule-met-with-false-copy", poisoned.encodeDecision(everyone, poisonedCommit),
			"0:2 disclosed, 0:3 commit, 1:1 approve, 2:1 approve, committed, rests on 2 meeting the rule: true",
		},
		{
			"rule-withheld-rejection-in-interval",
			reversed.encode(bundle.NewInterval(reversed.Roster, 1, reversal.Block), []int{0, 1}, reversal),
			"1:1 reject, 1:1 withheld, 1:2 approve, 1:2 disclosed",
		},
	}
}

// summarizeRule lists what a report concludes from a rule.
func summarizeRule(report *bundle.DecisionReport) []string {
	if report.Rule == nil {
		return nil
	}
	entries := []string{report.State}
	if commit := report.Commit; commit != nil {
		entries = append(entries, fmt.Sprintf("rests on %d meeting the rule: %t", len(commit.Approvals), *commit.MeetsRule))
	}
	if len(report.MissingParties) > 0 {
		entries = append(entries, fmt.Sprintf("%d missing", len(report.MissingParties)))
	}
	return entries
}

func TestAudits(t *testing.T) {
	s := newRuleScenario()
	// Member 1 records its blocks 1 to 4 at the hours 2 to 5. Block 2 is a rejection.
	records := []*block.Disclosure{
		s.appendRecord(1, "", new(decision.Envelope), block.Tag{}),
		s.answer(1, block.VerdictReject),
	}
	for range 2 {
		records = append(records, s.appendRecord(1, "", new(decision.Envelope), block.Tag{}))
	}
	var files [][]byte
	for _, record := range records {
		files = append(
			files,
			s.encode(bundle.NewInterval(s.Roster, record.Block.Sequence, record.Block), []int{0, 1}, record),
		)
	}
	s.chains[1] = s.chains[1].Fork(2)
	s.chains[1].Extend(1)
	forked := s.encode(bundle.NewInterval(s.Roster, 3, s.chains[1].Head()), []int{1})
	// On this branch, a clock that is ahead stamps block 3.
	s.chains[1] = s.chains[1].Fork(2)
	skewed := slices.Clone(files[:2])
	for _, hour := range []int{100, 4, 5} {
		s.recordCount = hour - 1
		record := s.appendRecord(1, "", new(decision.Envelope), block.Tag{})
		skewed = append(skewed, s.encodeBlocks(bundle.NewInterval(s.Roster, record.Block.Sequence, record.Block), record))
	}
	expectedNotes := map[string]string{
		"period":             "payload_unopened 1:2 1:3",
		"start-of-chain":     "payload_unopened 1:1 1:2 1:3",
		"wrong-clock":        "outside_period 1:3, payload_unopened 1:2 1:4",
		"cut-at-wrong-clock": "distant_boundary 1:3, payload_unopened 1:2",
	}

	type vector struct {
		Name      string              `json:"name"`
		Directory string              `json:"directory"`
		IsValid   bool                `json:"valid"`
		Report    *bundle.AuditReport `json:"report,omitempty"`
	}
	var vectors []vector
	for _, c := range []struct {
		name     string
		fromHour int
		files    [][]byte
		// recordCount is 0 for an invalid directory.
		recordCount int
	}{
		{"period", 3, files, 2},
		{"start-of-chain", 1, files, 3},
		{"wrong-clock", 3, skewed, 2},
		{"cut-at-wrong-clock", 3, skewed[:3], 1},
		{"gap", 3, [][]byte{files[0], files[1], files[3]}, 0},
		{"other-branch", 3, [][]byte{files[0], files[1], forked, files[3]}, 0},
		{"late-start", 3, files[1:], 0},
		{"early-end", 3, files[:3], 0},
	} {
		from, before := recordTime.Add(time.Duration(c.fromHour)*time.Hour), recordTime.Add(5*time.Hour)
		manifest := bundle.Manifest{From: from, Before: before, BundleCount: len(c.files)}
		directory := fstest.MapFS{bundle.ManifestName: {Data: must(jsonfile.Encode(manifest))}}
		for i, file := range c.files {
			directory[bundle.GetBundleName(i+1)] = &fstest.MapFile{Data: file}
		}
		entry := vector{Name: c.name, Directory: "audits/" + c.name, IsValid: c.recordCount > 0}
		for _, name := range slices.Sorted(maps.Keys(directory)) {
			directory[name].Data = syncFile(t, entry.Directory+"/"+name, directory[name].Data)
		}
		var err error
		entry.Report, err = bundle.VerifyAudit(directory, s.Roster)
		if checkValidity(t, c.name, entry.IsValid, err) {
			if actual := summarizeNotes(s.Network, entry.Report.Notes); actual != expectedNotes[c.name] {
				t.Errorf("%s: notes are %q, expected %q", c.name, actual, expectedNotes[c.name])
			}
			if entry.Report.Counts[bundle.StatusDisclosed] != c.recordCount || entry.Report.Verdicts[block.VerdictReject] != 1 {
				t.Errorf("%s: report is %+v, expected %d records and one rejection", c.name, entry.Report, c.recordCount)
			}
		}
		vectors = append(vectors, entry)
	}
	syncVectors(t, "audits.json", vectors)
}
