package ancestry

import (
	"cmp"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/pack"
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
	target         need
	outcome        outcome
}

// search is one depth-first pass over the waiting ranges. Ranges can depend on each other in a
// cycle although blocks cannot, so it plans whole strongly connected components (Tarjan's algorithm).
type search struct {
	*Resolver
	plan       *quota.Plan
	stack      []*entry
	visitCount int
	// isIncomplete means that lookupCount has ended the search.
	lookupCount  int
	isIncomplete bool
	// rolledBackCount counts the ranges that were planned for roots which then had to wait.
	rolledBackCount int
	// refusedEntries are those of the current root. The next root may have another sponsor for them.
	refusedEntries []*entry
	// rollBack is set once the batch holds a dependency of the current root, and removes those, which are rootEntries.
	rollBack    func()
	rootEntries []*entry

	batch                         []*block.HashedRange
	batchBytes, batchPointerCount int
	batchBlockCount               int
	isFull                        bool
	missing                       []need
	isMissing                     map[block.ID]bool
	// oversized holds a block of each component that exceeds a group.
	oversized           []need
	isCheckpointRefused bool
	refusals            []refusal
	refusedEnds         []need
	candidates          []Candidate
	err                 error
}

func (r *Resolver) search(plan *quota.Plan) *search {
	r.searchCount++
	s := &search{Resolver: r, plan: plan, isMissing: map[block.ID]bool{}}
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
		case packed.isStored:
		// Each further root could plan the same dependencies again.
		case s.isFull || s.err != nil || s.hasReachedLookupLimit() || s.rolledBackCount >= maxLookupCount:
			return s
		case isRefused[packed.Creator]:
			s.recordRefusal(need{id: packed.LastID()})
		case s.isEntryHeld(packed, packed.LastID()):
			packed.isStored = true
		case packed.isSigned && plan.IsWithinStanding(packed.HashedRange):
			isRefused[packed.Creator] = s.visitRoot(need{id: packed.LastID()}) == refused
		}
	}
	return s
}

func (s *search) lookUp(id block.ID) (isHeld bool) {
	isHeld, err := s.options.View.Contains(id)
	s.err = cmp.Or(s.err, err)
	return isHeld
}

// hasReachedLookupLimit ends the search once it is true. Only lookups whose result is kept count, so the next one
// gets further.
func (s *search) hasReachedLookupLimit() bool {
	s.isIncomplete = s.lookupCount >= maxLookupCount
	return s.isIncomplete
}

// isEntryHeld reports whether the store holds a block of a waiting range. It repeats a failed lookup only if the main
// branch has grown to the block since; addToBatch and dropFetched cover a fork that has arrived.
func (s *search) isEntryHeld(found *entry, id block.ID) bool {
	headSequence := s.options.View.Head(id.Creator).Sequence
	if headSequence != found.checkedHeadSequence && headSequence >= found.absentSequence {
		found.absentSequence = 0
	}
	if found.absentSequence > 0 && id.Sequence >= found.absentSequence {
		return false
	}
	s.lookupCount++
	isHeld := s.lookUp(id)
	if !isHeld {
		found.absentSequence, found.checkedHeadSequence = id.Sequence, headSequence
	}
	return isHeld
}

func (s *search) visitRoot(root need) outcome {
	result, _, _ := s.visitBlock(root)
	// The own chain would have to sponsor a fork that is stored without the block that needs it.
	if result != ready && !s.isFull && s.rollBack != nil {
		s.rollBack()
		if result == waiting {
			s.rolledBackCount += len(s.rootEntries)
		}
	}
	s.rollBack, s.rootEntries = nil, s.rootEntries[:0]
	s.isFull = s.isFull || len(s.batch) >= maxBatchRangeCount
	for _, retried := range s.refusedEntries {
		retried.search = searchState{}
	}
	s.refusedEntries = s.refusedEntries[:0]
	return result
}

