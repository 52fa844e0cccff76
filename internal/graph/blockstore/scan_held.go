package blockstore

import (
	"errors"
	"math"
	"slices"

	"github.com/salvora/blocklace/block"
)

// heldSet is the blocks that a scan omits. It is immutable once the scan has started.
type heldSet struct {
	// main and forks give the last held sequence of a branch. A fork branch that forks lacks is held through the
	// groups before impliedBefore, so the set's size follows the forks that are not held.
	main          map[block.MemberID]uint64
	forks         map[branchKey]uint64
	impliedBefore position
	// firstForkSegment is a lower bound on the segment of any selected fork block.
	firstForkSegment uint32
	// limits gives, for some creators, the last sequence of the last selected main range. 0 omits forks too.
	limits     map[block.MemberID]uint64
	isMainOnly bool
	// The blocks of skippedCreators before skippedBefore are omitted.
	skippedCreators []block.MemberID
	skippedBefore   position
	// createdAt is rewriteLog.count when the positions were valid.
	createdAt uint64
}

// ScanOptions selects the blocks of a scan.
type ScanOptions struct {
	// Held omits blocks, their creators' earlier blocks on the same branch, and the blocks of forked creators in their
	// past. An ID that the view does not contain is ignored, even if it is ahead of the view. Wholly held ranges are
	// omitted, and partly held ones are returned untrimmed.
	Held block.Frontier
	// Creators, unless empty, omits the other creators that have a block now.
	Creators []block.MemberID
	// The blocks of SkippedCreators are omitted from the groups before SkippedBefore.
	SkippedCreators []block.MemberID
	SkippedBefore   GroupPosition
}

// Scan returns a scanner over all blocks that held does not cover. See ScanOptions.Held.
func (v View) Scan(held block.Frontier) (*Scanner, error) { return v.ScanWith(ScanOptions{Held: held}) }

// ScanWith returns a scanner over the blocks that options selects. Its cost follows those, not the forks that are held.
func (v View) ScanWith(options ScanOptions) (*Scanner, error) {
	scanner := v.newScanner()
	held := scanner.held
	held.skippedCreators, held.skippedBefore = options.SkippedCreators, options.SkippedBefore.toPosition()
	if len(options.Creators) > 0 {
		for _, head := range v.MainHeads() {
			if !slices.Contains(options.Creators, head.Creator) {
				held.limits[head.Creator] = 0
			}
		}
	}
	partlyHeld, err := v.markHeld(held, options.Held)
	if err != nil {
		return nil, err
	}
	v.store.addImpliedBlocks(held, partlyHeld)
	return scanner, nil
}

// ScanMain is Scan for main branches only. For a creator in through, it returns only the ranges that start at or
// before that sequence, and none for 0. Its cost depends neither on forks nor on omitted ranges.
func (v View) ScanMain(held block.Frontier, through map[block.MemberID]uint64) (*Scanner, error) {
	scanner := v.newScanner()
	scanner.held.isMainOnly, scanner.held.firstForkSegment = true, math.MaxUint32
	for _, head := range v.MainHeads() {
		if limit, isLimited := through[head.Creator]; isLimited && limit > 0 && limit < head.Sequence &&
			!v.IsBelowFloor(head.Creator, limit) {
			stored, err := v.ReadRangeAt(head.Creator, limit)
			if err != nil {
				return nil, err
			}
			scanner.held.limits[head.Creator] = stored.Last()
		}
	}
	for creator, limit := range through {
		scanner.held.limits[creator] = max(scanner.held.limits[creator], limit)
	}
	if _, err := v.markHeld(scanner.held, held); err != nil {
		return nil, err
	}
	return scanner, nil
}

