package roster_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

var consortium = testnetwork.New(2, 5)

// signAs returns the amendment that base proposes, signed by the root keys of the members at signerIndexes.
func signAs(base *roster.Roster, change roster.Change, signerIndexes ...int) []byte {
	return signProposal(must(base.Propose(change)), signerIndexes...)
}

func newRevocation(index int) roster.Change {
	return roster.Change{Revoke: &roster.Revocation{LastGood: block.ID{Creator: consortium.Members[index].ID}}}
}

func newAdmission(index int) roster.Change {
	return roster.Change{Admit: &roster.Admission{Member: consortium.NewApplicant(index).Description}}
}

func listGovernorNames(members *roster.Roster) (names []string) {
	for _, governor := range members.Governance().Governors {
		names = append(names, governor.Name)
	}
	slices.Sort(names)
	return names
}

func listEncodings(updates []roster.Update) (encodings [][]byte) {
	for _, update := range updates {
		encodings = append(encodings, update.Encoding)
	}
	return encodings
}

// The one that loses the vote stands exactly if the target of the other is not needed for its threshold.
func TestConcurrentRevocationsBothStandIfTheirSignersRemain(t *testing.T) {
	genesis := consortium.Roster
	rapid.Check(t, func(t *rapid.T) {
		drawSigners := func() []int {
			return rapid.Permutation([]int{0, 1, 2, 3, 4}).Draw(t, "signers")[:rapid.IntRange(3, 5).Draw(t, "signerCount")]
		}
		targets, loserSigners := rapid.Permutation([]int{3, 4}).Draw(t, "targets"), drawSigners()
		winner := signAs(genesis, newRevocation(targets[0]), drawSigners()...)
		loser := signAs(genesis, newRevocation(targets[1]), loserSigners...)
		members := applyAll(genesis, append(signVotes(applyAll(genesis, winner), consortium.Members...), winner, loser)...)
		if len(loserSigners) == 3 && slices.Contains(loserSigners, targets[0]) {
			if void := listEncodings(members.ListVoidAmendments()); !reflect.DeepEqual(void, [][]byte{loser}) {
				t.Fatalf("%d amendments are void, expected the revocation with 2 signers of 4 in office", len(void))
			}
			members = applyAll(members, signAs(genesis, newRevocation(targets[1]), 0, 1, 2))
		}
		if names := listGovernorNames(members); !slices.Equal(names, []string{"member-0", "member-1", "member-2"}) {
			t.Fatalf("governors are %v", names)
		}
		for _, index := range []int{3, 4} {
			if member, _ := members.Member(consortium.Members[index].ID); member.Revocation == nil {
				t.Fatalf("%s is not revoked", member.Name)
			}
		}
		if err := members.CheckSubmission(signAs(members, newAdmission(5), 0, 1)); err != nil {
			t.Fatalf("two of the three remaining governors cannot amend: %v", err)
		}
	})
}

func TestRevocationKeepsAnAmendmentThatIsBeingSigned(t *testing.T) {
	genesis := consortium.Roster
	revocation, admission := signAs(genesis, newRevocation(4), 0, 1, 2), signAs(genesis, newAdmission(5), 1, 2, 3)
	for _, order := range [][][]byte{{revocation, admission}, {admission, revocation}} {
		members := applyAll(genesis, order[0])
		if err := members.CheckSubmission(order[1]); err != nil {
			t.Errorf("the second submission is refused: %v", err)
		}
		if count := len(applyAll(members, order[1]).Amendments()); count != 2 {
			t.Errorf("%d amendments are in effect, expected 2", count)
		}
	}
}

func TestRemovedGovernorsAddNoWeight(t *testing.T) {
	genesis := consortium.Roster
	members := applyAll(genesis, signAs(genesis, newRevocation(3), 0, 1, 2), signAs(genesis, newRevocation(4), 0, 1, 2))
	members = applyAll(members, signVotes(members, consortium.Members[:3]...)...)
	for _, change := range []roster.Change{newAdmission(5), newRevocation(1)} {
		update := signAs(genesis, change, 0, 3, 4)
		if err := members.CheckSubmission(update); !errors.Is(err, roster.ErrBelowThreshold) {
			t.Errorf("error is %v, expected ErrBelowThreshold", err)
		}
		next := applyAll(members, update)
		if len(next.ListVoidAmendments()) != 1 || len(next.Amendments()) != 2 {
			t.Errorf("one governor and two removed keys have put %+v into effect", change)
		}
		// Copies of one amendment add up.
		if count := len(applyAll(next, signAs(genesis, change, 2, 3, 4)).Amendments()); count != 3 {
			t.Errorf("%d amendments are in effect with a second signer in office, expected 3", count)
		}
	}
}

