package ownchain

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/salvora/blocklace/internal/own/slotfile"
)

// A run is an immutable file of key slots in the order of their digests. Buckets divide the digests evenly, and precede
// the keys. Each takes two slots, with half of its Bloom filter in each, followed by the index of its first key or
// their number.
const (
	keysPerBucket   = 32
	firstBucketSlot = 2
	bucketBytes     = 2 * keySlotBytes
	// A key sets one bit in each word of its filter, which then passes one other key in 200.
	filterWordCount = 6
	filterHalfBytes = filterWordCount / 2 * 8
	// maxCachedRunKeys keeps the buckets in memory to about 40 MiB. A larger run costs each lookup a read of 64 bytes.
	maxCachedRunKeys = 4 << 20

	keyRunPrefix, keyRunSuffix = "keys-", ".index"
)

// keyRunInfo is what a checkpoint holds of a run.
type keyRunInfo struct {
	// id is a sum over the keys, so that a file from another history has another name and other checksums.
	id, keyCount uint64
}

func (i keyRunInfo) getName() string {
	return fmt.Sprintf("%s%016x%s", keyRunPrefix, i.id, keyRunSuffix)
}

func (i keyRunInfo) countBuckets() uint64 { return (i.keyCount + keysPerBucket - 1) / keysPerBucket }

func (i keyRunInfo) getKeySlot(index uint64) uint64 {
	return firstBucketSlot + 2*i.countBuckets() + index
}

func (i keyRunInfo) getSlotEnd() uint64 { return i.getKeySlot(i.keyCount) }

func (i keyRunInfo) selectBucket(digest []byte) uint64 {
	bucket, _ := bits.Mul64(getSortKey(digest), i.countBuckets())
	return bucket
}

func getSortKey(digest []byte) uint64 { return binary.BigEndian.Uint64(digest) }

// locateFilterBit returns the byte of a bucket, and the bit in it, that digest sets in one word of the filter.
func locateFilterBit(digest []byte, word int) (offset int, mask byte) {
	const wordsPerSlot = filterWordCount / 2
	bit := digest[8+word] % 64
	return word/wordsPerSlot*keySlotBytes + word%wordsPerSlot*8 + int(bit/8), 1 << (bit % 8)
}

// keyRun is an open run.
type keyRun struct {
	keyRunInfo
	file *slotfile.File
	// buckets is a copy of their slots, or nil for a large run.
	buckets []byte
}

func (i keyRunInfo) open(open slotfile.OpenFunc, options *Options) (*keyRun, error) {
	layout := slotfile.Layout{SlotBytes: keySlotBytes, Seed: options.getSeed(i.getName())}
	file, err := slotfile.Open(open, options.getPath(i.getName()), layout)
	return &keyRun{keyRunInfo: i, file: file}, err
}

// load prepares a complete run for find. Its last slot reveals a truncation.
func (r *keyRun) load() error {
	if err := r.file.Verify(r.getSlotEnd()-1, r.getSlotEnd()); err != nil || r.keyCount > maxCachedRunKeys {
		return err
	}
	r.buckets = make([]byte, r.countBuckets()*bucketBytes)
	return r.file.Read(firstBucketSlot, r.buckets)
}

// find returns the sequence of digest, or 0. buffer has the size of a keyPage.
func (r *keyRun) find(digest *KeyDigest, buffer []byte) (uint64, error) {
	bucket, bucketIndex := buffer[:bucketBytes], r.selectBucket(digest[:])
	if r.buckets != nil {
		bucket = r.buckets[bucketIndex*bucketBytes:]
	} else if err := r.file.Read(firstBucketSlot+2*bucketIndex, bucket); err != nil {
		return 0, err
	}
	for word := range filterWordCount {
		if offset, mask := locateFilterBit(digest[:], word); bucket[offset]&mask == 0 {
			return 0, nil
		}
	}
	first := r.getKeySlot(uint64(binary.LittleEndian.Uint32(bucket[filterHalfBytes:])))
	end := first + uint64(binary.LittleEndian.Uint32(bucket[keySlotBytes+filterHalfBytes:]))
	for ; first < end; first += keyPageSlots {
		slots := buffer[:min(end-first, keyPageSlots)*keySlotBytes]
		if err := r.file.Read(first, slots); err != nil {
			return 0, err
		}
		for ; len(slots) > 0; slots = slots[keySlotBytes:] {
			if KeyDigest(slots) == *digest {
				return getKeySequence(slots), nil
			}
		}
	}
	return 0, nil
}
