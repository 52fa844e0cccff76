package accesslog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/durable"
)

// An index file is a hash table of the postings of one sealed segment:
//
//	bucketCount × (first posting (4) | posting count (4) | checksum (4)) | postings (8 each, ascending)
//
// A checksum also covers the bucket's number, the segment's number and size, and indexVersion, so that a damaged,
// misplaced or outdated file is rebuilt and never reads as "no entry".
const (
	// indexVersion 1 had no postings for damaged lines.
	indexVersion    = 2
	indexNameFormat = "access-%08d.index"
	// bucketBits gives about 1 KiB of postings per bucket for a full segment.
	bucketBits   = 12
	bucketCount  = 1 << bucketBits
	bucketBytes  = 12
	postingBytes = 8
	tableBytes   = bucketCount * bucketBytes
)

// posting has the hash of an ID in its upper half, and the offset of a line that names it in its lower half.
type posting uint64

// damagedHash stands for the IDs of a torn or corrupt line, which every search must report.
const damagedHash uint32 = 0

func (p posting) getHash() uint32 { return uint32(p >> 32) }

func getBucket(hash uint32) int { return int(hash >> (32 - bucketBits)) }

// index finds the lines that name a block. It is safe for concurrent use.
type index struct {
	log     *Log
	wake    chan struct{}
	cancel  context.CancelFunc
	updater sync.WaitGroup

	// buildMutex admits one build of an index file at a time.
	buildMutex sync.Mutex
	// verifiedThrough is the last segment whose index file the updater has read or built.
	verifiedThrough int

	// tail has the postings of the last segment up to tailEnd. Only searches extend it, so that it
	// costs nothing on a node where nobody searches.
	tailMutex sync.Mutex
	tail      []posting
	tailEnd   Position
}

func startIndex(log *Log) *index {
	ctx, cancel := context.WithCancel(context.Background())
	x := &index{log: log, wake: make(chan struct{}, 1), cancel: cancel}
	x.updater.Go(func() {
		for ctx.Err() == nil {
			if err := x.updateFiles(ctx); err != nil {
				log.options.Logger.Warn("a segment of the access log is not yet indexed or compressed", "error", err)
			}
			select {
			case <-x.wake:
			case <-ctx.Done():
			}
		}
	})
	return x
}

func (x *index) requestUpdate() {
	select {
	case x.wake <- struct{}{}:
	default:
	}
}

func (x *index) stop() {
	x.cancel()
	x.updater.Wait()
}

// updateFiles indexes the sealed segments that have no valid index, and removes the indexes of archived ones.
// While the disk is short of space, it compresses segments instead.
func (x *index) updateFiles(ctx context.Context) error {
	if x.log.isShortOfSpace() {
		return x.log.compressSegments(ctx)
	}
	options, end := &x.log.options, x.log.getEnd()
	indexed, err := listNumbers(options.FS, options.IndexDirectory, indexNameFormat)
	if err != nil {
		return err
	}
	segments, err := x.log.listSegments()
	if err != nil {
		return err
	}
	for _, number := range indexed {
		if !slices.Contains(segments, number) {
			err = errors.Join(err, options.FS.Remove(x.getPath(number)))
		}
	}
	for _, number := range segments {
		isDue := number > x.verifiedThrough || !slices.Contains(indexed, number)
		if number < end.Segment && isDue && ctx.Err() == nil && err == nil {
			err = x.log.useSegment(number, end, x.updateFile)
		}
	}
	return err
}

func (x *index) updateFile(source *segmentFile) error {
	if _, err := x.readBucket(source, getBucket(damagedHash)); err != nil {
		if _, err := x.buildFile(source); err != nil {
			return err
		}
	}
	x.verifiedThrough = max(x.verifiedThrough, source.number)
	return nil
}

func (x *index) getPath(segment int) string {
	return filepath.Join(x.log.options.IndexDirectory, fmt.Sprintf(indexNameFormat, segment))
}

// findOffsets returns, in ascending order, the offsets of the lines that may name one of ids.
func (x *index) findOffsets(source *segmentFile, ids []string) ([]int64, error) {
	hashes := map[uint32]bool{damagedHash: true}
	for _, id := range ids {
		hashes[checksum.Compute([]byte(id))] = true
	}
	if source.isLast {
		return x.findInTail(source, hashes)
	}
	var postings []posting
	for hash := range hashes {
		bucket, err := x.readBucket(source, getBucket(hash))
		if err != nil {
			// The postings serve this search even if a full disk keeps them from being saved.
			if postings, err = x.buildFile(source); postings == nil && err != nil {
				return nil, err
			}
			break
		}
		postings = append(postings, bucket...)
	}
	return selectOffsets(postings, hashes), nil
}

