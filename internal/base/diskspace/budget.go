// Package diskspace divides the last free bytes of a node's disk among its writers, in order of priority.
package diskspace

import (
	"errors"
	"math"
	"sync"
)

// ErrExhausted reports a write that would take space which is kept for erasures.
var ErrExhausted = errors.New("the disk is full, and the rest of its reserve is kept for erasures and backups")

// Class is a kind of write that has no bound of its own. Its value is how many eighths of a released reserve it leaves.
type Class int64

// The classes, in the order in which they stop. Erasures, votes, documents and the index entries that accompany
// another write have no class, and may use all of the reserve.
const (
	// Graph is received blocks.
	Graph Class = 6
	// Records is the entries of the own chain's log that hold content.
	Records Class = 5
	// Indexes is the building and merging of indexes of what the node already holds.
	Indexes Class = 4
	// QuorumRecords is those that a node lacks when the quorum needs it.
	QuorumRecords Class = 3
	// Reads is the access log's entries for reads.
	Reads Class = 2
	// Headers is the entries of the own chain's log without content.
	Headers Class = 1
	// PendingRecords is the leader's uncommitted records, which no erasure can pass once appends have stopped.
	PendingRecords Class = 0
)

// Measurement is the state of a file system.
type Measurement struct {
	AvailableBytes int64
	// ReserveBytes is the size of the reserve, also while it is released.
	ReserveBytes int64
	// IsLow reports that the reserve is released, and so is part of AvailableBytes.
	IsLow bool
}

// Budget is the latest Measurement, less the writes since. A catch-up writes more than the reserve between two
// measurements. The zero value and nil admit everything. It is safe for concurrent use.
type Budget struct {
	mutex      sync.Mutex
	current    Measurement
	isMeasured bool
	// measuredBytes is current.AvailableBytes before the writes since, and measurementCount numbers the measurement.
	measuredBytes    int64
	measurementCount uint64
	// isOwnChainSuspended is the argument of SetOwnChainSuspended.
	isOwnChainSuspended bool
}

// SetMeasurement replaces the previous measurement and the writes since.
func (b *Budget) SetMeasurement(measured Measurement) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.current, b.isMeasured = measured, true
	b.measuredBytes, b.measurementCount = measured.AvailableBytes, b.measurementCount+1
}

// GetMeasuredRoom returns the bytes that class had at the latest measurement, and that measurement's number, which is 0
// before the first. It is for a writer with a queue, whose charges a measurement drops before they are written.
func (b *Budget) GetMeasuredRoom(class Class) (roomBytes int64, measurementCount uint64) {
	if b == nil {
		return 0, 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.measuredBytes - b.getFloorBytes(class), b.measurementCount
}

// getFloorBytes returns the available bytes at which class stops. While the reserve is held, that is after the point at
// which the next measurement releases it.
func (b *Budget) getFloorBytes(class Class) int64 {
	if b.current.IsLow {
		return b.current.ReserveBytes * int64(class) / 8
	}
	return b.current.ReserveBytes / 4
}

// SetOwnChainSuspended states whether the node has refused an entry of the own chain's log that it still lacks.
func (b *Budget) SetOwnChainSuspended(isSuspended bool) {
	if b != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.isOwnChainSuspended = isSuspended
	}
}

// IsOwnChainSuspended reports the latest argument of SetOwnChainSuspended. Until then the log bounds the own blocks.
func (b *Budget) IsOwnChainSuspended() bool {
	if b == nil {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isOwnChainSuspended
}

// HasRoom reports whether TrySpend would succeed.
func (b *Budget) HasRoom(class Class, byteCount int64) bool {
	if b == nil {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.hasRoom(class, byteCount)
}

// IsLow reports Measurement.IsLow.
func (b *Budget) IsLow() bool { return !b.HasSurplus(math.MinInt64) }

// HasSurplus reports whether byteCount bytes are available without the reserve.
func (b *Budget) HasSurplus(byteCount int64) bool {
	if b == nil {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !b.isMeasured || !b.current.IsLow && b.current.AvailableBytes >= byteCount
}

// TrySpend charges a write of byteCount bytes, or reports false if class has no room for it.
func (b *Budget) TrySpend(class Class, byteCount int64) bool {
	if b == nil {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hasRoom := b.hasRoom(class, byteCount)
	if hasRoom {
		b.current.AvailableBytes -= byteCount
	}
	return hasRoom
}

func (b *Budget) hasRoom(class Class, byteCount int64) bool {
	switch current := b.current; {
	case !b.isMeasured:
		return true
	case current.IsLow:
		return current.AvailableBytes-byteCount >= b.getFloorBytes(class)
	default:
		return class != Graph && class != Indexes || current.AvailableBytes >= b.getFloorBytes(class)
	}
}
