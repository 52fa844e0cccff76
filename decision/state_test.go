package decision

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
)

// parseAnswers reads words such as "a:approve". P is the proposer, and "?" marks a disputed answer.
func parseAnswers(t *testing.T, text string) (answers []Answer) {
	for index, word := range strings.Fields(text) {
		name, isDisputed := strings.CutSuffix(word[2:], "?")
		verdict, err := block.ParseVerdict(name)
		if err != nil {
			t.Fatal(err)
		}
		id := block.ID{Creator: block.MemberID{word[0]}, Sequence: uint64(index + 1)}
		answers = append(answers, Answer{Block: id, Verdict: verdict, IsDisputed: isDisputed})
	}
	return answers
}

func TestEvaluate(t *testing.T) {
	twoOfThree := &Rule{Parties: []block.MemberID{{'a'}, {'b'}, {'c'}}, RequiredApprovals: 2}
	for _, c := range []struct {
		rule             *Rule
		answers          string
		isProposerBarred bool
		expected         State
		isFinal          bool
	}{
		{twoOfThree, "", false, Pending, false},
		{twoOfThree, "a:approve b:reject", false, Pending, false},
		{twoOfThree, "a:approve b:reject c:approve", false, Approved, false},
		{twoOfThree, "a:reject b:reject", false, Rejected, false},
		{twoOfThree, "a:approve b:approve?", false, Pending, false},
		{twoOfThree, "a:approve b:approve? b:reject? c:reject", false, Disputed, false},
		{twoOfThree, "a:reject b:reject?", false, Disputed, false},
		{twoOfThree, "a:approve b:approve", true, Disputed, false},
		{twoOfThree, "a:approve b:approve P:cancel", false, Cancelled, true},
		{twoOfThree, "P:supersede", false, Superseded, true},
		{twoOfThree, "a:approve b:approve P:commit", false, Committed, true},
		// The commit has overtaken an approval, or has none.
		{twoOfThree, "a:approve P:commit", false, Pending, false},
		{twoOfThree, "a:approve b:reject c:reject P:commit", false, Disputed, true},
		// A member's approvals on two branches are one approval.
		{twoOfThree, "a:approve? a:approve? P:commit", false, Pending, false},
		// Neither a party nor the proposer reopens a decision by forking.
		{twoOfThree, "a:approve b:approve? b:reject? c:reject P:commit", false, Committed, true},
		{twoOfThree, "a:approve b:approve P:commit?", true, Committed, true},
		{twoOfThree, "a:approve b:approve P:commit? P:cancel?", true, Disputed, true},
		{nil, "a:approve b:reject", false, Pending, false},
		{nil, "P:commit", false, Committed, true},
	} {
		proposal := &Proposal{ID: block.ID{Creator: block.MemberID{'P'}}, Rule: c.rule}
		answers := parseAnswers(t, c.answers)
		for range 2 {
			outcome := proposal.Evaluate(answers, c.isProposerBarred)
			if outcome.State != c.expected || outcome.IsFinal() != c.isFinal {
				t.Errorf("%q is %v with finality %t, expected %v and %t",
					c.answers, outcome.State, outcome.IsFinal(), c.expected, c.isFinal)
			}
			slices.Reverse(answers)
		}
	}
}

// FuzzEnvelope checks that an envelope has one encoding, so that no two holders read different rules.
func FuzzEnvelope(f *testing.F) {
	subject := block.ID{Creator: block.MemberID{1}, Sequence: 300}
	record := &block.Record{Terms: block.Opening{Salt: block.Salt{2}, Content: []byte("terms")}}
	full := &Envelope{
		Rule:    &Rule{[]block.MemberID{{1}, {2}}, 1, time.Unix(60, 0).UTC(), []block.MemberID{{3}}},
		Subject: &subject, Verdict: block.VerdictReject, Copy: record.Disclose(subject, block.PartTerms),
		Approvals: []block.ID{subject}, Terms: []byte(envelopePrefix),
	}
	if decoded, err := DecodeEnvelope(block.MemberID{}, full.Encode()); err != nil || !reflect.DeepEqual(decoded, full) {
		f.Fatalf("envelope decodes as %+v with error %v, expected %+v", decoded, err, full)
	}
	f.Add(full.Encode())
	f.Add(new(Envelope).Encode())
	f.Fuzz(func(t *testing.T, content []byte) {
		decoded, err := DecodeEnvelope(block.MemberID{}, content)
		if err == nil && HasEnvelope(content) && !slices.Equal(decoded.Encode(), content) {
			t.Errorf("%x encodes again as %x", content, decoded.Encode())
		}
	})
}
