package testvectors

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

type genesisVector struct {
	Name      string     `json:"name"`
	Text      string     `json:"text"`
	IsValid   bool       `json:"valid"`
	NetworkID block.Hash `json:"network_id,omitzero"`
}

func TestGeneses(t *testing.T) {
	network := newNetwork()
	written := string(syncFile(t, "genesis.json", must(network.Genesis.Encode())))
	// Without the stated ID, each invalid vector breaks only its own rule.
	text := string(must(jsonfile.Encode(network.Genesis)))
	replace := func(old, replacement string) string {
		if !strings.Contains(text, old) {
			t.Fatalf("genesis does not contain %q", old)
		}
		return strings.Replace(text, old, replacement, 1)
	}
	newValid := func(name, text string) genesisVector { return genesisVector{name, text, true, network.ID} }
	newInvalid := func(name, old, replacement string) genesisVector {
		return genesisVector{Name: name, Text: replace(old, replacement)}
	}
	reordered, cofactorless := newNetwork().Genesis, newNetwork().Genesis
	slices.Reverse(reordered.Members)
	slices.Reverse(reordered.Governance.Governors)
	cofactorless.Settings.SignatureRule = block.RuleCofactorless
	withQuota := newNetwork().Genesis
	withQuota.Settings.Quota = roster.Quota{BaseBytes: 64 << 20, BytesPerSecond: 64 << 10}
	firstKey, secondKey := network.Members[0].Description.RootKey.String(), network.Members[1].Description.RootKey.String()

	for _, vector := range syncVectors(t, "geneses.json", []genesisVector{
		newValid("as written", written),
		newValid("without network_id", text),
		{Name: "decomposed accent contradicts network_id", Text: strings.ReplaceAll(written, "é", "e\u0301")},
		newValid("byte order mark and CRLF", "\ufeff"+strings.ReplaceAll(text, "\n", "\r\n")),
		newValid("escaped characters", replace("é", `\u00e9`)),
		newValid("uppercase key", replace(firstKey, strings.ToUpper(firstKey))),
		newValid("members and governors reordered", string(must(reordered.Encode()))),
		{"cofactorless rule", string(must(cofactorless.Encode())), true, cofactorless.NetworkID()},
		{"quota", string(must(withQuota.Encode())), true, withQuota.NetworkID()},
		newInvalid("quota is too small", `"signature_rule"`,
			`"quota": {"base_bytes": 1048575, "bytes_per_second": 1}, "signature_rule"`),
		newInvalid("quota is zero", `"signature_rule"`,
			`"quota": {"base_bytes": 0, "bytes_per_second": 0}, "signature_rule"`),
		newInvalid("unknown format", "lace-genesis/1", "lace-genesis/2"),
		newInvalid("unknown field", `"settings"`, `"comment": "", "settings"`),
		newInvalid("field name in another case", `"settings"`, `"Settings"`),
		newInvalid("duplicate field", `"threshold": 2`, `"threshold": 3, "threshold": 2`),
		newInvalid("missing field", `"role": "regulator",`, ""),
		newInvalid("null", `"role": "regulator",`, `"role": "regulator", "endpoints": null,`),
		newInvalid("number with a fraction", `"threshold": 2`, `"threshold": 2.0`),
		newInvalid("boolean for a number", `"max_blocks_per_signature": 8`, `"max_blocks_per_signature": true`),
		newInvalid("threshold is no majority", `"threshold": 2`, `"threshold": 1`),
		newInvalid("threshold exceeds the governors", `"threshold": 2`, `"threshold": 4`),
		newInvalid("max_blocks_per_signature is 0", `"max_blocks_per_signature": 8`, `"max_blocks_per_signature": 0`),
		newInvalid("max_group_bytes is too small", "4194304", "131071"),
		newInvalid("unknown signature rule", "zip215", "rfc8032"),
		newInvalid("unknown key algorithm", "ed25519:", "ed448:"),
		newInvalid("key of small order", firstKey, roster.Key{1}.String()),
		newInvalid("duplicate root key", firstKey, secondKey),
		newInvalid("duplicate governor", `"key": "`+firstKey, `"key": "`+secondKey),
		newInvalid("duplicate name", "member-0", "member-1"),
		newInvalid("control character in a name", "member-0", `member\n0`),
		newInvalid("bidirectional override in a name", "member-0", `member\u202e0`),
		newInvalid("two endpoints", `"192.0.2.1:7400",`, ""),
		newInvalid("endpoint without a port", "192.0.2.1:7400", "192.0.2.1"),
	}) {
		genesis, err := roster.ParseGenesis([]byte(vector.Text))
		if checkValidity(t, vector.Name, vector.IsValid, err) && genesis.NetworkID() != vector.NetworkID {
			t.Errorf("%s: network ID is %s, expected %s", vector.Name, genesis.NetworkID(), vector.NetworkID)
		}
	}
}

