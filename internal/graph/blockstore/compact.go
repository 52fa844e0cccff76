package blockstore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/roster"
)

const (
	// targetBlockBytes is the size per block above which a segment is merged. Full-rate traffic is smaller as it is,
	// and so costs no CPU.
	targetBlockBytes = 60
	// windowBytes of records become one group. That gives each of 300 creators a dozen blocks under one signature if
	// all were published alone, and bounds one step to a few milliseconds.
	windowBytes = 1 << 20
	// compactionLag is how many sealed segments stay as they are, because scans that follow the log are still in them.
	compactionLag = 2
	// maxListedForkCount suspends compaction while cursors may hold positions, which it would invalidate.
	maxListedForkCount = roster.MaxMembers / 2
)

// MaxMergeDelay is the most that a caller of Compact sets mergeBefore back from the present.
const MaxMergeDelay = 4 * time.Hour

// compaction rewrites one sealed segment with each creator's ranges merged within windows of the log. Blocks keep their
// stored times, and the groups before a window stay before it. See journal/sealed-history.md.
type compaction struct {
	source *directory
	// offset ends the source's records that are merged.
	offset     uint32
	blockCount int
	// graph is at the end of logData.
	graph   *graph
	merged  *segment
	logData []byte
}

// Compact does the next few milliseconds of work to shrink sealed segments of short ranges, and reports whether there
// may be more. It defers segments that were stored within MaxMergeDelay after mergeBefore. Calls must not overlap.
func (s *Store) Compact(settings roster.Settings, mergeBefore time.Time) (hasMore bool, err error) {
	x := &s.compactor
	if x.current == nil {
		hasMore, err = x.startCompaction(mergeBefore.UnixNano())
	} else {
		hasMore, err = true, x.continueCompaction(settings)
	}
	if err != nil {
		x.current = nil
	}
	if errors.Is(err, ErrCorrupt) {
		return false, nil // the repair comes first, and the next Open tries again
	}
	return hasMore, err
}

// compactor selects the segments to compact, and runs one compaction at a time.
type compactor struct {
	store   *Store
	current *compaction
	// mergedThrough ends the segments that need no merging.
	mergedThrough uint32
	// deferredStoredAt is the time of the last segment that was too young to merge.
	deferredStoredAt int64
}

// isMergedRecord reports whether the first record of a log, at the start of data, has the mark of a merged segment.
func isMergedRecord(data []byte) bool { return recordFlags(data[3])&flagEarlierTimes != 0 }

// startCompaction examines the next segment, and sets current if it needs work.
func (x *compactor) startCompaction(mergeBefore int64) (hasMore bool, err error) {
	// A merge would bring a log of the second directory back.
	number := max(x.mergedThrough+1, x.store.files.getFirstSegment(), x.store.files.lastArchived.Load()+1)
	if isTooYoung(x.deferredStoredAt, mergeBefore) || !x.mayCompact(number) {
		return false, nil
	}
	c := &compaction{offset: fileHeaderBytes, merged: newSegment(number)}
	spans, err := x.store.files.readSpans(number)
	storedAt, hasForks := int64(0), false
	for i := range spans {
		storedAt, c.blockCount = max(storedAt, spans[i].storedAt), c.blockCount+int(spans[i].count)
		hasForks = hasForks || x.store.Committed().HasForks(spans[i].creator)
	}
	if isTooYoung(storedAt, mergeBefore) {
		x.deferredStoredAt = storedAt
		return false, nil
	}
	x.mergedThrough = number
	// A position identifies a block only in a chain without forks.
	if len(spans) == 0 || hasForks {
		return true, err
	}
	if err := x.store.useIndex(number, func(d *directory) error { c.source = d; return nil }); err != nil {
		return false, err
	}
	var first [recordHeaderBytes]byte
	err = x.store.readLog(first[:], position{number, fileHeaderBytes}, randomAccess)
	if err != nil || isMergedRecord(first[:]) ||
		int(c.source.logBytes)+c.source.entryCount*entryBytes <= c.blockCount*targetBlockBytes {
		return true, err
	}
	var loadedThrough uint32
	c.graph, loadedThrough, err = x.store.files.loadGraph(number - 1)
	if err == nil && loadedThrough == number-1 {
		c.logData, x.current = x.store.files.appendHeader(make([]byte, 0, c.source.logBytes), logFile), c
	}
	return true, err
}

// isTooYoung is false for a time in the future, which a wrong clock has stored and which would defer all later segments.
func isTooYoung(storedAt, mergeBefore int64) bool {
	return storedAt >= mergeBefore && storedAt <= mergeBefore+int64(MaxMergeDelay)
}

func (x *compactor) mayCompact(number uint32) bool {
	x.store.mu.RLock()
	defer x.store.mu.RUnlock()
	listedCount := 0
	for _, creator := range x.store.graph.forked {
		listedCount += len(x.store.graph.chains[creator].listed)
	}
	return x.store.failure == nil && len(x.store.damage) == 0 && listedCount <= maxListedForkCount &&
		number < x.store.recent[0].number && number+compactionLag < x.store.recent[len(x.store.recent)-1].number
}

func (x *compactor) continueCompaction(settings roster.Settings) error {
	c := x.current
	if c.offset < c.source.logBytes {
		records, err := x.readWindow(c, min(windowBytes, settings.MaxGroupBytes))
		if err != nil {
			return err
		}
		return c.addGroup(mergeRecords(records, settings.MaxBlocksPerSignature))
	}
	x.current = nil
	x.store.rebuildMu.Lock()
	defer x.store.rebuildMu.Unlock()
	if err := x.store.rewrites.check(c.merged.number, c.source.loadedAt); err != nil {
		return err
	}
	return x.store.rewriteSegment(c.merged, c.logData)
}

// readWindow returns the next whole groups: as many as fit maxBytes, but at least one.
func (x *compactor) readWindow(c *compaction, maxBytes int) (records []record, err error) {
	start := position{c.merged.number, c.offset}
	for size := uint32(maxBytes); len(records) == 0; size *= 2 {
		data := make([]byte, min(size, c.source.logBytes-start.offset))
		err := x.store.readLog(data, start, sequentialAccess)
		if err := errors.Join(err, x.store.rewrites.check(start.segment, c.source.loadedAt)); err != nil {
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
			return nil, x.store.reportCorruptRecord(at)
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
			!next.signed.MayExtend(len(merged[index].signed.Bodies)) {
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
		if len(c.logData) == fileHeaderBytes {
			group[i].flags |= flagEarlierTimes // also without any, as the mark of a merged segment
		}
		isGroupEnd := i == len(group)-1
		c.logData = c.merged.appendRewrittenRecord(
			c.logData, c.graph, group[i].recordHeader, hashed, isGroupEnd, isGroupEnd && c.offset == c.source.logBytes)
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
