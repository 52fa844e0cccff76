package blockstore

import (
	"encoding/binary"
	"time"
)

// StoredTimes is when a node stored each block of a range.
type StoredTimes struct {
	last int64
	// earlier is empty unless the range was merged. It has pairs of varints, from the range's end: the number of
	// blocks that have the current time, and how many nanoseconds earlier the blocks before them were stored.
	earlier []byte
}

// List returns the times of a range of blockCount blocks, or one time if all have the same.
func (t StoredTimes) List(blockCount int) []time.Time {
	if len(t.earlier) == 0 {
		return []time.Time{time.Unix(0, t.last)}
	}
	times, index := make([]time.Time, blockCount), blockCount
	t.visit(blockCount, func(count int, storedAt int64) {
		for range count {
			index--
			times[index] = time.Unix(0, storedAt)
		}
	})
	return times
}

// visit yields the runs of blocks with one time, last first.
func (t StoredTimes) visit(blockCount int, yield func(count int, storedAt int64)) {
	for storedAt, rest := t.last, t.earlier; blockCount > 0; {
		count, countSize := binary.Uvarint(rest)
		if countSize <= 0 || count >= uint64(blockCount) {
			yield(blockCount, storedAt)
			return
		}
		yield(int(count), storedAt)
		difference, differenceSize := binary.Varint(rest[countSize:])
		storedAt, blockCount, rest = storedAt-difference, blockCount-int(count), rest[countSize+max(differenceSize, 0):]
	}
}

// addEarlier ends the earliest run after blockCount blocks, and starts one that is nanoseconds earlier.
func (t *StoredTimes) addEarlier(blockCount int, nanoseconds int64) {
	t.earlier = binary.AppendVarint(appendUvarints(t.earlier, uint64(blockCount)), nanoseconds)
}

// joinTimes returns the times of consecutive records that become one range.
func joinTimes(records []record) StoredTimes {
	joined := StoredTimes{last: records[len(records)-1].storedAt}
	current, currentCount := joined.last, 0
	for i := len(records) - 1; i >= 0; i-- {
		records[i].getTimes().visit(records[i].signed.Count, func(count int, storedAt int64) {
			if storedAt != current {
				joined.addEarlier(currentCount, current-storedAt)
				current, currentCount = storedAt, 0
			}
			currentCount += count
		})
	}
	return joined
}

func (h *recordHeader) getTimes() StoredTimes { return StoredTimes{h.storedAt, h.earlierTimes} }

func (h *recordHeader) setTimes(times StoredTimes) {
	h.flags, h.storedAt, h.earlierTimes = h.flags&^flagEarlierTimes, times.last, times.earlier
	if len(times.earlier) > 0 {
		h.flags |= flagEarlierTimes
	}
}
