package maintenance

import (
	"time"

	"github.com/salvora/blocklace/block"
)

const (
	// maxLoadCount loads run at once, each of which mostly waits for the store.
	maxLoadCount = 32
	// maxPendingLoadCount bounds the queue. The reader of a dropped target repeats it.
	maxPendingLoadCount = 4096
	// loadRetryDelay keeps a gate that repeats its lookups at each tick from flooding a store that fails.
	loadRetryDelay = 500 * time.Millisecond
)

// archiveLoader runs the reads below the floor that an event loop has had to refuse.
type archiveLoader struct {
	*Options
	// isPending has the targets that are queued, are being loaded or have just failed.
	isPending    map[block.ID]bool
	queue        []pendingLoad
	runningCount int
}

type pendingLoad struct {
	target block.ID
	load   func() error
}

// postLoad is safe to call off the loop.
func (l *archiveLoader) postLoad(target block.ID, load func() error) {
	l.Loop.Post(func() {
		if !l.isPending[target] && len(l.isPending) < maxPendingLoadCount {
			l.isPending[target], l.queue = true, append(l.queue, pendingLoad{target, load})
			l.startLoads()
		}
	})
}

func (l *archiveLoader) startLoads() {
	for ; len(l.queue) > 0 && l.runningCount < maxLoadCount; l.queue = l.queue[1:] {
		next := l.queue[0]
		l.queue[0] = pendingLoad{}
		l.runningCount++
		var err error
		l.Loop.Offload(func() { err = next.load() }, func() {
			l.runningCount--
			l.startLoads()
			if err == nil {
				delete(l.isPending, next.target)
				l.OnRestored()
				return
			}
			l.Loop.PostAfter(loadRetryDelay, func() {
				delete(l.isPending, next.target)
				l.OnRestored()
			})
		})
	}
}
