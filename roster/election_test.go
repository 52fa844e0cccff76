package roster_test

import (
	"errors"
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// settle returns the roster after updates and the votes of all members of the consortium.
func settle(base *roster.Roster, updates ...[]byte) *roster.Roster {
	members := applyAll(base, updates...)
	return applyAll(members, signVotes(members, consortium.Members...)...)
}

func newGovernorChange(indexes ...int) roster.Change {
	var governors []roster.Governor
	for _, index := range indexes {
		description := consortium.Members[index].Description
		governors = append(governors, roster.Governor{Name: description.Name, Key: description.RootKey})
	}
	return roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: roster.NewGovernance(governors)}}
}

func newReplacement(index int) roster.Change {
	key := roster.Key(testnetwork.PublicKey(consortium.DeriveKey("replacement")))
	state := roster.RootState{Member: consortium.Members[index].ID, RootKey: key}
	return roster.Change{ReplaceRootKey: &roster.RootKeyChange{RootState: state}}
}

func signProposal(amendment *roster.Amendment, signerIndexes ...int) []byte {
	for _, index := range signerIndexes {
		must(0, amendment.Sign(consortium.Members[index].RootKey))
	}
	return amendment.AppendEncoding(nil)
}

func expectRevoked(t *testing.T, members *roster.Roster, expected ...int) {
	t.Helper()
	var actual []int
	for index, founder := range consortium.Members {
		if member, _ := members.Member(founder.ID); member.Revocation != nil {
			actual = append(actual, index)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the revoked members are %v, expected %v", actual, expected)
	}
}

func TestHalfOfTheGovernorsCannotRevokeWithARevokedKey(t *testing.T) {
	genesis := consortium.Roster
	members := settle(genesis, signAs(genesis, newRevocation(4), 0, 1, 2))
	for _, version := range []uint8{0, 3} {
		proposal := must(genesis.Propose(newRevocation(0)))
		proposal.Version = version
		update := signProposal(proposal, 2, 3, 4)
		if members.CheckSubmission(update) == nil {
			t.Errorf("version %d: the submission is accepted", version)
		}
		votes := signVotes(applyAll(genesis, update), consortium.Members[3:]...)
		expectRevoked(t, applyAll(members, append(votes, update)...), 4)
	}
}

func TestRemovalOfAnEarlierVersionIsNeitherSignedNorSubmitted(t *testing.T) {
	genesis := consortium.Roster
	proposal := must(genesis.Propose(newRevocation(4)))
	proposal.Version = 0
	update := signProposal(proposal, 0, 1, 2)
	for _, err := range []error{genesis.CheckThreshold(proposal), genesis.CheckSubmission(update)} {
		if err == nil || !strings.Contains(err.Error(), "propose it again") {
			t.Errorf("error is %v, expected a request for a new proposal", err)
		}
	}
	legacy := applyAll(genesis, update)
	if !legacy.HasLegacyAuthority() || legacy.CheckSubmission(update) != nil {
		t.Error("a stored removal of version 1 is no legacy authority, or its repetition is refused")
	}
	byHalf := signAs(genesis, newRevocation(0), 2, 3, 4)
	if err := legacy.CheckSubmission(byHalf); !errors.Is(err, roster.ErrBelowThreshold) {
		t.Errorf("error for a revocation by half is %v, expected ErrBelowThreshold", err)
	}
	if applyAll(legacy, signAs(legacy, newGovernorChange(0, 1, 2, 3), 0, 1, 2)).HasLegacyAuthority() {
		t.Error("the authority is still legacy after a change of governors")
	}
}

func TestRevocationOutlastsAChangeOfGovernorsThatOmitsIt(t *testing.T) {
	genesis := consortium.Roster
	revocation, change := signAs(
		genesis,
		newRevocation(4),
		0,
		1,
		2,
	), signAs(
		genesis,
		newGovernorChange(0, 1, 2, 4),
		0,
		1,
		2,
	)
	for _, order := range [][][]byte{{revocation, change}, {change, revocation}} {
		members := applyAll(settle(genesis, order[0]), order[1])
		expectRevoked(t, members, 4)
		if names := listGovernorNames(members); slices.Contains(names, "member-4") {
			t.Errorf("governors are %v, expected no member-4", names)
		}
	}
}

// The third revocation has the same form as one by a single governor with two revoked keys, so it cannot stand.
func TestThirdConcurrentRevocationIsReportedAndStandsWithAnotherSigner(t *testing.T) {
	genesis := consortium.Roster
	members := settle(genesis, signAs(genesis, newRevocation(2), 0, 1, 3, 4))
	members = settle(members, signAs(genesis, newRevocation(3), 0, 1, 2, 4))
	third := signAs(genesis, newRevocation(4), 1, 2, 3)
	members = applyAll(members, append(signVotes(applyAll(genesis, third), consortium.Members[1]), third)...)
	expectRevoked(t, members, 2, 3)
	if void := members.ListVoidAmendments(); len(void) != 1 || void[0].Hash != getHash(third) {
		t.Errorf("%d amendments are listed as void, expected the third revocation", len(void))
	}
	completed := signAs(genesis, newRevocation(4), 0, 1, 2, 3)
	must(0, members.CheckSubmission(completed))
	expectRevoked(t, applyAll(members, completed), 2, 3, 4)
}

func TestChangeCannotSkipVotedRemovals(t *testing.T) {
	genesis := consortium.Roster
	first := settle(genesis, signAs(genesis, newRevocation(4), 0, 1, 2, 3))
	members := settle(first, signAs(genesis, newRevocation(3), 0, 1, 2), signAs(genesis, newRevocation(2), 0, 1, 2))
	takeover := signAs(first, newGovernorChange(1), 1, 2, 3)
	if members.CheckSubmission(takeover) == nil {
		t.Error("the submission is accepted")
	}
	members = applyAll(members, append(signVotes(applyAll(first, takeover), consortium.Members[1]), takeover)...)
	expectRevoked(t, members, 2, 3, 4)
	if names := listGovernorNames(members); !slices.Equal(names, []string{"member-0", "member-1"}) {
		t.Errorf("governors are %v, expected member-0 and member-1", names)
	}
}

func TestChangeThatRatifiesAVoidAmendmentIsNeitherSignedNorSubmitted(t *testing.T) {
	genesis := consortium.Roster
	members := settle(genesis, signAs(genesis, newRevocation(4), 0, 1, 2))
	members = settle(members, signAs(members, newRevocation(3), 0, 1, 2))
	revocation := must(genesis.Propose(newRevocation(0)))
	revocation.ChangeGovernors = nil
	proposal := must(members.Propose(newGovernorChange(0, 1, 2)))
	proposal.ChangeGovernors.Ratified = append(proposal.ChangeGovernors.Ratified, revocation.Hash())
	holder := applyAll(members, signProposal(revocation, 2, 3, 4))
	for _, err := range []error{
		members.CheckThreshold(proposal), holder.CheckThreshold(proposal), holder.CheckSubmission(signProposal(proposal, 1, 2)),
	} {
		if !errors.Is(err, roster.ErrMissingDependency) {
			t.Errorf("error is %v, expected ErrMissingDependency", err)
		}
	}
}

var runsKnownIssues = flag.Bool("known-issues", false, "also run the tests that are expected to fail")

// forgeRevocation returns a revocation of member 0 that governor 2 signs with the keys of members 3 and 4. forged has it,
// and a removal that ratifies it and drops no key.
func forgeRevocation() (revocation *roster.Amendment, forged [][]byte) {
	revocation = must(consortium.Roster.Propose(newRevocation(0)))
	revocation.ChangeGovernors = nil
	forged = [][]byte{signProposal(revocation, 2, 3, 4)}
	removal := must(applyAll(consortium.Roster, forged...).Propose(newRevocation(4)))
	removal.ChangeGovernors.Governance = consortium.Genesis.Governance
	return revocation, append(forged, signProposal(removal, 2, 3, 4))
}

// The files omit that the governors have revoked members 3 and 4.
func TestOldSuppliedAmendmentsCannotMakeAGovernorRatifyAVoidOne(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	revocation, forged := forgeRevocation()
	proposal := must(consortium.Roster.Propose(newReplacement(2)))
	proposal.ChangeGovernors.Ratified = []block.Hash{revocation.Hash()}
	if must(consortium.Roster.PinAll(forged)).CheckRatifiedSigners(proposal) == nil {
		t.Error("a proposal that ratifies the void revocation is accepted")
	}
}

func TestKeyThatAnEarlierReleaseHasRevokedCannotCompleteARevocation(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	genesis := consortium.Roster
	removal := must(genesis.Propose(newRevocation(4)))
	removal.Version = 0
	members := settle(genesis, signProposal(removal, 0, 1, 2))
	// Two of the four governors in office sign, with the revoked key.
	expectRevoked(t, applyAll(members, signAs(genesis, newRevocation(0), 2, 3, 4)), 4)
}

func TestSuppliedAmendmentsCannotMakeAGovernorRatifyAVoidOne(t *testing.T) {
	genesis := consortium.Roster
	first := signAs(genesis, newRevocation(4), 0, 1, 2)
	second := signAs(applyAll(genesis, first), newRevocation(3), 0, 1, 2)
	genuine := settle(genesis, first, second)
	revocation, forged := forgeRevocation()

	withRemovals := must(genesis.PinAll(append(slices.Clone(forged), first, second)))
	for name, test := range map[string]struct{ proposer, signer *roster.Roster }{
		"both name the governors in office": {genuine, withRemovals},
		"only the files name them":          {genesis, withRemovals},
	} {
		expectRevoked(t, test.signer, 0, 3, 4)
		proposal := must(test.proposer.Propose(newReplacement(2)))
		if err := test.signer.CheckRatifiedSigners(proposal); err != nil {
			t.Errorf("%s: the unchanged proposal is refused: %v", name, err)
		}
		proposal.ChangeGovernors.Ratified = []block.Hash{revocation.Hash()}
		if test.signer.CheckRatifiedSigners(proposal) == nil {
			t.Errorf("%s: a proposal that ratifies the void revocation is accepted", name)
		}
	}

	// The governors in office have signed an amendment whose authority is the void removal.
	for _, change := range []roster.Change{newAdmission(5), newGovernorChange(0, 1, 2)} {
		routine := signAs(withRemovals, change, 0, 1, 2)
		for _, ratified := range []block.Hash{must(roster.DecodeUpdate(routine)).Hash(), revocation.Hash()} {
			proposal := must(genuine.Propose(newReplacement(2)))
			proposal.ChangeGovernors.Ratified = []block.Hash{ratified}
			if must(withRemovals.PinAll([][]byte{routine})).CheckRatifiedSigners(proposal) == nil {
				t.Errorf("after %+v, a proposal that ratifies %s is accepted", change, ratified)
			}
		}
	}
}

func TestPassedChangeWithAVoidAuthorityConfirmsNothingThatItRatifies(t *testing.T) {
	genesis := consortium.Roster
	first := signAs(genesis, newRevocation(4), 0, 1, 2)
	second := signAs(applyAll(genesis, first), newRevocation(3), 0, 1, 2)
	revocation, forged := forgeRevocation()
	supplied := must(genesis.PinAll(append(forged, first, second)))
	passed := must(supplied.Propose(newGovernorChange(0, 1, 2)))
	passed.ChangeGovernors.Ratified = []block.Hash{revocation.Hash()}
	proposal := must(settle(genesis, first, second).Propose(newReplacement(2)))
	proposal.ChangeGovernors.Ratified = []block.Hash{revocation.Hash()}
	expectUnconfirmed(t, must(supplied.PinAll([][]byte{signProposal(passed, 0, 1, 2)})), proposal, revocation)
}

func TestPassedAmendmentConfirmsNoneOfItsRemovals(t *testing.T) {
	base := applyAll(consortium.Roster, signAs(consortium.Roster, newAdmission(5), 0, 1, 2))
	base = settle(base, signAs(base, newGovernorChange(0, 1, 2, 3, 4), 0, 1, 2))
	first := signAs(base, newRevocation(4), 0, 1, 2)
	second := signAs(settle(base, first), newRevocation(3), 0, 1, 2)
	genuine := settle(settle(base, first), second)

	// Governor 2 revokes a member without a seat, with the keys of members 3 and 4.
	change := roster.Change{Revoke: &roster.Revocation{LastGood: block.ID{Creator: consortium.NewApplicant(5).ID}}}
	revocation := must(base.Propose(change))
	forged := signProposal(revocation, 2, 3, 4)
	removal := must(applyAll(base, forged).Propose(newRevocation(4)))
	removal.ChangeGovernors.Governance = base.Governance()
	supplied := must(base.PinAll([][]byte{forged, signProposal(removal, 2, 3, 4), first, second}))

	passed := must(supplied.Propose(newAdmission(6)))
	passed.Authority, passed.Removals = revocation.Authority, append([]block.Hash{revocation.Hash()}, passed.Removals...)
	proposal := must(genuine.Propose(newReplacement(2)))
	proposal.ChangeGovernors.Ratified = []block.Hash{passed.Hash()}
	expectUnconfirmed(t, must(supplied.PinAll([][]byte{signProposal(passed, 0, 1, 2)})), proposal, revocation)
}

func expectUnconfirmed(t *testing.T, signer *roster.Roster, proposal, void *roster.Amendment) {
	t.Helper()
	if err := signer.CheckRatifiedSigners(proposal); err == nil || !strings.Contains(err.Error(), void.Hash().String()) {
		t.Errorf("error is %v, expected a refusal of the void amendment %s", err, void.Hash())
	}
}

func TestProposalStaysSignableAfterTheRemovalOfASignerOfWhatItRatifies(t *testing.T) {
	members := applyAll(consortium.Roster, signAs(consortium.Roster, newAdmission(5), 2, 3, 4))
	proposal := must(members.Propose(newRevocation(3)))
	members = settle(members, signAs(members, newRevocation(4), 0, 1, 2))
	if err := members.CheckRatifiedSigners(proposal); err != nil || len(proposal.ChangeGovernors.Ratified) != 1 {
		t.Errorf("error is %v for ratified amendments %v, expected none for one", err, proposal.ChangeGovernors.Ratified)
	}
}

func TestRevocationOfAnEarlierVersionIsNeitherSignedNorSubmitted(t *testing.T) {
	members := settle(consortium.Roster, signAs(consortium.Roster, newGovernorChange(0, 1, 2), 0, 1, 2))
	proposal := must(members.Propose(newRevocation(4)))
	proposal.Version = 0
	update := signProposal(proposal, 0, 1)
	for _, err := range []error{members.CheckThreshold(proposal), members.CheckSubmission(update)} {
		if err == nil || !strings.Contains(err.Error(), "propose it again") {
			t.Errorf("error is %v, expected a request for a new proposal", err)
		}
	}
	expectRevoked(t, applyAll(members, update), 4) // A stored one keeps its effect.
}

func TestMemberVotesUnderARootKeyThatItHasAccepted(t *testing.T) {
	members, voters := network.Roster, slices.Clone(network.Members[:2])
	for index, member := range voters {
		rotated := *member
		rotated.RootKey = network.DeriveKey("root of " + member.Description.Name)
		rotated.Credential = rotated.Certify(member.SigningKey, 1)
		members, voters[index] = applyAll(members, replaceRootKey(members, member.ID, rotated.RootKey, "new")), &rotated
		credentials := []block.Credential{member.Credential, rotated.Credential}
		if !slices.Contains(members.ListAcceptingRootKeys(member.ID, credentials), member.Credential.RootKey) {
			t.Error("the first root key owes no acceptance")
		}
		for _, vote := range members.ProposeVotes(member.ID, credentials) {
			members = applyAll(members, signUpdateWith(vote, member))
		}
		if keys := members.ListAcceptingRootKeys(member.ID, credentials); len(keys) > 0 {
			t.Errorf("root keys %v still owe an acceptance", keys)
		}
	}
	genuine := changeGovernors(members, network.DeriveKey("governor"))
	expected, invented := applyAll(members, genuine), inventChange(members, genuine)
	votes := slices.Concat(signVotes(expected, voters...), signVotes(applyAll(members, invented), network.Members[2]))
	if actual := applyAll(expected, append(votes, invented)...).Governance(); !slices.Equal(actual.Governors,
		expected.Governance().Governors) {
		t.Errorf("one vote has defeated two: governors are %v", actual)
	}
}

func signUpdateWith(vote *roster.Amendment, member *testnetwork.Member) []byte {
	must(0, vote.Sign(member.SigningKey))
	return vote.AppendEncoding(nil)
}

func TestSubmissionWaitsForTheVoteForThePreviousChange(t *testing.T) {
	genesis := consortium.Roster
	replacement := signAs(genesis, newReplacement(0), 1, 2, 4)
	var revocation []byte
	for change := newRevocation(4); revocation == nil || getHash(revocation).String() > getHash(replacement).String(); {
		change.Revoke.LastGood.Sequence++
		revocation = signAs(genesis, change, 1, 2, 3)
	}
	members := applyAll(genesis, replacement)
	if err := members.CheckSubmission(revocation); !errors.Is(err, roster.ErrVotesPending) {
		t.Errorf("error before the vote is %v, expected ErrVotesPending", err)
	}
	members = applyAll(members, signVotes(members, consortium.Members[1])...)
	must(0, members.CheckSubmission(revocation))
	if count := len(applyAll(members, revocation).Amendments()); count != 2 {
		t.Errorf("%d amendments are in effect, expected 2", count)
	}
}

func TestExportVerifiesWithAnAmendmentAboutAVoidAdmission(t *testing.T) {
	genesis := consortium.Roster
	admitted := applyAll(genesis, signAs(genesis, newAdmission(5), 0, 1, 4))
	increase := &roster.QuotaIncrease{Quota: roster.DefaultQuota(), Member: &consortium.NewApplicant(5).ID}
	members := settle(admitted, signAs(admitted, roster.Change{RaiseQuota: increase}, 0, 1, 2),
		signAs(genesis, newRevocation(4), 0, 1, 2))
	members = settle(members, signAs(members, newGovernorChange(0, 1, 2), 0, 1, 2))
	members = settle(members, signAs(members, newAdmission(5), 0, 1))
	verified, err := genesis.Apply(listEncodings(members.Amendments())...)
	if err != nil || len(verified.Amendments()) != 4 {
		t.Errorf("the exported amendments give the error %v, or not 4 in effect", err)
	}
}

func TestConfiguredRootKeyReplacementPinsNoBranch(t *testing.T) {
	genesis := consortium.Roster
	replacement := signAs(genesis, newReplacement(0), 1, 2, 3)
	members := settle(settle(genesis, signAs(genesis, newRevocation(4), 1, 2, 3)), replacement)
	members = settle(members, signAs(members, newGovernorChange(1, 2, 3), 1, 2, 3))
	members = settle(members, signAs(members, newRevocation(3), 1, 2))
	restarted := applyAll(must(genesis.PinAll([][]byte{replacement})).PinConfigured(), listEncodings(members.Updates())...)
	expectRevoked(t, restarted, 3, 4)
	must(0, restarted.CheckPin(consortium.Members[0].ID))
}

func TestOutvotedPinIsReportedAndCastsNoVote(t *testing.T) {
	genesis, self := consortium.Roster, consortium.Members[0]
	pinned := must(genesis.PinAll([][]byte{signAs(genesis, newGovernorChange(0, 1), 0, 1, 2)})).PinConfigured()
	winner := signAs(genesis, newGovernorChange(1, 2), 0, 1, 2)
	opposingVotes := signVotes(applyAll(genesis, winner), consortium.Members[1:3]...)
	outvoted := applyAll(pinned, append(opposingVotes, winner)...)
	if err := outvoted.CheckPin(self.ID); !errors.Is(err, roster.ErrPinOutvoted) || len(signVotes(outvoted, self)) > 0 {
		t.Errorf("error is %v, expected ErrPinOutvoted and no vote", err)
	}
	tied := applyAll(outvoted, signVotes(pinned, consortium.Members[3:]...)...)
	if err := tied.CheckPin(self.ID); err != nil || len(signVotes(tied, self)) != 1 {
		t.Errorf("error with two votes for each branch is %v, expected none and a vote", err)
	}
}

func TestVoteForAnUnknownRemovalDoesNotOutvoteAPin(t *testing.T) {
	genesis, voter := consortium.Roster, consortium.Members[1]
	first := applyAll(genesis, signAs(genesis, newRevocation(4), 0, 1, 2))
	pinned := applyAll(first, signAs(first, newRevocation(3), 0, 1, 2)).PinConfigured()
	vote := first.ProposeVotes(voter.ID, []block.Credential{voter.Credential})[0]
	vote.Version, vote.Removals = 3, []block.Hash{{1}}
	must(0, applyAll(pinned, signUpdateWith(vote, voter)).CheckPin(consortium.Members[0].ID))
}

// No function of the set of updates prevents this: it equals the history in which the other branch came first.
func TestMajorityOfAnEarlierElectorateWinsUnlessPinned(t *testing.T) {
	genesis, self := consortium.Roster, consortium.Members[0]
	members := settle(genesis, signAs(genesis, newRevocation(4), 0, 1, 2))
	members = settle(members, signAs(members, newRevocation(3), 0, 1, 2))
	invented := signAs(genesis, newGovernorChange(3), 2, 3, 4)
	updates := [][]byte{invented}
	for _, member := range consortium.Members[2:] {
		vote := &roster.Vote{Amendment: getHash(invented), Serial: 100, Credential: member.Credential}
		updates = append(updates, signUpdateWith(
			&roster.Amendment{Network: consortium.ID, Authority: consortium.ID, Change: roster.Change{Vote: vote}}, member))
	}
	expectRevoked(t, applyAll(members, updates...))
	pinned := applyAll(members.PinConfigured(), updates...)
	expectRevoked(t, pinned, 3, 4)
	must(0, pinned.CheckPin(self.ID))
}

func TestBranchDeliversALateRemovalWithItsVotes(t *testing.T) {
	genesis := consortium.Roster
	first := applyAll(genesis, signAs(genesis, newRevocation(4), 0, 1, 2))
	first = applyAll(first, signVotes(first, consortium.Members[0])...)
	removal := signAs(genesis, newRevocation(3), 0, 1, 2)
	expected := settle(first, removal)
	// This change is direct, and therefore precedes a late removal without votes.
	current := applyAll(first, signAs(first, newGovernorChange(3), 1, 2, 3))
	branch := current.StartBranch()
	for _, update := range expected.Updates() {
		current = must(branch.Add(update.Encoding, current))
	}
	expectRevoked(t, current, 3, 4)
}

func TestNoSubmissionLeavesARevokedMemberAmongTheGovernors(t *testing.T) {
	unseated := settle(consortium.Roster, signAs(consortium.Roster, newGovernorChange(0, 1, 2), 0, 1, 2))
	revoked := settle(unseated, signAs(unseated, newRevocation(3), 0, 1))
	stripped := must(consortium.Roster.Propose(newRevocation(3)))
	stripped.ChangeGovernors = nil
	for name, err := range map[string]error{
		"the revocation": consortium.Roster.CheckSubmission(signProposal(stripped, 0, 1, 2)),
		"the change":     revoked.CheckSubmission(signAs(revoked, newGovernorChange(0, 1, 3), 0, 1)),
	} {
		if err == nil || !strings.Contains(err.Error(), "a revoked member's key") {
			t.Errorf("%s has error %v, expected a refusal that names the key", name, err)
		}
	}
}

func TestRevocationDropsTheKeyThatAConcurrentChangeHasSeated(t *testing.T) {
	for _, isKeyReplaced := range []bool{false, true} {
		unseated := settle(consortium.Roster, signAs(consortium.Roster, newGovernorChange(0, 1, 2), 0, 1, 2))
		revocation := signAs(unseated, newRevocation(3), 0, 1)
		change, revokedKey := newGovernorChange(0, 1, 3), consortium.Members[3].RootKey
		if isKeyReplaced {
			unseated = applyAll(unseated, signAs(unseated, newReplacement(3), 0, 1))
			revokedKey = consortium.DeriveKey("replacement")
			change.ChangeGovernors.Governance.Governors[2].Key = roster.Key(testnetwork.PublicKey(revokedKey))
		}
		seated := settle(unseated, signAs(unseated, change, 0, 1))
		raced := settle(seated, revocation)
		if names := listGovernorNames(raced); !slices.Equal(names, []string{"member-0", "member-1"}) {
			t.Fatalf("the governors are %v, expected member-0 and member-1", names)
		}
		must(0, seated.CheckSubmission(revocation))

		takeover := must(seated.Propose(newRevocation(1)))
		must(0, takeover.Sign(revokedKey))
		attacked := applyAll(raced, signProposal(takeover, 0))
		expectRevoked(t, attacked, 3)

		continued := settle(attacked, signAs(attacked, newGovernorChange(0, 1, 4), 0, 1))
		exported := must(consortium.Roster.Apply(listEncodings(continued.Amendments())...))
		if names := listGovernorNames(exported); !slices.Equal(names, []string{"member-0", "member-1", "member-4"}) {
			t.Errorf("the governors after the next change are %v, expected members 0, 1 and 4", names)
		}
	}
}

func TestLateRemovalDropsTheKeyOfAMemberWhoseRevocationItRatifies(t *testing.T) {
	// The new governors support the revocation itself only with the first signers.
	for _, signerIndexes := range [][]int{{0, 1}, {1, 2}} {
		unseated := settle(consortium.Roster, signAs(consortium.Roster, newGovernorChange(0, 1, 2), 0, 1, 2))
		revocation := signAs(unseated, newRevocation(3), signerIndexes...)
		removal := signAs(applyAll(unseated, revocation), newRevocation(2), 0, 1, 2)
		raced := settle(settle(unseated, signAs(unseated, newGovernorChange(0, 1, 3), 0, 1)), revocation, removal)
		if names := listGovernorNames(raced); !slices.Equal(names, []string{"member-0", "member-1"}) {
			t.Errorf("the governors are %v, expected member-0 and member-1", names)
		}
		continued := settle(raced, signAs(raced, newGovernorChange(0), 0, 1))
		expectRevoked(t, must(consortium.Roster.Apply(listEncodings(continued.Amendments())...)), 2, 3)
	}
}

func TestRevokedGovernorIsReportedUntilASecondRevocation(t *testing.T) {
	revoked := settle(consortium.Roster, signAs(consortium.Roster, newRevocation(3), 0, 1, 2))
	seated := settle(revoked, signAs(revoked, newGovernorChange(0, 1, 3), 0, 1, 2))
	if governors := seated.ListRevokedGovernors(); len(governors) != 1 || governors[0].Name != "member-3" {
		t.Fatalf("the revoked governors are %v, expected member-3", governors)
	}
	repeated := signAs(seated, newRevocation(3), 0, 1)
	must(0, seated.CheckSubmission(repeated))
	if governors := settle(seated, repeated).ListRevokedGovernors(); len(governors) > 0 {
		t.Errorf("a second revocation leaves %v", governors)
	}
}

func TestRevocationThatBuildsOnAVoidAmendmentMustBeProposedAgain(t *testing.T) {
	genesis := consortium.Roster
	replacement := signAs(genesis, newReplacement(3), 0, 1, 2)
	revocation := signAs(settle(genesis, replacement), newRevocation(4), 0, 1, 2)
	members := applyAll(settle(genesis, signAs(genesis, newGovernorChange(0, 1, 2), 0, 1, 2)), replacement, revocation)
	if err := members.CheckSubmission(revocation); !errors.Is(err, roster.ErrRetiredGovernors) {
		t.Errorf("the submission has error %v, expected %v", err, roster.ErrRetiredGovernors)
	}
	expectRevoked(t, settle(members, signAs(members, newRevocation(4), 0, 1)), 4)
}

func TestRevocationOfAnEarlierEpochDropsNoGovernorByName(t *testing.T) {
	genesis := consortium.Roster
	change := newGovernorChange(0, 1, 2, 3, 4)
	governors := change.ChangeGovernors.Governance.Governors
	index := slices.IndexFunc(governors, func(governor roster.Governor) bool { return governor.Name == "member-4" })
	governors[index].Key = consortium.NewApplicant(7).Description.RootKey
	change.ChangeGovernors.Governance = roster.NewGovernance(governors)
	members := applyAll(settle(genesis, signAs(genesis, change, 0, 1, 2)), signAs(genesis, newRevocation(4), 0, 1, 2))
	expectRevoked(t, members, 4)
	if names := listGovernorNames(members); len(names) != 5 {
		t.Errorf("the governors are %v, expected all five", names)
	}
}

// A replaced key adds no weight, so neither the admission nor the replacement that ratifies it confirms the admission.
func TestFurtherSignatureMakesAProposalSignableAfterAKeyReplacement(t *testing.T) {
	members := applyAll(consortium.Roster, signAs(consortium.Roster, newAdmission(5), 0, 1, 2))
	proposal := must(members.Propose(newRevocation(4)))
	members = settle(members, signAs(members, newReplacement(2), 0, 1, 2))
	if err := members.CheckRatifiedSigners(proposal); err == nil || !strings.Contains(err.Error(), "add signatures") {
		t.Errorf("error is %v, expected the advice to add signatures", err)
	}
	members = applyAll(members, signAs(consortium.Roster, newAdmission(5), 0, 1, 2, 3))
	if err := members.CheckRatifiedSigners(proposal); err != nil {
		t.Errorf("error is %v after a further signature, expected none", err)
	}
}
