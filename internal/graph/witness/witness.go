// Package witness finds the members whose signed chains contain a block. A member's chain contains
// a block if one of its blocks has it as an ancestor, through any number of other members.
package witness

import (
	"errors"
	"io"
	"maps"
	"math"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

const (
	// maxScannedBytes bounds the work of one Tracker. It is about 100 s of the log at 45,000 blocks/s.
	maxScannedBytes = 256 << 20
	// checkIntervalBytes is how often a Tracker checks whether the rest of the log can hold a witness.
	checkIntervalBytes = 64 << 10
)

// ErrWorkLimit reports that a Tracker stopped before the end of the log.
var ErrWorkLimit = errors.New("witness search reached its work limit")

// Tracker follows the log from a block onward. Log order is causal, so no earlier group can contain
// a descendant. It keeps one sequence per member, and hashes nothing.
type Tracker struct {
	view   blockstore.View
	target block.ID
	// position is that of the last group read. scanner continues after it, or is nil while no group needs reading.
	position blockstore.GroupPosition
	scanner  *blockstore.Scanner
	// rewriteCount is the view's count before position was looked up.
	rewriteCount uint64
	// eligible holds the members whose chains count. One sequence cannot describe a forked chain.
	eligible map[block.MemberID]bool
	// firstSequences holds the first descendant of the target in each eligible chain.
	firstSequences               map[block.MemberID]uint64
	scannedBytes, nextCheckBytes int
	// isCandidateActive is set if the log since the last check has had a block of a member that is not yet a witness.
	isCandidateActive bool
	// readSequences has, for some of those members, a block that precedes position.
	readSequences map[block.MemberID]uint64
}

// NewTracker returns a tracker for a block that view contains. Only the chains of the members in
// eligible, which must have no fork, count as witnesses or as paths to the block.
func NewTracker(view blockstore.View, target block.ID, eligible []block.MemberID) (*Tracker, error) {
	rewriteCount := view.CountRewrites()
	position, err := view.LocateGroup(target)
	if err != nil {
		return nil, err
	}
	t := &Tracker{
		view:           view,
		target:         target,
		position:       position,
		rewriteCount:   rewriteCount,
		eligible:       map[block.MemberID]bool{},
		firstSequences: map[block.MemberID]uint64{},
		readSequences:  map[block.MemberID]uint64{},
		// At the peak, a block enters every chain within seconds.
		isCandidateActive: true,
	}
	for _, member := range eligible {
		t.eligible[member] = true
	}
	if t.eligible[target.Creator] {
		t.firstSequences[target.Creator] = target.Sequence
	}
	return t, nil
}

// Advance reads the log until every eligible member is a witness or has no further block. It may be called again.
func (t *Tracker) Advance() error {
	for {
		position, found, scannedBytes := t.position, maps.Clone(t.firstSequences), t.scannedBytes
		err := t.readGroups()
		rewriteCount := t.view.CountRewrites()
		if rewriteCount == t.rewriteCount {
			return err
		}
		// A merge or a repair has moved the groups within a segment, so readGroups may have skipped some.
		t.position, t.scanner, t.rewriteCount = t.view.GetStablePosition(position), nil, rewriteCount
		t.firstSequences, t.scannedBytes, t.nextCheckBytes = found, scannedBytes, 0
		clear(t.readSequences)
	}
}

func (t *Tracker) readGroups() error {
	for len(t.firstSequences) < len(t.eligible) {
		if t.scannedBytes >= t.nextCheckBytes {
			if hasCandidate, err := t.skipToCandidate(); !hasCandidate || err != nil {
				t.scanner = nil // frees its buffers
				return err
			}
			t.nextCheckBytes = t.scannedBytes + checkIntervalBytes
		}
		group, err := t.peekGroup()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if t.scannedBytes > maxScannedBytes {
			return ErrWorkLimit
		}
		// The ranges of a merged group can depend on later ones, so repeat until nothing changes.
		for t.visitRanges(group.Ranges) && len(group.Ranges) > 1 {
			if t.scannedBytes > maxScannedBytes {
				return ErrWorkLimit
			}
		}
		t.scanner.Advance()
	}
	return nil
}

func (t *Tracker) peekGroup() (group blockstore.Group, err error) {
	if t.scanner == nil {
		if t.scanner, err = t.view.ScanFrom(t.target); err != nil {
			return group, err
		}
		t.scanner.SkipTo(t.position)
	}
	if group, err = t.scanner.Peek(); err == nil {
		t.position = t.scanner.GetPosition()
	}
	return group, err
}

// skipToCandidate reports whether a member that is not yet a witness has a block at position or after it. Only such
// a block can change the result, so it moves position to the first, unless they keep arriving anyway. Without that, a
// member that is offline, was so for a while, or was admitted later would cost a scan to the work limit.
func (t *Tracker) skipToCandidate() (hasCandidate bool, _ error) {
	wasCandidateActive, earliest := t.isCandidateActive, blockstore.GroupPosition(math.MaxUint64)
	t.isCandidateActive = false
	for member := range t.eligible {
		head := t.view.Head(member)
		if _, isWitness := t.firstSequences[member]; isWitness || head.Sequence == 0 {
			continue
		}
		isRead, err := t.view.IsStoredBefore(head, t.position)
		if isRead {
			continue
		}
		if wasCandidateActive || err != nil {
			return true, err
		}
		next, err := t.locateUnread(head)
		if err != nil {
			return true, err
		}
		hasCandidate, earliest = true, min(earliest, next)
	}
	if hasCandidate && earliest > t.position {
		t.position, t.scanner = earliest, nil
	}
	return hasCandidate, nil
}

// locateUnread returns the position of the first block up to head that does not precede position. head does not.
func (t *Tracker) locateUnread(head block.ID) (blockstore.GroupPosition, error) {
	read, unread := t.readSequences[head.Creator], head
	// The successor of a block that an earlier search has found is tried first.
	for sequence := read + 1; sequence < unread.Sequence; sequence = read + (unread.Sequence-read+1)/2 {
		hash, err := t.view.HashAt(head.Creator, sequence)
		if err != nil {
			return 0, err
		}
		probed := block.ID{Creator: head.Creator, Sequence: sequence, Hash: hash}
		if isRead, err := t.view.IsStoredBefore(probed, t.position); err != nil {
			return 0, err
		} else if isRead {
			read = sequence
		} else {
			unread = probed
		}
	}
	t.readSequences[head.Creator] = read
	return t.view.LocateGroup(unread)
}

// CountWitnesses returns the number of members, other than its creator, that contain the target.
func (t *Tracker) CountWitnesses() int {
	if t.eligible[t.target.Creator] {
		return len(t.firstSequences) - 1
	}
	return len(t.firstSequences)
}

// GetFirstSequence returns the sequence of member's first block that has the target as an ancestor.
func (t *Tracker) GetFirstSequence(member block.MemberID) (sequence uint64, found bool) {
	sequence, found = t.firstSequences[member]
	return sequence, found
}

func (t *Tracker) visitRanges(ranges []block.Range) (changed bool) {
	for i := range ranges {
		r := &ranges[i]
		t.scannedBytes += r.EncodedSize()
		first, found := t.firstSequences[r.Creator]
		if found && first <= r.First || !t.eligible[r.Creator] {
			continue
		}
		t.isCandidateActive = true
		for sequence, pointer := range r.Pointers() {
			if found && sequence >= first {
				break
			}
			if t.isDescendant(pointer.ID) {
				t.firstSequences[r.Creator], changed = sequence, true
				break
			}
		}
	}
	return changed
}

func (t *Tracker) isDescendant(id block.ID) bool {
	first, found := t.firstSequences[id.Creator]
	return found && id.Sequence >= first || id == t.target
}
