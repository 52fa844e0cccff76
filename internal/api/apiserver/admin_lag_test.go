package apiserver

import (
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func (s *fakeSequencer) RotateKey(credential block.Credential, done func(error)) {
	if err := s.getRoster().VerifyCredential(&credential); err != nil {
		done(errors.Join(sequencer.ErrInvalid, err))
		return
	}
	done(nil)
}

func TestLaggingNodeRefusesNothingThatBuildsOnASiblingsAmendment(t *testing.T) {
	f := newFixture(t)
	member, rootKey := *f.network.Members[0], f.network.DeriveKey("new root key")
	state := roster.RootState{Member: member.ID, RootKey: roster.Key(testnetwork.PublicKey(rootKey))}
	genesis := f.network.Roster
	proposal := testnetwork.Must(genesis.Propose(roster.Change{ReplaceRootKey: &roster.RootKeyChange{RootState: state}}))
	replaced := testnetwork.Must(genesis.Apply(f.network.SignAmendment(genesis, proposal)))
	f.sequencer.getRoster = f.replica.Roster
	admission := f.network.Amend(
		replaced,
		roster.Change{Admit: &roster.Admission{Member: f.network.NewApplicant(100).Description}},
	)
	member.RootKey = rootKey
	credential := member.Certify(f.network.DeriveKey("new signing key"), 1)
	for name, call := range map[string]func() error{
		"update": func() error {
			return getError(f.api.SubmitUpdate(t.Context(), &lacev1.SubmitUpdateRequest{Update: admission}))
		},
		"credential": func() error {
			request := &lacev1.RotateSigningKeyRequest{Credential: credential.AppendEncoding(nil)}
			return getError(f.api.RotateSigningKey(t.Context(), request))
		},
	} {
		f.replica.roster.Store(genesis)
		f.replica.beforeFrontier.Store(nil)
		f.expectCode(name+" that no node can verify", call(), connect.CodeInvalidArgument)
		f.replica.isWithoutSibling.Store(true)
		f.expectCode(name+" without a sibling", call(), connect.CodeUnavailable)
		f.replica.isWithoutSibling.Store(false)
		f.replica.beforeFrontier.Store(new(func(func(block.MemberID) bool) { f.replica.roster.Store(replaced) }))
		if err := call(); err != nil {
			t.Errorf("the %s that a sibling can verify returns %v", name, err)
		}
	}
}

func TestLaggingNodeAcceptsAnAdmissionWhosePredecessorASiblingHas(t *testing.T) {
	f := newFixture(t)
	current, predecessor := f.network.Roster, f.network.Members[1].ID
	var admission []byte
	var earlier *roster.Roster
	for index := range 2 {
		description := f.network.NewApplicant(100 + index).Description
		description.Name = f.network.Members[1].Description.Name
		admission = f.network.Amend(
			current,
			roster.Change{Admit: &roster.Admission{Member: description, Predecessor: new(predecessor)}},
		)
		earlier, current, predecessor = current, testnetwork.Must(current.Apply(admission)), description.ID()
	}
	f.replica.beforeFrontier.Store(new(func(func(block.MemberID) bool) { f.replica.roster.Store(earlier) }))
	f.check(getError(f.api.SubmitUpdate(t.Context(), &lacev1.SubmitUpdateRequest{Update: admission})))
}

func TestLaggingNodeAcceptsNoAmendmentThatVoidsASiblings(t *testing.T) {
	f := newFixture(t)
	genesis := f.network.Roster
	admitted := testnetwork.Must(genesis.Apply(
		f.network.Amend(genesis, roster.Change{Admit: &roster.Admission{Member: f.network.NewApplicant(100).Description}})))
	governance := genesis.Governance()
	governance.Threshold = len(governance.Governors)
	change := f.network.Amend(genesis, roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: governance}})
	submit := func() error {
		return getError(f.api.SubmitUpdate(t.Context(), &lacev1.SubmitUpdateRequest{Update: change}))
	}
	f.replica.isWithoutSibling.Store(true)
	err := submit()
	if connect.CodeOf(err) != connect.CodeUnavailable || !strings.HasSuffix(err.Error(), lacev1.NotSubmittedSuffix) {
		t.Errorf("a node that has lost its siblings returns %v, expected unavailable before the submission", err)
	}
	f.replica.isRecovering.Store(true)
	if err := submit(); err != nil {
		t.Errorf("a node that may need the update to reach its siblings returns %v", err)
	}
	f.replica.isRecovering.Store(false)
	f.hasUnknownCertificate.Store(true)
	if err := submit(); err != nil {
		t.Errorf("a node whose certificate may need the update returns %v", err)
	}
	f.hasUnknownCertificate.Store(false)
	f.replica.isWithoutSibling.Store(false)
	f.replica.areDocumentsUnconfirmed.Store(true)
	err = submit()
	if connect.CodeOf(err) != connect.CodeUnavailable || strings.HasSuffix(err.Error(), lacev1.NotSubmittedSuffix) {
		t.Errorf("a node that has stored the update returns %v, expected unavailable with an unknown outcome", err)
	}
	f.replica.areDocumentsUnconfirmed.Store(false)
	f.replica.beforeFrontier.Store(new(func(func(block.MemberID) bool) { f.replica.roster.Store(admitted) }))
	f.expectCode("change that omits a sibling's admission", submit(), connect.CodeInvalidArgument)
}
