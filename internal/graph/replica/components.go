package replica

import (
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/quota"
)

func (r *Replica) createComponents() {
	loop, store, logger, self := r.options.Loop, r.options.Store, r.options.Logger, r.options.Self
	settings := r.options.Roster.Settings()
	r.pacing.initialize(&r.options, r.startedAt)
	r.trigger = eventloop.NewTrigger(loop, r.pacing.getInterval(), r.ticker.startTick)
	r.tips = newTipSelector(r.options.Random, r.startedAt)
	r.oldPointers = quota.NewOldPointerPacer(self.Member, store.Committed(), r.startedAt)
	r.gate = causal.NewGate(r.view, settings.MaxGroupBytes)
	r.barred.view = r.view
	r.forks = &forkDetector{view: r.view, gate: r.gate, registry: r.registry, logger: logger}
	r.ingester = &ingester{
		loop: loop, self: self, store: store, verifier: r.options.Verifier, registry: r.registry, table: r.table,
		quotas: r.quotas, gate: r.gate, links: r.links, forks: r.forks, logger: logger, counters: &r.counters,
		space: r.options.Space, stages: r.options.Stages, yield: r.pacing.yieldUnlessBusy,
		onAppend: r.handleAppend, onFailure: r.fail, isRecovered: func() bool { return r.IsRecovered() },
	}
	r.server = catchup.NewServer(loop, store, settings, r.options.PackJobLimit, logger)
	packs := &packReceiver{
		ingester: r.ingester, registry: r.registry, gate: r.gate, forks: r.forks, barred: &r.barred, server: r.server,
		tailer: &r.tailer, isStopped: r.isStopped,
		onCommit: func() {
			r.syncer.start()
			r.trigger.Fire()
		},
	}
	r.archiveWaits = archiveWaits{ingester: r.ingester, onAdmit: packs.onCommit}
	r.createQuorum()
	r.targets = &targetFetcher{
		loop: loop, view: r.view, links: r.links, peers: &r.peers, table: r.table, quorum: r.quorum, gate: r.gate,
		ingester: r.ingester, post: r.post,
	}
	r.fetcher = catchup.NewFetcher(catchup.FetcherOptions{
		Loop: loop, Store: store, Verifier: r.options.Verifier, Host: packs, Table: r.table,
		Quotas: r.quotas, FindExemptBlocks: r.targets.findExemptBlocks, Self: self, JobLimit: r.options.PackJobLimit,
		ArchiveWaits: &r.archiveWaits, Space: r.options.Space, Logger: logger, Stages: r.options.Stages,
	})
	r.targets.fetcher = r.fetcher
	r.tailer = tailer{logger: logger, links: r.links, pacing: &r.pacing, table: r.table, fetcher: r.fetcher}
	r.syncer = &syncer{
		loop: loop, store: store, stages: r.options.Stages, latency: &r.pacing.syncLatency,
		onSync: r.handleSync, onFailure: r.fail,
	}
	r.createMaintainer()
}

func (r *Replica) createTicker() {
	loop := r.options.Loop
	r.ticker = ticker{
		receiver: &receiver{
			loop: loop, store: r.options.Store, links: r.links, peers: &r.peers, pacing: &r.pacing, table: r.table,
			registry: r.registry, quotas: r.quotas, quorum: r.quorum, ingester: r.ingester, forks: r.forks,
			fetcher: r.fetcher, server: r.server, maintainer: r.maintainer, hashes: r.hashes, tailer: &r.tailer,
			onMessage: func() { r.hasChanged = true },
		},
		sender: &sender{
			loop: loop, view: r.view, stages: r.options.Stages, links: r.links, pacing: &r.pacing, table: r.table,
			quotas: r.quotas, quorum: r.quorum, gate: r.gate, barred: &r.barred, fetcher: r.fetcher, server: r.server,
		},
		host: r, loop: loop, links: r.links, table: r.table, ingester: r.ingester, syncer: r.syncer, pacing: &r.pacing,
		trigger: r.trigger, siblingTrigger: eventloop.NewTrigger(loop, 0, r.ticker.handleSiblingFrames),
		ownRangeTrigger: eventloop.NewTrigger(loop, 0, r.ticker.tickForOwnRange),
	}
}

func (r *Replica) createReporter() {
	r.reporter = &statusReporter{
		logger: r.options.Logger, store: r.options.Store, links: r.links, table: r.table, quotas: r.quotas,
		quorum: r.quorum, gate: r.gate, ingester: r.ingester, fetcher: r.fetcher, syncer: r.syncer,
		maintainer: r.maintainer, tips: r.tips, counters: &r.counters, startedAt: r.startedAt,
		ownChain: &ownChainReports{self: r.options.Self.Member, table: r.table},
	}
}
