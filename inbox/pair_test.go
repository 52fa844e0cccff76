package inbox

import (
	"crypto/ecdh"
	"crypto/rand"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

type testMember struct {
	id  block.MemberID
	key *ecdh.PrivateKey
}

func newTestMember(number byte) testMember {
	return testMember{block.MemberID{number}, testnetwork.Must(ecdh.X25519().GenerateKey(rand.Reader))}
}

// derive returns the key of the route from proposer to party, as m computes it with the public key of other.
func (m testMember) derive(other, proposer, party testMember) *PairKey {
	route := Route{Proposer: proposer.id, Party: party.id}
	return testnetwork.Must(DerivePairKey(m.key, NewKeyTags(other.key.PublicKey())[1], route))
}

func newTestTrade() *Trade {
	label := decision.TradeLabel{Kind: "settlement", Reference: decision.NewTradeReference()}
	return &Trade{TradeLabel: label, Terms: []byte("EUR 100")}
}

func newTestProposal(key *PairKey, trade *Trade) (*block.Header, *Tags) {
	record, tags, err := key.NewProposal(rand.Reader, block.Metadata{Kind: trade.Kind, RecordedAt: time.Now()}, trade)
	creator := key.route.Proposer
	header := &block.Header{Creator: creator, Sequence: 2, Commitment: record.Commitment(creator), Tags: tags[:]}
	return testnetwork.Must(header, err), &tags
}

func TestBothSidesOpenAProposalWithEqualTerms(t *testing.T) {
	proposer, party, trade := newTestMember(1), newTestMember(2), newTestTrade()
	own := proposer.derive(party, proposer, party)
	header, tags := newTestProposal(own, trade)
	for _, key := range []*PairKey{own, party.derive(proposer, proposer, party)} {
		if !key.IsAddressed(tags) || key.ReadLabel(tags) != HashLabel(&trade.TradeLabel) {
			t.Fatalf("the tags %x do not show the trade's label", tags)
		}
		disclosure := key.Open(header.ID(), header.Commitment, tags, trade)
		if disclosure == nil || disclosure.Verify(header) != nil {
			t.Fatalf("disclosure is %+v, expected one that matches the block", disclosure)
		}
		proposal := testnetwork.Must(decision.OpenProposal(disclosure))
		if *proposal.Trade != trade.TradeLabel || string(proposal.Terms) != "EUR 100" || !proposal.Rule.HasParty(party.id) ||
			proposal.TermsSalt != key.DeriveTermsSalt(tags, trade.Reference) {
			t.Errorf("proposal is %+v, expected the trade", proposal)
		}
	}
}

func TestAnyDifferenceKeepsAProposalClosed(t *testing.T) {
	proposer, party, trade := newTestMember(1), newTestMember(2), newTestTrade()
	header, tags := newTestProposal(proposer.derive(party, proposer, party), trade)
	for name, change := range map[string]func(*Trade){
		"terms":     func(other *Trade) { other.Terms = []byte("EUR 100 ") },
		"kind":      func(other *Trade) { other.Kind = "Settlement" },
		"reference": func(other *Trade) { other.Reference[0]++ },
		"deadline":  func(other *Trade) { other.Deadline = time.Now() },
	} {
		other := *trade
		change(&other)
		if party.derive(proposer, proposer, party).Open(header.ID(), header.Commitment, tags, &other) != nil {
			t.Errorf("the proposal opens with another value of %s", name)
		}
	}
}

func TestOnlyTheRouteOfAProposalRecognizesIt(t *testing.T) {
	proposer, party, outsider, trade := newTestMember(1), newTestMember(2), newTestMember(3), newTestTrade()
	_, tags := newTestProposal(proposer.derive(party, proposer, party), trade)
	copier := testMember{outsider.id, party.key}
	_, tagsForCopier := newTestProposal(proposer.derive(copier, proposer, copier), trade)
	otherNetwork := Route{Network: block.Hash{1}, Proposer: proposer.id, Party: party.id}
	for name, isAddressed := range map[string]bool{
		"outsider":                    outsider.derive(proposer, proposer, outsider).IsAddressed(tags),
		"outsider posing as party":    outsider.derive(proposer, proposer, party).IsAddressed(tags),
		"copy in an outsider's chain": party.derive(outsider, outsider, party).IsAddressed(tags),
		"reflection":                  proposer.derive(party, party, proposer).IsAddressed(tags),
		"proposal to a copied key":    party.derive(proposer, proposer, party).IsAddressed(tagsForCopier),
		"other network": testnetwork.Must(
			DerivePairKey(party.key, block.Tag(proposer.key.PublicKey().Bytes()), otherNetwork)).IsAddressed(tags),
	} {
		if isAddressed {
			t.Errorf("%s: the proposal is recognized", name)
		}
	}
	if _, err := DerivePairKey(party.key, block.Tag{}, Route{}); err == nil {
		t.Error("a public key of low order yields a pair key")
	}
}

// Any bit that two proposals of one trade shared would link them for an outsider.
func TestTagsOfOneTradeAreUniform(t *testing.T) {
	const proposalCount, tolerance = 4096, 256 // eight standard deviations
	proposer, party, trade := newTestMember(1), newTestMember(2), newTestTrade()
	key := proposer.derive(party, proposer, party)
	var setCounts [2 * 8 * len(block.Tag{})]int
	for range proposalCount {
		_, tags := newTestProposal(key, trade)
		for index, value := range append(tags[0][:], tags[1][:]...) {
			for bit := range 8 {
				setCounts[8*index+bit] += int(value >> bit & 1)
			}
		}
	}
	for bit, count := range setCounts {
		if count < proposalCount/2-tolerance || count > proposalCount/2+tolerance {
			t.Errorf("bit %d of the tags is set in %d of %d proposals, expected about half", bit, count, proposalCount)
		}
	}
}

func BenchmarkIsAddressed(b *testing.B) {
	proposer, party := newTestMember(1), newTestMember(2)
	key, probe := party.derive(proposer, proposer, party), new(Probe)
	for b.Loop() {
		probe.IsAddressed(key)
	}
}
