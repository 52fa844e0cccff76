package blockstore

import (
	"math"
	"slices"
	"sort"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// forkPointer is a pointer to a block of a creator with forks. The store keeps these, because a block that it holds
// implies the forks in its past: frontiers omit them, and a scan knows that whoever holds the block holds them.
type forkPointer struct {
	sourceSequence uint64
	target         branchKey
	targetSequence uint64
}

// edge is a forkPointer in memory.
type edge struct {
	source, target                 *branch
	sourceSequence, targetSequence uint64
}

type pendingEdge struct {
	source *branch
	forkPointer
}

type branchLinks struct {
	// outgoing is sorted by source sequence, and children by first sequence.
	outgoing, incoming []*edge
	children           []*branch
	// sponsor is the first edge to the highest head that was pointed to.
	sponsor *edge
}

var noLinks branchLinks

// getLinks returns links that the caller must not modify.
func (b *branch) getLinks() *branchLinks {
	if b.links == nil {
		return &noLinks
	}
	return b.links
}

func (b *branch) getOrCreateLinks() *branchLinks {
	if b.links == nil {
		b.links = &branchLinks{}
	}
	return b.links
}

func (b *branch) addChild(child *branch) {
	links := b.getOrCreateLinks()
	index := sort.Search(len(links.children), func(i int) bool { return links.children[i].first > child.first })
	links.children = slices.Insert(links.children, index, child)
}

// listEdgesAfter returns the edges from the blocks after sequence.
func (b *branch) listEdgesAfter(sequence uint64) []*edge {
	edges := b.getLinks().outgoing
	return edges[sort.Search(len(edges), func(i int) bool { return edges[i].sourceSequence > sequence }):]
}

// isSponsored reports whether a block points to the branch's head.
func (b *branch) isSponsored(at level) bool {
	sponsor := b.getLinks().sponsor
	return sponsor != nil && sponsor.targetSequence == b.heads[at].sequence &&
		sponsor.sourceSequence <= sponsor.source.heads[at].sequence
}

func (b *branch) addToList() {
	if b.listedIndex == 0 {
		b.chain.listed = append(b.chain.listed, b)
		b.listedIndex = len(b.chain.listed)
	}
}

// unlistSponsored removes the branches whose sponsor has become durable from their chains' lists.
func (g *graph) unlistSponsored() {
	g.sponsored = slices.DeleteFunc(g.sponsored, func(b *branch) bool {
		if b.listedIndex == 0 || !b.isSponsored(committedLevel) {
			return true
		}
		if !b.isSponsored(durableLevel) {
			return false
		}
		listed := b.chain.listed
		last := listed[len(listed)-1]
		listed[b.listedIndex-1], last.listedIndex = last, b.listedIndex
		b.chain.listed, b.listedIndex = listed[:len(listed)-1], 0
		return true
	})
}

func (g *graph) addForkPointers(source *branch, d *descriptor) {
	for _, pointer := range d.forkPointers {
		g.groupEdges = append(g.groupEdges, pendingEdge{source, pointer})
	}
	if d.flags&flagGroupEnd != 0 && len(g.groupEdges) > 0 {
		g.addGroupEdges()
	}
}

func (g *graph) addGroupEdges() {
	for _, pending := range g.groupEdges {
		// A pointer of a store that held forks is to a stored block, unless the caller of Append broke its contract.
		if owner := g.chains[pending.target.creator]; owner != nil && int(pending.target.number) < len(owner.branches) {
			target := owner.branches[pending.target.number]
			g.addEdge(&edge{pending.source, target, pending.sourceSequence, pending.targetSequence})
		}
	}
	g.groupEdges = nil
}

func (g *graph) addEdge(added *edge) {
	// Repeated pointers must take no memory. The window covers one edge from every member.
	const window = 1024
	target := added.target.getOrCreateLinks()
	for _, known := range target.incoming[max(len(target.incoming)-window, 0):] {
		if known.source == added.source && known.targetSequence >= added.targetSequence {
			return
		}
	}
	source := added.source.getOrCreateLinks()
	source.outgoing, target.incoming = append(source.outgoing, added), append(target.incoming, added)
	isToHead := added.targetSequence == added.target.heads[committedLevel].sequence
	if isToHead && !added.target.isSponsored(committedLevel) {
		target.sponsor, g.sponsored = added, append(g.sponsored, added.target)
	}
}

// appendEdges encodes the edges for a checkpoint.
func (g *graph) appendEdges(dst []byte) []byte {
	var pointers []forkPointer
	for _, owner := range g.sorted {
		for _, b := range owner.branches {
			pointers = pointers[:0]
			for _, e := range b.getLinks().outgoing {
				pointers = append(pointers, forkPointer{e.sourceSequence, e.target.getKey(), e.targetSequence})
			}
			dst = appendForkPointers(dst, pointers)
		}
	}
	return dst
}

func (g *graph) readEdges(fields *binenc.Reader) {
	for _, owner := range g.sorted {
		for _, b := range owner.branches {
			for _, pointer := range readForkPointers(fields) {
				g.groupEdges = append(g.groupEdges, pendingEdge{b, pointer})
			}
		}
	}
	g.addGroupEdges()
}

func (b *branch) getKey() branchKey { return branchKey{b.chain.creator, b.number} }

func appendForkPointers(dst []byte, pointers []forkPointer) []byte {
	dst = appendUvarints(dst, uint64(len(pointers)))
	for _, pointer := range pointers {
		dst = append(dst, pointer.target.creator[:]...)
		dst = appendUvarints(dst, uint64(pointer.target.number), pointer.targetSequence, pointer.sourceSequence)
	}
	return dst
}

func readForkPointers(fields *binenc.Reader) (pointers []forkPointer) {
	for range fields.ReadCount("fork pointer count", math.MaxInt32, 1) {
		var pointer forkPointer
		fields.ReadInto("target creator", pointer.target.creator[:])
		pointer.target.number = readUvarint32(fields, "target branch")
		pointer.targetSequence, pointer.sourceSequence = readSequence(fields), readSequence(fields)
		if fields.Err() != nil {
			return nil // the count may be garbage
		}
		pointers = append(pointers, pointer)
	}
	return pointers
}
