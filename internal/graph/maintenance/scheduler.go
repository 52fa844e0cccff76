package maintenance

import (
	"errors"
	"time"

	"github.com/salvora/blocklace/internal/graph/blockstore"
)

const (
	// ScrubInterval starts a round of scrubJobCount jobs, and of as many more as read twice the log's growth since the
	// last, so that each pass ends. The scrub thus reads 70 GB, two billion blocks, in two days, or at the peak in seven
	// hours. It pauses between the jobs, because on one core live ranges wait for a job.
	ScrubInterval = 10 * time.Second
	scrubJobCount = 16
	// maxScrubJobCount limits the round after a catch-up.
	maxScrubJobCount = 256
	// scrubSaveInterval bounds what a restart scrubs again.
	scrubSaveInterval = time.Minute
	scrubJobBytes     = 256 << 10
	scrubJobPause     = 40 * time.Millisecond
	// growthScrubJobPause applies to the further jobs.
	growthScrubJobPause = 20 * time.Millisecond
	// deviceScrubInterval spares the disk of a small graph, whose passes follow each other closely.
	deviceScrubInterval = 10 * time.Minute
	// From busyBlocksPerSecond, half the peak, merging waits for a quieter hour, up to blockstore.MaxMergeDelay. At
	// peak it would write the log twice and take 0.04 core, and waiting takes at most about 8 GB.
	busyBlocksPerSecond = 22_500
)

// scheduler paces the merging, unpacking and scrubbing of segments.
type scheduler struct {
	*Options
	skipsMerges                            bool
	isCompacting, isScrubbing, isUnpacking bool
	nextScrub, nextDeviceScrub, nextUnpack time.Time
	nextScrubSave                          time.Time
	// scrubbedGrowth is Store.CountAppendedBytes at the last round.
	scrubbedGrowth int64
}

// compact runs the store's compaction steps, with a pause after each, until none is left. An overloaded node runs
// one per heartbeat.
func (s *scheduler) compact() {
	var hasMore bool
	var err error
	settings, now := s.Registry.State().Roster.Settings(), s.Loop.Now()
	mergeBefore := now
	if s.GetMeshRate() >= busyBlocksPerSecond || s.IsOverloaded() {
		mergeBefore = now.Add(-blockstore.MaxMergeDelay)
	}
	s.isCompacting = true
	s.Loop.Offload(func() { hasMore, err = s.Store.Compact(settings, mergeBefore) }, func() {
		if err != nil {
			s.Logger.Error("compacting the block store failed", "error", err)
		}
		s.isCompacting = hasMore && err == nil && !s.skipsMerges && !s.IsOverloaded() && s.mayCopySegment()
		if s.isCompacting {
			s.Loop.PostAfter(scrubJobPause, s.compact)
		}
	})
}

func (s *scheduler) startDueJobs() {
	if !s.isCompacting && !s.skipsMerges && s.mayCopySegment() {
		s.compact()
	}
	now := s.Loop.Now()
	if !s.isUnpacking && !now.Before(s.nextUnpack) {
		s.unpackSegments()
	}
	if s.isScrubbing || now.Before(s.nextScrub) {
		return
	}
	if !now.Before(s.nextDeviceScrub) {
		s.nextDeviceScrub = now.Add(deviceScrubInterval)
		s.Store.RequestDeviceScrub()
	}
	s.isScrubbing, s.nextScrub = true, now.Add(ScrubInterval)
	growth := s.Store.CountAppendedBytes() - s.scrubbedGrowth
	s.scrubbedGrowth += growth
	s.runScrubJobs(int(min(scrubJobCount+2*growth/scrubJobBytes, maxScrubJobCount)))
}

// unpackSegments converts one segment after another, with a pause after each. Its job also probes the second
// directory, and updates the horizon of old blocks.
func (s *scheduler) unpackSegments() {
	var hasUnpacked bool
	var err error
	s.isUnpacking, s.nextUnpack = true, s.Loop.Now().Add(ScrubInterval)
	mayUnpack := s.mayCopySegment()
	s.Loop.Offload(func() {
		if mayUnpack {
			hasUnpacked, err = s.Store.Unpack()
		}
		err = errors.Join(err, s.Store.ProbeSecondDirectory(), s.Store.UpdateHorizon())
	}, func() {
		if err != nil {
			s.Logger.Error("unpacking or reading an old segment failed", "error", err)
		}
		if s.isUnpacking = hasUnpacked && !s.IsOverloaded(); s.isUnpacking {
			s.Loop.PostAfter(scrubJobPause, s.unpackSegments)
		}
	})
}

func (s *scheduler) runScrubJobs(count int) {
	var err error
	now, pause := s.Loop.Now(), scrubJobPause
	if count > scrubJobCount {
		pause = growthScrubJobPause
	}
	savesPosition := !s.nextScrubSave.IsZero() && now.After(s.nextScrubSave) && !s.IsLowOnSpace()
	if savesPosition || s.nextScrubSave.IsZero() {
		s.nextScrubSave = now.Add(scrubSaveInterval)
	}
	s.Loop.Offload(func() {
		if err = s.Store.Scrub(scrubJobBytes); err == nil && savesPosition {
			err = s.Store.SaveScrubPosition()
		}
	}, func() {
		if err != nil {
			s.Logger.Error("scrubbing the block store failed", "error", err)
		}
		s.isScrubbing = err == nil && count > 1 && !s.IsOverloaded()
		if s.isScrubbing {
			s.Loop.PostAfter(pause, func() { s.runScrubJobs(count - 1) })
		}
	})
}
