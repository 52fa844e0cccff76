package blockstore

import (
	"container/list"
	"math"
	"slices"
	"sort"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// level selects the committed or the durable state.
type level uint8

const (
	committedLevel level = iota
	durableLevel
	levelCount
)

const mainBranch = 0

type head struct {
	sequence uint64
	hash     block.Hash
}

// branch is a run of consecutive blocks of one creator. A fork branch starts
// beside an existing block, so every branch ends in a block without a successor.
type branch struct {
	chain  *chain
	number uint32
	// parent holds the block before first. It is nil for the main branch.
	parent *branch
	// jump is an ancestor, chosen as in a skew-binary list so that findAncestor takes logarithmic time.
	// depth counts the ancestors.
	jump         *branch
	depth        uint32
	first        uint64
	firstSegment uint32
	// spanIndex locates the branch in the spans of lastSegment, the last segment that extended it.
	lastSegment, spanIndex uint32
	// links is nil unless the branch points to a forked creator, is pointed to, or has children.
	links *branchLinks
	// listedIndex is one more than the branch's index in chain.listed, or 0.
	listedIndex int
	// isDirty is set while the committed head awaits a Flush.
	isDirty bool
	// keyChanges are those in the branch's own blocks, by ascending sequence.
	keyChanges []keyChange
	heads      [levelCount]head
}

// forkSpan bounds the sequences of one creator's fork blocks in one segment.
type forkSpan struct {
	segment     uint32
	first, last uint64
}

// chain is all that the store keeps in memory about one creator.
//
// Every range and every pointer reads a chain, mostly with cold caches. So the main branch and its first key are
// stored in it, and the fields of those lookups are adjacent.
type chain struct {
	main     branch
	hashes   hashWindow
	branches []*branch // by branch number
	// initialBranches and initialKeyChanges back branches and main.keyChanges until they grow.
	initialBranches   [1]*branch
	initialKeyChanges [1]keyChange

	creator block.MemberID
	// slot is the chain's index in segment.rows.
	slot      int
	forkSpans []forkSpan
	// listed holds the fork branches whose head no durable block points to.
	listed []*branch
	// forkHeads finds a fork branch by its committed head.
	forkHeads map[block.Hash]*branch
	digests   [levelCount]chainDigest
	// versions holds the version at which a head of the chain last changed.
	versions [levelCount]Version
	// recencyElement is the chain's element of graph.recency, or nil.
	recencyElement *list.Element
}

// graph holds the heads and credentials of all creators.
type graph struct {
	networkID block.Hash
	chains    map[block.MemberID]*chain
	sorted    []*chain // by creator
	// recency has each *chain with a durable block, in the order of their durable versions.
	recency list.List
	// unusedChains is allocated in bulk, so that the chains share few pages and TLB entries.
	unusedChains []chain
	// forked lists the creators with fork branches. It is only appended to.
	forked    []block.MemberID
	forkCount int
	// digest is the sum of a part of all committed heads, and so identifies the set of blocks.
	digest uint64
	// lastFormat1Segment is the last segment with records that do not list their fork pointers.
	lastFormat1Segment uint32
	// groupEdges are the fork pointers of the current group, whose targets may follow in it.
	groupEdges []pendingEdge
	// sponsored holds the listed branches whose head a committed block points to.
	sponsored []*branch
}

func newGraph(networkID block.Hash) *graph {
	return &graph{networkID: networkID, chains: map[block.MemberID]*chain{}}
}

func (g *graph) getOrCreateChain(creator block.MemberID) *chain {
	if existing := g.chains[creator]; existing != nil {
		return existing
	}
	if len(g.unusedChains) == 0 {
		g.unusedChains = make([]chain, len(g.sorted)+1)
	}
	created := &g.unusedChains[0]
	g.unusedChains = g.unusedChains[1:]
	created.creator, created.slot = creator, len(g.sorted)
	genesis := head{hash: g.networkID}
	created.main = branch{chain: created, first: 1, heads: [levelCount]head{genesis, genesis}}
	created.main.keyChanges = created.initialKeyChanges[:0]
	created.branches = append(created.initialBranches[:0], &created.main)
	g.chains[creator] = created
	index := sort.Search(len(g.sorted), func(i int) bool { return g.sorted[i].creator.Compare(creator) > 0 })
	g.sorted = slices.Insert(g.sorted, index, created)
	return created
}

func (g *graph) getMainHead(creator block.MemberID, at level) head {
	if existing := g.chains[creator]; existing != nil {
		return existing.main.heads[at]
	}
	return head{hash: g.networkID}
}

func (g *graph) addFork(owner *chain, parent uint32, first uint64, firstSegment uint32) {
	if len(owner.branches) == 1 {
		g.forked, owner.forkHeads = append(g.forked, owner.creator), map[block.Hash]*branch{}
	}
	g.forkCount++
	above := owner.branches[parent]
	jump := above
	if next := above.jump; next != nil && next.jump != nil && above.depth-next.depth == next.depth-next.jump.depth {
		jump = next.jump
	}
	added := &branch{
		chain:        owner,
		number:       uint32(len(owner.branches)),
		parent:       above,
		jump:         jump,
		depth:        above.depth + 1,
		first:        first,
		firstSegment: firstSegment,
	}
	owner.branches = append(owner.branches, added)
	above.addChild(added)
}

func (g *graph) setCommittedHead(b *branch, next head) {
	current := &b.heads[committedLevel]
	g.digest += next.getLane(0) - current.getLane(0)
	b.chain.digests[committedLevel].replace(current, &next)
	if b.parent != nil {
		delete(b.chain.forkHeads, current.hash)
		b.chain.forkHeads[next.hash] = b
		b.addToList()
	}
	*current = next
}

// findAncestor returns the branch, b or an ancestor, that holds b's chain at a positive sequence.
func (b *branch) findAncestor(sequence uint64) *branch {
	for b.first > sequence {
		if b.jump.first > sequence {
			b = b.jump
		} else {
			b = b.parent
		}
	}
	return b
}

// apply advances the committed head of the descriptor's branch, which it creates
// if the descriptor is its first, and returns the branch.
func (g *graph) apply(d *descriptor, segmentNumber uint32) *branch {
	owner := g.getOrCreateChain(d.creator)
	if int(d.branch) == len(owner.branches) {
		g.addFork(owner, d.parentBranch, d.getFirst(), segmentNumber)
	}
	extended := owner.branches[d.branch]
	g.setCommittedHead(extended, head{d.last, d.lastHash})
	g.addForkPointers(extended, d)
	if d.flags&flagListsForkPointers == 0 {
		g.lastFormat1Segment = segmentNumber
	}
	extended.keyChanges = append(extended.keyChanges, d.keyChanges...)
	if d.branch != mainBranch {
		if len(owner.forkSpans) == 0 || owner.forkSpans[len(owner.forkSpans)-1].segment != segmentNumber {
			owner.forkSpans = append(owner.forkSpans, forkSpan{segmentNumber, d.getFirst(), d.last})
		}
		span := &owner.forkSpans[len(owner.forkSpans)-1]
		span.first, span.last = min(span.first, d.getFirst()), max(span.last, d.last)
	}
	return extended
}

// canApplyAll reports whether consecutive descriptors that were read from disk continue their branches.
func (g *graph) canApplyAll(descriptors []descriptor) bool {
	if first := &descriptors[0]; first.flags&flagStartDigest != 0 && first.startDigest != g.digest {
		return false
	}
	lastSequences, branchCounts := make(map[branchKey]uint64, len(descriptors)), map[block.MemberID]uint32{}
	for i := range descriptors {
		d := &descriptors[i]
		key, owner := branchKey{d.creator, d.branch}, g.chains[d.creator]
		branchCount := max(branchCounts[d.creator], 1)
		last, isExtended := lastSequences[key]
		if owner != nil {
			branchCount = max(branchCount, uint32(len(owner.branches)))
			if !isExtended && int(d.branch) < len(owner.branches) {
				last = owner.branches[d.branch].heads[committedLevel].sequence
			}
		}
		switch {
		case d.branch == branchCount && d.parentBranch < d.branch:
			branchCounts[d.creator] = branchCount + 1
		case d.branch >= branchCount || d.getFirst() != last+1:
			return false
		}
		lastSequences[key] = d.last
	}
	return true
}

// findCredential returns the credential in effect at a sequence of the branch.
func (b *branch) findCredential(sequence uint64) (block.Credential, bool) {
	for ; b != nil; b, sequence = b.parent, b.first-1 {
		index := sort.Search(len(b.keyChanges), func(i int) bool { return b.keyChanges[i].sequence > sequence })
		if index > 0 {
			return b.keyChanges[index-1].credential, true
		}
	}
	return block.Credential{}, false
}

// appendCheckpoint encodes the committed state.
func (g *graph) appendCheckpoint(dst []byte) []byte {
	dst = appendUvarints(dst, uint64(len(g.sorted)))
	for _, owner := range g.sorted {
		dst = append(dst, owner.creator[:]...)
		dst = appendUvarints(dst, uint64(len(owner.branches)))
		for _, b := range owner.branches {
			if b.parent != nil {
				dst = appendUvarints(dst, uint64(b.parent.number), b.first, uint64(b.firstSegment))
			}
			dst = appendUvarints(dst, b.heads[committedLevel].sequence)
			dst = append(dst, b.heads[committedLevel].hash[:]...)
			dst = appendKeyChanges(dst, b.keyChanges)
		}
		dst = appendUvarints(dst, uint64(len(owner.forkSpans)))
		for _, span := range owner.forkSpans {
			dst = appendUvarints(dst, uint64(span.segment), span.first, span.last)
		}
	}
	return g.appendEdges(appendUvarints(dst, uint64(g.lastFormat1Segment)))
}

func decodeCheckpoint(data []byte, networkID block.Hash, segmentNumber uint32) (*graph, error) {
	g, fields := newGraph(networkID), binenc.NewReader(data)
	for range fields.ReadCount("creator count", math.MaxInt32, 1) {
		var creator block.MemberID
		fields.ReadInto("creator", creator[:])
		owner := g.getOrCreateChain(creator)
		for number := range uint32(fields.ReadCount("branch count", math.MaxInt32, 1)) {
			if number != mainBranch {
				parent := uint32(fields.ReadUvarint("parent branch", 0, uint64(number-1)))
				g.addFork(owner, parent, readSequence(&fields), readUvarint32(&fields, "first segment"))
			}
			b := owner.branches[number]
			last := head{sequence: readSequence(&fields)}
			fields.ReadInto("head hash", last.hash[:])
			g.setCommittedHead(b, last)
			b.keyChanges = append(b.keyChanges, readKeyChanges(&fields)...)
		}
		for range fields.ReadCount("fork span count", math.MaxInt32, 1) {
			span := forkSpan{readUvarint32(&fields, "segment"), readSequence(&fields), readSequence(&fields)}
			owner.forkSpans = append(owner.forkSpans, span)
		}
	}
	g.lastFormat1Segment = segmentNumber
	if len(fields.Rest()) > 0 {
		g.lastFormat1Segment = readUvarint32(&fields, "last segment of format 1")
		g.readEdges(&fields)
	}
	return g, fields.Finish()
}