type memberState struct {
	ID   block.MemberID `json:"id"`
	Name string         `json:"name"`
	// RootKeys has the current key last.
	RootKeys      []block.PublicKey `json:"root_keys"`
	Endpoints     []string          `json:"endpoints,omitempty"`
	LastGoodBlock *block.ID         `json:"last_good_block,omitempty"`
}

type updateVector struct {
	Name    string        `json:"name"`
	Updates []hexBytes    `json:"updates"`
	IsValid bool          `json:"valid"`
	Members []memberState `json:"members,omitempty"`
}

func listMemberStates(members *roster.Roster) (states []memberState) {
	for _, member := range members.Members() {
		states = append(states, memberState{member.ID, member.Name, member.RootKeys, member.Endpoints, member.Revocation})
	}
	return states
}

func signUpdate(amendment *roster.Amendment, keys ...ed25519.PrivateKey) []byte {
	for _, key := range keys {
		testnetwork.Must(0, amendment.Sign(key))
	}
	return amendment.AppendEncoding(nil)
}

// proposeVersion2 is Roster.Propose with the versions 1 and 2, which the earlier releases wrote.
func proposeVersion2(base *roster.Roster, change roster.Change) *roster.Amendment {
	amendment := must(base.Propose(change))
	amendment.Version = 0
	return amendment
}

// amendVersion2 is Network.Amend with proposeVersion2.
func amendVersion2(network *testnetwork.Network, base *roster.Roster, change roster.Change) []byte {
	amendment := proposeVersion2(base, change)
	amendment.ChangeGovernors = change.ChangeGovernors
	return network.SignAmendment(base, amendment)
}

