package adversary

import (
	"bytes"
	"time"

	"github.com/salvora/blocklace/block"
)

// ForgeInPacks starts answering fetches with count forged blocks in turn, evenly over duration. They are of the three
// kinds of Forge. Meanwhile the adversary sends its peers ranges far ahead of its chain, so that they fetch from it.
func (a *Adversary) ForgeInPacks(count int, duration time.Duration) {
	const kindCount = 3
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
		forged := ahead[0]
		switch index % kindCount {
		case 0:
			forged = signForged(a.options.GetHead(peers[index/kindCount%len(peers)]), index)[0]
		case 1:
			forged = signForged(a.getOwnHead(), index)[0]
			forged.Bodies[bytes.Index(forged.Bodies, []byte(forgedPrefix))+len(forgedPrefix)] ^= 1
		}
		setPacks(forged.AppendEncoding(nil))
		a.SendRanges(peers, ahead)
	})
	a.options.Loop.PostAfter(duration, func() { setPacks() })
}
