package raftlog

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/sparse"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/base/yield"
)

const (
	// maxGrowthBytes bounds the zeros that follow a write which extends the file. See journal/own-chain-log.md.
	maxGrowthBytes = 1 << 20
	// largeWriteBytes is the size from which a write amortizes its own journal
	// commit, so that zero-filling ahead would only double the bytes written.
	largeWriteBytes = 64 << 10
	// Scattered overwrites delay the appends that share their fdatasync. The
	// number per write doubles within these bounds for as long as some remain,
	// so the delay is small unless erasure falls behind.
	minOverwritesPerWrite = 16
	maxOverwritesPerWrite = 512
	// maxDeferredOverwrites is the backlog that those bounds may leave. Nothing slows down the erasures for a follower
	// with a slow disk, so its writes must grow with its backlog.
	maxDeferredOverwrites = 8 * maxOverwritesPerWrite
	// maxOverwriteBytes ends the overwrites of a write, in the blocks that they touch. A replay overwrites holes, which takes disk space until the sync.
	maxOverwriteBytes = 8 << 20
	// maxSpareBytes bounds the frame buffer that is kept for reuse.
	maxSpareBytes = 1 << 20
)

var zeros [maxGrowthBytes]byte

// overwrite replaces a region with data, or with zeros if data is nil.
type overwrite struct {
	offset int64
	length int64
	data   []byte
}

// writeQueue holds the changes that no Write has taken yet.
type writeQueue struct {
	// frames ends at Log.endOffset.
	frames      []byte
	spareFrames []byte
	// truncatedEnd ends the replaced frames that the file may still hold.
	truncatedEnd int64
	fileBytes    int64
	overwrites   []overwrite
	large        largeErasures
	// queuedOverwriteCount and durableOverwriteCount are totals since Open, without those of large.
	queuedOverwriteCount  uint64
	durableOverwriteCount uint64
	dueOverwriteCount     uint64
	// lastOverwriteCount is the share of the last write, if it left due overwrites.
	lastOverwriteCount int
	activeWrite        *Write
	erased             erasedRegions
}

// Write is a batch of changes to the files.
type Write struct {
	log        *Log
	state      *state
	truncation overwrite
	overwrites []overwrite
	// largeCount of overwrites come from writeQueue.large.
	largeCount   int
	frames       []byte
	framesOffset int64
	growth       overwrite
	last         Position
	endOffset    int64
}

// discardFrames drops the frames after offset, where the entry at last ends.
func (l *Log) discardFrames(last Position, offset int64) {
	framesOffset := l.endOffset - int64(len(l.frames))
	l.frames = l.frames[:max(offset-framesOffset, 0)]
	if offset < framesOffset {
		l.truncatedEnd = max(l.truncatedEnd, framesOffset)
	}
	if write := l.activeWrite; write != nil && write.endOffset > offset {
		write.last, write.endOffset = last, offset
	}
}

// Erase queues the overwriting of a region of a committed entry with zeros.
func (l *Log) Erase(offset int64, length uint32) {
	if region := (overwrite{offset: offset, length: int64(length)}); !l.large.add(region) {
		l.overwrites = append(l.overwrites, region)
		l.queuedOverwriteCount++
	}
}

// Restore queues the overwriting of a region of a committed entry with data.
func (l *Log) Restore(offset int64, data []byte) {
	l.overwrites = append(l.overwrites, overwrite{offset, int64(len(data)), data})
	l.queuedOverwriteCount++
}

// ReleaseOverwrites lets the following writes perform the overwrites queued so
// far. Except for largeErasures, they are durable once DurableOverwriteCount reaches the result.
func (l *Log) ReleaseOverwrites() uint64 {
	l.dueOverwriteCount = l.queuedOverwriteCount
	return l.dueOverwriteCount
}

// DurableOverwriteCount returns the number of completed overwrites.
func (l *Log) DurableOverwriteCount() uint64 { return l.durableOverwriteCount }

// PendingOverwriteCount returns the number of overwrites that are not durable.
func (l *Log) PendingOverwriteCount() int {
	count := int(l.queuedOverwriteCount-l.durableOverwriteCount) + len(l.large)
	if l.activeWrite != nil {
		count += l.activeWrite.largeCount
	}
	return count
}

