package apiserver

import (
	"crypto/rand"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// voidUpdates gives the node updates, and then a change of governors that omits them.
func (f *fixture) voidUpdates(updates ...[]byte) {
	governance := f.network.Roster.Governance()
	change := f.network.Amend(
		f.network.Roster,
		roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: governance}},
	)
	members := f.network.Roster
	for _, update := range append(updates, change) {
		members = testnetwork.Must(members.Merge(update))
	}
	f.replica.roster.Store(members)
}

// addVoidMember returns the index of the chain of a member whose admission is void.
func (f *fixture) addVoidMember() int {
	applicant := f.network.NewApplicant(len(f.chains))
	f.voidUpdates(
		f.network.Amend(f.network.Roster, roster.Change{Admit: &roster.Admission{Member: applicant.Description}}),
	)
	f.network.Members, f.chains = append(f.network.Members, applicant), append(f.chains, applicant.NewChain())
	return len(f.chains) - 1
}

// useVoidRootKey returns the index of a chain under a root key that its member has accepted, and whose amendment is void.
func (f *fixture) useVoidRootKey() int {
	const index = 2
	member := f.network.Members[index]
	rotated := *member
	rotated.RootKey = f.network.DeriveKey("new root")
	rotated.Credential = rotated.Certify(member.SigningKey, 1)
	state := roster.RootState{Member: member.ID, RootKey: roster.Key(rotated.Credential.RootKey)}
	replacement := f.network.Amend(
		f.network.Roster,
		roster.Change{ReplaceRootKey: &roster.RootKeyChange{RootState: state}},
	)
	replaced := testnetwork.Must(f.network.Roster.Merge(replacement))
	acceptance := replaced.ProposeVotes(member.ID, []block.Credential{member.Credential, rotated.Credential})[0]
	f.check(acceptance.Sign(member.SigningKey))
	f.voidUpdates(replacement, acceptance.AppendEncoding(nil))
	f.chains[index] = rotated.NewChain()
	return index
}

// exposeProposalTo returns the disclosure of a proposal of one member to another.
func (f *fixture) exposeProposalTo(proposer, party int) *block.Disclosure {
	rule := &decision.Rule{Parties: []block.MemberID{f.network.Members[party].ID}, RequiredApprovals: 1}
	envelope := decision.Envelope{Rule: rule}
	record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
	f.chains[proposer].AppendHeader(block.Header{Commitment: record.Commitment(f.network.Members[proposer].ID)})
	f.expose(f.chains[proposer].Publish())
	return record.Disclose(f.chains[proposer].Head(), block.PartTerms)
}

// useUnacceptedRootKey is useVoidRootKey for a member that has lost the signing key for the acceptance.
func (f *fixture) useUnacceptedRootKey() int {
	index := f.useVoidRootKey()
	f.voidUpdates()
	return index
}

var voidKeyCases = map[string]func(*fixture) int{
	"admission": (*fixture).addVoidMember, "root key": (*fixture).useVoidRootKey,
	"unaccepted root key": (*fixture).useUnacceptedRootKey,
}

func TestExportUnderAVoidKeyIsValidOrRefused(t *testing.T) {
	for name, test := range map[string]struct {
		addVoidKey            func(*fixture) int
		isProposer, isRefused bool
	}{
		"proposer without admission":  {(*fixture).addVoidMember, true, true},
		"party without admission":     {(*fixture).addVoidMember, false, false},
		"proposer with void root key": {(*fixture).useVoidRootKey, true, true},
		"party with unaccepted key":   {(*fixture).useUnacceptedRootKey, false, true},
		"party with void root key":    {(*fixture).useVoidRootKey, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			proposer, party := 1, test.addVoidKey(f)
			if test.isProposer {
				proposer, party = party, proposer
			}
			disclosure := f.exposeProposalTo(proposer, party)
			id := disclosure.Block
			f.exposeReference(party, id,
				block.VerdictTag(disclosure.Terms.Salt, id, f.network.Members[party].ID, block.VerdictApprove))
			for _, proposal := range []*lacev1.Proposal{
				{Id: id.String()}, {Disclosure: testnetwork.Must(jsonfile.Encode(disclosure))},
			} {
				file, err := receiveExport(t.Context(), f.api, &lacev1.ExportRequest{Proposal: proposal})
				if err == nil {
					_, err = testnetwork.Must(bundle.Parse(file)).Verify(f.network.Roster)
				}
				isRefused := connect.CodeOf(err) == connect.CodeFailedPrecondition && strings.Contains(err.Error(), "void")
				if isRefused != test.isRefused || !isRefused && err != nil {
					t.Errorf("error is %v, expected a refusal: %t", err, test.isRefused)
				}
			}
		})
	}
}

