package blockstore

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/salvora/blocklace/block"
)

const (
	// sampleInterval is the number of blocks between two samples, and so the most that a lookup hashes.
	sampleInterval = 16
	// maxSampleBytes covers about 10 million blocks.
	maxSampleBytes                         = 24 << 20
	sampleBytes, sampledRangeOverheadBytes = 36, 96
)

// hashSample is the hash before a block, and the offset of the block's body in its segment.
type hashSample struct {
	previousHash block.Hash
	offset       uint32
}

// sampledRange has a sample for each sampleInterval-th block of a range, and one for its end. It is immutable.
type sampledRange struct {
	creator     block.MemberID
	first, last uint64
	segment     uint32
	samples     []hashSample
}

func (r *sampledRange) countBytes() int {
	return sampledRangeOverheadBytes + len(r.samples)*sampleBytes
}

// sampleCache keeps samples of the main-branch ranges whose hashes had to be computed again.
// Without it each reference past the hash ring hashes a whole range, so a node that falls
// behind slows down further. It is safe for concurrent use.
type sampleCache struct {
	mu        sync.Mutex
	byCreator map[block.MemberID][]*sampledRange // by sequence
	queue     []*sampledRange                    // oldest first
	byteCount int
}

// searchSampledRanges returns the index of the first of ranges that ends at or after sequence.
func searchSampledRanges(ranges []*sampledRange, sequence uint64) int {
	return sort.Search(len(ranges), func(i int) bool { return ranges[i].last >= sequence })
}

func (c *sampleCache) find(creator block.MemberID, sequence uint64) *sampledRange {
	c.mu.Lock()
	defer c.mu.Unlock()
	ranges := c.byCreator[creator]
	if index := searchSampledRanges(ranges, sequence); index < len(ranges) && ranges[index].first <= sequence {
		return ranges[index]
	}
	return nil
}

func (c *sampleCache) add(added *sampledRange, maxBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	ranges := c.byCreator[added.creator]
	index := searchSampledRanges(ranges, added.last)
	if index < len(ranges) && ranges[index].last == added.last {
		return
	}
	if c.byCreator == nil {
		c.byCreator = map[block.MemberID][]*sampledRange{}
	}
	c.byCreator[added.creator], c.queue = slices.Insert(ranges, index, added), append(c.queue, added)
	for c.byteCount += added.countBytes(); c.byteCount > maxBytes; c.queue[0], c.queue = nil, c.queue[1:] {
		oldest := c.queue[0]
		ranges = c.byCreator[oldest.creator]
		index = searchSampledRanges(ranges, oldest.last)
		c.byCreator[oldest.creator] = slices.Delete(ranges, index, index+1)
		c.byteCount -= oldest.countBytes()
	}
}

func newSampledRange(hashed *block.HashedRange, at location) *sampledRange {
	sampled := &sampledRange{creator: hashed.Creator, first: hashed.First, last: hashed.Last(), segment: at.segment}
	sampled.samples = make([]hashSample, 0, (hashed.Count+sampleInterval-1)/sampleInterval+1)
	bodiesEnd := at.offset + at.length - uint32(checksumBytes+len(block.Signature{}))
	for rest := hashed; rest != nil; rest = rest.TrimBefore(rest.First + sampleInterval) {
		sampled.samples = append(sampled.samples, hashSample{rest.PreviousHash, bodiesEnd - uint32(len(rest.Bodies))})
	}
	sampled.samples = append(sampled.samples, hashSample{hashed.LastID().Hash, bodiesEnd})
	return sampled
}

// computeHash returns the hash of a main-branch block that is held but not in the ring.
func (v locator) computeHash(creator block.MemberID, sequence uint64) (block.Hash, error) {
	if hash, isFetched := v.store.fetched.find(creator, sequence); isFetched {
		return hash, nil
	}
	if f := v.store.files.floor.Load(); sequence <= f.getLastSequence(branchKey{creator, mainBranch}) {
		return v.readHashBelowFloor(f, creator, sequence)
	}
	if v.isArchived(block.ID{Creator: creator, Sequence: sequence}) {
		return v.readArchivedHash(creator, sequence)
	}
	return v.readHash(creator, sequence)
}

// readHash computes the hash of a main-branch block from its record.
func (v locator) readHash(creator block.MemberID, sequence uint64) (block.Hash, error) {
	if sampled := v.store.samples.find(creator, sequence); sampled != nil {
		if hash, isIntact := v.store.hashBetweenSamples(sampled, sequence); isIntact {
			return hash, nil
		}
	}
	var stored record
	found, err := v.locateMain(creator, sequence)
	if err == nil {
		stored, err = v.store.readRecord(found)
	}
	if errors.Is(err, ErrArchiveUnavailable) && found.segment > 0 && found.segment <= v.store.files.lastArchived.Load() {
		// Tips and cursors name the last block that a quiet creator made before a pause, whose hash is in the manifest.
		if end, _ := v.store.findSpanEnd(found.segment, creator, sequence); end.Sequence == sequence {
			return end.Hash, nil
		}
		v.reportMissingHash(creator, sequence)
	}
	if err != nil {
		return block.Hash{}, err
	}
	hashed, err := block.HashRange(stored.signed)
	if err != nil {
		return block.Hash{}, fmt.Errorf("hash the range of block %d of %s: %w", sequence, creator, err)
	}
	if hashed.Count > sampleInterval && found.archived == nil {
		v.store.samples.add(newSampledRange(hashed, found), maxSampleBytes)
	}
	hash, _ := hashed.HashAt(sequence)
	return hash, nil
}

// hashBetweenSamples reads only the bodies around sequence. They are intact if they lead from one
// sample's hash to the next; otherwise the caller reads the record, which reports the cause.
func (s *Store) hashBetweenSamples(sampled *sampledRange, sequence uint64) (hash block.Hash, isIntact bool) {
	index := (sequence - sampled.first) / sampleInterval
	start, end := &sampled.samples[index], &sampled.samples[index+1]
	run := block.Range{
		Creator:      sampled.creator,
		First:        sampled.first + index*sampleInterval,
		PreviousHash: start.previousHash,
	}
	run.Count, run.Bodies = int(min(sampleInterval, sampled.last+1-run.First)), make([]byte, end.offset-start.offset)
	if s.readLog(run.Bodies, position{sampled.segment, start.offset}, randomAccess) != nil {
		return hash, false
	}
	hashed, err := block.HashRange(run)
	if err != nil || hashed.LastID().Hash != end.previousHash {
		return hash, false
	}
	return hashed.HashAt(sequence)
}