// Protect records with the next write that the log up to offset is committed,
// as far as it is durable. Open then keeps those entries whatever their content.
func (l *Log) Protect(offset int64) {
	offset = min(offset, l.durableOffset)
	if offset > l.state.protectedOffset {
		l.state.protectedOffset, l.isStateChanged = offset, true
	}
}

// RewriteState makes the next write store the state, although it has not changed.
func (l *Log) RewriteState() { l.isStateChanged = true }

// HasUnwrittenEntries reports whether an entry or a vote awaits the next write.
func (l *Log) HasUnwrittenEntries() bool { return len(l.frames) > 0 || l.isStateChanged }

// BeginWrite returns the pending changes, or nil if there are none or a write
// is active. committedOffset is the end of the last committed entry. Run the
// result on any goroutine and then call EndWrite.
func (l *Log) BeginWrite(committedOffset int64) *Write {
	if l.activeWrite != nil {
		return nil
	}
	l.committedOffset = committedOffset
	l.trimCache(0)
	overwrites, largeCount := l.takeOverwrites(committedOffset)
	if !l.HasUnwrittenEntries() && len(overwrites) == 0 {
		return nil
	}
	write := &Write{
		log: l, overwrites: overwrites, largeCount: largeCount, last: l.last, endOffset: l.endOffset,
		frames: l.frames, framesOffset: l.endOffset - int64(len(l.frames)),
	}
	if l.isStateChanged {
		l.state.generation++
		write.state, l.isStateChanged = new(l.state), false
	}
	if l.truncatedEnd > 0 {
		write.truncation = overwrite{offset: write.framesOffset, length: l.truncatedEnd - write.framesOffset}
	}
	if l.endOffset > l.fileBytes && len(l.frames) < largeWriteBytes {
		write.growth = overwrite{offset: l.endOffset, length: durable.ComputeGrowth(len(l.frames), maxGrowthBytes)}
	}
	l.fileBytes = max(l.fileBytes, l.endOffset+write.growth.length)
	l.frames, l.spareFrames, l.truncatedEnd, l.activeWrite = l.spareFrames, nil, 0, write
	return write
}

// takeOverwrites removes the due overwrites whose entries are already durable.
func (l *Log) takeOverwrites(committedOffset int64) (taken []overwrite, largeCount int) {
	dueCount := int(l.dueOverwriteCount - l.durableOverwriteCount)
	maxCount := max(maxOverwritesPerWrite, dueCount-maxDeferredOverwrites)
	limit, count := min(dueCount, max(2*l.lastOverwriteCount, minOverwritesPerWrite), maxCount), 0
	endOffset, byteCount := min(committedOffset, l.durableOffset), int64(0)
	previousBlock := int64(-1)
	for ; count < limit && byteCount < maxOverwriteBytes && l.overwrites[count].offset < endOffset; count++ {
		region := l.overwrites[count]
		firstBlock, lastBlock := region.offset/sparse.BlockBytes, (region.offset+region.length-1)/sparse.BlockBytes
		if firstBlock == previousBlock {
			firstBlock++
		}
		byteCount, previousBlock = byteCount+(lastBlock-firstBlock+1)*sparse.BlockBytes, lastBlock
	}
	l.lastOverwriteCount = count
	if count == dueCount {
		l.lastOverwriteCount = 0
	}
	taken = slices.Clone(l.overwrites[:count])
	clear(l.overwrites[:count])
	l.overwrites = l.overwrites[count:]
	// A repair that precedes a large erasure must not be written after it.
	isRepair := func(region overwrite) bool { return region.data != nil }
	if len(l.large) > 0 && !slices.ContainsFunc(l.overwrites, isRepair) {
		taken = append(taken, l.large.take(endOffset, maxOverwriteBytes-byteCount)...)
	}
	if slices.ContainsFunc(taken, func(region overwrite) bool { return region.offset >= l.state.protectedOffset }) {
		l.Protect(committedOffset)
	}
	return taken, len(taken) - count
}

// Run performs the write and syncs it. After an error the Log must be reopened.
func (w *Write) Run() error {
	if err := w.writeFiles(); err != nil {
		return err
	}
	if w.state == nil {
		return vfs.CheckLinked(w.log.fs, w.log.path, w.log.file, w.log.fileInfo)
	}
	return w.log.CheckPaths()
}

