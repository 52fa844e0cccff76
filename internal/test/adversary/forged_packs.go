package adversary

import (
	"bytes"
	"time"

	"github.com/salvora/blocklace/block"
)

// ForgeInPacks starts answering fetches with forged blocks of the three kinds of Forge, which it renews count times,
// evenly over duration. Meanwhile the adversary sends its peers ranges far ahead of its chain,
// so that they fetch from it.
func (a *Adversary) ForgeInPacks(count int, duration time.Duration) {
	peers := a.options.Peers
	signForged := func(parent block.ID, index int) []block.Range {
		ranges, _ := a.options.Identity.SignBranch(Branch{Parent: parent, Index: index, BlockCount: 1, isForged: true})
		return ranges
	}
	setPacks := func(packs ...[]byte) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.imported.packs = packs
	}
	a.spreadSteps(count, duration, func(index int) {
		// Sequences are two apart, and beyond those of Forge, so that no two ranges attest the same one.
		missing := block.ID{
			Creator:  a.getOwnHead().Creator,
			Sequence: 2 * (progressExcess + uint64(index)),
			Hash:     block.Hash{1},
		}
		ahead := signForged(missing, index)
		altered := signForged(a.getOwnHead(), index)[0]
		altered.Bodies[bytes.Index(altered.Bodies, []byte(forgedPrefix))+len(forgedPrefix)] ^= 1
		foreign := signForged(a.options.GetHead(peers[index%len(peers)]), index)[0]
		// A peer backs off after a few fetches. Each one starts a pack later, so three of them try every kind.
		setPacks(altered.AppendEncoding(nil), foreign.AppendEncoding(nil), ahead[0].AppendEncoding(nil))
		a.SendRanges(peers, ahead)
	})
	a.options.Loop.PostAfter(duration, func() { setPacks() })
}
