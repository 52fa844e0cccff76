package causal

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// These limits keep the work of a prediction proportional to the ranges that arrive.
const (
	maxPredictionRounds  = 64
	maxPendingPerArrival = 4
)

// PredictHeads returns, for the creators of arriving, the sequence up to which Drain would commit
// if those ranges were added in order. It compares sequences only and verifies nothing. It returns nil
// if the ranges could form a group over the size limit, or if the prediction takes too long.
func (g *Gate) PredictHeads(arriving []*block.HashedRange) map[block.MemberID]uint64 {
	var ranges []*block.HashedRange
	for _, pending := range g.order {
		if len(ranges)+len(pending.entries) > maxPendingPerArrival*len(arriving) {
			return nil
		}
		for _, entry := range pending.entries {
			ranges = append(ranges, entry.Range)
		}
	}
	p := prediction{view: g.view, chains: make(map[block.MemberID]*predictedChain, len(arriving))}
	byteCount := 0
	for _, signed := range slices.Concat(ranges, arriving) {
		if p.assumeCommit(signed) {
			byteCount += signed.EncodedSize()
		}
	}
	for round := 0; round < maxPredictionRounds && byteCount <= g.maxGroupBytes; round++ {
		if p.withdrawOpenRanges() {
			continue
		}
		heads := make(map[block.MemberID]uint64, len(p.chains))
		for creator, chain := range p.chains {
			heads[creator] = chain.head
		}
		return heads
	}
	return nil
}

// prediction assumes that each range commits, and then withdraws that assumption until it is consistent.
type prediction struct {
	view         blockstore.View
	chains       map[block.MemberID]*predictedChain
	dependencies []dependency
}

type predictedChain struct{ committed, head uint64 }

// dependency is a pointer to a block that is not committed. Without that block, source ends at previousHead.
type dependency struct {
	source, target               *predictedChain
	previousHead, targetSequence uint64
}

func (p *prediction) getChain(creator block.MemberID) *predictedChain {
	chain := p.chains[creator]
	if chain == nil {
		committed := p.view.Head(creator).Sequence
		chain = &predictedChain{committed, committed}
		p.chains[creator] = chain
	}
	return chain
}

// assumeCommit returns false for a range that does not extend its chain.
func (p *prediction) assumeCommit(signed *block.HashedRange) bool {
	source := p.getChain(signed.Creator)
	if signed.First-1 > source.head || signed.Last() <= source.head {
		return false
	}
	for _, pointer := range signed.Pointers() {
		if target := p.getChain(pointer.ID.Creator); pointer.ID.Sequence > target.committed {
			p.dependencies = append(p.dependencies, dependency{source, target, source.head, pointer.ID.Sequence})
		}
	}
	source.head = signed.Last()
	return true
}

func (p *prediction) withdrawOpenRanges() (hasChanged bool) {
	for _, next := range p.dependencies {
		if next.previousHead < next.source.head && next.targetSequence > next.target.head {
			next.source.head, hasChanged = next.previousHead, true
		}
	}
	return hasChanged
}
