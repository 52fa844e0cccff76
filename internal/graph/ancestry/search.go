package ancestry

import (
	"cmp"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// outcome orders what can become of a range. A range has the worst outcome of its dependencies.
type outcome int

const (
	// ready: stored, or in the batch.
	ready outcome = iota
	// waiting: a dependency is missing, or the batch is full.
	waiting
	// refused: nobody on the search's path pays.
	refused
)

// searchState is an entry's part in one search. It is void unless number is the search's.
type searchState struct {
	number         int
	index, lowLink int
	isOnStack      bool
	sponsor        block.MemberID
	outcome        outcome
}

// search is one depth-first pass over the waiting ranges. Ranges can depend on each other in a
// cycle although blocks cannot, so it plans whole strongly connected components (Tarjan's algorithm).
type search struct {
	*Resolver
	plan       *quota.Plan
	stack      []*entry
	visitCount int
	// refusedEntries are those of the current root. The next root may have another sponsor for them.
	refusedEntries []*entry

	batch      []*block.HashedRange
	batchBytes int
	isFull     bool
	missing    []need
	// oversized holds a block of each component that exceeds a group.
	oversized           []need
	isCheckpointRefused bool
	err                 error
}

func (r *Resolver) search(plan *quota.Plan) *search {
	r.searchCount++
	s := &search{Resolver: r, plan: plan}
	if count := len(r.checkpoints); count > 0 {
		for _, root := range r.checkpoints[count-1] {
			s.isCheckpointRefused = s.visitRoot(root) == refused || s.isCheckpointRefused
		}
		return s
	}
	// A creator's later ranges depend on the refused one, and trying each would take quadratic time.
	isRefused := map[block.MemberID]bool{}
	for _, packed := range r.packed {
		switch {
		case s.isFull || s.err != nil:
			return s
		case packed.isStored || isRefused[packed.Creator]:
		case s.isHeld(packed.LastID()):
			packed.isStored = true
		case packed.isSigned && plan.IsWithinLimit(packed.HashedRange):
			isRefused[packed.Creator] = s.visitRoot(need{packed.LastID(), packed.Creator}) == refused
		}
	}
	return s
}

func (s *search) isHeld(id block.ID) bool {
	isHeld, err := s.options.View.Contains(id)
	s.err = cmp.Or(s.err, err)
	return isHeld
}

func (s *search) visitRoot(root need) outcome {
	result, _ := s.visitBlock(root)
	for _, retried := range s.refusedEntries {
		retried.search = searchState{}
	}
	s.refusedEntries = s.refusedEntries[:0]
	return result
}

// visitBlock also returns the block's entry if its component is not yet complete.
func (s *search) visitBlock(target need) (result outcome, open *entry) {
	found := s.find(target.id)
	switch {
	case found != nil && found.isStored || s.isHeld(target.id):
		return ready, nil
	case found != nil && found.search.number == s.searchCount:
	case found != nil:
		s.visitEntry(found, target)
	case !s.plan.CanSponsor(target.sponsor):
		return refused, nil
	default:
		isListed := slices.ContainsFunc(s.missing, func(other need) bool { return other.id == target.id })
		if !isListed && len(s.missing) < wire.MaxAncestorRequestCount {
			s.missing = append(s.missing, target)
		}
		return waiting, nil
	}
	if found.search.isOnStack {
		open = found
	}
	return found.search.outcome, open
}

func (s *search) visitEntry(current *entry, target need) {
	s.visitCount++
	state := &current.search
	*state = searchState{
		number: s.searchCount, index: s.visitCount, lowLink: s.visitCount, isOnStack: true, sponsor: target.sponsor,
	}
	stackHeight := len(s.stack)
	s.stack = append(s.stack, current)
	visitDependency := func(sequence uint64, id block.ID) {
		result, open := s.visitBlock(need{id, s.selectSponsor(current, sequence, target)})
		state.outcome = max(state.outcome, result)
		if open != nil {
			state.lowLink = min(state.lowLink, open.search.lowLink)
		}
	}
	if current.First > 1 {
		visitDependency(current.First, current.ParentID())
	}
	for sequence, pointer := range current.Pointers() {
		if state.outcome == refused {
			break
		}
		visitDependency(sequence, pointer.ID)
	}
	if state.lowLink == state.index {
		s.planComponent(s.stack[stackHeight:])
		s.stack = s.stack[:stackHeight]
	}
}

// selectSponsor returns who pays for a dependency of the block at sequence: the nearest member that has
// signed for it and can pay. A range may continue past the needed block, and cannot be cut there. No
// sponsor has signed for that rest, so the member that has sent it pays.
func (s *search) selectSponsor(dependent *entry, sequence uint64, target need) block.MemberID {
	switch {
	case dependent.isSigned && s.plan.CanSponsor(dependent.Creator):
		return dependent.Creator
	case sequence <= target.id.Sequence:
		return target.sponsor
	}
	return s.options.Source
}

func (s *search) planComponent(component []*entry) {
	result := ready
	for _, member := range component {
		result = max(result, member.search.outcome)
	}
	if result == ready {
		result = s.addToBatch(component)
	}
	for _, member := range component {
		member.search.isOnStack, member.search.outcome = false, result
		member.isStored = result == ready
	}
	if result == refused {
		s.refusedEntries = append(s.refusedEntries, component...)
	}
}

func (s *search) addToBatch(component []*entry) outcome {
	first := need{component[0].LastID(), component[0].search.sponsor}
	slices.SortStableFunc(component, func(a, b *entry) int { return cmp.Compare(a.First, b.First) })
	ranges, sponsors, byteCount := make([]*block.HashedRange, len(component)), make([]block.MemberID, len(component)), 0
	for index, member := range component {
		ranges[index], sponsors[index] = member.HashedRange, member.search.sponsor
		byteCount += member.EncodedSize()
	}
	switch {
	case byteCount > s.options.MaxGroupBytes:
		s.oversized = append(s.oversized, first)
		return waiting
	case s.isFull || s.batchBytes+byteCount > s.options.MaxGroupBytes:
		s.isFull = true
		return waiting
	case !s.plan.Add(ranges, sponsors):
		return refused
	}
	s.batch, s.batchBytes = append(s.batch, ranges...), s.batchBytes+byteCount
	s.isFull = len(s.batch) >= maxBatchRangeCount
	return ready
}
