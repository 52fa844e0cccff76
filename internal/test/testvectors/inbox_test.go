package testvectors

import (
	"bytes"
	"crypto/ecdh"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/settlement"
)

type inboxKey struct {
	Member     block.MemberID `json:"member"`
	PrivateKey hexBytes       `json:"private_key"`
	Tags       []block.Tag    `json:"tags"`
}

type inboxVector struct {
	Name          string              `json:"name"`
	Network       block.Hash          `json:"network"`
	Proposer      inboxKey            `json:"proposer"`
	Party         inboxKey            `json:"party"`
	Trade         decision.TradeLabel `json:"trade"`
	Deadline      time.Time           `json:"deadline,omitzero"`
	Terms         hexBytes            `json:"terms"`
	KindHash      hexBytes            `json:"kind_hash"`
	ReferenceHash hexBytes            `json:"reference_hash"`
	Tags          inbox.Tags          `json:"tags"`
	Commitment    block.Hash          `json:"commitment"`
	Disclosure    *block.Disclosure   `json:"disclosure"`
}

var examplePayment = settlement.Payment{
	Amount: "1.250,50", Currency: "eur", DebtorIBAN: "DE89 3704 0044 0532 0130 00", CreditorIBAN: "gb29nwbk60161331926819",
	ValueDate: "31.01.2027",
}

func newInboxKey(member block.MemberID, seed byte) (inboxKey, *ecdh.PrivateKey) {
	private := must(ecdh.X25519().NewPrivateKey(bytes.Repeat([]byte{seed}, len(block.Tag{}))))
	return inboxKey{member, private.Bytes(), inbox.NewKeyTags(private.PublicKey())}, private
}

// appendTrade makes a proposal of member 0 to member 1 the scenario's.
func (s *ruleScenario) appendTrade(name string, trade *inbox.Trade) inboxVector {
	proposer, proposerKey := newInboxKey(s.Members[0].ID, 1)
	party, partyKey := newInboxKey(s.Members[1].ID, 2)
	route := inbox.Route{Network: s.ID, Proposer: proposer.Member, Party: party.Member}
	metadata := block.Metadata{Kind: trade.Kind, RecordedAt: recordTime}
	random := rand.NewChaCha8([32]byte{byte(len(name))})
	record, tags, err := must(inbox.DerivePairKey(proposerKey, party.Tags[1], route)).NewProposal(random, metadata, trade)
	header := s.chains[0].AppendHeader(
		block.Header{Commitment: must(record, err).Commitment(proposer.Member), Tags: tags[:]},
	)
	s.proposal = must(
		inbox.DerivePairKey(partyKey, proposer.Tags[1], route),
	).Open(
		header.ID(),
		header.Commitment,
		&tags,
		trade,
	)
	hashes := inbox.HashLabel(&trade.TradeLabel)
	return inboxVector{
		name, s.ID, proposer, party, trade.TradeLabel, trade.Deadline, trade.Terms, hashes.Kind[:], hashes.Reference[:], tags,
		header.Commitment, record.Disclose(header.ID(), block.PartMetadata, block.PartTerms, block.PartPayload),
	}
}

func newExampleTrade() *inbox.Trade {
	reference := must(decision.ParseTradeReference("3f0c1b7e-9d52-4a6b-8e11-5c7a2f90d4b3"))
	label := decision.TradeLabel{Kind: settlement.Kind, Reference: reference}
	return &inbox.Trade{TradeLabel: label, Terms: must(examplePayment.EncodeTerms())}
}

func TestInbox(t *testing.T) {
	s, dated := newRuleScenario(), newExampleTrade()
	dated.Kind, dated.Deadline, dated.Terms = "règlement", recordTime, []byte{0, 0xff}
	generated := []inboxVector{s.appendTrade("payment", newExampleTrade()), s.appendTrade("with a deadline", dated)}
	for _, vector := range syncVectors(t, "inbox.json", generated) {
		route := inbox.Route{Network: vector.Network, Proposer: vector.Proposer.Member, Party: vector.Party.Member}
		key := must(
			inbox.DerivePairKey(must(ecdh.X25519().NewPrivateKey(vector.Party.PrivateKey)), vector.Proposer.Tags[1], route),
		)
		trade := &inbox.Trade{TradeLabel: vector.Trade, Terms: vector.Terms, Deadline: vector.Deadline}
		opened := key.Open(vector.Disclosure.Block, vector.Commitment, &vector.Tags, trade)
		if opened == nil || opened.Terms.Salt != vector.Disclosure.Terms.Salt {
			t.Errorf("%s: the party rebuilds %+v, expected the disclosure's terms", vector.Name, opened)
		}
	}
}

// listTradeCases returns bundles of a committed trade, and of the interval from its proposer's key to the commit.
func listTradeCases() (decided, interval []byte) {
	s := newRuleScenario()
	s.parts = append(s.parts, block.PartPayload)
	published, _ := newInboxKey(s.Members[0].ID, 1)
	record := newRecord(9, block.Metadata{Kind: inbox.KeyKind, RecordedAt: recordTime}, "", string(published.PrivateKey))
	header := s.chains[0].AppendHeader(block.Header{Commitment: record.Commitment(published.Member), Tags: published.Tags})
	key, proposal := record.Disclose(
		header.ID(),
		block.PartMetadata,
		block.PartTerms,
	), s.appendTrade(
		"",
		newExampleTrade(),
	)
	approval := s.answer(1, block.VerdictApprove)
	commit := s.answer(0, block.VerdictCommit, approval.Block)
	s.proposal = proposal.Disclosure
	return s.encodeAnswers(approval, commit),
		s.encodeBlocks(bundle.NewInterval(s.Roster, key.Block.Sequence, commit.Block), key, s.proposal, commit)
}

func TestPayments(t *testing.T) {
	type vector struct {
		Name    string             `json:"name"`
		Payment settlement.Payment `json:"payment"`
		IsValid bool               `json:"valid"`
		Terms   string             `json:"terms,omitempty"`
	}
	var vectors []vector
	for _, amount := range []string{"1.250,50", "1,250,000.00", "0.050", "1'250.-", "1,23400", "1.250", "-5", "0"} {
		payment := examplePayment
		payment.Amount = amount
		terms, err := payment.EncodeTerms()
		vectors = append(vectors, vector{amount, payment, err == nil, string(terms)})
	}
	for _, committed := range syncVectors(t, "payments.json", vectors) {
		terms, err := committed.Payment.EncodeTerms()
		if checkValidity(t, committed.Name, committed.IsValid, err) && string(terms) != committed.Terms {
			t.Errorf("%s: the terms are %s, expected %s", committed.Name, terms, committed.Terms)
		}
	}
}
