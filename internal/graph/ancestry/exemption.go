package ancestry

import (
	"math/bits"
	"slices"

	"github.com/salvora/blocklace/block"
)

// maxCandidateCount bounds one question to the peers.
const maxCandidateCount = 256

// Candidate is a block that no balance pays for. It is admitted if a quorum of the peers other than its
// creator and Sponsor holds it.
type Candidate struct {
	ID      block.ID
	Sponsor block.MemberID
}

// addCandidate asks about each block once.
func (s *search) addCandidate(target need) {
	if _, isAsked := s.exemptions[target.id]; isAsked || target.IsExempt || len(s.candidates) == maxCandidateCount {
		return
	}
	candidate := Candidate{target.id, target.id.Creator}
	isOther := func(member block.MemberID) bool { return member != target.id.Creator }
	if index := slices.IndexFunc(target.Sponsors, isOther); index >= 0 {
		candidate.Sponsor = target.Sponsors[index]
	}
	if !slices.Contains(s.candidates, candidate) {
		s.candidates = append(s.candidates, candidate)
	}
}

// hasUnneededEnd reports that a range continues past its needed block, and that the peers are not known to hold its end.
func (s *search) hasUnneededEnd(current *entry) bool {
	return max(current.search.target.id.Sequence, current.exemptSequence) < current.Last() &&
		!s.exemptions[current.LastID()]
}

// recordRefusedRange selects the block to ask the peers about: the range's end, if they hold the needed one.
// Ends are not sampled, since one being held says nothing about another.
func (s *search) recordRefusedRange(current *entry) {
	target := current.search.target
	if target.IsExempt && s.hasUnneededEnd(current) {
		target.id, target.IsExempt = current.LastID(), false
		if _, isAsked := s.exemptions[target.id]; !isAsked && len(s.refusedEnds) < maxCandidateCount {
			s.refusedEnds = append(s.refusedEnds, target)
		}
	}
	s.recordRefusal(target)
}

// recordRefusal takes a creator's refused blocks oldest first, and selects those at doubling distances and the last.
// A chain that the peers hold then takes one round trip, and a part of it logarithmically many.
func (s *search) recordRefusal(target need) {
	if !s.plan.IsKnown(target.id.Creator) {
		return // No exemption admits it.
	}
	index := slices.IndexFunc(s.refusals, func(other refusal) bool { return other.last.id.Creator == target.id.Creator })
	if index < 0 {
		index, s.refusals = len(s.refusals), append(s.refusals, refusal{})
	}
	current := &s.refusals[index]
	current.last = target
	current.count++
	if bits.OnesCount(current.count) == 1 {
		current.samples = append(current.samples, target)
	}
}

// refusal describes the refused blocks of one creator in one search.
type refusal struct {
	last    need
	samples []need
	count   uint
}

func (s *search) selectCandidates() {
	for _, current := range s.refusals {
		s.addCandidate(current.last)
	}
	for _, current := range s.refusals {
		for _, sample := range current.samples {
			s.addCandidate(sample)
		}
	}
	for _, end := range s.refusedEnds {
		s.addCandidate(end)
	}
}

// AddExemptions takes the answer to a step's Candidates: whether a quorum of peers holds each.
func (r *Resolver) AddExemptions(candidates []Candidate, areHeld []bool) {
	r.areExemptionsFinal = !slices.Contains(areHeld, true)
	for index, candidate := range candidates {
		r.exemptions[candidate.ID] = r.exemptions[candidate.ID] || areHeld[index]
		if areHeld[index] {
			r.exemptPast(candidate.ID)
		}
	}
}

// exemptPast marks the waiting ranges in the past of a block, which its holders hold too.
func (r *Resolver) exemptPast(id block.ID) {
	for stack := []block.ID{id}; len(stack) > 0; {
		id, stack = stack[len(stack)-1], stack[:len(stack)-1]
		found := r.find(id)
		if found == nil || found.exemptSequence >= id.Sequence {
			continue
		}
		for sequence, pointer := range found.Pointers() {
			if sequence > found.exemptSequence && sequence <= id.Sequence {
				stack = append(stack, pointer.ID)
			}
		}
		found.exemptSequence, stack = id.Sequence, append(stack, found.ParentID())
	}
}
