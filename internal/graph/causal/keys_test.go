package causal

import (
	"errors"
	"testing"

	"github.com/salvora/blocklace/block"
)

func TestRetiredKeyIsRefusedAfterAStoredOrPendingRotation(t *testing.T) {
	for _, isPending := range []bool{false, true} {
		f := newFixture(t, 1<<20)
		chain := f.chains[0]
		f.offer(chain.Extend(1))
		chain.RotateKey()
		if isPending {
			chain.Append(f.chains[1].Append())
		}
		f.offer(chain.Extend(1))
		// A range that overlaps the chain repeats the first credential without putting it into effect.
		chain.Append()
		if err := f.CheckKeys(chain.SignRange(1, chain.Head().Sequence)); err != nil {
			t.Errorf("pending=%t: %v", isPending, err)
		}
		forged := &block.HashedRange{
			Range:               block.Range{Creator: testNetwork.Members[0].ID, First: chain.Head().Sequence, Count: 1},
			Credentials:         []block.Credential{testNetwork.Members[0].Credential},
			CredentialSequences: []uint64{chain.Head().Sequence},
		}
		if err := f.CheckKeys(forged); !errors.Is(err, block.ErrRetiredKey) || isPending != (f.PendingBytes() > 0) {
			t.Errorf("pending=%t: error is %v with %d pending bytes, expected ErrRetiredKey", isPending, err, f.PendingBytes())
		}
	}
}
