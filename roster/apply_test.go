package roster_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

var network = testnetwork.New(1, 3)

func must[T any](value T, err error) T { return testnetwork.Must(value, err) }

func makeEndpoints(host string) []string { return []string{host + ":1", host + ":2", host + ":3"} }

func signChange(current *roster.Roster, change roster.Change, key ed25519.PrivateKey) []byte {
	amendment := must(current.Propose(change))
	must(0, amendment.Sign(key))
	return amendment.AppendEncoding(nil)
}

func moveMember(current *roster.Roster, member block.MemberID, root ed25519.PrivateKey, host string) []byte {
	return signChange(
		current,
		roster.Change{
			UpdateEndpoints: &roster.EndpointUpdate{RootState: roster.RootState{Member: member, Endpoints: makeEndpoints(host)}},
		},
		root,
	)
}

func replaceRootKey(current *roster.Roster, member block.MemberID, root ed25519.PrivateKey, host string) []byte {
	state := roster.RootState{
		Member:    member,
		RootKey:   roster.Key(testnetwork.PublicKey(root)),
		Endpoints: makeEndpoints(host),
	}
	return network.Amend(current, roster.Change{ReplaceRootKey: &roster.RootKeyChange{RootState: state}})
}

func changeGovernors(current *roster.Roster, key ed25519.PrivateKey) []byte {
	governance := roster.NewGovernance(
		[]roster.Governor{{Name: "secretariat", Key: roster.Key(testnetwork.PublicKey(key))}},
	)
	return network.Amend(current, roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: governance}})
}

// buildConcurrentUpdates returns updates of every kind, many of them in conflict.
func buildConcurrentUpdates() [][]byte {
	applicant, genesis := network.NewApplicant(3), network.Roster
	keys := []ed25519.PrivateKey{network.DeriveKey("a"), network.DeriveKey("b"), network.DeriveKey("c")}
	var updates [][]byte
	for _, name := range []string{"x", "y", "z"} {
		description := applicant.Description
		description.Name, description.Endpoints = name, makeEndpoints(name)
		updates = append(updates, network.Amend(genesis, roster.Change{Admit: &roster.Admission{Member: description}}))
	}
	admitted := must(genesis.Merge(updates[0]))
	for _, member := range []*testnetwork.Member{network.Members[0], applicant} {
		replacement := replaceRootKey(admitted, member.ID, keys[0], "a1")
		replaced := must(admitted.Merge(replacement))
		updates = append(updates, replacement,
			replaceRootKey(admitted, member.ID, keys[0], "a2"), replaceRootKey(admitted, member.ID, keys[1], "b"),
			replaceRootKey(replaced, member.ID, keys[2], "c"), replaceRootKey(replaced, member.ID, member.RootKey, "d"),
			moveMember(admitted, member.ID, member.RootKey, "m1"), moveMember(admitted, member.ID, member.RootKey, "m2"),
			moveMember(replaced, member.ID, keys[0], "m3"), moveMember(replaced, member.ID, keys[0], "m4"))
		for sequence := range uint64(2) {
			updates = append(
				updates,
				network.Amend(
					admitted,
					roster.Change{Revoke: &roster.Revocation{LastGood: block.ID{Creator: member.ID, Sequence: sequence}}},
				),
			)
		}
	}
	change := changeGovernors(must(genesis.ApplyAll(updates)), keys[0])
	changed := must(genesis.ApplyAll(append(updates, change)))
	return append(
		updates,
		change,
		signChange(changed, roster.Change{ActivateFormat: &roster.FormatActivation{Version: 2}}, keys[0]),
	)
}

func listState(members *roster.Roster) []any {
	var hashes []string
	for _, update := range members.Updates() {
		hashes = append(hashes, update.Hash.String())
	}
	slices.Sort(hashes)
	return []any{members.Members(), members.Governance(), members.FormatVersion(), hashes}
}

// applyEager retries waiting updates as a node does, and ignores those that never become applicable.
func applyEager(t *rapid.T, updates [][]byte) *roster.Roster {
	members := network.Roster
	for previous := (*roster.Roster)(nil); previous != members; {
		previous = members
		for _, update := range updates {
			if next, err := members.Merge(update); err == nil {
				members = next
			} else if !errors.Is(err, roster.ErrMissingDependency) {
				t.Fatal(err)
			}
		}
	}
	return members
}