// visitBlock also returns the block's entry if its component is not yet complete, and whether the store holds the block.
func (s *search) visitBlock(target need) (result outcome, open *entry, isHeld bool) {
	found := s.findWithoutHashing(target.id)
	// Otherwise each search would hash for each of the missing blocks, of which there can be 200,000.
	if found == nil && s.mayRequest(target.id) {
		found = s.findOmitted(target.id)
	}
	target.IsExempt = target.IsExempt || s.exemptions[target.id] ||
		found != nil && target.id.Sequence <= found.exemptSequence
	switch {
	case found != nil && found.isStored:
		return ready, nil, false
	case s.hasReachedLookupLimit():
		return waiting, nil, false
	case found == nil:
		result = s.visitMissing(target)
		return result, nil, result == ready
	case s.isEntryHeld(found, target.id):
		return ready, nil, true
	case !s.plan.IsKnown(found.Creator):
		return refused, nil, false
	case found.search.number != s.searchCount:
		s.visitEntry(found, target)
	}
	if found.search.isOnStack {
		open = found
	}
	return found.search.outcome, open, false
}

// mayRequest reports whether the next request has room for a block, and does not have it yet.
func (s *search) mayRequest(id block.ID) bool {
	return len(s.missing) < wire.MaxAncestorRequestCount && !s.isMissing[id]
}

// visitMissing visits a block for which the search has found no waiting range.
func (s *search) visitMissing(target need) outcome {
	switch {
	case !s.mayRequest(target.id):
		return waiting
	case s.lookUp(target.id):
		s.lookupCount++
		return ready
	case !s.plan.MayAdmit(target.id.Creator, target.Sponsorship):
		s.recordRefusal(target)
		return refused
	}
	s.missing, s.isMissing[target.id] = append(s.missing, target), true
	return waiting
}

// listDependencies leaves out the stored blocks, so that no later search looks them up again.
func (s *search) listDependencies(current *entry) {
	add := func(sequence uint64, id block.ID) {
		s.lookupCount++
		if s.find(id) != nil || !s.lookUp(id) {
			current.dependencies = append(current.dependencies, dependency{sequence, id})
		}
	}
	if current.First > 1 {
		add(current.First, current.ParentID())
	}
	for sequence, pointer := range current.Pointers() {
		add(sequence, pointer.ID)
		current.pointerCount++
	}
	current.areListed = true
}

// visitDependencies goes by the reason for which current is needed. A range may continue past the needed block, and
// cannot be cut there. No sponsor has signed for that rest, so the member that has sent it pays for its dependencies.
func (s *search) visitDependencies(current *entry) {
	if !current.areListed {
		s.listDependencies(current)
	}
	if len(current.dependencies) == 0 {
		return
	}
	state := &current.search
	sponsorship, isSigned, isPastTarget := state.target.Sponsorship, false, false
	// A parent has the same creator, so only a pointer needs the signature.
	if len(current.dependencies) > 1 || current.dependencies[0].id != current.ParentID() {
		sponsorship, isSigned = s.deriveSponsorship(current, sponsorship)
	}
	kept := current.dependencies[:0]
	for index, next := range current.dependencies {
		if next.sequence > state.target.id.Sequence && !isPastTarget {
			sponsorship, isSigned = s.deriveSponsorship(current, quota.Sponsorship{Sponsors: []block.MemberID{s.options.Source}})
			isPastTarget = true
		}
		if state.outcome == refused || s.isIncomplete || !isSigned && next.id != current.ParentID() {
			kept = append(kept, current.dependencies[index:]...)
			state.outcome = max(state.outcome, waiting)
			break
		}
		target := need{next.id, sponsorship}
		target.IsExempt = target.IsExempt || next.sequence <= current.exemptSequence
		result, open, isHeld := s.visitBlock(target)
		state.outcome = max(state.outcome, result)
		if open != nil {
			state.lowLink = min(state.lowLink, open.search.lowLink)
		}
		if !isHeld {
			kept = append(kept, next)
		}
	}
	current.dependencies = kept
}

func (s *search) visitEntry(current *entry, target need) {
	s.visitCount++
	state := &current.search
	*state = searchState{
		number: s.searchCount, index: s.visitCount, lowLink: s.visitCount, isOnStack: true, target: target,
	}
	stackHeight := len(s.stack)
	s.stack = append(s.stack, current)
	s.visitDependencies(current)
	if state.lowLink == state.index {
		s.planComponent(s.stack[stackHeight:])
		s.stack = s.stack[:stackHeight]
	}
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
		for _, member := range slices.Backward(component) {
			s.recordRefusedRange(member)
		}
	}
}

