package replica

import "time"

// The graph's fsyncs share the disk with the own log's, which delay appends. So their interval follows the disk's
// latency, and an organization runs them in the same ticks. See journal/shared-disk.md.
const (
	// intervalPerSyncDuration leaves an uncontended disk mostly to the own log.
	intervalPerSyncDuration = 4
	// intervalPerQueueingDelay applies to the part of an fsync that it waits for the requests of others.
	intervalPerQueueingDelay = 13
	// maxSyncSample already gives the longest interval. A stall thus affects only the next few fsyncs.
	maxSyncSample = DefaultFlushInterval / intervalPerSyncDuration
)

// syncLatency estimates the duration of an fsync of the graph.
type syncLatency struct {
	// minimum rises slowly, so that it follows a disk that has become slower.
	mean, minimum time.Duration
}

func (l *syncLatency) record(duration time.Duration) {
	const meanSmoothing, minimumSmoothing = 32, 2048
	duration = min(duration.Abs(), maxSyncSample)
	if l.mean == 0 {
		l.mean, l.minimum = duration, duration
	}
	l.mean += (duration - l.mean) / meanSmoothing
	l.minimum = min(l.minimum+(duration-l.minimum)/minimumSmoothing, duration)
}

// getInterval returns the time that the disk needs between two fsyncs.
func (l *syncLatency) getInterval() time.Duration {
	return max(intervalPerSyncDuration*l.mean, intervalPerQueueingDelay*(l.mean-l.minimum))
}

// getOwnSyncInterval is a whole number of ticks, so that it seldom has to be sent anew.
func (p *pacing) getOwnSyncInterval() time.Duration {
	return min(p.syncLatency.getInterval(), p.baseInterval).Round(p.tickInterval)
}

// isSyncDue reports whether the tick number starts an fsync, if the last one started in the tick previousNumber. A block
// is exposed only after the fsyncs of two nodes, so the siblings choose the same numbers.
func (p *pacing) isSyncDue(previousNumber, number uint64) bool {
	// getInterval includes a tenth for the slow timer.
	tickCount := uint64(max((p.syncInterval+p.syncInterval/10)/p.getInterval(), 1))
	return number/tickCount != previousNumber/tickCount || tickCount == 1
}
