package maintenance

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
	// archiveSampleInterval spaces the scrubs of random segments. The history has no bound, so no rate could promise
	// a pass; `lace check` makes one.
	archiveSampleInterval = 10 * time.Minute
	// maxStalledHeartbeatCount ends a repair that no neighbor answers, so that other segments get their turn.
	maxStalledHeartbeatCount = 60
	// rescrubDelay spaces the attempts on one segment, and leaves a repair the time to commit.
	rescrubDelay    = 5 * time.Second
	maxSuspectCount = 1024
)

// archiveScrubber is the writer's check of the segments in which any node's reads have met damage, and of random
// ones. It restores metadata from its other copy, and tiles from neighbors.
type archiveScrubber struct {
	*archiver
	jobs       jobQueue
	nextSample time.Time
	// suspects are the segments to scrub, in order. One leaves only after a scrub that finds it intact.
	suspects []suspect

	filler gapFiller
	// repair is being filled, and filled awaits the uploader.
	repair, filled *blockstore.ArchiveRepair
}

type suspect struct {
	serial uint32
	// failureCount counts the scrubs that have found damage, the last of which has ended with err.
	failureCount int
	err          error
	notBefore    time.Time
	// metadataLostAt is since when each scrub has found both copies of a part damaged, or zero.
	metadataLostAt time.Time
}

func (s *archiveScrubber) runHeartbeat() {
	damage := s.Archive.TakeDamage()
	if !s.isWriter {
		for _, left := range s.suspects {
			damage = append(damage, left.serial)
		}
		s.suspects, s.filled, s.jobs.err = nil, nil, nil
		s.reportToSiblings(damage)
	} else {
		s.addSuspects(damage)
	}
	switch {
	case s.jobs.isBusy || s.filler.isFilling:
	case s.filler.repair == nil:
		s.startScrub()
	case !s.isWriter || s.filler.stalledCount > maxStalledHeartbeatCount:
		s.filler.repair, s.filler.source, s.filler.replies, s.repair = nil, nil, nil, nil
	default:
		s.filler.stalledCount++
		s.filler.retryStalled()
	}
}

func (s *archiveScrubber) reportToSiblings(serials []uint32) {
	siblings, _ := s.ListNeighbors()
	for _, serial := range serials {
		for _, sibling := range siblings {
			sibling.SendNow(&wire.ArchiveDamage{Serial: serial})
		}
	}
}

func (s *archiveScrubber) addSuspects(serials []uint32) {
	if now := s.Loop.Now(); s.committed.SegmentCount > 0 && now.After(s.nextSample) {
		s.nextSample, serials = now.Add(archiveSampleInterval), append(serials, 1+s.Random.Uint32N(s.committed.SegmentCount))
	}
	for _, serial := range serials {
		if len(s.suspects) < maxSuspectCount && s.findSuspect(serial) < 0 {
			s.suspects = append(s.suspects, suspect{serial: serial})
		}
	}
	s.suspects = slices.DeleteFunc(s.suspects, func(next suspect) bool {
		return next.serial == 0 || next.serial > s.committed.SegmentCount
	})
}

func (s *archiveScrubber) findSuspect(serial uint32) int {
	return slices.IndexFunc(s.suspects, func(next suspect) bool { return next.serial == serial })
}

func (s *archiveScrubber) startScrub() {
	index := slices.IndexFunc(s.suspects, func(next suspect) bool { return s.Loop.Now().After(next.notBefore) })
	if index < 0 || s.filled != nil || s.uploader.isRepairing() {
		return
	}
	scrubbed, reader := s.suspects[index], s.Archive.NewReader(s.committed)
	// It moves to the end, so that one that cannot be repaired delays no other.
	scrubbed.notBefore = s.Loop.Now().Add(rescrubDelay)
	s.suspects = append(slices.Delete(s.suspects, index, index+1), scrubbed)
	var damage error
	s.runJob(&s.jobs, func() error {
		isRepaired, err := reader.ScrubMetadata(scrubbed.serial)
		if isRepaired {
			s.Logger.Warn("restored the archive's metadata from its other copy", "segment", scrubbed.serial)
		}
		return separateDamage(err, &damage)
	}, func() {
		if s.recordMetadataLoss(scrubbed.serial, damage != nil); damage != nil {
			s.recordResult(scrubbed.serial, fmt.Errorf("both copies of its metadata are lost: %w", damage))
		} else {
			s.scrubStripe(reader, scrubbed, 0)
		}
	})
}

