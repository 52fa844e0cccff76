package blockstore

import (
	"errors"
	"io"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
)

const (
	// A scanner's read-ahead doubles from minReadAheadBytes, so that a short scan
	// reads little and a long one makes few system calls.
	minReadAheadBytes = 16 << 10
	maxReadAheadBytes = 256 << 10
	// maxGapBytes is the longest run of unneeded records that one read includes.
	maxGapBytes = 2 << 10
)

// Group is the ranges that one Append stored, less those that a scan omits.
type Group struct {
	Ranges []block.Range
	// HeldThrough gives, for each range, the last sequence that the scan's held
	// frontier covers, or First-1 if it covers no block of the range.
	HeldThrough []uint64
	// Branches gives, for each range, the number of its branch among its creator's
	// branches in this store. Consecutive ranges of one branch can be merged. Below the floor it is the
	// branch of the last block, and a range can start on an ancestor of that.
	Branches []uint32
	// Times gives the stored times of each range.
	Times []StoredTimes
}

// Scanner returns groups in log order. It selects records by index, so it reads
// only what it returns. It holds no resource that needs closing, and it is not
// safe for concurrent use.
type Scanner struct {
	view View
	held *heldSet

	// forked is graph.forked at the last selection.
	forked []block.MemberID

	// floor is the store's at the last selection, and archived the state of the scan below it.
	floor    *floor
	archived archiveScan
	// selectedEntries has the queue's records if selectedSegment is archivedSegment.
	selectedEntries []archive.Entry

	// cursor is where the selection of records continues.
	cursor position
	// A result of Split has no cursor. It takes its records from selections.
	isSplit    bool
	selections []selection
	// selected lists records of selectedSegment in log order, and queue is its
	// unconsumed end. The first len(starts) of them have been read into buffer.
	selected, queue []extent
	sortBuffer      []extent
	selectedSegment uint32
	// selectedAt is rewriteLog.count when the offsets in cursor and queue were looked up.
	selectedAt     uint64
	starts         []int
	buffer         []byte
	readAheadBytes int
	// peeked is the group that Peek has decoded, if any.
	peeked Group
}

// ScanFrom returns a scanner over all groups from the one that holds a block.
func (v View) ScanFrom(id block.ID) (*Scanner, error) {
	scanner := v.newScanner()
	_, found, err := v.locate(id)
	if err != nil {
		return nil, err
	}
	scanner.cursor = position{found.segment, found.groupOffset}
	return scanner, nil
}

// SkipTo omits the groups before start. It must precede the first read.
func (s *Scanner) SkipTo(start GroupPosition) {
	if start > s.cursor.toGroupPosition() {
		s.cursor = start.toPosition()
	}
}

// GetPosition returns the position of the group that Peek returned, or after io.EOF the end of the view.
func (s *Scanner) GetPosition() GroupPosition {
	if len(s.queue) == 0 {
		return s.cursor.toGroupPosition()
	}
	return position{s.selectedSegment, s.queue[0].groupOffset}.toGroupPosition()
}

func (v View) newScanner() *Scanner {
	held := &heldSet{
		main: map[block.MemberID]uint64{}, forks: map[branchKey]uint64{}, limits: map[block.MemberID]uint64{},
		createdAt: v.store.rewrites.count.Load(),
	}
	return &Scanner{
		view: v, held: held, floor: v.store.files.floor.Load(), readAheadBytes: minReadAheadBytes, selectedAt: held.createdAt,
	}
}

// Next returns the next group, in memory that the caller owns. At the current end
// of the view it returns io.EOF. After that, but no other error, it may be called again.
func (s *Scanner) Next() (Group, error) {
	group, err := s.Peek()
	if err != nil {
		return Group{}, err
	}
	group.Ranges, group.HeldThrough = slices.Clone(group.Ranges), slices.Clone(group.HeldThrough)
	group.Branches, group.Times = slices.Clone(group.Branches), slices.Clone(group.Times)
	for i := range group.Ranges {
		group.Ranges[i].Bodies = slices.Clone(group.Ranges[i].Bodies)
		group.Times[i].earlier = slices.Clone(group.Times[i].earlier)
	}
	s.Advance()
	return group, nil
}