func TestUpdatesMergeInAnyOrder(t *testing.T) {
	all := buildConcurrentUpdates()
	genesisState := fmt.Sprint(*network.Roster.Members()[0], *network.Roster.Members()[1], *network.Roster.Members()[2])
	rapid.Check(t, func(t *rapid.T) {
		subset := rapid.Permutation(all).Draw(t, "order")
		subset = subset[rapid.IntRange(0, len(all)).Draw(t, "omitted"):]
		first, second := applyEager(t, subset), applyEager(t, rapid.Permutation(subset).Draw(t, "otherOrder"))
		replayed := network.Roster
		for _, update := range first.Updates() {
			replayed = must(replayed.Merge(update.Encoding))
		}
		if !reflect.DeepEqual(listState(first), listState(second)) ||
			!reflect.DeepEqual(listState(first), listState(replayed)) {
			t.Fatalf("rosters differ:\n%v\n%v\n%v", listState(first), listState(second), listState(replayed))
		}
		if len(subset) == len(all) && first.FormatVersion() != 2 {
			t.Fatalf("the last update was not applied")
		}
	})
	after := fmt.Sprint(*network.Roster.Members()[0], *network.Roster.Members()[1], *network.Roster.Members()[2])
	if after != genesisState {
		t.Errorf("Merge modified its receiver: %s", after)
	}
}

func TestOnlyTheLatestEndpointUpdateIsKept(t *testing.T) {
	member, members := network.Members[0], network.Roster
	stale := moveMember(members, member.ID, member.RootKey, "stale")
	for i := range 10 {
		members = must(members.Merge(moveMember(members, member.ID, member.RootKey, fmt.Sprint("host", i))))
	}
	updated, _ := members.Member(member.ID)
	if updated.Endpoints[0] != "host9:1" || len(members.Updates()) != 1 || must(members.Merge(stale)) != members {
		t.Errorf("endpoints are %v with %d updates, expected host9 with 1", updated.Endpoints, len(members.Updates()))
	}
}

func TestSubmissionOfAnEndpointUpdateWithoutEffectIsRefused(t *testing.T) {
	member := network.Members[0]
	first := moveMember(network.Roster, member.ID, member.RootKey, "first")
	moved := must(network.Roster.Merge(first))
	for _, members := range []*roster.Roster{network.Roster, moved} { // A repeated submission succeeds too.
		if err := members.CheckSubmission(first); err != nil {
			t.Error(err)
		}
	}
	for _, later := range [][]byte{
		moveMember(moved, member.ID, member.RootKey, "second"),
		replaceRootKey(moved, member.ID, network.DeriveKey("new root"), "restored"),
	} {
		err := must(moved.Apply(later)).CheckSubmission(first)
		if err == nil || !strings.Contains(err.Error(), "without effect") {
			t.Errorf("error is %v, expected an update without effect", err)
		}
	}
}

func TestReplacedRootKeyKeepsOnlyItsCredentials(t *testing.T) {
	member, newRoot := network.Members[0], network.DeriveKey("new root")
	newCredential := must(block.SignCredential(newRoot, network.ID, member.ID, member.Credential.Key, 1))
	err := network.Roster.VerifyCredential(&newCredential)
	if !errors.Is(err, roster.ErrUnknownRootKey) || !errors.Is(err, roster.ErrMissingDependency) {
		t.Errorf("error before the amendment is %v, expected a missing root key", err)
	}
	redirection := moveMember(network.Roster, member.ID, member.RootKey, "redirected")
	members := must(
		network.Roster.ApplyAll(
			[][]byte{redirection, replaceRootKey(network.Roster, member.ID, newRoot, "restored"), redirection},
		),
	)
	err = errors.Join(members.VerifyCredential(&newCredential), members.VerifyCredential(&member.Credential))
	if err != nil {
		t.Error(err)
	}
	updated, _ := members.Member(member.ID)
	if updated.Endpoints[0] != "restored:1" || updated.CurrentRootKey() != newCredential.RootKey {
		t.Errorf("member is %+v, expected the amendment's key and endpoints", updated)
	}
}