func (s *archiveScrubber) recordMetadataLoss(serial uint32, isLost bool) {
	switch index := s.findSuspect(serial); {
	case index < 0:
	case !isLost:
		s.suspects[index].metadataLostAt = time.Time{}
	case s.suspects[index].metadataLostAt.IsZero():
		s.suspects[index].metadataLostAt = s.Loop.Now()
	}
}

// takeLostSerial returns the first segment above the floor whose metadata has been lost for rewindDelay, or 0. Such a
// segment stops every floor, and has no repair but to be written again with all later ones.
func (s *archiveScrubber) takeLostSerial() (serial uint32) {
	_, floorSerial := s.Store.GetFloor()
	for _, next := range s.suspects {
		if next.serial > floorSerial && (serial == 0 || next.serial < serial) && !next.metadataLostAt.IsZero() &&
			s.Loop.Now().Sub(next.metadataLostAt) > rewindDelay {
			serial = next.serial
		}
	}
	for index := range s.suspects {
		if serial > 0 && s.suspects[index].serial >= serial {
			s.suspects[index].metadataLostAt = time.Time{}
		}
	}
	return serial
}

// separateDamage moves an error that reports damage to damage, and returns any other.
func separateDamage(err error, damage *error) error {
	if !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	*damage = err
	return nil
}

func (s *archiveScrubber) scrubStripe(reader archive.Reader, scrubbed suspect, index int) {
	var hasMore bool
	var damage error
	s.runJob(&s.jobs, func() (err error) {
		hasMore, err = reader.ScrubStripe(scrubbed.serial, index)
		return separateDamage(err, &damage)
	}, func() {
		if hasMore {
			s.scrubStripe(reader, scrubbed, index+1)
		} else if s.recordResult(scrubbed.serial, damage); damage != nil {
			s.startRepair(reader.Checkpoint, scrubbed)
		} else {
			s.startScrub()
		}
	})
}

func (s *archiveScrubber) recordResult(serial uint32, damage error) {
	index := s.findSuspect(serial)
	switch {
	case index < 0:
	case damage == nil:
		s.suspects = slices.Delete(s.suspects, index, index+1)
	default:
		if s.suspects[index].err == nil {
			s.Logger.Error("the archive is damaged", "segment", serial, "error", damage)
		}
		s.suspects[index].err = damage
		s.suspects[index].failureCount++
	}
}

// startRepair varies its sources with each attempt: a neighbor's ranges and the intact ones can together form a group
// that is too large, and a neighbor can send wrong signatures.
func (s *archiveScrubber) startRepair(base archive.Checkpoint, damaged suspect) {
	var repair *blockstore.ArchiveRepair
	s.runJob(&s.jobs, func() (err error) {
		repair, err = s.Store.StartArchiveRepair(base, damaged.serial, s.Registry.State().Roster, damaged.failureCount%3 != 1)
		return err
	}, func() {
		// The siblings have the same archive, so the first attempt starts at a peer.
		siblings, _ := s.ListNeighbors()
		s.repair, s.filler.sourceIndex = repair, len(siblings)+damaged.failureCount
		s.filler.startFilling(repair.Repair)
	})
}

func (s *archiveScrubber) handleFilled(*blockstore.Repair) {
	s.filled, s.repair = s.repair, nil
	s.uploader.advance()
}

func (s *archiveScrubber) takeFilled() (filled *blockstore.ArchiveRepair) {
	filled, s.filled = s.filled, nil
	return filled
}

func (s *archiveScrubber) getProblem() error {
	for _, next := range s.suspects {
		if next.err != nil {
			return fmt.Errorf("segment %d: %w", next.serial, next.err)
		}
	}
	return nil
}