func TestIntervalWithAVerdictOnAProposalUnderAVoidKeyVerifies(t *testing.T) {
	for name, addVoidKey := range voidKeyCases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			proposal, self := f.exposeProposalTo(addVoidKey(f), 0), f.network.Members[0].ID
			envelope := decision.Envelope{Subject: &proposal.Block, Verdict: block.VerdictApprove, Copy: proposal}
			record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
			tag := block.VerdictTag(proposal.Terms.Salt, proposal.Block, self, block.VerdictApprove)
			header := f.chains[0].AppendHeader(block.Header{Commitment: record.Commitment(self), Tags: []block.Tag{tag}})
			f.expose(f.chains[0].Publish())
			f.sequencer.records = []sequencer.Content{{
				ID: header.ID(), State: sequencer.ContentAvailable, Record: *record, Digests: record.Disclose(header.ID()).Digests,
			}}
			report, err := f.verifyExport(
				&lacev1.ExportRequest{FirstSequence: 1, LastSequence: 1, Parts: &lacev1.Parts{Terms: true}},
			)
			if err != nil || report.Interval.Blocks[0].Terms == nil {
				t.Errorf("error is %v, expected a report with the verdict's terms", err)
			}
		})
	}
}

func TestProofUnderAVoidKeyIsNotExported(t *testing.T) {
	for name, addVoidKey := range voidKeyCases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			index := addVoidKey(f)
			chain := f.chains[index]
			fork := chain.Fork(0)
			chain.Append()
			fork.AppendHeader(block.Header{Empty: true})
			proof := &block.EquivocationProof{First: chain.Attest(1, 1), Second: fork.Attest(1, 1)}
			f.replica.proof.Store(proof)
			_, err := f.verifyExport(&lacev1.ExportRequest{Offender: proof.Offender().String()})
			f.expectCode("Export", err, connect.CodeFailedPrecondition)
		})
	}
}

func TestExportIsRefusedIfTheCommitNamesAnApprovalWithoutAdmission(t *testing.T) {
	const proposer = 1
	f := newFixture(t)
	party := f.addVoidMember()
	proposal := f.exposeProposalTo(proposer, party)
	id, salt := proposal.Block, proposal.Terms.Salt
	approval := f.exposeReference(party, id, block.VerdictTag(salt, id, f.network.Members[party].ID, block.VerdictApprove))
	envelope := decision.Envelope{Subject: &id, Verdict: block.VerdictCommit, Approvals: []block.ID{approval}}
	record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, envelope.Encode(), nil))
	header := f.chains[proposer].AppendHeader(block.Header{
		Commitment: record.Commitment(id.Creator),
		Tags:       []block.Tag{block.VerdictTag(salt, id, id.Creator, block.VerdictCommit)},
	})
	f.expose(f.chains[proposer].Publish())
	_, err := receiveExport(t.Context(), f.api, &lacev1.ExportRequest{
		Proposal:         &lacev1.Proposal{Disclosure: testnetwork.Must(jsonfile.Encode(proposal))},
		CommitDisclosure: testnetwork.Must(jsonfile.Encode(record.Disclose(header.ID(), block.PartTerms))),
	})
	f.expectCode("Export", err, connect.CodeFailedPrecondition)
}
