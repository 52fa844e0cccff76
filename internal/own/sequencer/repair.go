package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/internal/base/binenc"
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

// repairs replaces corrupt regions of the log with a sibling's bytes.
type repairs struct{ pending []*repair }

type repair struct {
	damage               ownchain.Damage
	waiters              []*repairWaiter
	waitStartTick        uint64
	nextTick, delayTicks uint64
	// overwriteCount, once set, is the log's count at which the repair is durable.
	overwriteCount uint64
}

// repairWaiter is an operation that continues after a repair.
type repairWaiter struct {
	operation *operation
	retry     func()
}

// isDamaged starts the repair that err calls for. Any other error stops the Sequencer.
func (s *Sequencer) isDamaged(err error, waiter *repairWaiter) bool {
	damageErr, isDamage := errors.AsType[*ownchain.DamageError](err)
	if isDamage {
		s.requestRepair(damageErr.Damage, waiter)
	} else {
		check(err)
	}
	return isDamage
}

func (s *Sequencer) findRepair(extent raftlog.Extent) *repair {
	if i := slices.IndexFunc(
		s.repairs.pending,
		func(pending *repair) bool { return pending.damage.Extent == extent },
	); i >= 0 {
		return s.repairs.pending[i]
	}
	return nil
}

// requestRepair starts a repair of damage. waiter may be nil.
func (s *Sequencer) requestRepair(damage ownchain.Damage, waiter *repairWaiter) {
	pending := s.findRepair(damage.Extent)
	if pending == nil {
		if waiter == nil && (len(s.repairs.pending) >= maxPendingRepairs || must(s.chain.IsErased(damage))) {
			return
		}
		s.logger.Warn(
			"a region of the own chain's log is corrupt",
			"offset",
			damage.Extent.Offset,
			"length",
			damage.Extent.Length,
		)
		pending = &repair{damage: damage}
		s.repairs.pending = append(s.repairs.pending, pending)
	}
	if waiter != nil && len(pending.waiters) == 0 {
		pending.waitStartTick, pending.delayTicks = s.tickCount, 0
	}
	if waiter != nil {
		pending.waiters = append(pending.waiters, waiter)
	}
	if pending.delayTicks == 0 && pending.overwriteCount == 0 {
		s.queryRepair(pending)
	}
}

func (s *Sequencer) queryRepair(pending *repair) {
	pending.delayTicks = min(max(2*pending.delayTicks, 2), maxRepairDelayTicks)
	pending.nextTick = s.tickCount + pending.delayTicks
	s.counters.RepairRequests++
	for _, peer := range s.siblings {
		sendDamage(peer, messageRepairQuery, pending.damage, nil)
	}
}

func sendDamage(peer *sibling, kind messageType, damage ownchain.Damage, data []byte) {
	peer.sendFields(
		kind,
		data,
		uint64(damage.Extent.Offset),
		uint64(damage.Extent.Length),
		uint64(damage.Extent.Checksum),
		damage.Sequence,
	)
}

func readDamage(body *binenc.Reader) (damage ownchain.Damage, isValid bool) {
	var offset, length, checksum uint64
	if readFields(body, &offset, &length, &checksum, &damage.Sequence) &&
		(offset >= 1<<62 || length > raftlog.MaxDataBytes) {
		body.Failf("extent of %d bytes at offset %d is out of range", length, offset)
	}
	damage.Extent = raftlog.Extent{Offset: int64(offset), Length: uint32(length), Checksum: uint32(checksum)}
	return damage, body.Err() == nil
}

func (s *Sequencer) handleRepairQuery(peer *sibling, body *binenc.Reader) {
	if damage, isValid := readDamage(body); isValid {
		if data := must(s.chain.ReadForRepair(damage)); data != nil {
			sendDamage(peer, messageRepairAnswer, damage, data)
		}
	}
}

func (s *Sequencer) handleRepairAnswer(body *binenc.Reader) {
	damage, isValid := readDamage(body)
	pending := s.findRepair(damage.Extent)
	if !isValid || pending == nil || pending.overwriteCount != 0 || damage.Extent.Verify(body.Rest()) != nil ||
		must(s.chain.IsErased(pending.damage)) {
		return
	}
	// Overwrites are ordered, so an erasure that is applied later still wins.
	s.log.Restore(damage.Extent.Offset, body.Rest())
	pending.overwriteCount = s.log.ReleaseOverwrites()
	s.counters.Repairs++
}

// finishRepairs removes the repairs for which isFinished holds and continues their waiters.
func (s *Sequencer) finishRepairs(isFinished func(*repair) bool) {
	var waiters []*repairWaiter
	s.repairs.pending = slices.DeleteFunc(s.repairs.pending, func(pending *repair) bool {
		if !isFinished(pending) {
			return false
		}
		waiters = append(waiters, pending.waiters...)
		return true
	})
	for _, waiter := range waiters {
		if !waiter.operation.isFinished.Load() {
			waiter.retry()
		}
	}
}

func (s *Sequencer) finishDurableRepairs() {
	s.finishRepairs(func(pending *repair) bool {
		return pending.overwriteCount != 0 && pending.overwriteCount <= s.log.DurableOverwriteCount()
	})
}

func (s *Sequencer) tickRepairs() {
	s.finishRepairs(func(pending *repair) bool { return must(s.chain.IsErased(pending.damage)) })
	byteCount := 0
	for _, pending := range s.repairs.pending {
		if pending.overwriteCount != 0 {
			continue
		}
		if s.tickCount-pending.waitStartTick >= maxRepairWaitTicks {
			for _, waiter := range pending.waiters {
				waiter.operation.fail(
					fmt.Errorf(
						"%w: %w, and no sibling has supplied them",
						ErrUnavailable,
						&ownchain.DamageError{Damage: pending.damage},
					),
				)
			}
			pending.waiters = nil
		}
		if s.tickCount >= pending.nextTick && byteCount < maxRepairBytesPerTick {
			byteCount += int(pending.damage.Extent.Length)
			s.queryRepair(pending)
		}
	}
}
