package sequencer

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

const (
	// maxActiveRepairs and maxActiveRepairBytes bound the repairs that no request waits for, and so their answers.
	// The scrub and the chain's list of missing content supply the others later.
	maxActiveRepairs     = 1024
	maxActiveRepairBytes = 16 << 20
	// maxRepairDelayTicks caps the doubling delay between questions about one damage.
	maxRepairDelayTicks = 64
	// maxRepairWaitTicks ends a request's wait for a repair.
	maxRepairWaitTicks = 7
)

// repairer replaces corrupt regions of the log with a sibling's bytes.
type repairer struct {
	executor   *cluster.Executor
	node       clusterNode
	chain      *ownchain.Chain
	operations *operationTable
	counters   *Counters
	logger     *slog.Logger

	pending  []*repair
	byExtent map[raftlog.Extent]*repair
	// activeCount and activeBytes cover the pending repairs whose bytes are not known to be lost.
	activeCount, activeBytes int
	// contentCount is the number of pending repairs of content, which the chain also counts as missing.
	contentCount int
	// barrier is the operation that the next batch of missing content waits for.
	barrier *operation
	// nextWarningTick limits the log to one line per tick.
	nextWarningTick uint64
}

type repair struct {
	damage               ownchain.Damage
	waiters              []repairWaiter
	waitStartTick        uint64
	nextTick, delayTicks uint64
	// isCorruptAt has the siblings that have answered the last question without the bytes.
	isCorruptAt [network.NodeCount]bool
	// isLost reports that both siblings have done so.
	isLost bool
	// overwriteCount, once set, is the log's count at which the repair is durable.
	overwriteCount uint64
}

// repairWaiter is an operation that continues after a repair.
type repairWaiter struct {
	operation *operation
	retry     func() error
}

// repairDamage starts the repair that a read error calls for. It returns any other error.
func (r *repairer) repairDamage(err error) error {
	damageErr, isDamage := errors.AsType[*ownchain.DamageError](err)
	if !isDamage {
		return err
	}
	return r.repairAll([]ownchain.Damage{damageErr.Damage})
}

// retryAfterRepair is repairDamage that calls retry after the repair, unless request fails first.
func (r *repairer) retryAfterRepair(err error, request *operation, retry func() error) error {
	damageErr, isDamage := errors.AsType[*ownchain.DamageError](err)
	if !isDamage {
		return err
	}
	pending := r.byExtent[damageErr.Extent]
	if pending == nil {
		pending, err = r.add(damageErr.Damage)
		if err != nil {
			return err
		}
	}
	if len(pending.waiters) == 0 {
		pending.waitStartTick = r.executor.TickCount()
		pending.delayTicks = 0
	}
	pending.waiters = append(pending.waiters, repairWaiter{request, retry})
	if pending.delayTicks == 0 && pending.overwriteCount == 0 {
		r.query(pending)
	}
	return nil
}

