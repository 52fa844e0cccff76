package testvectors

import (
	"crypto/ed25519"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// buildOrderedVectors covers version 3. The network has three governors and the threshold 2.
func buildOrderedVectors(network *testnetwork.Network) []updateVector {
	a, b, c, applicant := network.Members[0], network.Members[1], network.Members[2], network.NewApplicant(3)
	genesis, newKey := network.Roster, network.DeriveKey("replacement")
	sign := func(base *roster.Roster, change roster.Change, keys ...ed25519.PrivateKey) []byte {
		return signUpdate(must(base.Propose(change)), keys...)
	}
	after := func(updates ...[]byte) *roster.Roster { return must(genesis.PinAll(updates)) }
	revoke := func(member *testnetwork.Member) roster.Change {
		return roster.Change{Revoke: &roster.Revocation{LastGood: block.ID{Creator: member.ID, Sequence: 1}}}
	}
	install := func(members ...*testnetwork.Member) roster.Change {
		var governors []roster.Governor
		for _, member := range members {
			governors = append(governors, roster.Governor{Name: member.Description.Name, Key: member.Description.RootKey})
		}
		return roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: roster.NewGovernance(governors)}}
	}
	// newValid expects the members of base, of which exactly those in revoked are revoked.
	newValid := func(name string, base *roster.Roster, revoked []*testnetwork.Member, updates ...hexBytes) updateVector {
		states := listMemberStates(base)
		for index := range states {
			states[index].LastGoodBlock = nil
			if slices.ContainsFunc(revoked, func(member *testnetwork.Member) bool { return member.ID == states[index].ID }) {
				states[index].LastGoodBlock = &block.ID{Creator: states[index].ID, Sequence: 1}
			}
		}
		return updateVector{name, updates, true, states}
	}
	newInvalid := func(name string, updates ...hexBytes) updateVector { return updateVector{Name: name, Updates: updates} }
	only := func(members ...*testnetwork.Member) []*testnetwork.Member { return members }

	admission := roster.Change{Admit: &roster.Admission{Member: applicant.Description}}
	admit, revokeC := sign(genesis, admission, a.RootKey, b.RootKey), sign(genesis, revoke(c), a.RootKey, b.RootKey)
	revokeApplicant := sign(after(admit), revoke(applicant), a.RootKey, b.RootKey)
	revokeBByC := sign(genesis, revoke(b), a.RootKey, c.RootKey)
	legacyRevokeC := signUpdate(proposeVersion2(genesis, revoke(c)), a.RootKey, b.RootKey)
	change := sign(genesis, install(a, b, c), a.RootKey, b.RootKey)
	replaceA := sign(genesis, roster.Change{ReplaceRootKey: &roster.RootKeyChange{
		RootState: roster.RootState{Member: a.ID, RootKey: roster.Key(testnetwork.PublicKey(newKey))},
	}}, a.RootKey, b.RootKey)
	revokeCAfterA := sign(genesis, revoke(c), b.RootKey, c.RootKey)
	ratifiesStranger := must(genesis.Propose(install(a, b, c)))
	ratifiesStranger.ChangeGovernors.Ratified = []block.Hash{must(roster.DecodeUpdate(revokeApplicant)).Hash()}
	earlyChange := signUpdate(ratifiesStranger, a.RootKey, b.RootKey)
	move := must(genesis.Propose(roster.Change{
		UpdateEndpoints: &roster.EndpointUpdate{RootState: roster.RootState{Member: a.ID}},
	}))
	move.Version = 3
	namesake := *c
	namesake.Description.RootKey = applicant.Description.RootKey
	seatNamesake := sign(genesis, install(a, b, &namesake), a.RootKey, b.RootKey)
	unseatC := sign(genesis, install(a, b), a.RootKey, b.RootKey)
	signBoth := func(change roster.Change, earlier ...[]byte) []byte {
		return sign(after(append([][]byte{unseatC}, earlier...)...), change, a.RootKey, b.RootKey)
	}
	seatC, revokeUnseatedC := signBoth(install(a, b, c)), signBoth(revoke(c))
	replaceC := signBoth(roster.Change{ReplaceRootKey: &roster.RootKeyChange{
		RootState: roster.RootState{Member: c.ID, RootKey: roster.Key(testnetwork.PublicKey(newKey))},
	}})
	rekeyed := *c
	rekeyed.Description.RootKey = roster.Key(testnetwork.PublicKey(newKey))
	revokeBAfterC := signBoth(revoke(b), revokeUnseatedC)
	seatRekeyedC := signBoth(install(a, b, &rekeyed), replaceC)

	return []updateVector{
		newValid("version 3: revocation", genesis, only(c), revokeC),
		newValid("version 3: late removal", genesis, only(b, c), revokeC, sign(genesis, revoke(b), a.RootKey, b.RootKey)),
		newValid("version 3: removal after its epoch", genesis, only(c), change, revokeC),
		newValid("version 3: change ratifies a removal of an earlier epoch", genesis, only(c), change, revokeC,
			sign(after(change, revokeC), install(a), a.RootKey, b.RootKey)),
		newValid("version 3: change lists a late removal", after(replaceA), only(c), replaceA, revokeCAfterA,
			sign(after(replaceA, revokeCAfterA), install(b), newKey, b.RootKey)),
		newValid("version 3: revocation that a change omits", after(admit), only(applicant), admit, revokeApplicant,
			sign(after(admit), install(a, b), a.RootKey, b.RootKey)),
		newValid("version 3: revocation before the admission", after(admit), only(applicant), revokeApplicant, admit),
		newValid(
			"version 3: revocation ratified before the admission",
			after(admit),
			only(applicant),
			revokeApplicant,
			earlyChange,
			sign(after(revokeApplicant, earlyChange), admission, a.RootKey, b.RootKey),
		),
		newValid("version 3: half suffices under a legacy authority", genesis, only(b, c), legacyRevokeC, revokeBByC),
		newValid("version 3: removal of an earlier epoch drops no key by name", genesis, only(c), seatNamesake, revokeC,
			sign(after(seatNamesake, revokeC), install(a), a.RootKey, applicant.RootKey)),
		newInvalid("version 3: removal by half", revokeC, revokeBByC),
		newInvalid("version 3: removal of version 1 by half", revokeC,
			signUpdate(proposeVersion2(genesis, revoke(b)), a.RootKey, c.RootKey)),
		newInvalid("version 3: removal of version 1 after its epoch", change, legacyRevokeC),
		newInvalid("version 3: replacement after its epoch", change, replaceA),
		newInvalid("version 3: removal by retired governors", sign(genesis, install(a, c), a.RootKey, b.RootKey), revokeC),
		newInvalid("version 3: removal of the last governor", sign(genesis, install(c), a.RootKey, b.RootKey), revokeCAfterA),
		newInvalid("version 3: change skips a late removal", replaceA, revokeCAfterA,
			sign(after(replaceA), install(b), b.RootKey, c.RootKey)),
		newInvalid("version 3: endpoint update", signUpdate(move, a.RootKey)),
		newValid("version 3: change lists a revocation that has dropped a key", genesis, only(c),
			unseatC, seatC, revokeUnseatedC, signBoth(install(a), seatC, revokeUnseatedC)),
		newInvalid("version 3: signature of a revoked member that a change has seated", unseatC, seatC, revokeUnseatedC,
			sign(after(unseatC, seatC), admission, a.RootKey, c.RootKey)),
		newValid("version 3: revocation drops a replaced root key", after(unseatC, replaceC), only(c),
			unseatC, replaceC, seatRekeyedC, revokeUnseatedC, signBoth(install(a), replaceC, seatRekeyedC, revokeUnseatedC)),
		newInvalid("version 3: signature of a revoked member's replaced root key", unseatC, replaceC, seatRekeyedC,
			revokeUnseatedC, sign(after(unseatC, replaceC, seatRekeyedC), admission, a.RootKey, newKey)),
		newValid("version 3: revocation precedes the late removal that ratifies it", genesis, only(b, c),
			unseatC, seatC, revokeUnseatedC, revokeBAfterC,
			sign(after(unseatC, seatC, revokeUnseatedC, revokeBAfterC), install(a), a.RootKey)),
	}
}