func (s *search) addToBatch(component []*entry) outcome {
	isDependency := len(component) < len(s.stack)
	first := need{component[0].LastID(), component[0].search.target.Sponsorship}
	// Another fetch may have stored a range since it was looked up.
	if !s.isFull {
		component = slices.DeleteFunc(slices.Clone(component), func(member *entry) bool {
			isHeld := s.lookUp(member.LastID())
			if isHeld {
				s.lookupCount, member.absentSequence = s.lookupCount+1, 0
			}
			return isHeld
		})
	}
	if len(component) == 0 {
		return ready
	}
	slices.SortStableFunc(component, func(a, b *entry) int { return cmp.Compare(a.First, b.First) })
	ranges, sponsorships := make([]*block.HashedRange, len(component)), make([]quota.Sponsorship, len(component))
	byteCount, blockCount, pointerCount := 0, 0, 0
	for index, member := range component {
		ranges[index], sponsorships[index] = member.HashedRange, member.search.target.Sponsorship
		sponsorships[index].HasUnneededEnd = s.hasUnneededEnd(member)
		sponsorships[index].HasExemptEnd = member.search.target.id.Sequence < member.Last() && !s.hasUnneededEnd(member)
		sponsorships[index].Source = s.options.Source
		sponsorships[index].IsFromCreator = member.Creator == s.options.Source
		byteCount, blockCount = byteCount+member.EncodedSize(), blockCount+member.Count
		pointerCount += member.pointerCount + credentialWeight*len(member.Credentials)
	}
	if isDependency && s.rollBack == nil {
		s.createSavepoint()
	}
	switch {
	case byteCount > s.options.MaxGroupBytes:
		s.oversized = append(s.oversized, first)
		return waiting
	case s.isFull || s.batchBytes+byteCount > s.options.MaxGroupBytes ||
		len(s.batch) > 0 && s.batchBlockCount+blockCount > pack.ComputeMaxBlockCount(s.options.MaxGroupBytes):
		s.isFull = true
		return waiting
	case !s.plan.Add(s.trimHeldBlocks(ranges), sponsorships):
		return refused
	}
	s.batch, s.batchBytes = append(s.batch, ranges...), s.batchBytes+byteCount
	s.rootEntries = append(s.rootEntries, component...)
	s.batchBlockCount, s.batchPointerCount = s.batchBlockCount+blockCount, s.batchPointerCount+pointerCount
	s.isFull = len(s.batch) >= maxBatchRangeCount+quota.MaxSponsoredBranchCount ||
		s.batchPointerCount >= maxBatchPointerCount
	return ready
}

// trimHeldBlocks returns the parts of ranges that the store will append, which are all that a sponsor pays for.
// The store must lack each range's last block. Ranges of one batch cannot overlap each other: pack.Verify rejects that.
func (s *search) trimHeldBlocks(ranges []*block.HashedRange) []*block.HashedRange {
	trimmed := slices.Clone(ranges)
	for index, signed := range ranges {
		firstHash, _ := signed.HashAt(signed.First)
		if signed.Count == 1 || !s.lookUp(block.ID{Creator: signed.Creator, Sequence: signed.First, Hash: firstHash}) {
			continue
		}
		heldCount, err := pack.CountHeldBlocks(signed, s.options.View.Contains)
		s.err = cmp.Or(s.err, err)
		// After a failed lookup the whole range can be held. Advance then returns s.err.
		trimmed[index] = signed.TrimBefore(min(signed.First+uint64(heldCount), signed.Last()))
	}
	return trimmed
}

func (s *search) createSavepoint() {
	rollBackPlan, batch := s.plan.CreateSavepoint(), s.batch
	batchBytes, blockCount, pointerCount := s.batchBytes, s.batchBlockCount, s.batchPointerCount
	s.rollBack = func() {
		rollBackPlan()
		s.batch, s.batchBytes, s.batchBlockCount, s.batchPointerCount = batch, batchBytes, blockCount, pointerCount
		for _, removed := range s.rootEntries {
			removed.isStored, removed.search = false, searchState{}
		}
	}
}