func buildUpdateVectors(network *testnetwork.Network) []updateVector {
	first, second, applicant := network.Members[0], network.Members[1], network.NewApplicant(3)
	newKey := network.DeriveKey("replacement")
	newPublicKey := testnetwork.PublicKey(newKey)
	endpoints := []string{"x.example:1", "y.example:2", "z.example:65535"}
	propose := func(change roster.Change) *roster.Amendment { return proposeVersion2(network.Roster, change) }
	amend := func(change roster.Change) []byte { return amendVersion2(network, network.Roster, change) }
	revoke := func(id block.ID) roster.Change { return roster.Change{Revoke: &roster.Revocation{LastGood: id}} }
	// newValid expects the genesis members, with edit applied to the member of the given ID.
	newValid := func(name string, id block.MemberID, edit func(*memberState), updates ...hexBytes) updateVector {
		states := listMemberStates(network.Roster)
		index, found := slices.BinarySearchFunc(
			states,
			id,
			func(s memberState, id block.MemberID) int { return s.ID.Compare(id) },
		)
		if !found {
			states = slices.Insert(states, index, memberState{ID: id})
		}
		edit(&states[index])
		return updateVector{name, updates, true, states}
	}
	newInvalid := func(name string, updates ...hexBytes) updateVector { return updateVector{Name: name, Updates: updates} }

	admission := roster.Change{Admit: &roster.Admission{Member: applicant.Description, Predecessor: &second.ID}}
	admit := amend(admission)
	expectAdmitted := func(s *memberState) {
		s.Name, s.RootKeys = applicant.Description.Name, []block.PublicKey{testnetwork.PublicKey(applicant.RootKey)}
	}
	early, late := block.ID{
		Creator:  first.ID,
		Sequence: 5,
		Hash:     block.Hash{9},
	}, block.ID{
		Creator:  first.ID,
		Sequence: 300,
	}
	admitted := must(network.Roster.Apply(admit))
	governance := roster.NewGovernance([]roster.Governor{{Name: "secretariat", Key: roster.Key(newPublicKey)}})
	changeGovernors := amendVersion2(
		network,
		admitted,
		roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: governance}},
	)
	byNewGovernor := signUpdate(
		proposeVersion2(must(admitted.Apply(changeGovernors)), revoke(block.ID{Creator: applicant.ID, Hash: network.ID})),
		newKey,
	)
	move := roster.Change{
		UpdateEndpoints: &roster.EndpointUpdate{RootState: roster.RootState{Member: first.ID, Endpoints: endpoints}},
	}
	endsEpoch := propose(revoke(early))
	endsEpoch.ChangeGovernors.KeepsEpoch = false
	revokeGovernor := network.SignAmendment(network.Roster, endsEpoch)
	afterRevocation := must(must(network.Roster.Apply(revokeGovernor)).Propose(admission))
	byRevokedGovernor := signUpdate(afterRevocation, first.RootKey, second.RootKey)
	raiseQuota := func(member *block.MemberID) roster.Change {
		return roster.Change{RaiseQuota: &roster.QuotaIncrease{Quota: roster.DefaultQuota(), Member: member}}
	}
	activate := amend(roster.Change{ActivateFormat: &roster.FormatActivation{Version: 2}})
	assignRegions := amendVersion2(network, must(network.Roster.Apply(activate)), roster.Change{
		AssignRegions: &roster.RegionAssignment{Regions: map[block.MemberID]string{first.ID: "east", second.ID: "west"}},
	})
	otherNetwork := propose(admission)
	otherNetwork.Network[0] ^= 1
	const signatureSize = 33 + 64
	body, last := admit[:len(admit)-2*signatureSize], admit[len(admit)-signatureSize:]

	return []updateVector{
		newValid("admit", applicant.ID, expectAdmitted, admit),
		newValid("admit twice", applicant.ID, expectAdmitted, admit, admit),
		newValid(
			"earliest revocation wins",
			first.ID,
			func(s *memberState) { s.LastGoodBlock = &early },
			amend(revoke(early)),
			amend(revoke(late)),
		),
		newValid(
			"replace root key",
			first.ID,
			func(s *memberState) { s.RootKeys, s.Endpoints = append(slices.Clip(s.RootKeys), newPublicKey), nil },
			amend(
				roster.Change{
					ReplaceRootKey: &roster.RootKeyChange{
						RootState: roster.RootState{Member: first.ID, RootKey: roster.Key(newPublicKey)},
					},
				},
			),
		),
		newValid("change governors", applicant.ID, func(s *memberState) {
			expectAdmitted(s)
			s.LastGoodBlock = &block.ID{Creator: applicant.ID, Hash: network.ID}
		}, admit, changeGovernors, byNewGovernor),
		newValid("activate format", first.ID, func(*memberState) {}, activate),
		newValid("assign regions", first.ID, func(*memberState) {}, activate, assignRegions),
		newInvalid("regions in an update of version 3", activate, slices.Concat([]byte{3}, assignRegions[1:])),
		newValid(
			"update endpoints",
			first.ID,
			func(s *memberState) { s.Endpoints = endpoints },
			signUpdate(propose(move), first.RootKey),
		),
		newValid("revoke a governor", first.ID, func(s *memberState) { s.LastGoodBlock = &early }, revokeGovernor),
		newValid("raise a quota", first.ID, func(*memberState) {}, amend(raiseQuota(nil)), amend(raiseQuota(&first.ID))),
		newInvalid("signature of a revoked governor", revokeGovernor, byRevokedGovernor),
		newInvalid("governor change that omits an amendment", admit, revokeGovernor),
		newValid("quota of an unknown member", first.ID, func(*memberState) {},
			amendVersion2(network, admitted, raiseQuota(&applicant.ID))),
		newInvalid("below the threshold", signUpdate(propose(admission), first.RootKey)),
		newInvalid("one governor signs twice", slices.Concat(body, bytes.Repeat(last, 2))),
		newInvalid("signatures are not sorted", slices.Concat(body, last, admit[len(body):len(body)+signatureSize])),
		newInvalid("extra signature by an outsider", signUpdate(propose(admission), first.RootKey, second.RootKey, newKey)),
		newInvalid("changed signature", flipBit(admit, -2)),
		newInvalid("changed name", flipBit(admit, 68)),
		newInvalid("trailing byte", slices.Concat(admit, []byte{0})),
		newInvalid("another network", signUpdate(otherNetwork, first.RootKey, second.RootKey)),
		newValid("revocation of an unknown member", first.ID, func(*memberState) {},
			amendVersion2(network, admitted, revoke(block.ID{Creator: applicant.ID}))),
		newInvalid("governor change without its ratified amendment", changeGovernors),
		newInvalid("new governors without the change", admit, byNewGovernor),
		newInvalid("retired governors", admit, changeGovernors, amend(revoke(early))),
		newInvalid("endpoint update by another member", signUpdate(propose(move), second.RootKey)),
	}
}

