package replica

// startSync writes the step's groups and starts an fsync unless one is running.
func (r *Replica) startSync() {
	if !r.hasUnsyncedBlocks || r.hasFailed {
		return
	}
	if err := r.options.Store.Flush(); err != nil {
		r.fail(err)
		return
	}
	if r.isSyncing {
		return
	}
	r.isSyncing, r.hasUnsyncedBlocks = true, false
	var isMetadataDue bool
	var err error
	r.options.Loop.Offload(func() { isMetadataDue, err = r.options.Store.SyncLog() }, func() {
		r.isSyncing, r.hasChanged = false, true
		r.counters.Syncs++
		if err != nil {
			r.fail(err)
			return
		}
		if isMetadataDue {
			r.startMetadataSync()
		}
		// A step that ended meanwhile must not wait for the next, which is long on a saturated core.
		r.startSync()
	})
}

// startMetadataSync runs beside the log's fsyncs. All nodes fill their segments at about
// the same time, so a block that waited for sealing would wait for the slowest of them.
func (r *Replica) startMetadataSync() {
	var err error
	r.options.Loop.Offload(func() { err = r.options.Store.SyncMetadata() }, func() {
		if err != nil {
			r.fail(err)
		}
	})
}
