package blockstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/roster"
)

const (
	// targetBlockBytes is the size per block above which a segment is merged and, if that is not enough, packed. It
	// leaves room for the reference index below 64. Full-rate traffic is smaller as it is, and so costs no CPU.
	targetBlockBytes = 60
	// windowBytes of records become one group. That gives each of 300 creators a dozen blocks under one signature if
	// all were published alone, and bounds one step, and the decoding for one read, to a few milliseconds.
	windowBytes = 1 << 20
	// compactionLag is how many sealed segments stay as they are, because scans that follow the log are still in them.
	compactionLag = 2
	// maxListedForkCount suspends compaction while cursors may hold positions, which it would invalidate.
	maxListedForkCount = roster.MaxMembers / 2
)

// compaction rewrites one sealed segment with each creator's ranges merged within windows of the log. Blocks keep their
// stored times, and the groups before a window stay before it. See journal/sealed-history.md.
type compaction struct {
	source *directory
	// offset ends the source's records that are merged.
	offset     uint32
	blockCount int
	mayPack    bool
	// graph is at the end of logData.
	graph   *graph
	merged  *segment
	logData []byte
	// groupEnds are offsets in logData. ends and chunks hold the first groups in packed form.
	groupEnds []uint32
	ends      []chunkEnd
	chunks    []byte
}

// Compact does the next few milliseconds of work to shrink sealed segments of short ranges, and reports whether there
// may be more. It packs only segments that were stored before packBefore. Calls must not overlap.
func (s *Store) Compact(settings roster.Settings, packBefore time.Time) (hasMore bool, err error) {
	if s.compaction == nil {
		hasMore, err = s.startCompaction(packBefore.UnixNano())
	} else {
		hasMore, err = true, s.continueCompaction(settings)
	}
	if err != nil {
		s.compaction = nil
	}
	if errors.Is(err, ErrCorrupt) {
		return false, nil // the repair comes first, and the next Open tries again
	}
	return hasMore, err
}

// compactionProgress ends the segments that need no merging, and those that need no packing either.
type compactionProgress struct {
	mergedThrough, packedThrough uint32
	// nextStoredAt is the time of the segment after packedThrough, if known.
	nextStoredAt int64
}

// startCompaction examines the next segment, and sets s.compaction if it needs work.
func (s *Store) startCompaction(packBefore int64) (hasMore bool, err error) {
	progress := &s.compacted
	number := progress.mergedThrough + 1
	if progress.packedThrough < progress.mergedThrough && progress.nextStoredAt < packBefore {
		number = progress.packedThrough + 1
	}
	if !s.mayCompact(number) {
		return false, nil
	}
	c := &compaction{offset: fileHeaderBytes, merged: newSegment(number)}
	spans, err := s.files.readSpans(number)
	storedAt, hasForks := int64(0), false
	for i := range spans {
		storedAt, c.blockCount = max(storedAt, spans[i].storedAt), c.blockCount+int(spans[i].count)
		hasForks = hasForks || s.Committed().HasForks(spans[i].creator)
	}
	c.mayPack, progress.mergedThrough = storedAt < packBefore, max(progress.mergedThrough, number)
	if number == progress.packedThrough+1 {
		progress.nextStoredAt = storedAt
		if c.mayPack {
			progress.packedThrough = number
		}
	}
	// A position identifies a block only in a chain without forks.
	if len(spans) == 0 || hasForks || s.files.isPacked(number) {
		return true, err
	}
	if err := s.useIndex(number, func(d *directory) error { c.source = d; return nil }); err != nil {
		return false, err
	}
	var first [recordHeaderBytes]byte
	err = s.readLog(first[:], position{number, fileHeaderBytes}, randomAccess)
	isMerged := recordFlags(first[3])&flagEarlierTimes != 0
	if err != nil || isMerged && !c.mayPack || c.isSmallEnough(int(c.source.logBytes), c.source.entryCount) {
		return true, err
	}
	var loadedThrough uint32
	c.graph, loadedThrough, err = s.files.loadGraph(number - 1)
	if err == nil && loadedThrough == number-1 {
		c.logData, s.compaction = s.files.appendHeader(make([]byte, 0, c.source.logBytes), logFile), c
	}
	return true, err
}

func (s *Store) mayCompact(number uint32) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	listedCount := 0
	for _, creator := range s.graph.forked {
		listedCount += len(s.graph.chains[creator].listed)
	}
	return s.failure == nil && len(s.damage) == 0 && listedCount <= maxListedForkCount &&
		number < s.recent[0].number && number+compactionLag < s.recent[len(s.recent)-1].number
}

func (c *compaction) isSmallEnough(logBytes, rangeCount int) bool {
	return logBytes+rangeCount*entryBytes <= c.blockCount*targetBlockBytes
}

