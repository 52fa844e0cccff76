package decision

import (
	"bytes"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
)

const exampleReference = "3f0c1b7e-9d52-4a6b-8e11-5c7a2f90d4b3"

func TestParseTradeReferenceAcceptsEverySpellingOfARandomUUID(t *testing.T) {
	for _, text := range []string{
		exampleReference, strings.ToUpper(exampleReference), " {" + exampleReference + "}\r\n", "URN:UUID:" + exampleReference,
		strings.ReplaceAll(exampleReference, "-", ""), strings.ReplaceAll(exampleReference, "-", "\u2011"),
		"\u200b" + exampleReference + "\u00a0",
	} {
		if reference, err := ParseTradeReference(text); err != nil || reference.String() != exampleReference {
			t.Errorf("ParseTradeReference(%q) = %v, %v, expected %s", text, reference, err, exampleReference)
		}
	}
	for range 100_000 {
		expected := NewTradeReference()
		if reference, err := ParseTradeReference(expected.String()); err != nil || reference != expected {
			t.Fatalf("ParseTradeReference(%q) = %v, %v", expected, reference, err)
		}
	}
}

func TestParseTradeReferenceRefusesWhatCanBeGuessed(t *testing.T) {
	for name, text := range map[string]string{
		"empty":             "",
		"counter":           "S-1042",
		"UTI":               "529900T8BM49AURSDO55000000000042",
		"time-based UUID":   "3f0c1b7e-9d52-1a6b-8e11-5c7a2f90d4b3",
		"name-based UUID":   "3f0c1b7e-9d52-5a6b-8e11-5c7a2f90d4b3",
		"time-ordered UUID": "3f0c1b7e-9d52-7a6b-8e11-5c7a2f90d4b3",
		"other variant":     "3f0c1b7e-9d52-4a6b-ce11-5c7a2f90d4b3",
		"padded counter":    "00000000-0000-4000-8000-000048151623",
		"ascending digits":  "12345678-1234-4234-8234-123456789012",
		"truncated":         exampleReference[:34],
		"extended":          exampleReference + "00",
	} {
		if _, err := ParseTradeReference(text); err == nil || !strings.Contains(err.Error(), "could be guessed") {
			t.Errorf("%s: ParseTradeReference(%q) returns %v, expected a refusal", name, text, err)
		}
	}
}

func TestOnlyAProposalToOnePartyHasATradeLabel(t *testing.T) {
	label := &TradeLabel{Kind: "settlement", Reference: NewTradeReference()}
	oneParty := &Rule{Parties: []block.MemberID{{1}}, RequiredApprovals: 1}
	terms := []byte("terms")
	decoded, err := DecodeEnvelope(block.MemberID{}, (&Envelope{Rule: oneParty, Trade: label, Terms: terms}).Encode())
	if err != nil || decoded.Trade == nil || *decoded.Trade != *label || !bytes.Equal(decoded.Terms, terms) {
		t.Errorf("a trade decodes to %+v, %v, expected its label and terms", decoded, err)
	}
	for name, envelope := range map[string]*Envelope{
		"two parties":     {Rule: &Rule{Parties: []block.MemberID{{1}, {2}}, RequiredApprovals: 1}, Trade: label},
		"no rule":         {Trade: label},
		"supersession":    {Rule: oneParty, Subject: &block.ID{Sequence: 1}, Trade: label},
		"empty kind":      {Rule: oneParty, Trade: &TradeLabel{}},
		"malformed kind":  {Rule: oneParty, Trade: &TradeLabel{Kind: "\xff"}},
		"truncated label": {Rule: oneParty, Terms: []byte(tradePrefix + "short")},
	} {
		decoded, err := DecodeEnvelope(block.MemberID{}, envelope.Encode())
		if err != nil || decoded.Trade != nil || !HasTradeLabel(decoded.Terms) {
			t.Errorf("%s: decodes to %+v, %v, expected the label's bytes among the terms", name, decoded, err)
		}
	}
}
