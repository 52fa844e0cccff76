package testvectors

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/test/adversary"
)

// listRetiredKeyCases returns bundles in which a key signs a block after the rotation that has replaced it.
func listRetiredKeyCases() (cases []bundleCase) {
	network := newNetwork()
	member := network.Members[0]
	thief := adversary.Identity{
		NetworkID: network.ID, Signer: member.SigningKey, Credential: member.Credential, MaxRangeBlocks: 1,
	}
	for _, forgery := range []struct {
		name          string
		firstSequence uint64
		hasCredential bool
	}{
		{"retired-key-repeats-its-credential", 1, true},
		{"retired-key-signs-without-a-credential", 2, false},
	} {
		chain := member.NewChain()
		chain.Append()
		chain.RotateKey()
		chain.Append()
		branch := adversary.Branch{Parent: chain.Head(), BlockCount: 1, HasCredential: forgery.hasCredential}
		ranges, forged := thief.SignBranch(branch)
		b := bundle.NewDecision(network.Roster, forged)
		b.AddAttestation(new(chain.Attest(forgery.firstSequence, chain.Head().Sequence)))
		b.AddAttestation(&block.Attestation{Range: ranges[0], Credential: member.Credential})
		cases = append(cases, bundleCase{name: forgery.name, file: must(b.Encode())})
	}
	return cases
}
