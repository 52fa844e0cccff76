package slotfile

import (
	"maps"
	"slices"
	"sync"

	"github.com/salvora/blocklace/internal/base/yield"
)

// chunkBytes bounds one read or write of consecutive slots.
const chunkBytes = 256 << 10

// Table is a File whose changes stay in memory until a flush, so that an event
// loop never waits for a write. Its own methods, except ReadCurrent, belong to one goroutine.
type Table struct {
	*File
	// mutex orders the changes of the maps with ReadCurrent.
	mutex    sync.Mutex
	changed  map[uint64][]byte
	flushing map[uint64][]byte
}

// OpenTable is Open for a Table.
func OpenTable(open OpenFunc, path string, layout Layout) (*Table, error) {
	file, err := Open(open, path, layout)
	if err != nil {
		return nil, err
	}
	return &Table{File: file, changed: map[uint64][]byte{}}, nil
}

// Get returns the slot at index. The caller must not modify it.
func (t *Table) Get(index uint64) ([]byte, error) {
	if slot := t.findUnflushed(index); slot != nil {
		return slot, nil
	}
	slot := make([]byte, t.SlotBytes)
	return slot, t.Read(index, slot)
}

// Put sets the slot at index, which is at least 1, and retains slot.
func (t *Table) Put(index uint64, slot []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.changed[index] = slot
}

// ReadCurrent is Read that includes the changes in memory. It is safe for concurrent use.
func (t *Table) ReadCurrent(first uint64, slots []byte) error {
	unflushed := make([][]byte, len(slots)/t.SlotBytes)
	storedCount := 0 // The file may end before the slots that follow these.
	t.mutex.Lock()
	for i := range unflushed {
		if unflushed[i] = t.findUnflushed(first + uint64(i)); unflushed[i] == nil {
			storedCount = i + 1
		}
	}
	t.mutex.Unlock()
	err := t.Read(first, slots[:storedCount*t.SlotBytes])
	for i, slot := range unflushed {
		copy(slots[i*t.SlotBytes:], slot)
	}
	return err
}

func (t *Table) findUnflushed(index uint64) []byte {
	if slot, isChanged := t.changed[index]; isChanged {
		return slot
	}
	return t.flushing[index]
}

// ChangedCount returns the number of slots that the next flush would write.
func (t *Table) ChangedCount() int { return len(t.changed) }

// slotsPerYield take about 0.1 ms to collect.
const slotsPerYield = 512

// BeginFlush returns a job, for any goroutine, that makes the changes so far, up to the slot at
// lastIndex, durable under stamp. Call EndFlush after it has succeeded.
func (t *Table) BeginFlush(stamp, lastIndex uint64) func() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	flushing := t.changed
	t.flushing, t.changed = flushing, map[uint64][]byte{}
	for index, slot := range flushing {
		if index > lastIndex {
			t.changed[index] = slot
			delete(flushing, index)
		}
	}
	return func() error {
		var run []byte
		indexes := slices.Sorted(maps.Keys(flushing))
		for i, index := range indexes {
			if run = append(run, flushing[index]...); i%slotsPerYield == 0 {
				yield.ToPoller()
			}
			if i+1 < len(indexes) && indexes[i+1] == index+1 && len(run) < chunkBytes {
				continue
			}
			if err := t.Write(index+1-uint64(len(run)/t.SlotBytes), run); err != nil {
				return err
			}
			run = run[:0]
			yield.ToPoller()
		}
		return t.Sync(stamp)
	}
}

// EndFlush releases the memory of the flushed changes.
func (t *Table) EndFlush() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.flushing = nil
}
