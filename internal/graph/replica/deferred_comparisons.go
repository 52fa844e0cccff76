package replica

import (
	"bytes"
	"errors"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/causal"
)

const (
	// maxDeferredComparisonCount applies to each member, so that none can keep another's proof out.
	maxDeferredComparisonCount = 4
	// maxComparisonAttemptCount exceeds the archived hashes and ranges that a proof needs, each of which takes one.
	maxComparisonAttemptCount = 12
)

// deferredComparison is a neighbor's range or head that concerns an archived block. The loop does not wait for the
// archive, and the neighbor may never repeat it.
type deferredComparison struct {
	sender       *connection
	attemptCount int
	compare      func() error
}

// deferIfArchived makes the next heartbeats call the result of prepare, if err is the archive's. sender may be nil.
func (d *forkDetector) deferIfArchived(err error, sender *connection, prepare func() (compare func() error)) {
	if sender == nil || !errors.Is(err, blockstore.ErrArchiveUnavailable) {
		return
	}
	count := 0
	for _, other := range d.deferred {
		if other.sender.link.Peer().Member == sender.link.Peer().Member {
			count++
		}
	}
	if count < maxDeferredComparisonCount {
		d.deferred = append(d.deferred, &deferredComparison{sender: sender, compare: prepare()})
	}
}

// deferRange is deferIfArchived for a live range that is not known to extend or repeat its chain.
func (d *forkDetector) deferRange(err error, sender *connection, live *block.Range) {
	d.deferIfArchived(err, sender, func() func() error {
		signed := *live
		signed.Bodies = bytes.Clone(signed.Bodies) // They alias a frame.
		return func() error {
			hashed, err := block.HashRange(signed)
			if err != nil {
				return err
			}
			relation, sequence, err := d.gate.Classify(hashed)
			if relation == causal.Conflict {
				err = d.convictOfRange(sender, hashed, sequence)
			}
			return err
		}
	})
}

func (d *forkDetector) repeatDeferredComparisons() {
	d.deferred = slices.DeleteFunc(d.deferred, func(deferred *deferredComparison) bool {
		deferred.attemptCount++
		isArchived := errors.Is(deferred.compare(), blockstore.ErrArchiveUnavailable)
		return !isArchived || deferred.attemptCount == maxComparisonAttemptCount
	})
}
