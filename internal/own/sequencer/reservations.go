package sequencer

import (
	"fmt"
	"time"
)

// chargeDelay is how long after a block is stored a follower has adopted the leader's debit for it.
const chargeDelay = 250 * time.Millisecond

// quotaReservations counts the cost of the blocks that this node has accepted, until the own account has paid for
// them at their publication.
type quotaReservations struct {
	getTime func() time.Time
	// getSequences returns the last own block of the chain, and of the block store.
	getSequences func() (applied, stored uint64)

	// pending is in the order of acceptance.
	pending    []reservation
	totalBytes int64
	// The first finishedCount of pending have a lastSequence, and the first storedCount a storedAt.
	finishedCount, storedCount int
}

type reservation struct {
	operation *operation
	byteCount int64
	// lastSequence is at least that of the operation's last block.
	lastSequence uint64
	storedAt     time.Time
}

// reserve takes byteCount of roomBytes for request. If only earlier requests prevent that, it refuses the request as
// overloaded and reports false.
func (r *quotaReservations) reserve(request *operation, byteCount, roomBytes int64) (isReserved bool) {
	if byteCount == 0 {
		return true
	}
	if r.totalBytes+byteCount > roomBytes {
		request.refuse(fmt.Sprintf("own blocks of %d bytes are not yet charged to the storage quota", r.totalBytes))
		return false
	}
	r.pending = append(r.pending, reservation{operation: request, byteCount: byteCount})
	r.totalBytes += byteCount
	return true
}

func (r *quotaReservations) tick() {
	now := r.getTime()
	applied, stored := r.getSequences()
	for ; r.finishedCount < len(r.pending) && r.pending[r.finishedCount].operation.IsFinished(); r.finishedCount++ {
		r.pending[r.finishedCount].operation, r.pending[r.finishedCount].lastSequence = nil, applied
	}
	for ; r.storedCount < r.finishedCount && r.pending[r.storedCount].lastSequence <= stored; r.storedCount++ {
		r.pending[r.storedCount].storedAt = now
	}
	for r.storedCount > 0 && now.Sub(r.pending[0].storedAt).Abs() >= chargeDelay {
		r.totalBytes, r.pending = r.totalBytes-r.pending[0].byteCount, r.pending[1:]
		r.finishedCount, r.storedCount = r.finishedCount-1, r.storedCount-1
	}
}
