package pack_test

import (
	"errors"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/test/adversary"
)

func TestRetiredKeyCannotExtendAChain(t *testing.T) {
	member := network.Members[0]
	chain := member.NewChain()
	ranges := []*block.HashedRange{chain.Extend(2)}
	chain.RotateKey()
	ranges = append(ranges, chain.Extend(2), chain.Extend(2))
	thief := adversary.Identity{
		NetworkID: network.ID, Signer: member.SigningKey, Credential: member.Credential, MaxRangeBlocks: 1,
	}
	forged, _ := thief.SignBranch(adversary.Branch{Parent: chain.Head(), BlockCount: 1, HasCredential: true})
	for heldCount := range len(ranges) + 1 {
		receiver := newNode(t, ranges[:heldCount]...)
		var data []byte
		for _, signed := range ranges[heldCount:] {
			data = signed.AppendEncoding(data)
		}
		_, err := must(receiver.verifyPack(forged[0].AppendEncoding(data))).Close(receiver.Committed())
		if !errors.Is(err, pack.ErrInvalid) || !errors.Is(err, block.ErrRetiredKey) {
			t.Errorf("with %d ranges held, error is %v, expected an invalid pack with a retired key", heldCount, err)
		}
	}
}
