package blockstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
)

const (
	// recentSegmentCount segments are indexed in memory, the active one included.
	recentSegmentCount = 2
	// A group of at least bulkGroupBlockCount blocks is a pack of a backlog.
	bulkGroupBlockCount = 1 << 14
	// Up to maxGrowthBytes of zeros follow a small write that extends the log. A tick at peak writes a tenth of that.
	maxGrowthBytes     = 512 << 10
	maxSmallWriteBytes = maxGrowthBytes / 4
)

// Append adds a causally closed group atomically and exposes it in Committed.
// It does not retain the group's memory.
//
// The caller has verified signatures and closure. Each range's parent is held or
// earlier in the group, and its first block is not held; otherwise Append returns
// an error and changes nothing. A range whose parent is not a head starts a fork
// branch.
func (s *Store) Append(group []*block.HashedRange, now time.Time) error {
	return s.appendGroup(group, now, false)
}

// AppendAndSeal is Append, but ends the segment whatever its size. After the next
// Sync all files of the store are immutable.
func (s *Store) AppendAndSeal(group []*block.HashedRange, now time.Time) error {
	return s.appendGroup(group, now, true)
}

func (s *Store) appendGroup(group []*block.HashedRange, now time.Time, endsSegment bool) error {
	if err := s.Err(); err != nil || len(group) == 0 {
		return err
	}
	headers, err := s.planner.assignBranches(s, group)
	if err != nil {
		return err
	}
	if s.active.size == fileHeaderBytes {
		headers[0].flags, headers[0].startDigest = headers[0].flags|flagStartDigest, s.graph.digest
	}
	var groupBytes, blockCount, forkBlockCount int64
	for i, hashed := range group {
		headers[i].storedAt = now.UnixNano()
		headers[i].flags |= flagListsForkPointers
		groupBytes += int64(getRecordLength(&headers[i], &hashed.Range))
		blockCount += int64(hashed.Count)
		if headers[i].branch != mainBranch {
			forkBlockCount += int64(hashed.Count)
		}
	}
	if groupBytes > maxSegmentBytes {
		return fmt.Errorf("group of %d bytes exceeds the limit of %d", groupBytes, maxSegmentBytes)
	}
	forkBlockCount += int64(len(s.active.forks))
	endsSegment = endsSegment || int64(s.active.size)+groupBytes+forkBlockCount*forkBlockCost >= s.segmentBytes
	headers[len(group)-1].flags |= flagGroupEnd
	if endsSegment {
		headers[len(group)-1].flags |= flagSegmentEnd
	}
	s.commitGroup(group, headers, int(groupBytes), blockCount >= bulkGroupBlockCount)
	if endsSegment {
		return s.rotateSegment()
	}
	return nil
}

func (s *Store) commitGroup(group []*block.HashedRange, headers []recordHeader, groupBytes int, isBulk bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	active := s.active
	if active.size == fileHeaderBytes {
		s.buffer = s.files.appendHeader(s.buffer, logFile)
		active.staggerJournalSyncs(headers[0].storedAt)
	}
	s.buffer = slices.Grow(s.buffer, groupBytes) // Growth in steps would touch five times the memory.
	s.versions[committedLevel]++
	s.lastStoredAt = headers[0].storedAt
	active.hasBulkGroup = active.hasBulkGroup || isBulk
	for i, hashed := range group {
		d := describeRange(headers[i], active.size, hashed)
		s.buffer = appendRecord(s.buffer, position{active.number, d.offset}, &d.recordHeader, &hashed.Range)
		s.journalBuffer = appendDescriptor(s.journalBuffer, active.number, &d)
		s.appendedBytes += int64(d.length)
		if d.branch != mainBranch {
			s.appendedBytes += int64(d.count) * forkBlockCost
		}
		extended := active.apply(s.graph, &d, &s.hashes)
		extended.chain.versions[committedLevel] = s.versions[committedLevel]
		if !extended.isDirty {
			extended.isDirty = true
			s.dirtyBranches = append(s.dirtyBranches, extended)
		}
	}
	s.ends[committedLevel], active.logChecksum = position{active.number, active.size}, getLastChecksum(s.buffer)
}

// rotateSegment starts the next segment. SyncMetadata seals the previous one.
func (s *Store) rotateSegment() error {
	if err := s.Flush(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active = newSegment(s.active.number + 1)
	s.recent = append(s.recent, s.active)
	s.dropSealedSegments()
	return nil
}

// dropSealedSegments frees the in-memory index of sealed segments.
func (s *logState) dropSealedSegments() {
	for len(s.recent) > recentSegmentCount && s.recent[0].isSealed {
		s.recent[0] = nil
		s.recent = s.recent[1:]
	}
}

// Flush writes the buffered groups with one system call and does not sync them.
// After an error the store has failed for good.
func (s *Store) Flush() error {
	if err := s.Err(); err != nil || len(s.buffer) == 0 {
		return err
	}
	active := s.active
	if err := s.writeBuffer(active); err != nil {
		return s.recordFailure(fmt.Errorf("write %s: %w", fileID{active.number, logFile}, err))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.buffer = s.buffer[:0]
	s.unsynced.addSegment(active, s.journalBuffer)
	s.journalBuffer = s.journalBuffer[:0]
	s.unsynced.heads = slices.Grow(s.unsynced.heads, len(s.dirtyBranches))
	for _, dirty := range s.dirtyBranches {
		dirty.isDirty = false
		s.unsynced.heads = append(s.unsynced.heads, headUpdate{dirty, dirty.heads[committedLevel]})
	}
	s.dirtyBranches = s.dirtyBranches[:0]
	s.unsynced.end, s.unsynced.appendedBytes = s.ends[committedLevel], s.appendedBytes
	s.unsynced.storedAt = s.lastStoredAt
	return nil
}

func (s *Store) writeBuffer(active *segment) error {
	if active.log == nil {
		file, err := s.files.create(fileID{active.number, logFile})
		if err != nil {
			return err
		}
		active.log = file
	}
	data, end := s.buffer, int64(active.size)
	if end > active.logFileSize && len(data) < maxSmallWriteBytes && active.ending == nil {
		if s.zeros == nil {
			s.zeros = make([]byte, maxSmallWriteBytes+min(maxGrowthBytes, s.segmentBytes))
		}
		active.logFileSize = min(end+durable.ComputeGrowth(len(data), maxGrowthBytes), s.segmentBytes)
		data = s.zeros[:int64(len(data))+active.logFileSize-end]
		copy(data, s.buffer)
		defer clear(data[:len(s.buffer)])
	}
	_, err := active.log.WriteAt(data, end-int64(len(s.buffer)))
	return err
}