// buildEpochVectors covers removals that keep the epoch. The network has three governors and the threshold 2.
func buildEpochVectors(network *testnetwork.Network) []updateVector {
	a, b, c, applicant := network.Members[0], network.Members[1], network.Members[2], network.NewApplicant(3)
	sign := func(base *roster.Roster, change roster.Change, keys ...ed25519.PrivateKey) []byte {
		return signUpdate(proposeVersion2(base, change), keys...)
	}
	revoke := func(member *testnetwork.Member) roster.Change {
		return roster.Change{Revoke: &roster.Revocation{LastGood: block.ID{Creator: member.ID, Sequence: 1}}}
	}
	newValid := func(name string, updates ...hexBytes) updateVector {
		members := network.Roster
		for _, update := range updates {
			members = must(members.Pin().Merge(update))
		}
		return updateVector{name, updates, true, listMemberStates(members)}
	}
	newInvalid := func(name string, updates ...hexBytes) updateVector { return updateVector{Name: name, Updates: updates} }

	genesis, newKey := network.Roster, network.DeriveKey("replacement")
	admission := roster.Change{Admit: &roster.Admission{Member: applicant.Description}}
	admit, admitByC := sign(genesis, admission, a.RootKey, b.RootKey), sign(genesis, admission, a.RootKey, c.RootKey)
	revokeC, revokeB := sign(genesis, revoke(c), a.RootKey, b.RootKey), sign(genesis, revoke(b), a.RootKey, c.RootKey)
	replaceA := sign(genesis, roster.Change{ReplaceRootKey: &roster.RootKeyChange{
		RootState: roster.RootState{Member: a.ID, RootKey: roster.Key(testnetwork.PublicKey(newKey))},
	}}, a.RootKey, b.RootKey)
	change := roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: genesis.Governance()}}
	changeAtGenesis := sign(genesis, change, a.RootKey, b.RootKey)
	changeAfterC := sign(must(genesis.Apply(revokeC)), change, a.RootKey, b.RootKey)
	changeAfterBoth := sign(must(genesis.Apply(revokeC, revokeB)), change, a.RootKey)
	afterReplacement := must(genesis.Apply(revokeC, replaceA))
	admitByOldKey := sign(must(genesis.Apply(revokeC)), admission, a.RootKey, b.RootKey)

	return []updateVector{
		newValid("admission before a removal that omits it", admit, revokeC),
		newValid("admission after a removal", revokeC, admit),
		newValid("two removals", revokeC, revokeB),
		newValid("removal and replacement", revokeC, replaceA),
		newValid("replacement and removal", replaceA, sign(genesis, revoke(c), b.RootKey, c.RootKey)),
		newValid("replacement signs", revokeC, replaceA, sign(afterReplacement, admission, newKey, b.RootKey)),
		newValid("last governor signs", revokeC, revokeB, sign(must(genesis.Apply(revokeC, revokeB)), admission, a.RootKey)),
		newValid("ratified removal", revokeC, revokeB, changeAfterBoth),
		newValid("removal ratifies what its governor signed", admitByC,
			sign(must(genesis.Apply(admitByC)), revoke(c), a.RootKey, b.RootKey)),
		newValid("removal brings what it ratifies", revokeC, admitByC,
			sign(must(genesis.Apply(admitByC)), revoke(b), a.RootKey, c.RootKey)),
		newInvalid("admission that depends on a removed governor", revokeC, admitByC),
		newInvalid("removal that voids an admission", admitByC, revokeC),
		newInvalid("admission that depends on a replaced key", revokeC, replaceA, admitByOldKey),
		newInvalid("listed removal is missing", revokeC, changeAfterBoth),
		newInvalid("removal by less than half", replaceA, sign(genesis, revoke(b), a.RootKey, c.RootKey)),
		newInvalid("governor change that omits a removal", revokeC, revokeB, changeAfterC),
		newInvalid("governor change for an earlier set", revokeC, changeAtGenesis),
		newInvalid("removal after the epoch", changeAtGenesis, revokeC),
	}
}

func TestUpdates(t *testing.T) {
	network := newNetwork()
	vectors := slices.Concat(buildUpdateVectors(network), buildEpochVectors(network), buildOrderedVectors(network))
	for _, vector := range syncVectors(t, "updates.json", vectors) {
		var updates [][]byte
		for _, update := range vector.Updates {
			updates = append(updates, update)
		}
		members, err := network.Roster.Apply(updates...)
		if checkValidity(t, vector.Name, vector.IsValid, err) &&
			!reflect.DeepEqual(listMemberStates(members), vector.Members) {
			t.Errorf("%s: members are %v, expected %v", vector.Name, listMemberStates(members), vector.Members)
		}
	}
}
