package blockstore

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// forkBlockCost is the size with which a fork block's index entry counts toward
// SegmentBytes. It bounds the memory of a segment that is full of forks.
const forkBlockCost = 256

// extent locates a record in its segment.
type extent struct {
	offset, length uint32
	// groupOffset is the offset of the first record of the group.
	groupOffset uint32
}

// entry indexes one range of a main branch.
type entry struct {
	last uint64
	extent
}

// row holds one creator's main-branch entries in a segment, by sequence.
type row struct {
	first   uint64
	entries []entry
}

// search returns the index of the first entry that ends at or after sequence.
func (r *row) search(sequence uint64) int {
	low, high := 0, len(r.entries)
	for low < high {
		if middle := (low + high) / 2; r.entries[middle].last < sequence {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// forkEntry indexes one block of a fork branch.
type forkEntry struct {
	id     block.ID
	branch uint32
	extent
}

// segment is the in-memory index of a recent segment, and its open files.
type segment struct {
	number uint32

	// Guarded by Store.mu.
	size        uint32 // log bytes, including buffered ones
	groupOffset uint32 // of the next record
	rows        []row  // by chain.slot
	forks       []forkEntry
	forkIndexes map[block.Hash]int // into forks
	// spans has one descriptor per extended branch, which stands for all its records in the segment.
	spans []descriptor
	// logChecksum is the checksum of the last record.
	logChecksum uint32
	// ending is set once the last record is appended. The segment is then immutable.
	ending       *segmentEnding
	isSealed     bool // the index file exists
	hasBulkGroup bool

	// log is created by the first Flush and closed when the segment is sealed.
	log vfs.File
	// logFileSize includes the zeros after the records. The writer owns it.
	logFileSize int64

	// Guarded by Store.syncMu. SyncMetadata uses journal once the segment is queued for it.
	journal vfs.File
	// queuedJournalSize is how much of the journal is synced or queued for SyncMetadata. It starts below zero.
	journalSize, queuedJournalSize int64
}

// segmentEnding is the state of the graph at the end of a segment.
type segmentEnding struct {
	heads []endingHead // by creator
	// checkpoint is empty if the segment has none.
	checkpoint []byte
	digest     uint64
}

type endingHead struct {
	creator  block.MemberID
	slot     int
	sequence uint64
}

func newSegment(number uint32) *segment {
	return &segment{number: number, size: fileHeaderBytes, groupOffset: fileHeaderBytes}
}

func (s *segment) getRow(slot int) *row {
	if slot >= len(s.rows) {
		return &row{}
	}
	return &s.rows[slot]
}

// apply adds the next record to the graph, to the segment's index and, unless it
// is nil, to the ring. It returns the record's branch.
func (s *segment) apply(g *graph, d *descriptor, ring *hashRing) *branch {
	extended := s.applySpan(g, d)
	location := extent{d.offset, d.length, s.groupOffset}
	if d.branch == mainBranch {
		s.addMainEntry(extended.chain.slot, d, location)
		if ring != nil {
			ring.add(&extended.chain.hashes, d.getFirst(), d.hashes, d.storedAt)
		}
	} else {
		s.addForkEntries(d, location)
	}
	s.size = d.offset + d.length
	if d.flags&flagGroupEnd != 0 {
		s.groupOffset = s.size
	}
	if d.flags&flagSegmentEnd != 0 {
		s.end(g)
	}
	return extended
}

// forksPerCheckpointInterval spaces the checkpoints, which list every branch, so that forks add a bounded number of
// bytes to each later segment.
const forksPerCheckpointInterval = 4096

func (s *segment) end(g *graph) {
	s.ending = &segmentEnding{digest: g.digest}
	if interval := uint32(1) << bits.Len(uint(g.forkCount/forksPerCheckpointInterval)); s.number%interval == 0 {
		s.ending.checkpoint = g.appendCheckpoint(nil)
	}
	for _, owner := range g.sorted {
		sequence := owner.main.heads[committedLevel].sequence
		s.ending.heads = append(s.ending.heads, endingHead{owner.creator, owner.slot, sequence})
	}
}

func (s *segment) addMainEntry(slot int, d *descriptor, location extent) {
	for slot >= len(s.rows) {
		s.rows = append(s.rows, row{})
	}
	target := &s.rows[slot]
	if len(target.entries) == 0 {
		target.first = d.getFirst()
	}
	target.entries = append(target.entries, entry{d.last, location})
}

func (s *segment) addForkEntries(d *descriptor, location extent) {
	if s.forkIndexes == nil {
		s.forkIndexes = map[block.Hash]int{}
	}
	for i, hash := range d.hashes {
		s.forkIndexes[hash] = len(s.forks)
		id := block.ID{Creator: d.creator, Sequence: d.getFirst() + uint64(i), Hash: hash}
		s.forks = append(s.forks, forkEntry{id, d.branch, location})
	}
}

func (s *segment) syncJournal() error {
	if s.journal == nil {
		return nil
	}
	if err := s.journal.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", fileID{s.number, journalFile}, err)
	}
	return nil
}

func (s *segment) closeFiles() error {
	var err error
	for _, file := range []*vfs.File{&s.log, &s.journal} {
		if *file != nil {
			err = errors.Join(err, (*file).Close())
			*file = nil
		}
	}
	return err
}