func (s *Store) continueCompaction(settings roster.Settings) error {
	c := s.compaction
	if c.offset < c.source.logBytes {
		records, err := s.readWindow(c, min(windowBytes, settings.MaxGroupBytes))
		if err != nil {
			return err
		}
		return c.addGroup(mergeRecords(records, settings.MaxBlocksPerSignature))
	}
	rangeCount := 0
	for i := range c.merged.rows {
		rangeCount += len(c.merged.rows[i].entries)
	}
	// Merging alone is preferred, because a read from a pack decodes a whole group.
	const maxChunkCount = (directoryReadBytes - packTableOffset - checksumBytes) / 8
	kind, data := logFile, c.logData
	if c.mayPack && !c.isSmallEnough(len(c.logData), rangeCount) && len(c.groupEnds) <= maxChunkCount {
		if len(c.ends) < len(c.groupEnds) {
			return c.packGroup()
		}
		kind, data = packFile, s.files.encodePack(c.merged, c.ends, c.chunks)
	}
	s.compaction = nil
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	if err := s.rewrites.check(c.merged.number, c.source.loadedAt); err != nil {
		return err
	}
	return s.rewriteSegment(c.merged, kind, data)
}

// readWindow returns the next whole groups: as many as fit maxBytes, but at least one.
func (s *Store) readWindow(c *compaction, maxBytes int) (records []record, err error) {
	start := position{c.merged.number, c.offset}
	for size := uint32(maxBytes); len(records) == 0; size *= 2 {
		data := make([]byte, min(size, c.source.logBytes-start.offset))
		err := s.readLog(data, start, sequentialAccess)
		if err := errors.Join(err, s.rewrites.check(start.segment, c.source.loadedAt)); err != nil {
			return nil, err
		}
		var decoded record
		at, completeCount := start, 0
		for (completeCount == 0 || size == uint32(maxBytes)) && decoded.decode(data[at.offset-start.offset:], at) {
			records, at.offset = append(records, decoded), at.offset+decoded.length
			if decoded.flags&flagGroupEnd != 0 {
				completeCount, c.offset = len(records), at.offset
			}
		}
		records = records[:completeCount]
		if completeCount == 0 && start.offset+uint32(len(data)) == c.source.logBytes {
			return nil, s.reportCorruptRecord(at)
		}
	}
	return records, nil
}

// mergeRecords joins each creator's records as far as one signature may reach.
func mergeRecords(records []record, maxBlockCount int) (merged []record) {
	var parts [][]record
	open := map[block.MemberID]int{}
	for _, next := range records {
		index, isOpen := open[next.signed.Creator]
		if !isOpen || merged[index].signed.Count+next.signed.Count > maxBlockCount ||
			len(merged[index].signed.Bodies)+len(next.signed.Bodies) > block.MaxRangeBytes {
			open[next.signed.Creator], parts = len(merged), append(parts, []record{next})
			next.signed.Bodies, next.forkPointers = slices.Clip(next.signed.Bodies), slices.Clip(next.forkPointers)
			merged = append(merged, next)
			continue
		}
		joined := &merged[index]
		joined.signed.Count, joined.signed.Signature = joined.signed.Count+next.signed.Count, next.signed.Signature
		joined.signed.Bodies = append(joined.signed.Bodies, next.signed.Bodies...)
		joined.addForkPointers(next.forkPointers...)
		parts[index] = append(parts[index], next)
	}
	for i := range merged {
		merged[i].setTimes(joinTimes(parts[i]))
	}
	return merged
}

func (c *compaction) addGroup(group []record) error {
	for i := range group {
		hashed, err := block.HashRange(group[i].signed)
		if err != nil {
			return fmt.Errorf("merge the ranges of segment %d: %w", c.merged.number, err)
		}
		isGroupEnd := i == len(group)-1
		c.logData = c.merged.appendRewrittenRecord(
			c.logData, c.graph, group[i].recordHeader, hashed, isGroupEnd, isGroupEnd && c.offset == c.source.logBytes)
	}
	c.groupEnds = append(c.groupEnds, c.merged.size)
	return nil
}

// packGroup encodes the next group, and decodes it again, since the chunk is about to be the only local copy.
func (c *compaction) packGroup() error {
	at, start := position{c.merged.number, fileHeaderBytes}, len(c.chunks)
	if len(c.ends) > 0 {
		at.offset = c.ends[len(c.ends)-1].logOffset
	}
	end := c.groupEnds[len(c.ends)]
	records := c.logData[at.offset:end]
	c.chunks = appendChunk(c.chunks, records, at)
	c.ends = append(c.ends, chunkEnd{end, uint32(len(c.chunks))})
	if !bytes.Equal(decodeChunk(c.chunks[start:], at, len(records)), records) {
		return fmt.Errorf("the group at offset %d of segment %d has a pointer with a wrong hash", at.offset, at.segment)
	}
	return nil
}

// appendRewrittenRecord appends a range to a log that is built in memory, and applies it to s and g.
func (s *segment) appendRewrittenRecord(
	logData []byte,
	g *graph,
	header recordHeader,
	hashed *block.HashedRange,
	isGroupEnd, isSegmentEnd bool,
) []byte {
	header.flags &^= flagStartDigest | flagGroupEnd | flagSegmentEnd
	if s.size == fileHeaderBytes {
		header.flags, header.startDigest = header.flags|flagStartDigest, g.digest
	}
	if isGroupEnd {
		header.flags |= flagGroupEnd
	}
	if isSegmentEnd {
		header.flags |= flagSegmentEnd
	}
	d := describeRange(header, s.size, hashed)
	logData = appendRecord(logData, position{s.number, d.offset}, &header, &hashed.Range)
	s.apply(g, &d, nil)
	s.logChecksum = getLastChecksum(logData)
	return logData
}
