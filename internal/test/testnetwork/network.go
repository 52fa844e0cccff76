// Package testnetwork derives a whole network from a seed: keys, credentials,
// genesis and signed chains. It serves tests, the simulator and benchmarks.
// Anyone who knows the seed knows every private key.
//
// Its functions panic on invalid arguments.
package testnetwork

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/roster"
)

// Network is a genesis with the private keys of its members.
type Network struct {
	Genesis *roster.Genesis
	// Roster is the genesis roster.
	Roster *roster.Roster
	ID     block.Hash
	// Members is in the order of creation, which is not the roster's order.
	Members []*Member

	seed uint64
}

// Member holds one organization's keys.
type Member struct {
	ID          block.MemberID
	Description roster.Description
	RootKey     ed25519.PrivateKey
	SigningKey  ed25519.PrivateKey
	// Credential certifies SigningKey from sequence 1.
	Credential block.Credential

	network *Network
}

// New returns a network of memberCount members named member-0, member-1 and so
// on, without endpoints and with default settings. Each edit may change the
// genesis, except for its members' order and root keys.
func New(seed uint64, memberCount int, edits ...func(*roster.Genesis)) *Network {
	network := &Network{seed: seed}
	descriptions := make([]roster.Description, memberCount)
	for i := range descriptions {
		network.Members = append(network.Members, network.deriveMember(i))
		descriptions[i] = network.Members[i].Description
	}
	network.Genesis = roster.NewGenesis(fmt.Sprintf("test-network-%d", seed), descriptions)
	for _, edit := range edits {
		edit(network.Genesis)
	}
	network.Roster = Must(roster.New(network.Genesis))
	network.ID = network.Roster.NetworkID()
	for i, member := range network.Members {
		member.Description = network.Genesis.Members[i]
		member.Credential = member.Certify(member.SigningKey, 1)
	}
	return network
}

// NewApplicant returns a member that the genesis lacks. index must be at least len(n.Members).
func (n *Network) NewApplicant(index int) *Member {
	member := n.deriveMember(index)
	member.Credential = member.Certify(member.SigningKey, 1)
	return member
}

func (n *Network) deriveMember(index int) *Member {
	name := fmt.Sprintf("member-%d", index)
	member := &Member{RootKey: n.DeriveKey(name + " root"), SigningKey: n.DeriveKey(name + " signing"), network: n}
	member.Description = roster.Description{Name: name, Role: "bank", RootKey: roster.Key(PublicKey(member.RootKey))}
	member.ID = member.Description.ID()
	return member
}

// DeriveKey returns the key that the network's seed and label determine.
func (n *Network) DeriveKey(label string) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Appendf(nil, "%d %s", n.seed, label))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Amend returns the update for exactly change, signed by just enough of the founding governors.
// Unlike Roster.Propose, it leaves a revoked or replaced key among the governors, so that
// amendments of one roster never compete.
func (n *Network) Amend(current *roster.Roster, change roster.Change) []byte {
	amendment := Must(current.Propose(change))
	amendment.ChangeGovernors = change.ChangeGovernors
	return n.SignAmendment(current, amendment)
}

// Revoke returns a revocation as Roster.Propose completes it, which a node accepts as a submission.
func (n *Network) Revoke(current *roster.Roster, lastGood block.ID) []byte {
	return n.SignAmendment(current, Must(current.Propose(roster.Change{Revoke: &roster.Revocation{LastGood: lastGood}})))
}

// AssignRegions returns the genesis roster with its format activated, and regions in effect.
func (n *Network) AssignRegions(regions map[block.MemberID]string) (*roster.Roster, error) {
	activation := roster.Change{ActivateFormat: &roster.FormatActivation{Version: roster.LatestFormat}}
	activated := Must(n.Roster.Apply(n.Amend(n.Roster, activation)))
	return activated.Apply(n.Amend(activated, roster.Change{AssignRegions: &roster.RegionAssignment{Regions: regions}}))
}

// SignAmendment returns the update, signed by just enough of the founders among the governors of current.
func (n *Network) SignAmendment(current *roster.Roster, amendment *roster.Amendment) []byte {
	governance := current.Governance()
	for _, member := range n.Members {
		_, isGovernor := governance.FindGovernor(member.Description.RootKey)
		if isGovernor && len(amendment.Signatures) < governance.Threshold {
			check(amendment.Sign(member.RootKey))
		}
	}
	return amendment.AppendEncoding(nil)
}

// Certify returns a credential for key under the member's RootKey.
func (m *Member) Certify(key ed25519.PrivateKey, firstSequence uint64) block.Credential {
	return Must(block.SignCredential(m.RootKey, m.network.ID, m.ID, PublicKey(key), firstSequence))
}

// PublicKey returns the public half of key.
func PublicKey(key ed25519.PrivateKey) block.PublicKey { return Must(block.PublicKeyOf(key)) }

// Must returns value, or panics if err is not nil.
func Must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