// repairAll starts repairs that no request waits for. Those of content start in startMissingRepairs.
func (r *repairer) repairAll(damages []ownchain.Damage) error {
	for _, damage := range damages {
		var err error
		if damage.Sequence == 0 {
			err = r.start(damage)
		} else {
			err = r.chain.MarkMissing(damage.Sequence)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// countPending returns the number of regions of the log that are not known to be intact.
func (r *repairer) countPending() int {
	return len(r.pending) - r.contentCount + r.chain.MissingCount()
}

func (r *repairer) isFull() bool {
	return r.activeCount >= maxActiveRepairs || r.activeBytes >= maxActiveRepairBytes
}

// hasCapacity reports whether at least half of the repairs that may be active are not.
func (r *repairer) hasCapacity() bool {
	return r.activeCount < maxActiveRepairs/2 && r.activeBytes < maxActiveRepairBytes/2
}

// startMissingRepairs starts the next repairs of content that fails its checksum. Erased content fails it too, at a
// node that has not applied the erasure yet: after a restart, or while it copies a sibling's log. Some node applied
// that erasure before the zeros were written, so content that is still missing after a barrier is corrupt.
func (r *repairer) startMissingRepairs() {
	isWaiting := r.barrier != nil && !r.barrier.IsFinished()
	if isWaiting || r.chain.MissingCount() <= r.contentCount || !r.hasCapacity() || !r.node.IsCaughtUp() {
		return
	}
	isPending := map[uint64]bool{}
	for _, pending := range r.pending {
		isPending[pending.damage.Sequence] = true
	}
	var sequences []uint64
	for sequence := range r.chain.ListMissing() {
		if !isPending[sequence] {
			sequences = append(sequences, sequence)
		}
		if len(sequences) == maxActiveRepairs {
			break
		}
	}
	barrier := r.operations.addInternal()
	r.barrier = barrier
	r.node.AwaitBarrier(barrier, func() error {
		barrier.finish()
		for _, sequence := range sequences {
			if err := r.startContentRepair(sequence); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *repairer) startContentRepair(sequence uint64) error {
	if r.isFull() || !r.chain.IsMissing(sequence) {
		return nil
	}
	err := r.chain.CheckContent(sequence)
	if damageErr, isDamage := errors.AsType[*ownchain.DamageError](err); isDamage {
		return r.start(damageErr.Damage)
	}
	if err == nil {
		r.chain.ClearMissing(sequence)
	}
	return err
}

func (r *repairer) start(damage ownchain.Damage) error {
	if r.isFull() || r.byExtent[damage.Extent] != nil {
		return nil
	}
	added, err := r.add(damage)
	if err == nil {
		r.query(added)
	}
	return err
}

func (r *repairer) add(damage ownchain.Damage) (*repair, error) {
	extent := damage.Extent
	if tickCount := r.executor.TickCount(); tickCount >= r.nextWarningTick {
		r.nextWarningTick = tickCount + 1
		r.logger.Warn("a region of the own chain's log is corrupt", "offset", extent.Offset, "length", extent.Length)
	}
	added := &repair{damage: damage}
	r.pending = append(r.pending, added)
	r.byExtent[extent] = added
	r.countActive(added, 1)
	if damage.Sequence == 0 {
		return added, nil
	}
	r.contentCount++
	return added, r.chain.MarkMissing(damage.Sequence)
}

// countActive adds a repair to the active ones if change is 1, and removes it if change is -1.
func (r *repairer) countActive(pending *repair, change int) {
	if !pending.isLost {
		r.activeCount += change
		r.activeBytes += change * int(pending.damage.Extent.Length)
	}
}

func (r *repairer) query(pending *repair) {
	pending.delayTicks = min(max(2*pending.delayTicks, 2), maxRepairDelayTicks)
	pending.nextTick = r.executor.TickCount() + pending.delayTicks
	pending.isCorruptAt = [network.NodeCount]bool{}
	r.counters.RepairRequests++
	r.node.Broadcast(&clusterwire.RepairQuery{Extent: pending.damage.Extent, Sequence: pending.damage.Sequence})
}

func (r *repairer) handleQuery(nodeIndex int, query *clusterwire.RepairQuery) error {
	data, err := r.chain.ReadForRepair(ownchain.Damage{Extent: query.Extent, Sequence: query.Sequence})
	if _, isDamage := errors.AsType[*ownchain.DamageError](err); isDamage {
		if query.Sequence == 0 || !r.node.IsCaughtUp() {
			return nil
		}
		// This node may be the one that has replicated the corrupt content.
		r.node.Send(nodeIndex, &clusterwire.RepairAnswer{Query: *query})
		return r.chain.MarkMissing(query.Sequence)
	}
	if data != nil {
		r.node.Send(nodeIndex, &clusterwire.RepairAnswer{Query: *query, Data: data})
	}
	return err
}

func (r *repairer) handleAnswer(nodeIndex int, answer *clusterwire.RepairAnswer) error {
	extent := answer.Query.Extent
	pending := r.byExtent[extent]
	switch {
	case pending == nil || pending.overwriteCount != 0 || r.isErased(pending):
	case len(answer.Data) == 0:
		return r.recordCorruptSibling(pending, nodeIndex)
	case extent.Verify(answer.Data) == nil:
		stored, err := r.chain.Log().ReadStored(extent.Offset, extent.Length)
		if err != nil {
			return err
		}
		// A read and the scrub can find the same damage, as an item and as its entry. It counts once.
		if extent.Verify(stored) != nil {
			r.counters.Repairs++
		}
		// Overwrites are ordered, so an erasure that is applied later still wins.
		r.chain.Log().Restore(extent.Offset, answer.Data)
		pending.overwriteCount = r.chain.Log().ReleaseOverwrites()
	}
	return nil
}

// recordCorruptSibling lets reads report content as lost once no node holds it. The repair stays pending, because
// an operator can copy the bytes from a backup to a sibling.
func (r *repairer) recordCorruptSibling(pending *repair, nodeIndex int) error {
	pending.isCorruptAt[nodeIndex] = true
	siblings := r.node.SiblingIndexes()
	sequence := pending.damage.Sequence
	if pending.isLost || sequence == 0 || !pending.isCorruptAt[siblings[0]] || !pending.isCorruptAt[siblings[1]] {
		return nil
	}
	r.logger.Error("the content of an own block is intact on no node", "sequence", sequence)
	r.countActive(pending, -1)
	pending.isLost = true
	r.chain.MarkLost(sequence)
	waiters := pending.waiters
	pending.waiters = nil
	return retryWaiters(waiters)
}

// isErased reports whether an erasure has made a repair unnecessary.
func (r *repairer) isErased(pending *repair) bool {
	return pending.damage.Sequence != 0 && !r.chain.IsMissing(pending.damage.Sequence)
}

// finishRepairs removes the repairs that are durable or unnecessary, and continues their waiters.
func (r *repairer) finishRepairs() error {
	var waiters []repairWaiter
	r.pending = slices.DeleteFunc(r.pending, func(pending *repair) bool {
		isDurable := pending.overwriteCount != 0 && pending.overwriteCount <= r.chain.Log().DurableOverwriteCount()
		if !isDurable && !r.isErased(pending) {
			return false
		}
		delete(r.byExtent, pending.damage.Extent)
		r.countActive(pending, -1)
		if pending.damage.Sequence != 0 {
			r.contentCount--
			r.chain.ClearMissing(pending.damage.Sequence)
		}
		waiters = append(waiters, pending.waiters...)
		return true
	})
	return retryWaiters(waiters)
}

// handleWrite continues after a write of the log, at once if that has completed repairs.
func (r *repairer) handleWrite() error {
	pendingCount := len(r.pending)
	err := r.finishRepairs()
	if len(r.pending) < pendingCount {
		r.startMissingRepairs()
	}
	return err
}

func retryWaiters(waiters []repairWaiter) error {
	for _, waiter := range waiters {
		if waiter.operation.IsFinished() {
			continue
		}
		if err := waiter.retry(); err != nil {
			return err
		}
	}
	return nil
}

func (r *repairer) tick() error {
	if err := r.finishRepairs(); err != nil {
		return err
	}
	r.startMissingRepairs()
	tickCount := r.executor.TickCount()
	byteCount := 0
	for _, pending := range r.pending {
		if pending.overwriteCount != 0 {
			continue
		}
		if tickCount-pending.waitStartTick >= maxRepairWaitTicks {
			pending.failWaiters()
		}
		if tickCount >= pending.nextTick && byteCount < maxActiveRepairBytes {
			byteCount += int(pending.damage.Extent.Length)
			r.query(pending)
		}
	}
	return nil
}

func (p *repair) failWaiters() {
	for _, waiter := range p.waiters {
		damageErr := &ownchain.DamageError{Damage: p.damage}
		waiter.operation.fail(fmt.Errorf("%w: %w, and no sibling has supplied them", ErrUnavailable, damageErr))
	}
	p.waiters = nil
}
