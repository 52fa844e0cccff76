package blockstore

import (
	"encoding/binary"
	"sort"

	"github.com/salvora/blocklace/block"
)

// Run is consecutive blocks of the range at Index in a group.
type Run struct {
	Index  int
	First  uint64
	Count  int
	Bodies []byte
}

// runWalker orders the blocks of a group whose creators have no forks, so that a creator and a sequence identify a
// block and nothing needs hashing.
type runWalker struct {
	ranges  []block.Range
	chains  map[block.MemberID]*runChain
	pending Run
	visit   func(Run)
}

// runChain is one creator's part of a group.
type runChain struct {
	// indexes lists the ranges by sequence.
	indexes     []int
	first, last uint64
	// next is the first block that is not ordered. It starts rest, the remaining bodies of indexes[position].
	next      uint64
	position  int
	rest      []byte
	isOnStack bool
}

// VisitRuns splits a group's ranges into runs, and visits each after the blocks that it points to. It reads no hash, so
// the creators of the ranges must have no forks.
func VisitRuns(ranges []block.Range, visit func(Run)) { newRunWalker(ranges).walkAll(visit) }

func newRunWalker(ranges []block.Range) *runWalker {
	w := &runWalker{ranges: ranges, chains: make(map[block.MemberID]*runChain, len(ranges))}
	for index := range ranges {
		next := &ranges[index]
		chain := w.chains[next.Creator]
		if chain == nil {
			chain = &runChain{first: next.First, next: next.First, rest: next.Bodies}
			w.chains[next.Creator] = chain
		}
		chain.indexes, chain.last = append(chain.indexes, index), next.Last()
	}
	return w
}

func (w *runWalker) walkAll(visit func(Run)) {
	w.visit = visit
	for index := range w.ranges {
		w.walkThrough(w.ranges[index].Creator, w.ranges[index].Last())
	}
	w.flush()
}

// findRange returns the index of the range that holds a block.
func (w *runWalker) findRange(creator block.MemberID, sequence uint64) (index int, isFound bool) {
	chain := w.chains[creator]
	if chain == nil || sequence < chain.first || sequence > chain.last {
		return 0, false
	}
	if len(chain.indexes) == 1 {
		return chain.indexes[0], true
	}
	position := sort.Search(len(chain.indexes), func(i int) bool { return w.ranges[chain.indexes[i]].Last() >= sequence })
	return chain.indexes[position], true
}

func (w *runWalker) walkThrough(creator block.MemberID, sequence uint64) {
	chain := w.chains[creator]
	if chain == nil || sequence < chain.next || sequence > chain.last || chain.isOnStack {
		return
	}
	for chain.isOnStack = true; chain.next <= sequence; chain.next++ {
		if len(chain.rest) == 0 {
			chain.position++
			chain.rest = w.ranges[chain.indexes[chain.position]].Bodies
		}
		body, index := chain.rest[:block.GetBodySize(chain.rest)], chain.indexes[chain.position]
		for span := range block.FindPointers(body) {
			w.walkThrough(parseTarget(body, span))
		}
		if w.pending.Count == 0 || w.pending.Index != index {
			w.flush()
			w.pending = Run{Index: index, First: chain.next, Bodies: body[:0]}
		}
		w.pending.Count++
		w.pending.Bodies = w.pending.Bodies[:len(w.pending.Bodies)+len(body)]
		chain.rest = chain.rest[len(body):]
	}
	chain.isOnStack = false
}

// parseTarget is PointerSpan.Parse without the copy of the hash.
func parseTarget(bodies []byte, span block.PointerSpan) (creator block.MemberID, sequence uint64) {
	sequenceAndKind, _ := binary.Uvarint(bodies[span.Start+len(creator):])
	return block.MemberID(bodies[span.Start:]), sequenceAndKind >> 1
}

func (w *runWalker) flush() {
	if w.pending.Count > 0 {
		w.visit(w.pending)
	}
}
