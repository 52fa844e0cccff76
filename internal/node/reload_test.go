package node

import (
	"testing"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func TestReloadKeepsTheKeyThatOwesAnAcceptance(t *testing.T) {
	keys := testnetwork.New(1, 3)
	member, rotated := keys.Members[0], *keys.Members[0]
	rotated.RootKey, rotated.SigningKey = keys.DeriveKey("new root"), keys.DeriveKey("new signing key")
	oldKey := signer.Key{Signer: member.SigningKey, Credential: member.Credential}
	newKey := signer.Key{Signer: rotated.SigningKey, Credential: rotated.Certify(rotated.SigningKey, 2)}
	newSetup := func(held ...signer.Key) *Setup {
		return &Setup{Self: network.Peer{Member: member.ID}, Keyring: signer.New(held...)}
	}
	state := roster.RootState{Member: member.ID, RootKey: roster.Key(testnetwork.PublicKey(rotated.RootKey))}
	replacement := keys.Amend(keys.Roster, roster.Change{ReplaceRootKey: &roster.RootKeyChange{RootState: state}})
	members, both := testnetwork.Must(keys.Roster.Apply(replacement)), newSetup(oldKey, newKey)

	if err := checkVoteIsKept(members, newSetup(oldKey), both); err != nil {
		t.Errorf("the new key cannot be added: %v", err)
	}
	for _, current := range []*Setup{newSetup(oldKey), both} {
		if checkVoteIsKept(members, current, newSetup(newKey)) == nil {
			t.Error("the old key is dropped before the acceptance")
		}
	}
	acceptance := members.ProposeVotes(member.ID, both.Keyring.Credentials())[0]
	testnetwork.Must(0, acceptance.Sign(member.SigningKey))
	members = testnetwork.Must(members.Merge(acceptance.AppendEncoding(nil)))
	if err := checkVoteIsKept(members, both, newSetup(newKey)); err != nil {
		t.Errorf("the old key cannot be dropped after the acceptance: %v", err)
	}
}