// markHeld adds ids and their ancestors in the same chains. It returns the segment of the last held block of each
// fork branch that continues after it.
func (v View) markHeld(held *heldSet, ids block.Frontier) (partlyHeld map[branchKey]uint32, err error) {
	if err := v.PrefetchHashes(ids); err != nil {
		return nil, err
	}
	partlyHeld = map[branchKey]uint32{}
	for _, id := range ids {
		number, err := v.findBranch(id)
		if errors.Is(err, ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		key := branchKey{id.Creator, number}
		if number == mainBranch {
			held.main[id.Creator] = max(held.main[id.Creator], id.Sequence)
		} else if v.store.markForkHeld(held, key, id.Sequence) {
			_, found, err := v.searchForks(id)
			if err != nil {
				return nil, err
			}
			partlyHeld[key] = max(partlyHeld[key], found.segment)
		}
	}
	return partlyHeld, nil
}

// markForkHeld adds a fork block and its ancestors on all parent branches. It reports whether the branch continues
// after the block.
func (s *logState) markForkHeld(held *heldSet, key branchKey, sequence uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	current := s.graph.chains[key.creator].branches[key.number]
	continues := sequence < current.heads[committedLevel].sequence
	for ; current.parent != nil; current, sequence = current.parent, current.first-1 {
		key.number = current.number
		previous, isVisited := held.forks[key]
		held.forks[key] = max(previous, sequence)
		if isVisited {
			return continues
		}
	}
	held.main[key.creator] = max(held.main[key.creator], sequence)
	return continues
}

// addImpliedBlocks adds the blocks of forked creators that held blocks point to, and their past.
func (s *logState) addImpliedBlocks(held *heldSet, partlyHeld map[branchKey]uint32) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	held.firstForkSegment = s.recent[0].number
	if len(s.graph.forked) == 0 {
		return
	}
	closure := pastClosure{sequences: map[*branch]uint64{}}
	for _, owner := range s.graph.sorted {
		closure.addCandidate(owner.branches[mainBranch], held)
		for _, b := range owner.listed {
			if !b.isSponsored(committedLevel) {
				closure.addCandidate(b, held)
			}
		}
	}
	closure.raiseCandidates()

	held.forks, held.impliedBefore = make(map[branchKey]uint64, len(closure.sequences)), s.ends[committedLevel]
	for b, sequence := range closure.sequences {
		key := b.getKey()
		if b.parent == nil {
			held.main[key.creator] = sequence
			continue
		}
		held.forks[key] = sequence
		if sequence < b.heads[committedLevel].sequence && held.getLimit(key.creator) > 0 {
			first := max(b.firstSegment, partlyHeld[key], held.getSkippedBefore(key.creator).segment)
			held.firstForkSegment = min(held.firstForkSegment, first)
		}
	}
}

// pastClosure extends a set of blocks by the fork pointers in it. It visits only the candidates: the branches that
// the frontier reaches through blocks outside the set. Every other branch has a sponsor inside it.
type pastClosure struct {
	// sequences gives each candidate's last block in the set.
	sequences map[*branch]uint64
}

func (c *pastClosure) addCandidate(b *branch, held *heldSet) {
	sequence := held.main[b.chain.creator]
	if b.parent != nil {
		sequence = held.forks[b.getKey()]
	}
	c.sequences[b] = sequence
	for _, e := range b.listEdgesAfter(sequence) {
		if e.target.parent != nil && e.target.links.sponsor == e && e.target.isSponsored(committedLevel) {
			c.addCandidate(e.target, held)
		}
	}
}

// raiseCandidates adds the blocks that have a sponsor outside the set, but a child or another pointer inside it. The
// result does not depend on the order.
func (c *pastClosure) raiseCandidates() {
	for b := range c.sequences {
		links := b.getLinks()
		for _, e := range links.incoming {
			if sequence, isCandidate := c.sequences[e.source]; !isCandidate || e.sourceSequence <= sequence {
				c.raise(b, e.targetSequence)
			}
		}
		for _, child := range slices.Backward(links.children) {
			if _, isCandidate := c.sequences[child]; !isCandidate {
				c.raise(b, child.first-1)
				break
			}
		}
	}
}

func (c *pastClosure) raise(b *branch, sequence uint64) {
	previous, isCandidate := c.sequences[b]
	if !isCandidate || sequence <= previous {
		return
	}
	c.sequences[b] = sequence
	if b.parent != nil {
		c.raise(b.parent, b.first-1)
	}
	for _, e := range b.listEdgesAfter(previous) {
		if e.sourceSequence > sequence {
			break
		}
		c.raise(e.target, e.targetSequence)
	}
}

func (h *heldSet) getLimit(creator block.MemberID) uint64 {
	if limit, isLimited := h.limits[creator]; isLimited {
		return limit
	}
	return math.MaxUint64
}

func (h *heldSet) getSkippedBefore(creator block.MemberID) position {
	if slices.Contains(h.skippedCreators, creator) {
		return h.skippedBefore
	}
	return position{}
}

// getSequence returns the last held sequence of a branch, for a record of that branch.
func (h *heldSet) getSequence(key branchKey, record position) uint64 {
	if key.number == mainBranch {
		return h.main[key.creator]
	}
	sequence, isCandidate := h.forks[key]
	if !isCandidate && record.precedes(h.impliedBefore) {
		return math.MaxUint64
	}
	return sequence
}

// checkPositions returns errRewritten if the set relies on the order of a segment that has changed.
func (h *heldSet) checkPositions(rewrites *rewriteLog) error {
	return errors.Join(
		rewrites.check(h.impliedBefore.segment, h.createdAt),
		rewrites.check(h.skippedBefore.segment, h.createdAt),
	)
}

// OmitsBlock reports whether a block of the view is held or skipped.
func (s *Scanner) OmitsBlock(id block.ID) (bool, error) {
	number, found, err := s.view.locate(id)
	record := position{found.segment, found.offset}
	return id.Sequence <= s.held.getSequence(branchKey{id.Creator, number}, record) ||
		record.precedes(s.held.getSkippedBefore(id.Creator)), err
}