func TestRemovalThatEndsTheEpochVoidsWhatItOmits(t *testing.T) {
	genesis := consortium.Roster
	removal := must(genesis.Propose(newRevocation(4)))
	removal.ChangeGovernors.KeepsEpoch = false // as in the second release
	members := applyAll(genesis, consortium.SignAmendment(genesis, removal), signAs(genesis, newAdmission(5), 0, 1, 2))
	if count := len(members.ListVoidAmendments()); count != 1 {
		t.Errorf("%d amendments are void, expected the admission", count)
	}
}

func TestRevocationRemovesAKeyThatWasReplacedMeanwhile(t *testing.T) {
	genesis := consortium.Roster
	key := roster.Key(testnetwork.PublicKey(consortium.DeriveKey("replacement")))
	state := roster.RootState{Member: consortium.Members[4].ID, RootKey: key}
	replacement := signAs(genesis, roster.Change{ReplaceRootKey: &roster.RootKeyChange{RootState: state}}, 0, 1, 2)
	revocation := signAs(genesis, newRevocation(4), 0, 1, 2)
	for _, order := range [][][]byte{{replacement, revocation}, {revocation, replacement}} {
		if names := listGovernorNames(must(genesis.PinAll(order))); len(names) != 4 {
			t.Errorf("governors are %v, expected those without member-4", names)
		}
	}
}

// drawHistory returns updates that were each proposed from a random part of the earlier ones.
func drawHistory(t *rapid.T) (all [][]byte) {
	start := consortium.Roster
	if rapid.Bool().Draw(t, "hasMembersWithoutSeat") {
		all = append(all, signAs(start, newGovernorChange(0, 1, 2), 0, 1, 2))
		start = applyAll(start, all...)
	}
	for range rapid.IntRange(1, 8).Draw(t, "count") {
		base := start
		for _, update := range all {
			if next, err := base.Merge(update); err == nil && rapid.Bool().Draw(t, "isKnown") {
				base = next
			}
		}
		governance := base.Governance()
		index := rapid.IntRange(0, 4).Draw(t, "subject")
		amendment, err := base.Propose(rapid.SampledFrom([]roster.Change{
			newRevocation(index), newRevocation(index), newAdmission(5 + index),
			{ChangeGovernors: &roster.GovernorChange{Governance: governance}}, newGovernorChange(0, 1, max(index, 2)),
		}).Draw(t, "change"))
		if err != nil {
			continue
		}
		for _, member := range rapid.Permutation(consortium.Members).Draw(t, "signers") {
			_, isGovernor := governance.FindGovernor(member.Description.RootKey)
			if isGovernor && len(amendment.Signatures) < governance.Threshold {
				must(0, amendment.Sign(member.RootKey))
			}
		}
		update := amendment.AppendEncoding(nil)
		voter := rapid.SampledFrom(consortium.Members).Draw(t, "voter")
		all = append(append(all, update), signVotes(applyAll(base, update), voter)...)
	}
	return all
}

func TestRemovalsMergeInAnyOrderAndExportInOrder(t *testing.T) {
	genesis := consortium.Roster
	rapid.Check(t, func(t *rapid.T) {
		all := drawHistory(t)
		expected, replayed := applyAll(genesis, all...), genesis
		for _, update := range expected.Updates() {
			replayed = must(replayed.Merge(update.Encoding))
		}
		exported := listEncodings(expected.Amendments())
		for name, actual := range map[string]*roster.Roster{
			"permuted": applyAll(genesis, rapid.Permutation(all).Draw(t, "order")...), "replayed": replayed,
			"bundle": must(genesis.Apply(exported...)), "files": must(genesis.PinAll(exported)),
		} {
			if !reflect.DeepEqual(listEncodings(actual.Amendments()), exported) ||
				!reflect.DeepEqual(actual.Governance(), expected.Governance()) {
				t.Fatalf("the %s roster differs: governors %v, expected %v", name, actual.Governance(), expected.Governance())
			}
			if err := actual.CheckRatifiedSigners(must(expected.Propose(newGovernorChange(0, 1, 2)))); err != nil {
				t.Fatalf("the %s roster refuses a current proposal: %v", name, err)
			}
		}
	})
}