func TestGovernorChangeMustRatifyKnownAmendments(t *testing.T) {
	admit := network.Amend(
		network.Roster,
		roster.Change{Admit: &roster.Admission{Member: network.NewApplicant(3).Description}},
	)
	admitted, key := must(network.Roster.Merge(admit)), network.DeriveKey("governor")
	stale := changeGovernors(network.Roster, key)
	if err := admitted.CheckSubmission(stale); err == nil || !strings.Contains(err.Error(), "does not ratify") {
		t.Errorf("error is %v, expected a missing ratification", err)
	}
	if err := admitted.CheckSubmission(changeGovernors(admitted, key)); err != nil {
		t.Error(err)
	}
	if err := must(network.Roster.Merge(stale)).CheckSubmission(admit); !errors.Is(err, roster.ErrRetiredGovernors) {
		t.Errorf("error is %v, expected ErrRetiredGovernors", err)
	}
}

func TestConcurrentAdmissionsCannotShareAName(t *testing.T) {
	var updates [][]byte
	for index, name := range []string{"Bank", "bank"} {
		description := network.NewApplicant(3 + index).Description
		description.Name = name
		updates = append(updates, network.Amend(network.Roster, roster.Change{Admit: &roster.Admission{Member: description}}))
	}
	if err := must(network.Roster.Merge(updates[0])).CheckSubmission(updates[1]); !errors.Is(err, roster.ErrNameInUse) {
		t.Errorf("error is %v, expected ErrNameInUse", err)
	}
}

func TestAdmissionBeyondTheMemberLimitIsRefused(t *testing.T) {
	t.Parallel()
	large := testnetwork.New(1, roster.MaxMembers-1, func(genesis *roster.Genesis) {
		genesis.Governance = roster.Governance{Threshold: 1, Governors: genesis.Governance.Governors[:1]}
	})
	newChange := func(index int) roster.Change {
		return roster.Change{Admit: &roster.Admission{Member: large.NewApplicant(index).Description}}
	}
	last, beyond := large.Amend(large.Roster, newChange(5000)), large.Amend(large.Roster, newChange(5001))
	if err := large.Roster.CheckSubmission(last); err != nil {
		t.Fatal(err)
	}
	full := must(large.Roster.Merge(last))
	_, proposalErr := full.Propose(newChange(5001))
	for _, err := range []error{proposalErr, full.CheckSubmission(beyond)} {
		if !errors.Is(err, roster.ErrTooManyMembers) {
			t.Errorf("error is %v, expected ErrTooManyMembers", err)
		}
	}
	if err := full.CheckSubmission(last); err != nil {
		t.Errorf("the last admission cannot be submitted again: %v", err)
	}
}

func FuzzUpdate(f *testing.F) {
	isSigned := map[block.Hash]bool{}
	for _, update := range buildConcurrentUpdates() {
		f.Add(update)
		isSigned[must(roster.DecodeUpdate(update)).Hash()] = true
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		amendment, err := roster.DecodeUpdate(data)
		if err != nil {
			return
		}
		if again, err := roster.ParseUpdateFile(must(amendment.Encode())); err != nil || !bytes.Equal(again, data) {
			t.Errorf("%x returns from its file as %x (%v)", data, again, err)
		}
		if next, err := network.Roster.Merge(data); err == nil && next != network.Roster && !isSigned[amendment.Hash()] {
			t.Errorf("applied %+v, which nobody signed", amendment.Change)
		}
	})
}

func FuzzFiles(f *testing.F) {
	f.Add(must(network.Genesis.Encode()))
	f.Add(must(roster.EncodeJoinFile(network.Members[0].Description, network.Members[0].RootKey)))
	for _, update := range buildConcurrentUpdates() {
		f.Add(must(must(roster.DecodeUpdate(update)).Encode()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if genesis, err := roster.ParseGenesis(data); err == nil {
			again := must(roster.ParseGenesis(must(genesis.Encode())))
			if must(roster.New(again)).NetworkID() != genesis.NetworkID() {
				t.Errorf("network ID changes when %q is saved again", data)
			}
		}
		description, err := roster.ParseJoinFile(data)
		if err == nil && description.Name != network.Members[0].Description.Name {
			t.Errorf("accepted the unsigned description %+v", description)
		}
		if update, err := roster.ParseUpdateFile(data); err == nil && len(update) <= roster.MaxUpdateBytes {
			must(roster.DecodeUpdate(update))
		}
	})
}
