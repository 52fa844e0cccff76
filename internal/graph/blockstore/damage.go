package blockstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// errRewritten reports offsets that were looked up before their segment was rewritten. A new read succeeds.
var errRewritten = fmt.Errorf("%w, or was just repaired", ErrCorrupt)

// rewriteLog lets readers, which take no lock on a segment's files, detect that the files changed under them.
type rewriteLog struct {
	// count is the number of finished rewrites. A reader loads it before it looks offsets up.
	count atomic.Uint64
	// finishedAt maps a segment's number to count after its last rewrite.
	finishedAt sync.Map
	// firstSegment is that of the floor, or 0.
	firstSegment atomic.Uint32
}

// check returns errRewritten if a segment has changed since count was loadedAt.
func (r *rewriteLog) check(number uint32, loadedAt uint64) error {
	value, _ := r.finishedAt.Load(number)
	if finishedAt, _ := value.(uint64); finishedAt > loadedAt || r.isDeleted(number) {
		return errRewritten
	}
	return nil
}

func (r *rewriteLog) isDeleted(number uint32) bool {
	return number != archivedSegment && number < r.firstSegment.Load()
}

// rewriteSegment replaces the manifest and the index of a sealed segment and, unless logData is nil, its log.
// A crash can leave files that do not match, which the next read or scrub rebuilds.
// The caller holds rebuildMu.
func (s *Store) rewriteSegment(rewritten *segment, logData []byte) (err error) {
	if err := s.checkRewritable(rewritten.number); err != nil {
		return err
	}
	s.rewrites.finishedAt.Store(rewritten.number, uint64(math.MaxUint64))
	defer func() { s.rewrites.finishedAt.Store(rewritten.number, s.rewrites.count.Add(1)) }()
	if logData != nil {
		s.forgetSegments(rewritten.number)
		if err = s.files.replace(fileID{rewritten.number, logFile}, logData); err == nil {
			err = s.files.syncDirectory()
		}
	}
	if err == nil {
		err = s.writeMetadata(rewritten)
	}
	if err != nil {
		return s.recordFailure(err)
	}
	return nil
}

// checkRewritable returns the store's failure, or errRewritten for a segment that the floor has passed.
func (s *Store) checkRewritable(number uint32) error {
	if err := s.Err(); err != nil || !s.rewrites.isDeleted(number) {
		return err
	}
	return errRewritten
}

// forgetSegments drops all offsets that memory holds for the sealed segments up to number.
func (s *logState) forgetSegments(number uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.recent[0].number <= number {
		s.recent[0] = nil
		s.recent = s.recent[1:]
	}
	for at := range s.ends {
		if s.ends[at].segment == number {
			s.ends[at] = position{number + 1, fileHeaderBytes}
		}
	}
	if len(s.unsynced.segments) == 0 {
		s.unsynced.end = s.ends[committedLevel]
	}
}

// Damage returns the numbers of the segments whose log has lost records, in order. Their blocks still count as held,
// but reading one may return ErrCorrupt until a Repair has finished.
func (s *logState) Damage() []uint32 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.damage)
}

// addDamage lists a segment as damaged. symptom continues a sentence that starts with the log's name.
func (s *Store) addDamage(number uint32, symptom string) {
	s.mu.Lock()
	index, isKnown := slices.BinarySearch(s.damage, number)
	if isKnown = isKnown || s.rewrites.isDeleted(number); !isKnown {
		s.damage = slices.Insert(s.damage, index, number)
	}
	s.mu.Unlock()
	if !isKnown {
		s.reportProblem(slog.LevelError, fileID{number, logFile}.String()+" "+symptom)
	}
}

func (s *Store) reportProblem(level slog.Level, problem string) {
	if s.onProblem != nil {
		s.onProblem(problem)
		return
	}
	s.logger.Log(context.Background(), level, "the block store is damaged and repairs itself", "problem", problem)
}

