package roster_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// signVotes returns the votes that the members owe under current.
func signVotes(current *roster.Roster, members ...*testnetwork.Member) (votes [][]byte) {
	for _, member := range members {
		for _, vote := range current.ProposeVotes(member.ID, []block.Credential{member.Credential}) {
			votes = append(votes, signUpdateWith(vote, member))
		}
	}
	return votes
}

func applyAll(current *roster.Roster, updates ...[]byte) *roster.Roster {
	return must(current.ApplyAll(updates))
}

func getHash(update []byte) block.Hash { return must(roster.DecodeUpdate(update)).Hash() }

// inventChange returns a change by the founding governors whose hash is below that of genuine.
func inventChange(current *roster.Roster, genuine []byte) []byte {
	for attempt := 0; ; attempt++ {
		invented := changeGovernors(current, network.DeriveKey(fmt.Sprint("invented ", attempt)))
		if getHash(invented).String() < getHash(genuine).String() {
			return invented
		}
	}
}

func TestCompetingBranchesMergeInAnyOrder(t *testing.T) {
	genesis, applicant := network.Roster, network.NewApplicant(3)
	admit := network.Amend(genesis, roster.Change{Admit: &roster.Admission{Member: applicant.Description}})
	all := [][]byte{admit}
	for index, base := range []*roster.Roster{genesis, genesis, applyAll(genesis, admit)} {
		key, member := network.DeriveKey(fmt.Sprint("governor ", index)), network.Members[index]
		change := changeGovernors(base, key)
		branch := applyAll(base, change)
		revocation := &roster.Revocation{LastGood: block.ID{Creator: member.ID}}
		all = append(all, change, signChange(branch, roster.Change{Revoke: revocation}, key))
		all = append(all, signVotes(branch, member, applicant, network.Members[0])...)
	}
	rapid.Check(t, func(t *rapid.T) {
		subset := rapid.Permutation(all).Draw(t, "order")[rapid.IntRange(0, len(all)).Draw(t, "omitted"):]
		first := applyEager(t, subset)
		replayed := genesis
		for _, update := range first.Updates() {
			replayed = must(replayed.Merge(update.Encoding))
		}
		for _, other := range []*roster.Roster{replayed, applyEager(t, rapid.Permutation(subset).Draw(t, "otherOrder"))} {
			if !reflect.DeepEqual(listState(first), listState(other)) {
				t.Fatalf("rosters differ:\n%v\n%v", listState(first), listState(other))
			}
		}
	})
}

func TestVotesDefeatABranchThatRetiredGovernorsInvent(t *testing.T) {
	genesis, victim, applicant := network.Roster, network.Members[0], network.NewApplicant(3)
	genuine := changeGovernors(genesis, network.DeriveKey("governor"))
	expected := applyAll(genesis, genuine)
	honestVotes := signVotes(expected, victim, network.Members[1])

	forgedRoot := network.DeriveKey("forged root")
	invented := [][]byte{
		replaceRootKey(genesis, victim.ID, forgedRoot, "forged"),
		network.Amend(genesis, roster.Change{Admit: &roster.Admission{Member: applicant.Description}}),
	}
	invented = append(invented, inventChange(applyAll(genesis, invented...), genuine))
	misled := applyAll(genesis, invented...)
	impostor := *victim
	impostor.RootKey = forgedRoot
	impostor.Credential = impostor.Certify(impostor.SigningKey, 1)
	// Neither an invented member nor an invented root key votes on its own branch.
	invented = append(invented, signVotes(misled, network.Members[2], applicant, &impostor)...)

	for name, members := range map[string]*roster.Roster{
		"new node":    applyAll(genesis, slices.Concat(invented, [][]byte{genuine}, honestVotes)...),
		"pinned node": applyAll(expected.Pin(), invented...),
	} {
		if !reflect.DeepEqual(members.Governance(), expected.Governance()) || len(members.ListVoidAmendments()) != 3 {
			t.Errorf(
				"%s: governors are %v, with %d void amendments",
				name,
				members.Governance(),
				len(members.ListVoidAmendments()),
			)
		}
		if err := members.VerifyCredential(&impostor.Credential); !errors.Is(err, roster.ErrUnknownRootKey) {
			t.Errorf("%s: error for a credential of the invented root key is %v, expected ErrUnknownRootKey", name, err)
		}
		if member, _ := members.Member(applicant.ID); !member.HasVoidAdmission || member.Revocation == nil {
			t.Errorf("%s: the invented member is %+v, expected one without standing", name, member)
		}
	}

	// The order of Updates never lets the invented branch lead at a node that receives it in parts.
	receiver := genesis
	for index, update := range applyAll(misled, slices.Concat(invented, [][]byte{genuine}, honestVotes)...).Updates() {
		receiver = must(receiver.Merge(update.Encoding))
		if !reflect.DeepEqual(receiver.Governance(), expected.Governance()) {
			t.Errorf("after update %d, the governors are %v", index, receiver.Governance())
		}
	}
}

