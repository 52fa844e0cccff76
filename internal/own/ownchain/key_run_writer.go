package ownchain

import (
	"encoding/binary"
	"errors"

	"github.com/salvora/blocklace/internal/base/yield"
)

// runChunkSlots is the unit in which runs are read and written: 128 KiB.
const runChunkSlots = 4096

// keyRunWriter fills a new run with slots in the order of their digests.
type keyRunWriter struct {
	*keyRun
	// keys and buckets follow the writtenKeyCount and writtenBucketCount that the file has. The last bucket is open.
	keys, buckets                       []byte
	writtenKeyCount, writtenBucketCount uint64
}

func (w *keyRunWriter) countKeys() uint64 {
	return w.writtenKeyCount + uint64(len(w.keys)/keySlotBytes)
}

// openBucket adds empty buckets up to the one at index, and returns that.
func (w *keyRunWriter) openBucket(index uint64) []byte {
	for w.writtenBucketCount+uint64(len(w.buckets)/bucketBytes) <= index {
		var empty [bucketBytes]byte
		binary.LittleEndian.PutUint32(empty[filterHalfBytes:], uint32(w.countKeys()))
		w.buckets = append(w.buckets, empty[:]...)
	}
	return w.buckets[len(w.buckets)-bucketBytes:]
}

func (w *keyRunWriter) add(slot []byte) error {
	bucket := w.openBucket(w.selectBucket(slot))
	for word := range filterWordCount {
		offset, mask := locateFilterBit(slot, word)
		bucket[offset] |= mask
	}
	count := bucket[keySlotBytes+filterHalfBytes:]
	binary.LittleEndian.PutUint32(count, binary.LittleEndian.Uint32(count)+1)
	if w.keys = append(w.keys, slot[:keySlotBytes]...); len(w.keys) < runChunkSlots*keySlotBytes {
		return nil
	}
	yield.ToPoller()
	return w.write()
}

// write writes the keys, and the buckets before the last.
func (w *keyRunWriter) write() error {
	closedBytes := len(w.buckets) - bucketBytes
	err := errors.Join(
		w.file.Write(w.getKeySlot(w.writtenKeyCount), w.keys),
		w.file.Write(firstBucketSlot+2*w.writtenBucketCount, w.buckets[:closedBytes]))
	w.writtenKeyCount, w.keys = w.countKeys(), w.keys[:0]
	w.writtenBucketCount += uint64(closedBytes / bucketBytes)
	w.buckets = append(w.buckets[:0], w.buckets[closedBytes:]...)
	return err
}

// finish follows the last key, and makes the run durable and ready for find.
func (w *keyRunWriter) finish() error {
	w.openBucket(w.countBuckets())
	if err := errors.Join(w.write(), w.file.Sync(w.keyCount)); err != nil {
		return err
	}
	return w.load()
}

// keyMerge combines runs, over as many checkpoints as it takes. A restart begins it again.
type keyMerge struct {
	inputs []*keyRunReader
	output keyRunWriter
}

type keyRunReader struct {
	*keyRun
	// slots are the unread ones of buffer, and precede the key at nextIndex.
	buffer, slots []byte
	nextIndex     uint64
}

// peek returns the next slot, or none at the end.
func (r *keyRunReader) peek() (slots []byte, err error) {
	if len(r.slots) == 0 && r.nextIndex < r.keyCount {
		count := min(r.keyCount-r.nextIndex, runChunkSlots)
		if r.buffer == nil {
			r.buffer = make([]byte, count*keySlotBytes)
		}
		r.slots = r.buffer[:count*keySlotBytes]
		err = r.file.Read(r.getKeySlot(r.nextIndex), r.slots)
		r.nextIndex += count
	}
	return r.slots, err
}

// advance moves up to keyCount keys, and reports whether the output is finished.
func (m *keyMerge) advance(keyCount uint64) (isFinished bool, _ error) {
	for range min(keyCount, m.output.keyCount-m.output.countKeys()) {
		var lowest *keyRunReader
		for _, input := range m.inputs {
			if slots, err := input.peek(); err != nil {
				return false, err
			} else if len(slots) > 0 && (lowest == nil || getSortKey(slots) < getSortKey(lowest.slots)) {
				lowest = input
			}
		}
		if err := m.output.add(lowest.slots); err != nil {
			return false, err
		}
		lowest.slots = lowest.slots[keySlotBytes:]
	}
	if m.output.countKeys() == m.output.keyCount {
		return true, m.output.finish()
	}
	return false, m.output.file.Sync(0) // Gigabytes of unsynced writes would stall the disk at the end.
}
