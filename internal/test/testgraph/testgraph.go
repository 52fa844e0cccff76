// Package testgraph generates random block graphs with forks, and the different logs in which
// nodes could store one graph. It serves tests.
package testgraph

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// PopularBlockCount is the number of first blocks that most references name.
const PopularBlockCount = 4

// Graph is a set of signed blocks.
type Graph struct {
	Network *testnetwork.Network
	// Headers is in a causal order.
	Headers []block.Header

	// chains holds the branch on which each block was created.
	chains map[block.ID]*testnetwork.Chain
}

// Generate returns a graph of blockCount blocks. Only the first forkerCount members fork.
func Generate(random *rand.Rand, memberCount, forkerCount, blockCount int) *Graph {
	g := &Graph{Network: testnetwork.New(1, memberCount), chains: map[block.ID]*testnetwork.Chain{}}
	branches := make([][]*testnetwork.Chain, memberCount)
	for i, member := range g.Network.Members {
		branches[i] = []*testnetwork.Chain{member.NewChain()}
	}
	for range blockCount {
		member := random.IntN(memberCount)
		chain := branches[member][random.IntN(len(branches[member]))]
		if member < forkerCount && chain.Head().Sequence > 0 && random.IntN(10) == 0 {
			chain = chain.Fork(random.Uint64N(chain.Head().Sequence))
			branches[member] = append(branches[member], chain)
		}
		header := block.Header{Pointers: g.drawPointers(random, chain.Head().Creator)}
		for i := range header.Commitment {
			header.Commitment[i] = byte(random.Uint32())
		}
		header = chain.AppendHeader(header)
		g.Headers, g.chains[header.ID()] = append(g.Headers, header), chain
	}
	return g
}

func (g *Graph) drawPointers(random *rand.Rand, creator block.MemberID) []block.Pointer {
	var pointers []block.Pointer
	add := func(index int, kind block.PointerKind) {
		if index >= 0 && index < len(g.Headers) && g.Headers[index].Creator != creator {
			pointers = append(pointers, block.Pointer{ID: g.Headers[index].ID(), Kind: kind})
		}
	}
	switch random.IntN(8) {
	case 0, 1:
		add(len(g.Headers)-1-random.IntN(5), block.PointerTip)
	case 2:
		add(random.IntN(PopularBlockCount), block.PointerReference)
	case 3:
		add(random.IntN(len(g.Headers)+1), block.PointerReference)
	}
	return pointers
}

// ListPredecessors returns the direct predecessors of a block.
func ListPredecessors(header *block.Header) []block.ID {
	var ids []block.ID
	if header.Sequence > 1 {
		ids = append(ids, block.ID{Creator: header.Creator, Sequence: header.Sequence - 1, Hash: header.PreviousHash})
	}
	for _, pointer := range header.Pointers {
		ids = append(ids, pointer.ID)
	}
	return ids
}

// DrawLog returns the graph as groups in a random causal order. Within a group, blocks are merged
// into ranges that can depend on each other in a cycle.
func (g *Graph) DrawLog(random *rand.Rand, maxGroupBlocks int) [][]*block.HashedRange {
	var groups [][]*block.HashedRange
	for remaining := g.drawOrder(random); len(remaining) > 0; {
		count := 1 + random.IntN(min(maxGroupBlocks, len(remaining)))
		groups, remaining = append(groups, g.mergeRanges(remaining[:count])), remaining[count:]
	}
	return groups
}

func (g *Graph) drawOrder(random *rand.Rand) []*block.Header {
	var order, remaining []*block.Header
	for i := range g.Headers {
		remaining = append(remaining, &g.Headers[i])
	}
	isOrdered := map[block.ID]bool{}
	for len(remaining) > 0 {
		index := random.IntN(min(len(remaining), 40))
		if !slices.ContainsFunc(ListPredecessors(remaining[index]), func(id block.ID) bool { return !isOrdered[id] }) {
			order, isOrdered[remaining[index].ID()] = append(order, remaining[index]), true
			remaining = slices.Delete(remaining, index, index+1)
		}
	}
	return order
}

func (g *Graph) mergeRanges(headers []*block.Header) []*block.HashedRange {
	type span struct {
		first uint64
		last  block.ID
	}
	var spans []span
	for _, header := range headers {
		if index := slices.IndexFunc(spans, func(s span) bool { return s.last.Hash == header.PreviousHash }); index >= 0 {
			spans[index].last = header.ID()
		} else {
			spans = append(spans, span{header.Sequence, header.ID()})
		}
	}
	var ranges []*block.HashedRange
	for _, s := range spans {
		ranges = append(ranges, g.chains[s.last].SignRange(s.first, s.last.Sequence))
	}
	return ranges
}

// Store appends groups to store and makes them durable.
func Store(store *blockstore.Store, groups [][]*block.HashedRange, now time.Time) error {
	for _, group := range groups {
		if err := store.Append(group, now); err != nil {
			return err
		}
	}
	return errors.Join(store.Flush(), store.Sync())
}
