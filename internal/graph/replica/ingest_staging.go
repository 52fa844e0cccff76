package replica

import (
	"bytes"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/membership"
)

// stagedRange is a hashed range that waits for the step's signature batch.
type stagedRange struct {
	sender  *connection // nil for a published range
	creator int
	hashed  *block.HashedRange
	readAt  time.Time
	// isCopy means that an earlier staged range has the same bytes. This one is needed only if that is dropped.
	isCopy bool
	// mayBeForwarded means that siblings may have the range already, and isServed that no other subscriber needs it.
	mayBeForwarded, isServed bool
	// isVerified means that the batch has accepted the signature under key.
	isVerified bool
	key        block.PublicKey
	// The sender pays for the time since startedAt unless the range isAdmitted to the gate.
	startedAt               time.Time
	isAdmitted, isDuplicate bool
}

// creatorInflow describes the ranges that have arrived of one creator.
type creatorInflow struct {
	// receivedCount counts blocks, with repeats.
	receivedCount uint64
	// staged has the staged ranges that have raised the last staged sequence, in order.
	staged []*block.HashedRange
	// forwardedID ends the last range that was offered to the siblings unverified.
	forwardedID block.ID
	// admittedLast and admittedSignature end the last range that has entered the gate.
	admittedLast      uint64
	admittedSignature block.Signature
	// hasExpired means that the last pending ranges did not close in time.
	hasExpired bool
}

func (in *ingester) getInflow(creator int) *creatorInflow {
	for len(in.creators) <= creator {
		in.creators = append(in.creators, creatorInflow{})
	}
	return &in.creators[creator]
}

func (c *creatorInflow) getStagedTail() uint64 {
	if len(c.staged) == 0 {
		return 0
	}
	return c.staged[len(c.staged)-1].Last()
}

// findStagedCopy returns a staged range that equals signed, or nil.
func (c *creatorInflow) findStagedCopy(signed *block.Range) *block.HashedRange {
	for index := len(c.staged) - 1; index >= 0 && c.staged[index].Last() >= signed.Last(); index-- {
		if other := c.staged[index]; other.First == signed.First && other.Count == signed.Count &&
			other.Signature == signed.Signature && other.PreviousHash == signed.PreviousHash &&
			bytes.Equal(other.Bodies, signed.Bodies) {
			return other
		}
	}
	return nil
}

// stageRange hashes a received range, unless it is a second copy of a recent one. An error is the sender's fault.
func (in *ingester) stageRange(sender *connection, signed *block.Range, now time.Time) error {
	creator, isKnown := in.table.FindCreator(signed.Creator)
	if !isKnown {
		return nil // a missing roster update, not an invalid block
	}
	inflow := in.getInflow(creator)
	if sender != nil {
		in.countReceived(inflow, signed.Count)
	} else {
		in.publishedAt = now
	}
	if signed.First > in.table.Limit(creator) || in.registry.HasProof(signed.Creator) {
		return nil
	}
	if err := in.getRoster().CheckRange(signed); err != nil {
		return err
	}
	if sender != nil && signed.Creator == sender.link.Peer().Member {
		sender.neighbor.RecordOwnRange(creator, signed.Last(), now)
	}
	tailID := in.gate.Tail(signed.Creator)
	tail, stagedTail := tailID.Sequence, inflow.getStagedTail()
	// A node that has fallen behind gets many ranges after a gap, and must not spend its CPU on them.
	if signed.First-1 > max(tail, stagedTail) {
		return nil
	}
	// No other block has this signature, so the range can be neither new nor a fork.
	if signed.Last() <= tail && signed.Last() == inflow.admittedLast && signed.Signature == inflow.admittedSignature {
		in.table.RecordDelivery(sender.getNeighbor(), creator, signed.Last(), false, now)
		return nil
	}
	staged := stagedRange{sender: sender, creator: creator, hashed: inflow.findStagedCopy(signed), readAt: now}
	if staged.isCopy = staged.hashed != nil; !staged.isCopy {
		staged.hashed = in.freeRanges.Take()
		if err := staged.hashed.Reset(signed); membership.IsUndecidable(err) {
			in.registry.RecordUnreadable(err)
			return nil
		} else if err != nil {
			return err
		}
	}
	// Any other range might be dropped without a verification, so its sender could repeat a forgery.
	parentID := signed.ParentID()
	isNext := stagedTail == 0 && parentID == tailID || stagedTail == parentID.Sequence && parentID == inflow.forwardedID
	if sender != nil && isNext && in.table.HasSubscribers(creator) && in.mayForwardEarly(&staged) &&
		in.hasQuota(staged.hashed) {
		staged.mayBeForwarded, inflow.forwardedID = true, staged.hashed.LastID()
		staged.isServed = sender.neighbor.ForwardUnverified(creator, signed)
	}
	if signed.Last() > stagedTail {
		in.successorCount += min(len(inflow.staged), 1)
		inflow.staged = append(inflow.staged, staged.hashed)
	}
	in.staged, in.hasActivity = append(in.staged, staged), true
	return nil
}

func (in *ingester) countReceived(inflow *creatorInflow, blockCount int) {
	in.counters.ReceivedBlocks += uint64(blockCount)
	inflow.receivedCount += uint64(blockCount)
}

func (in *ingester) hasStagedOwnRange() bool {
	self, isMember := in.table.FindCreator(in.self.Member)
	return isMember && len(in.getInflow(self).staged) > 0
}

func (in *ingester) clearStaged() {
	for index := range in.staged {
		inflow := &in.creators[in.staged[index].creator]
		clear(inflow.staged)
		inflow.staged = inflow.staged[:0]
	}
	clear(in.staged)
	in.staged, in.successorCount = in.staged[:0], 0
}