// reportCorruptRecord lists the segment of a record that failed its checksum, and returns the error for the read.
func (s *Store) reportCorruptRecord(at position) error {
	s.addDamage(at.segment, fmt.Sprintf("has a corrupt record at offset %d", at.offset))
	return fmt.Errorf("record at offset %d of %s: %w", at.offset, fileID{at.segment, logFile}, ErrCorrupt)
}

// rebuildMetadata derives the manifest and the index of a sealed segment from its log. If the log is damaged too, it
// lists the segment and returns ErrCorrupt. The caller holds rebuildMu.
func (s *Store) rebuildMetadata(number uint32, cause error) error {
	if err := s.checkRewritable(number); err != nil {
		return err
	}
	damaged := fmt.Errorf("segment %d: %w", number, ErrCorrupt)
	if slices.Contains(s.Damage(), number) {
		return damaged
	}
	g, loadedThrough, err := s.files.loadGraph(number - 1)
	if err != nil {
		return err
	}
	if loadedThrough < number-1 {
		s.addDamage(loadedThrough+1, "is corrupt, and so is its manifest")
		s.addDamage(number, "cannot be verified: "+cause.Error())
		return damaged
	}
	replayed, err := s.files.replaySegment(number, g, nil, false, 0)
	if err != nil {
		return err
	}
	if replayed.ending == nil || !s.isContinued(number, g.digest) {
		s.addDamage(number, fmt.Sprintf("is truncated, corrupt or from another store after offset %d", replayed.size))
		return damaged
	}
	if !errors.Is(cause, errNeedsManifest) {
		s.reportProblem(slog.LevelWarn, cause.Error())
	}
	return s.rewriteSegment(replayed.segment, nil)
}

// isContinued reports whether the segment after number starts from a graph with digest, as far as that is known.
func (s *Store) isContinued(number uint32, digest uint64) bool {
	s.mu.RLock()
	startDigest, isKnown := s.graph.digest, number+1 >= s.recent[0].number
	if isKnown {
		if spans := s.recent[number+1-s.recent[0].number].spans; len(spans) > 0 {
			startDigest, isKnown = spans[0].startDigest, spans[0].flags&flagStartDigest != 0
		}
	}
	s.mu.RUnlock()
	if !isKnown {
		if spans, _ := s.files.readSpans(number + 1); len(spans) > 0 {
			startDigest, isKnown = spans[0].startDigest, spans[0].flags&flagStartDigest != 0
		}
	}
	return !isKnown || startDigest == digest
}

// EndDamagedSegment ends the active segment if it is damaged, because only a sealed one can be repaired.
func (s *Store) EndDamagedSegment() error {
	active := s.active
	if !slices.Contains(s.Damage(), active.number) {
		return nil
	}
	if err := s.Flush(); err != nil {
		return err
	}
	s.mu.Lock()
	active.end(s.graph)
	s.unsynced.addSegment(active, nil)
	s.unsynced.end, s.unsynced.appendedBytes = s.ends[committedLevel], s.appendedBytes
	s.mu.Unlock()
	return s.rotateSegment()
}

// truncateAtReopen fails the store and removes what names the blocks of a segment and the later ones, so that the
// next Open ends the log at that segment's first corrupt record.
func (s *Store) truncateAtReopen(first uint32, reason string) error {
	s.sealMu.Lock()
	defer s.sealMu.Unlock()
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	if err := s.checkRewritable(first); err != nil {
		return err
	}
	err := s.recordFailure(
		fmt.Errorf("%s is corrupt and %s; reopen the store to discard the log from there", fileID{first, logFile}, reason))
	s.mu.RLock()
	last := s.ends[committedLevel].segment
	s.mu.RUnlock()
	for number := last; number >= first; number-- {
		removeErr := errors.Join(s.files.remove(fileID{number, indexFile}), s.files.remove(fileID{number, manifestFile}))
		if removeErr != nil {
			return errors.Join(err, removeErr)
		}
	}
	return errors.Join(err, s.files.remove(fileID{first, journalFile}), s.files.syncDirectory())
}
