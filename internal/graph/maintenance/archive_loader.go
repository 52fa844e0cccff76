package maintenance

import (
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

const (
	// maxLoadCount loads run at once, each of which mostly waits for the store.
	maxLoadCount = 96
	// maxPendingLoadCount bounds the queue. The reader of a dropped target repeats it.
	maxPendingLoadCount = 4096
	// hedgeDelay exceeds the three requests of a load from a healthy store.
	hedgeDelay = 400 * time.Millisecond
	// reportDelay joins the reports of concurrent loads, after each of which the gate examines all its pending pointers.
	reportDelay = 20 * time.Millisecond
	// loadRetryDelay keeps a gate that repeats its lookups at each tick from flooding a store that fails.
	loadRetryDelay = 500 * time.Millisecond
)

// archiveLoader runs the reads below the floor that an event loop has had to refuse.
type archiveLoader struct {
	*Options
	// isPending has the targets that are queued, are being loaded or have just failed.
	isPending    map[block.ID]bool
	queue        []blockstore.ArchiveMiss
	runningCount int
	// isReportDue is set while a call of OnRestored is scheduled.
	isReportDue bool
}

// postLoad is safe to call off the loop.
func (l *archiveLoader) postLoad(miss blockstore.ArchiveMiss) {
	l.Loop.Post(func() {
		if !l.isPending[miss.Target] && len(l.isPending) < maxPendingLoadCount {
			l.isPending[miss.Target], l.queue = true, append(l.queue, miss)
			l.startLoads()
		}
	})
}

func (l *archiveLoader) reportLoad() {
	if l.runningCount == 0 {
		l.OnRestored()
	} else if !l.isReportDue {
		l.isReportDue = true
		l.Loop.PostAfter(reportDelay, func() {
			l.isReportDue = false
			l.OnRestored()
		})
	}
}

func (l *archiveLoader) startLoads() {
	for ; len(l.queue) > 0 && l.runningCount < maxLoadCount; l.queue = l.queue[1:] {
		next := l.queue[0]
		l.queue[0] = blockstore.ArchiveMiss{}
		l.runningCount++
		var err error
		isRunning := true
		l.Loop.PostAfter(hedgeDelay, func() {
			if isRunning {
				next.Hedge()
			}
		})
		l.Loop.Offload(func() { err = next.Load() }, func() {
			l.runningCount--
			isRunning = false
			l.startLoads()
			if err == nil {
				delete(l.isPending, next.Target)
				l.reportLoad()
				return
			}
			next.Hedge()
			l.Loop.PostAfter(loadRetryDelay, func() {
				delete(l.isPending, next.Target)
				l.OnRestored()
			})
		})
	}
}