func TestAcceptedRootKeyStaysValidWhenItsAmendmentIsOmitted(t *testing.T) {
	genesis, member, newRoot := network.Roster, network.Members[0], network.DeriveKey("new root")
	replaced := applyAll(genesis, replaceRootKey(genesis, member.ID, newRoot, "new"))
	key := testnetwork.PublicKey(network.DeriveKey("second signing key"))
	credential := must(block.SignCredential(newRoot, network.ID, member.ID, key, 1))
	if votes := signVotes(replaced, member); len(votes) > 0 {
		t.Fatalf("the member accepts a root key of which it holds no credential")
	}
	acceptance := replaced.ProposeVotes(member.ID, []block.Credential{member.Credential, credential})[0]
	must(0, acceptance.Sign(member.SigningKey))

	members := applyAll(replaced, acceptance.AppendEncoding(nil), changeGovernors(genesis, newRoot))
	if err := members.VerifyCredential(&credential); err != nil {
		t.Error(err)
	}
	if actual, _ := members.Member(member.ID); actual.CurrentRootKey() != member.Credential.RootKey {
		t.Errorf("the root key of an omitted amendment is current")
	}
}

func TestRevokedOrReplacedKeyNoLongerGoverns(t *testing.T) {
	member, newKey := network.Members[0], roster.Key(testnetwork.PublicKey(network.DeriveKey("new root")))
	for name, change := range map[string]roster.Change{
		"revoked":  {Revoke: &roster.Revocation{LastGood: block.ID{Creator: member.ID}}},
		"replaced": {ReplaceRootKey: &roster.RootKeyChange{RootState: roster.RootState{Member: member.ID, RootKey: newKey}}},
	} {
		members := applyAll(network.Roster, network.SignAmendment(network.Roster, must(network.Roster.Propose(change))))
		governance := members.Governance()
		if _, hasNewKey := governance.FindGovernor(newKey); hasNewKey != (name == "replaced") {
			t.Errorf("%s: governors are %v", name, governance)
		}
		if actual, _ := members.Member(member.ID); actual.Revocation == nil && actual.RootGeneration == 0 {
			t.Errorf("%s: the member is unchanged", name)
		}
		for _, base := range []*roster.Roster{network.Roster, members} {
			amendment := must(base.Propose(roster.Change{ActivateFormat: &roster.FormatActivation{Version: 2}}))
			must(0, errors.Join(amendment.Sign(member.RootKey), amendment.Sign(network.Members[1].RootKey)))
			if next, err := members.Merge(amendment.AppendEncoding(nil)); err == nil && next.FormatVersion() != 1 {
				t.Errorf("%s: the key has completed the threshold of an amendment", name)
			}
		}
	}
}

func TestAmendmentsOfRetiredGovernorsAreBounded(t *testing.T) {
	members := applyAll(network.Roster, changeGovernors(network.Roster, network.DeriveKey("governor")))
	for sequence := range uint64(2000) {
		revocation := &roster.Revocation{LastGood: block.ID{Creator: network.Members[0].ID, Sequence: sequence}}
		next, err := members.Merge(network.Amend(network.Roster, roster.Change{Revoke: revocation}))
		if errors.Is(err, roster.ErrRetiredGovernors) {
			return
		}
		members = must(next, err)
	}
	t.Errorf("the roster holds %d amendments without effect", len(members.ListVoidAmendments()))
}

func TestHighestQuotaWins(t *testing.T) {
	genesis, applicant, initial := network.Roster, network.NewApplicant(3), roster.DefaultQuota()
	raise := func(member *block.MemberID, baseBytes, bytesPerSecond uint64) []byte {
		quota := roster.Quota{BaseBytes: baseBytes, BytesPerSecond: bytesPerSecond}
		return network.Amend(genesis, roster.Change{RaiseQuota: &roster.QuotaIncrease{Quota: quota, Member: member}})
	}
	members := applyAll(genesis,
		raise(&network.Members[0].ID, 3*initial.BaseBytes, 1),
		raise(nil, roster.MinQuotaBaseBytes, 2*initial.BytesPerSecond),
		network.Amend(genesis, roster.Change{Admit: &roster.Admission{Member: applicant.Description}}))
	factors := map[block.MemberID]uint64{network.Members[0].ID: 3, network.Members[1].ID: 1, applicant.ID: 1}
	for id, factor := range factors {
		expected := roster.Quota{BaseBytes: factor * initial.BaseBytes, BytesPerSecond: 2 * initial.BytesPerSecond}
		if member, _ := members.Member(id); member.Quota != expected {
			t.Errorf("quota of %s is %+v, expected %+v", member.Name, member.Quota, expected)
		}
	}
}
