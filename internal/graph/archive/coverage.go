package archive

import (
	"iter"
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
	for entry, err := range r.scanEntries(first, last) {
		if err != nil {
			return nil, err
		}
		c.addEntry(entry)
	}
	return c, nil
}

// scanEntries yields the entries of the segments from first to last, or an error.
func (r Reader) scanEntries(first, last uint32) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		for serial := first; serial <= last; serial++ {
			manifest, err := r.LoadManifest(serial)
			for start := 0; err == nil && start < len(manifest.Stripes); {
				stripes := CutStripes(manifest.Stripes[start:], SelectAll)
				var entries []Entry
				entries, err = r.ReadStripes(manifest, stripes, SelectAll)
				for i := range entries {
					if !yield(&entries[i], nil) {
						return
					}
				}
				start += len(stripes)
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

// IsWitnessed reports whether another creator points to the main-branch block id or to a descendant, within
// segmentCount segments after the one that holds it. It reports false for a creator that has forked.
func (r Reader) IsWitnessed(id block.ID, segmentCount uint32) (bool, error) {
	end, err := r.LoadState(r.SegmentCount)
	if err != nil || len(end.FindChain(id.Creator).Branches) > 1 {
		return false, err
	}
	first, err := r.FindMainSerial(id.Creator, id.Sequence)
	if err != nil {
		return false, err
	}
	for entry, err := range r.scanEntries(first, min(first+segmentCount, r.SegmentCount)) {
		if err != nil {
			return false, err
		}
		for _, pointer := range entry.Pointers() {
			if entry.Creator != id.Creator && pointer.ID.Creator == id.Creator && pointer.ID.Sequence >= id.Sequence {
				return true, nil
			}
		}
	}
	return false, nil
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