func (x *index) findInTail(source *segmentFile, hashes map[uint32]bool) ([]int64, error) {
	x.tailMutex.Lock()
	defer x.tailMutex.Unlock()
	if x.tailEnd.Segment != source.number {
		x.tail, x.tailEnd = nil, Position{Segment: source.number}
	}
	added, err := readPostings(source, x.tailEnd.Offset)
	if err != nil {
		return nil, err
	}
	x.tail, x.tailEnd.Offset = append(x.tail, added...), max(x.tailEnd.Offset, source.size)
	return selectOffsets(x.tail, hashes), nil
}

func selectOffsets(postings []posting, hashes map[uint32]bool) (offsets []int64) {
	for _, candidate := range postings {
		if hashes[candidate.getHash()] {
			offsets = append(offsets, int64(uint32(candidate)))
		}
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

// readPostings finds the IDs without decoding each line, which also covers a torn line. In JSON,
// no string can contain the key's quotes, and IDs need no escapes.
func readPostings(source *segmentFile, offset int64) ([]posting, error) {
	postings := []posting{}
	for next, err := range source.readLines(offset, 64<<10) {
		if err != nil {
			return nil, err
		}
		if checkLine(next.text) != nil {
			postings = append(postings, posting(damagedHash)<<32|posting(next.offset))
		}
		_, list, hasIDs := bytes.Cut(next.text, []byte(`"ids":["`))
		if !hasIDs {
			continue
		}
		list, _, _ = bytes.Cut(list, []byte(`"]`))
		for id := range bytes.SplitSeq(list, []byte(`","`)) {
			postings = append(postings, posting(checksum.Compute(id))<<32|posting(next.offset))
		}
	}
	return postings, nil
}

// buildFile returns the segment's postings, also if only saving them failed.
func (x *index) buildFile(source *segmentFile) ([]posting, error) {
	x.buildMutex.Lock()
	defer x.buildMutex.Unlock()
	postings, err := readPostings(source, 0)
	if err != nil || x.log.isShortOfSpace() {
		return postings, err
	}
	slices.Sort(postings)
	data := make([]byte, tableBytes, tableBytes+len(postings)*postingBytes)
	next := 0
	for bucket := range bucketCount {
		first, start := next, len(data)
		for ; next < len(postings) && getBucket(postings[next].getHash()) == bucket; next++ {
			data = binary.BigEndian.AppendUint64(data, uint64(postings[next]))
		}
		entry := data[bucket*bucketBytes:]
		binary.BigEndian.PutUint32(entry, uint32(first))
		binary.BigEndian.PutUint32(entry[4:], uint32(next-first))
		binary.BigEndian.PutUint32(entry[8:], computeChecksum(source, bucket, data[start:]))
	}
	return postings, durable.ReplaceFile(x.log.options.FS, x.getPath(source.number), data)
}

func computeChecksum(source *segmentFile, bucket int, postings []byte) uint32 {
	seed := checksum.Compute(fmt.Append(nil, source.number, source.size, bucket, indexVersion))
	return checksum.ComputeSeeded(seed, postings)
}

func (x *index) readBucket(source *segmentFile, bucket int) ([]posting, error) {
	file, err := x.log.options.FS.Open(x.getPath(source.number))
	if err != nil {
		return nil, err
	}
	defer file.Close() //nolint:errcheck // The file is only read.
	entry := make([]byte, bucketBytes)
	if _, err := file.ReadAt(entry, int64(bucket*bucketBytes)); err != nil {
		return nil, err
	}
	first, count := int64(binary.BigEndian.Uint32(entry)), int64(binary.BigEndian.Uint32(entry[4:]))
	data, err := io.ReadAll(io.NewSectionReader(file, tableBytes+first*postingBytes, count*postingBytes))
	if err != nil {
		return nil, err
	}
	if computeChecksum(source, bucket, data) != binary.BigEndian.Uint32(entry[8:]) {
		return nil, fmt.Errorf("bucket %d of the index of segment %d is damaged", bucket, source.number)
	}
	postings := make([]posting, len(data)/postingBytes)
	for i := range postings {
		postings[i] = posting(binary.BigEndian.Uint64(data[i*postingBytes:]))
	}
	return postings, nil
}