// Peek is Next without copying and without consuming the group. The result is
// valid until Advance or Next.
func (s *Scanner) Peek() (Group, error) {
	if len(s.peeked.Ranges) == 0 {
		if err := s.decodeGroup(); err != nil {
			s.peeked, s.starts = Group{}, nil
			if errors.Is(err, io.EOF) {
				s.releaseLargeBuffers()
			}
			return Group{}, err
		}
	}
	return s.peeked, nil
}

// releaseLargeBuffers keeps a scanner that waits at the end of the log small, whatever it read before.
func (s *Scanner) releaseLargeBuffers() {
	const maxIdleRecords, maxIdleBytes = 512, 64 << 10
	if cap(s.selected) > maxIdleRecords || cap(s.buffer) > maxIdleBytes {
		s.selected, s.queue, s.sortBuffer, s.buffer = nil, nil, nil, nil
	}
}

// Advance consumes the group that Peek returned.
func (s *Scanner) Advance() {
	count := len(s.peeked.Ranges)
	s.queue, s.starts = s.queue[count:], s.starts[count:]
	s.peeked = Group{s.peeked.Ranges[:0], s.peeked.HeldThrough[:0], s.peeked.Branches[:0], s.peeked.Times[:0]}
}

// HasForks reports whether a creator has fork branches. If not, all pointers to
// that creator in the groups returned so far lead to its main branch.
func (s *Scanner) HasForks(creator block.MemberID) bool { return slices.Contains(s.forked, creator) }

func (s *Scanner) decodeGroup() error {
	if err := s.fillQueue(); err != nil {
		return err
	}
	if s.selectedSegment == archivedSegment {
		s.decodeArchivedGroup()
		return nil
	}
	if len(s.starts) == 0 {
		if err := s.readAhead(); err != nil {
			return err
		}
	}
	var decoded record
	for i := 0; i < len(s.starts) && s.queue[i].groupOffset == s.queue[0].groupOffset; i++ {
		at := position{s.selectedSegment, s.queue[i].offset}
		if !decoded.decode(s.buffer[s.starts[i]:][:s.queue[i].length], at) {
			return s.view.store.reportCorruptRecord(at)
		}
		s.addRecord(&s.peeked, &decoded, at)
	}
	return nil
}

func (s *Scanner) addRecord(group *Group, decoded *record, at position) {
	if s.floor.trimRecord(decoded, at.segment) {
		group.add(decoded, s.held.getSequence(branchKey{decoded.signed.Creator, decoded.branch}, at))
	}
}

func (group *Group) add(decoded *record, held uint64) {
	group.Ranges = append(group.Ranges, decoded.signed)
	group.HeldThrough = append(group.HeldThrough, max(held, decoded.signed.First-1))
	group.Branches = append(group.Branches, decoded.branch)
	group.Times = append(group.Times, decoded.getTimes())
}

// readAhead reads whole groups from the front of the queue into the buffer, with
// one read per run of nearby records.
func (s *Scanner) readAhead() error {
	count, byteCount := 0, 0
	for count < len(s.queue) &&
		(byteCount < s.readAheadBytes || s.queue[count].groupOffset == s.queue[count-1].groupOffset) {
		byteCount += int(s.queue[count].length)
		count++
	}
	s.readAheadBytes = min(2*s.readAheadBytes, maxReadAheadBytes)
	s.buffer, s.starts = s.buffer[:0], make([]int, 0, count)
	for pending := s.queue[:count]; len(pending) > 0; {
		runOffset, runStart := pending[0].offset, len(s.buffer)
		runEnd := runOffset
		for ; len(pending) > 0 && pending[0].offset-runEnd <= maxGapBytes; pending = pending[1:] {
			s.starts = append(s.starts, runStart+int(pending[0].offset-runOffset))
			runEnd = pending[0].offset + pending[0].length
		}
		runBytes := int(runEnd - runOffset)
		s.buffer = slices.Grow(s.buffer, runBytes)[:runStart+runBytes]
		err := s.view.store.readLog(s.buffer[runStart:], position{s.selectedSegment, runOffset}, sequentialAccess)
		if err != nil {
			return err
		}
	}
	return s.view.store.rewrites.check(s.selectedSegment, s.selectedAt)
}
