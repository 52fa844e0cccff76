package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

const (
	// maxPendingRepairs bounds the known damages. The scrub finds the others again.
	maxPendingRepairs = 1024
	// maxRepairBytesPerTick bounds the repeated questions of one tick.
	maxRepairBytesPerTick = 16 << 20
	// maxRepairDelayTicks caps the doubling delay between questions about one damage.
	maxRepairDelayTicks = 64
	// maxRepairWaitTicks ends a request's wait for a repair.
	maxRepairWaitTicks = 7
)

// repairer replaces corrupt regions of the log with a sibling's bytes.
type repairer struct {
	*environment
	pending []*repair
}

type repair struct {
	damage               ownchain.Damage
	waiters              []repairWaiter
	waitStartTick        uint64
	nextTick, delayTicks uint64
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
	pending := r.find(damageErr.Extent)
	if pending == nil {
		pending = r.add(damageErr.Damage)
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

// repairAll starts repairs that no request waits for.
func (r *repairer) repairAll(damages []ownchain.Damage) error {
	for _, damage := range damages {
		if len(r.pending) >= maxPendingRepairs || r.find(damage.Extent) != nil {
			continue
		}
		isErased, err := r.chain.IsErased(damage)
		if err != nil {
			return err
		}
		if !isErased {
			r.query(r.add(damage))
		}
	}
	return nil
}

func (r *repairer) find(extent raftlog.Extent) *repair {
	for _, pending := range r.pending {
		if pending.damage.Extent == extent {
			return pending
		}
	}
	return nil
}

func (r *repairer) add(damage ownchain.Damage) *repair {
	extent := damage.Extent
	r.Logger.Warn("a region of the own chain's log is corrupt", "offset", extent.Offset, "length", extent.Length)
	added := &repair{damage: damage}
	r.pending = append(r.pending, added)
	return added
}

func (r *repairer) query(pending *repair) {
	pending.delayTicks = min(max(2*pending.delayTicks, 2), maxRepairDelayTicks)
	pending.nextTick = r.executor.TickCount() + pending.delayTicks
	r.counters.RepairRequests++
	r.node.Broadcast(&clusterwire.RepairQuery{Extent: pending.damage.Extent, Sequence: pending.damage.Sequence})
}

func (r *repairer) handleQuery(nodeIndex int, query *clusterwire.RepairQuery) error {
	data, err := r.chain.ReadForRepair(ownchain.Damage{Extent: query.Extent, Sequence: query.Sequence})
	if err != nil || data == nil {
		return err
	}
	r.node.Send(nodeIndex, &clusterwire.RepairAnswer{Query: *query, Data: data})
	return nil
}

func (r *repairer) handleAnswer(answer *clusterwire.RepairAnswer) error {
	extent := answer.Query.Extent
	pending := r.find(extent)
	isUsable := pending != nil && pending.overwriteCount == 0 && extent.Verify(answer.Data) == nil
	if !isUsable {
		return nil
	}
	isErased, err := r.chain.IsErased(pending.damage)
	if err != nil || isErased {
		return err
	}
	// Overwrites are ordered, so an erasure that is applied later still wins.
	r.chain.Log().Restore(extent.Offset, answer.Data)
	pending.overwriteCount = r.chain.Log().ReleaseOverwrites()
	r.counters.Repairs++
	return nil
}

// finishRepairs removes the repairs for which isFinished holds and continues their waiters.
func (r *repairer) finishRepairs(isFinished func(*repair) (bool, error)) error {
	var waiters []repairWaiter
	var firstErr error
	r.pending = slices.DeleteFunc(r.pending, func(pending *repair) bool {
		isRemoved, err := isFinished(pending)
		if firstErr == nil {
			firstErr = err
		}
		if isRemoved {
			waiters = append(waiters, pending.waiters...)
		}
		return isRemoved
	})
	for _, waiter := range waiters {
		if firstErr == nil && !waiter.operation.IsFinished() {
			firstErr = waiter.retry()
		}
	}
	return firstErr
}

func (r *repairer) finishDurable() error {
	return r.finishRepairs(func(pending *repair) (bool, error) {
		return pending.overwriteCount != 0 && pending.overwriteCount <= r.chain.Log().DurableOverwriteCount(), nil
	})
}

func (r *repairer) tick() error {
	err := r.finishRepairs(func(pending *repair) (bool, error) { return r.chain.IsErased(pending.damage) })
	if err != nil {
		return err
	}
	tickCount := r.executor.TickCount()
	byteCount := 0
	for _, pending := range r.pending {
		if pending.overwriteCount != 0 {
			continue
		}
		if tickCount-pending.waitStartTick >= maxRepairWaitTicks {
			pending.failWaiters()
		}
		if tickCount >= pending.nextTick && byteCount < maxRepairBytesPerTick {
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
