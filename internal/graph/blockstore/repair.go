package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
)

// ErrRepairMismatch reports ranges that do not contain the lost blocks. The
// store is unchanged, and another neighbor may have the blocks.
var ErrRepairMismatch = errors.New("ranges do not contain the lost blocks")

// Damage is one stored range whose record is corrupt. The blocks still count as
// held, but reading them returns ErrCorrupt.
type Damage struct {
	Creator     block.MemberID
	First, Last uint64
	// LastHash is the hash of block Last. It names the branch after a fork.
	LastHash block.Hash
}

// damagedRecord is what Repair needs to rewrite a record, except its bodies.
type damagedRecord struct {
	Damage
	at        position
	length    uint32
	header    recordHeader
	signature block.Signature
}

// Damage returns the corrupt ranges that Open, reads and Scrub have found and
// Repair has not restored, in log order.
func (s *Store) Damage() []Damage {
	var result []Damage
	for _, damaged := range s.listDamagedRecords() {
		result = append(result, damaged.Damage)
	}
	return result
}

func (s *Store) listDamagedRecords() []damagedRecord {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var records []damagedRecord
	for _, damaged := range s.damage {
		records = append(records, damaged)
	}
	slices.SortFunc(records, func(a, b damagedRecord) int {
		return cmp.Or(cmp.Compare(a.at.segment, b.at.segment), cmp.Compare(a.at.offset, b.at.offset))
	})
	return records
}

func (s *Store) addDamage(segmentNumber uint32, descriptors ...descriptor) {
	for i := range descriptors {
		d := &descriptors[i]
		at := position{segmentNumber, d.offset}
		s.mu.Lock()
		if s.damage == nil {
			s.damage = map[position]damagedRecord{}
		}
		_, isKnown := s.damage[at]
		s.damage[at] = damagedRecord{
			Damage{d.creator, d.getFirst(), d.last, d.lastHash},
			at,
			d.length,
			d.recordHeader,
			d.signature,
		}
		s.mu.Unlock()
		if !isKnown {
			s.logger.Error("a stored range is corrupt and needs repair", "creator", d.creator,
				"first", d.getFirst(), "last", d.last, "segment", at.segment, "offset", at.offset)
		}
	}
}

// reportCorruptRecord lists a record that failed its checksum as damage, and
// returns the error for the read.
func (s *Store) reportCorruptRecord(at position) error {
	if err := s.identifyCorruptRecord(at); err != nil {
		return err
	}
	return fmt.Errorf("record at offset %d of %s: %w", at.offset, fileID{at.segment, logFile}, ErrCorrupt)
}

func (s *Store) identifyCorruptRecord(at position) error {
	s.mu.RLock()
	_, isKnown := s.damage[at]
	end := s.ends[durableLevel]
	s.mu.RUnlock()
	// A record that is not durable has no descriptor yet. The next read finds it.
	if isKnown || at.segment > end.segment || (at.segment == end.segment && at.offset >= end.offset) {
		return nil
	}
	data, err := s.files.readCompatible(fileID{at.segment, journalFile})
	if err != nil {
		return err
	}
	journal := newJournalReader(data, at.segment)
	if !journal.seek(at.offset) || journal.current.offset != at.offset {
		return s.abandonLog(at)
	}
	s.addDamage(at.segment, journal.current)
	return nil
}

// Repair restores a damaged range from ranges that cover its blocks, with any
// boundaries and in any order. Their signatures are not used: the hash and the
// signature of the last lost block come from the journal, so the record is
// rewritten byte for byte and the log's causal order is unchanged. Repairing a
// range that is not damaged does nothing.
func (s *Store) Repair(damage Damage, ranges []*block.HashedRange) error {
	if err := s.Err(); err != nil {
		return err
	}
	records := s.listDamagedRecords()
	index := slices.IndexFunc(records, func(r damagedRecord) bool { return r.Damage == damage })
	if index < 0 {
		return nil
	}
	damaged := &records[index]
	restored, err := damaged.assembleRange(ranges)
	if err != nil {
		return fmt.Errorf("repair blocks %d to %d of %s: %w", damage.First, damage.Last, damage.Creator, err)
	}
	if err := s.overwriteLog(damaged.at, appendRecord(nil, damaged.at, &damaged.header, &restored)); err != nil {
		return err
	}
	s.mu.Lock()
	delete(s.damage, damaged.at)
	s.mu.Unlock()
	s.logger.Info("repaired a stored range", "creator", damage.Creator, "first", damage.First, "last", damage.Last)
	return nil
}

// Abandon gives up a damaged range that no neighbor holds. It fails the store and
// returns the failure; the next Open discards the log from that range on, like a
// rollback. Abandoning a range that is not damaged does nothing.
func (s *Store) Abandon(damage Damage) error {
	for _, damaged := range s.listDamagedRecords() {
		if damaged.Damage == damage {
			return s.truncateAtReopen(damaged.at, "is corrupt and no neighbor holds its blocks")
		}
	}
	return nil
}

// overwriteLog durably restores bytes of a log file. It excludes Sync and Close,
// and an error fails the store, because its fsync covers the writer's pages too.
func (s *Store) overwriteLog(at position, data []byte) error {
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.files.overwrite(fileID{at.segment, logFile}, data, int64(at.offset)); err != nil {
		return s.recordFailure(err)
	}
	return nil
}

// assembleRange follows the hash chain back from the last lost block and joins
// the bodies that it passes.
func (damage *damagedRecord) assembleRange(ranges []*block.HashedRange) (block.Range, error) {
	restored := block.Range{
		Creator: damage.Creator, First: damage.Last + 1, PreviousHash: damage.LastHash,
		Count: int(damage.Last - damage.First + 1), Signature: damage.signature,
	}
	for restored.First > damage.First {
		last := restored.First - 1
		index := slices.IndexFunc(ranges, func(r *block.HashedRange) bool {
			hash, ok := r.HashAt(last)
			return ok && r.Creator == damage.Creator && r.First <= last && hash == restored.PreviousHash
		})
		if index < 0 {
			return block.Range{}, fmt.Errorf("%w: block %d is missing", ErrRepairMismatch, last)
		}
		source := ranges[index]
		if source.First < damage.First {
			source = source.TrimBefore(damage.First)
		}
		bodies := source.Bodies
		if source.Last() > last {
			bodies = bodies[:len(bodies)-len(source.TrimBefore(last+1).Bodies)]
		}
		restored.First, restored.PreviousHash = source.First, source.PreviousHash
		restored.Bodies = slices.Concat(bodies, restored.Bodies)
	}
	if hashed, err := block.HashRange(restored); err != nil || hashed.LastID().Hash != damage.LastHash {
		return block.Range{}, errors.Join(ErrRepairMismatch, err)
	}
	return restored, nil
}
