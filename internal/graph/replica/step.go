package replica

import "time"

const (
	// advertiseInterval is the time between advertisements on a link, and between maintenance runs.
	advertiseInterval = 100 * time.Millisecond
	// pollInterval is the time between steps while deadlines are open but no frame arrives.
	pollInterval = 25 * time.Millisecond
	// heartbeatInterval is the time between steps of an idle replica.
	heartbeatInterval = time.Second
	// pendingTimeout evicts a range from the pending set.
	pendingTimeout = 5 * time.Second
)

// maintainRoutes runs what depends on time. It follows the verification, or it would repair what has just arrived.
func (r *Replica) maintainRoutes(now time.Time) {
	r.table.Repair(now)
	if !now.Before(r.nextMaintenance) {
		r.runMaintenance(now)
	}
}

// commitAndServe commits the ranges that close and advances the transfers of packs. It reports whether it must
// run again soon.
func (r *Replica) commitAndServe(now time.Time) (isBusy bool) {
	r.ingester.admitStaged(now)
	r.ingester.drainGate(now)
	r.barred.updateDigest()
	r.targets.requestSponsoredTargets(now)
	isBusy = !r.ingester.isPaused() && r.fetcher.Advance(now)
	r.server.SetFetchingBacklog(r.fetcher.IsFetchingBacklog())
	if !r.syncer.hasUnsyncedBlocks && !r.syncer.isSyncing { // Otherwise the end of the next fsync is the better time.
		r.startRounds()
	}
	return r.server.Serve() || isBusy || r.gate.IsDrainIncomplete()
}

func (r *Replica) runHeartbeat() {
	if err := r.options.Store.Err(); err != nil {
		r.fail(err)
	}
	if r.hasFailed {
		return
	}
	r.forks.convictStoredForks()
	r.forks.repeatDeferredComparisons()
	r.maintainer.RunHeartbeat()
	r.hashes.retryOverdue()
	r.quorum.RunHeartbeat()
	if r.links.hasRecentlyClosedLink(r.options.Loop.Now()) {
		r.options.Store.KeepCached()
	}
	r.trigger.Fire()
	r.options.Loop.PostAfter(heartbeatInterval, r.runHeartbeat)
}

func (r *Replica) runMaintenance(now time.Time) {
	r.nextMaintenance, r.hasChanged = now.Add(advertiseInterval), false
	r.archiveWaits.update(now)
	if r.gate.HasEntryBefore(now.Add(-pendingTimeout)) {
		r.ingester.reviewPending(now)
	}
	r.quotas.Advance(now, r.IsRecovered())
	ownHead := r.options.Store.Durable().Head(r.options.Self.Member)
	r.holdings.updateReplicatedOwnSequence(ownHead, r.quorum.GetSequenceHeldByPeer())
	r.quorum.Update(r.peers.countExpected(), now)
	r.openUnblockedLinks()
	isLagging := r.quorum.IsLagging(now)
	r.table.SetBlockedCreators(r.ingester.listBlockedCreators())
	fetches := r.fetcher.DescribeFetches()
	r.table.Backlog.SetFetches(fetches)
	r.table.OwnDelay.Set(r.pacing.getRouteDelay(), isLagging)
	r.table.OwnDelay.SetTransient(!r.pacing.isShortOfTime())
	isLoaded := r.ticker.isContinuous || r.table.Backlog.IsLiveSuspended()
	r.tailer.update(isLoaded, r.ingester.isPaused(), &r.ticker.tickState, now)
	r.table.SelectParents(now)
	r.pacing.update(r.links.open, r.table, now)
	// A congested organization's packs pass along a chain. Its later nodes lag by design, and must keep the leadership:
	// the first node's link has no room for the own chain's replication.
	isInChain := fetches.IsSiblingFetching && r.table.Congestion.IsCongested(now)
	r.pacing.isCatchingUp.Store(isLagging && !isInChain || r.table.Backlog.HasBacklog())
	r.pacing.isStarved.Store(r.table.Backlog.IsStarved() && !r.pacing.isTailing.Load())
	if tables, hasTables := r.options.Verifier.(interface{ PauseBuilds(isPaused bool) }); hasTables {
		tables.PauseBuilds(r.table.Backlog.HasBacklog() || r.pacing.isStarved.Load())
	}
	r.oldPointers.Advance(now)
	r.tips.advance(r.options.Store.Durable(), r.getTipLimit, r.table.Traffic.GetMeshRate(), now)
	r.quotas.SetFrontierHeadCount(r.tips.countFrontierHeads())
	r.reporter.updateStall(now)
	r.reporter.publishStatus(r.ticker.isContinuous, now)
}

func (r *Replica) needsMaintenance() bool { return r.hasChanged }

func (r *Replica) isStopped() bool { return r.hasFailed }
