package archive

import (
	"math/big"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/yield"
)

// Coverage states which creators' blocks before some segments are in the causal past of which creators' blocks after
// them. It is valid only for creators without forks.
type Coverage struct {
	// state precedes the segments, and end follows them.
	state, end *State
	// clocks lists, by chain, what is known at the end of each of its entries.
	clocks [][]clock
}

// clock has a bit for each chain whose earlier blocks all precede the blocks from sequence on.
type clock struct {
	sequence uint64
	bits     *big.Int
}

// ComputeCoverage reads the segments from first to last. A block spreads into every chain within seconds.
func (r Reader) ComputeCoverage(first, last uint32) (*Coverage, error) {
	previous, err := r.LoadState(first - 1)
	if err != nil {
		return nil, err
	}
	c := &Coverage{state: previous, clocks: make([][]clock, len(previous.Chains))}
	if c.end, err = r.LoadState(last); err != nil {
		return nil, err
	}
	for serial := first; serial <= last; serial++ {
		manifest, err := r.LoadManifest(serial)
		if err != nil {
			return nil, err
		}
		for rest := manifest.Stripes; len(rest) > 0; {
			stripes := CutStripes(rest, SelectAll)
			entries, err := r.ReadStripes(manifest, stripes, SelectAll)
			if err != nil {
				return nil, err
			}
			for i := range entries {
				c.addEntry(&entries[i])
			}
			rest = rest[len(stripes):]
		}
	}
	return c, nil
}

// findChain omits a creator that has no block before the segments, or has forked by their end.
func (c *Coverage) findChain(creator block.MemberID) (index int, isFound bool) {
	index, isFound = c.state.searchChain(creator)
	return index, isFound && len(c.end.FindChain(creator).Branches) == 1
}

func (c *Coverage) addEntry(entry *Entry) {
	index, isFound := c.findChain(entry.Creator)
	if !isFound {
		return
	}
	yield.ToPoller()
	bits := new(big.Int).SetBit(c.findBits(index, entry.First), index, 1)
	for _, pointer := range entry.Pointers() {
		target, isFound := c.findChain(pointer.ID.Creator)
		if isFound && pointer.ID.Sequence >= c.state.Chains[target].Branches[MainBranch].Head.Sequence {
			bits.SetBit(bits.Or(bits, c.findBits(target, pointer.ID.Sequence)), target, 1)
		}
	}
	c.clocks[index] = append(c.clocks[index], clock{entry.Last(), bits})
}

// findBits returns a value that the caller must not modify.
func (c *Coverage) findBits(index int, sequence uint64) *big.Int {
	if count := countWhile(c.clocks[index], func(next *clock) bool { return next.sequence <= sequence }); count > 0 {
		return c.clocks[index][count-1].bits
	}
	return new(big.Int)
}

// Covers reports whether all of creator's blocks before the segments are known to precede the main-branch block origin.
func (c *Coverage) Covers(origin block.ID, creator block.MemberID) bool {
	source, isFound := c.findChain(origin.Creator)
	target, hasBlocks := c.state.searchChain(creator)
	return !hasBlocks || isFound && c.findBits(source, origin.Sequence).Bit(target) == 1
}
