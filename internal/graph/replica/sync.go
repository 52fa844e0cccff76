package replica

import (
	"time"

	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
)

// syncer makes appended groups durable, which exposes them.
type syncer struct {
	loop      eventloop.Loop
	store     *blockstore.Store
	stages    *stagetrace.Recorder
	latency   *syncLatency
	onSync    func()
	onFailure func(error)

	hasUnsyncedBlocks bool
	isSyncing         bool
	// isStartDeferred means that start was called during the running fsync.
	isStartDeferred bool
	syncCount       uint64
	startedAt       time.Time // of the last fsync
}

// start writes the step's groups and starts an fsync unless one is running.
func (s *syncer) start() {
	if !s.hasUnsyncedBlocks {
		return
	}
	if err := s.store.Flush(); err != nil {
		s.onFailure(err)
		return
	}
	if s.isStartDeferred = s.isSyncing; s.isSyncing {
		return
	}
	s.isSyncing, s.hasUnsyncedBlocks, s.startedAt = true, false, s.loop.Now()
	s.stages.Record(stagetrace.Event{Stage: stagetrace.SyncStarted})
	var isMetadataDue bool
	var err error
	s.loop.Offload(func() {
		isMetadataDue, err = s.store.SyncLog()
		s.stages.Record(stagetrace.Event{Stage: stagetrace.SyncEnded})
	}, func() {
		s.isSyncing = false
		s.latency.record(s.loop.Now().Sub(s.startedAt))
		s.syncCount++
		if err != nil {
			s.onFailure(err)
			return
		}
		s.onSync()
		if isMetadataDue {
			s.startMetadataSync()
		}
		// A step that ended meanwhile must not wait for the next, which is long on a saturated core.
		if s.isStartDeferred {
			s.start()
		}
	})
}

// startMetadataSync runs beside the log's fsyncs. All nodes fill their segments at about
// the same time, so a block that waited for sealing would wait for the slowest of them.
func (s *syncer) startMetadataSync() {
	var err error
	s.loop.Offload(func() { err = s.store.SyncMetadata() }, func() {
		if err != nil {
			s.onFailure(err)
		}
	})
}