func (w *Write) writeFiles() error {
	if w.state != nil {
		if err := writeState(w.log.stateFile, w.log.identity, *w.state); err != nil {
			return err
		}
	}
	// Replaced frames go first: after a power loss none may follow a new frame.
	if w.truncation.length > 0 {
		if err := writeAndSync(w.log.file, w.truncation); err != nil {
			return err
		}
	}
	if len(w.frames) == 0 && len(w.overwrites) == 0 {
		return nil
	}
	frames := overwrite{w.framesOffset, int64(len(w.frames)), w.frames}
	if err := writeAndSync(w.log.file, append(mergeErasures(w.overwrites), frames, w.growth)...); err != nil {
		return err
	}
	// Only after the sync: deallocation alone would leave the content in the free blocks of the device.
	w.log.deallocateErased(w.overwrites)
	// Entries that are copied from a sibling have zeros long before the entry that erases them arrives.
	w.log.deallocateZeros(w.framesOffset, w.frames)
	return nil
}

// mergeErasures joins each erasure to the previous region if that is an erasure which reaches its offset. A backlog of
// small records then takes few system calls.
func mergeErasures(regions []overwrite) (merged []overwrite) {
	for _, region := range regions {
		if len(merged) > 0 && region.data == nil {
			last := &merged[len(merged)-1]
			if last.data == nil && last.offset <= region.offset && region.offset <= last.offset+last.length {
				last.length = max(last.length, region.offset+region.length-last.offset)
				continue
			}
		}
		merged = append(merged, region)
	}
	return merged
}

// deallocateErased frees the file system blocks that the erasures among regions have left all zeros.
func (l *Log) deallocateErased(regions []overwrite) {
	var blockRanges []overwrite
	for _, region := range regions {
		if region.data == nil {
			start := region.offset / sparse.BlockBytes * sparse.BlockBytes
			end := (region.offset + region.length + sparse.BlockBytes - 1) / sparse.BlockBytes * sparse.BlockBytes
			blockRanges = append(blockRanges, overwrite{offset: start, length: end - start})
		}
	}
	for _, blocks := range mergeErasures(blockRanges) {
		if data, err := l.ReadStored(blocks.offset, uint32(blocks.length)); err == nil {
			l.deallocateZeros(blocks.offset, data)
		}
	}
}

// deallocateZeros frees the file system blocks that are all zeros in data, which the file has at offset.
func (l *Log) deallocateZeros(offset int64, data []byte) {
	for run := range sparse.SplitRuns(offset, data) {
		if run.IsHole {
			vfs.PunchHole(l.file, run.Offset, int64(len(run.Data)))
		}
	}
}

// EndWrite records that the active write has succeeded.
func (l *Log) EndWrite() {
	write := l.activeWrite
	l.durable, l.durableOffset, l.activeWrite = write.last, write.endOffset, nil
	if write.state != nil {
		l.durableFinalized.Raise(write.state.finalized)
	}
	l.durableOverwriteCount += uint64(len(write.overwrites) - write.largeCount)
	l.erased.regions = appendErasedRegions(l.erased.regions, write.overwrites)
	var overwrittenEnd int64
	for _, region := range write.overwrites {
		overwrittenEnd = max(overwrittenEnd, region.offset+region.length)
	}
	if cap(write.frames) <= maxSpareBytes {
		l.spareFrames = write.frames[:0]
	}
	l.trimCache(overwrittenEnd)
}

func writeAndSync(file vfs.File, regions ...overwrite) error {
	for _, region := range regions {
		for offset, end := region.offset, region.offset+region.length; offset < end; {
			data := zeros[:min(end-offset, maxGrowthBytes)]
			if region.data != nil {
				data = region.data[offset-region.offset:][:len(data)]
			}
			if offset > region.offset {
				yield.ToPoller()
			}
			if _, err := file.WriteAt(data, offset); err != nil {
				return fmt.Errorf("write %d bytes at offset %d of the log: %w", len(data), offset, err)
			}
			offset += int64(len(data))
		}
	}
	if err := file.SyncData(); err != nil {
		return fmt.Errorf("sync the log: %w", err)
	}
	return nil
}
