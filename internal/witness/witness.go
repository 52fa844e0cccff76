// Package witness finds the members whose signed chains contain a block. A member's chain contains
// a block if one of its blocks has it as an ancestor, through any number of other members.
package witness

import (
	"errors"
	"io"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/blockstore"
)

// maxScannedBytes bounds the work of one Tracker. It is about 100 s of the log at 45,000 blocks/s.
const maxScannedBytes = 256 << 20

// ErrWorkLimit reports that a Tracker stopped before the end of the log.
var ErrWorkLimit = errors.New("witness search reached its work limit")

// Tracker follows the log from a block onward. Log order is causal, so no earlier group can contain
// a descendant. It keeps one sequence per member, and hashes nothing.
type Tracker struct {
	target  block.ID
	scanner *blockstore.Scanner
	// eligible holds the members whose chains count. One sequence cannot describe a forked chain.
	eligible map[block.MemberID]bool
	// firstSequences holds the first descendant of the target in each eligible chain.
	firstSequences map[block.MemberID]uint64
	scannedBytes   int
}

// NewTracker returns a tracker for a block that view contains. Only the chains of the members in
// eligible, which must have no fork, count as witnesses or as paths to the block.
func NewTracker(view blockstore.View, target block.ID, eligible []block.MemberID) (*Tracker, error) {
	scanner, err := view.ScanFrom(target)
	if err != nil {
		return nil, err
	}
	t := &Tracker{target: target, scanner: scanner, eligible: map[block.MemberID]bool{}, firstSequences: map[block.MemberID]uint64{}}
	for _, member := range eligible {
		t.eligible[member] = true
	}
	if t.eligible[target.Creator] {
		t.firstSequences[target.Creator] = target.Sequence
	}
	return t, nil
}

// Advance reads the log until it ends or every eligible member is a witness. It may be called again.
func (t *Tracker) Advance() error {
	for len(t.firstSequences) < len(t.eligible) {
		if t.scannedBytes > maxScannedBytes {
			return ErrWorkLimit
		}
		group, err := t.scanner.Peek()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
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
