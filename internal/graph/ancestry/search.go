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
	target         need
	outcome        outcome
}

// search is one depth-first pass over the waiting ranges. Ranges can depend on each other in a
// cycle although blocks cannot, so it plans whole strongly connected components (Tarjan's algorithm).
type search struct {
	*Resolver
	plan                          *quota.Plan
	stack                         []*entry
	visitCount, verificationCount int
	// refusedEntries are those of the current root. The next root may have another sponsor for them.
	refusedEntries []*entry
	// rollBack is set once the batch holds a dependency of the current root, and removes those, which are rootEntries.
	rollBack    func()
	rootEntries []*entry

	batch      []*block.HashedRange
	batchBytes int
	isFull     bool
	missing    []need
	// oversized holds a block of each component that exceeds a group.
	oversized           []need
	isCheckpointRefused bool
	refusals            []refusal
	candidates          []Candidate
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
		case packed.isStored:
		case isRefused[packed.Creator]:
			s.recordRefusal(need{id: packed.LastID()})
		case s.isHeld(packed.LastID()):
			packed.isStored = true
		case packed.isSigned && plan.IsWithinStanding(packed.HashedRange):
			isRefused[packed.Creator] = s.visitRoot(need{id: packed.LastID()}) == refused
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
	// The own chain would have to sponsor a fork that is stored without the block that needs it.
	if result != ready && !s.isFull && s.rollBack != nil {
		s.rollBack()
	}
	s.rollBack, s.rootEntries = nil, s.rootEntries[:0]
	s.isFull = s.isFull || len(s.batch) >= maxBatchRangeCount
	for _, retried := range s.refusedEntries {
		retried.search = searchState{}
	}
	s.refusedEntries = s.refusedEntries[:0]
	return result
}

// visitBlock also returns the block's entry if its component is not yet complete.
func (s *search) visitBlock(target need) (result outcome, open *entry) {
	found := s.find(target.id)
	target.IsExempt = target.IsExempt || s.exemptions[target.id] ||
		found != nil && target.id.Sequence <= found.exemptSequence
	switch {
	case found != nil && found.isStored || s.isHeld(target.id):
		return ready, nil
	case found != nil && found.search.number == s.searchCount:
	case found != nil:
		s.visitEntry(found, target)
	case !s.plan.MayAdmit(target.id.Creator, target.Sponsorship):
		s.recordRefusal(target)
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
		number: s.searchCount, index: s.visitCount, lowLink: s.visitCount, isOnStack: true, target: target,
	}
	stackHeight := len(s.stack)
	s.stack = append(s.stack, current)
	visitDependency := func(sequence uint64, id block.ID) {
		result, open := s.visitBlock(need{id, s.deriveSponsorship(current, sequence, target)})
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

// deriveSponsorship returns the sponsorship of a dependency of the block at sequence. A range may continue past the
// needed block, and cannot be cut there. No sponsor has signed for that rest, so the member that has sent it pays.
func (s *search) deriveSponsorship(dependent *entry, sequence uint64, target need) quota.Sponsorship {
	derived := target.Sponsorship
	if sequence > target.id.Sequence {
		derived = quota.Sponsorship{Sponsors: []block.MemberID{s.options.Source}}
	}
	derived.IsExempt = derived.IsExempt || sequence <= dependent.exemptSequence
	creator := dependent.Creator
	if len(derived.Sponsors) > 0 && derived.Sponsors[0] == creator {
		return derived
	}
	if !s.isChargeable(dependent) {
		if !slices.Contains(derived.Unverified, creator) {
			derived.Unverified = append(slices.Clip(derived.Unverified), creator)
		}
		return derived
	}
	sponsors := append(make([]block.MemberID, 0, len(derived.Sponsors)+1), creator)
	for _, sponsor := range derived.Sponsors {
		if sponsor != creator {
			sponsors = append(sponsors, sponsor)
		}
	}
	derived.Sponsors = sponsors
	return derived
}

// isChargeable reports whether the creator of a range may pay for its past. That past is stored before the range
// passes the checks of a pack, so a forged range could otherwise spend the allowance of a member in good standing.
func (s *search) isChargeable(current *entry) bool {
	if current.isSigned || s.plan.IsBarred(current.Creator) {
		return true
	}
	if !current.isSignatureChecked && s.verificationCount < maxBatchRangeCount {
		s.verificationCount++
		current.isSignatureChecked, current.isSigned = true, s.options.VerifySignature(current.HashedRange)
	}
	return current.isSigned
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
			s.recordRefusal(member.search.target)
		}
	}
}

func (s *search) addToBatch(component []*entry) outcome {
	first := need{component[0].LastID(), component[0].search.target.Sponsorship}
	slices.SortStableFunc(component, func(a, b *entry) int { return cmp.Compare(a.First, b.First) })
	ranges, sponsorships := make([]*block.HashedRange, len(component)), make([]quota.Sponsorship, len(component))
	byteCount := 0
	for index, member := range component {
		ranges[index], sponsorships[index] = member.HashedRange, member.search.target.Sponsorship
		sponsorships[index].IsFromCreator = member.Creator == s.options.Source
		byteCount += member.EncodedSize()
	}
	if isDependency := len(component) < len(s.stack); isDependency && s.rollBack == nil {
		s.createSavepoint()
	}
	switch {
	case byteCount > s.options.MaxGroupBytes:
		s.oversized = append(s.oversized, first)
		return waiting
	case s.isFull || s.batchBytes+byteCount > s.options.MaxGroupBytes:
		s.isFull = true
		return waiting
	case !s.plan.Add(ranges, sponsorships):
		return refused
	}
	s.batch, s.batchBytes = append(s.batch, ranges...), s.batchBytes+byteCount
	s.rootEntries = append(s.rootEntries, component...)
	s.isFull = len(s.batch) >= maxBatchRangeCount+quota.MaxSponsoredBranchCount
	return ready
}

func (s *search) createSavepoint() {
	rollBackPlan, batch, batchBytes := s.plan.CreateSavepoint(), s.batch, s.batchBytes
	s.rollBack = func() {
		rollBackPlan()
		s.batch, s.batchBytes = batch, batchBytes
		for _, removed := range s.rootEntries {
			removed.isStored, removed.search = false, searchState{}
		}
	}
}
