package replica

import (
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
)

// syncer makes appended groups durable, which exposes them.
type syncer struct {
	loop      eventloop.Loop
	store     *blockstore.Store
	stages    *stagetrace.Recorder
	onSync    func()
	onFailure func(error)

	hasUnsyncedBlocks bool
	isSyncing         bool
	syncCount         uint64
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
	if s.isSyncing {
		return
	}
	s.isSyncing, s.hasUnsyncedBlocks = true, false
	s.stages.Record(stagetrace.Event{Stage: stagetrace.SyncStarted})
	var isMetadataDue bool
	var err error
	s.loop.Offload(func() {
		isMetadataDue, err = s.store.SyncLog()
		s.stages.Record(stagetrace.Event{Stage: stagetrace.SyncEnded})
	}, func() {
		s.isSyncing = false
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
		s.start()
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
