package client

import (
	"cmp"
	"time"
)

const (
	// A node pays far more for a batch than for a record. So from 500 records/s, where a short wait fills a batch, the
	// interval between batches grows by intervalPerRecord for each further record of the last rateWindow, up to
	// maxRateInterval. A node that answers promptly has CPU time to spare, and gets half of that interval. See
	// journal/append-rounds.md and journal/append-costs.md.
	rateWindow         = 100 * time.Millisecond
	unpacedRecordCount = 50
	intervalPerRecord  = 100 * time.Microsecond
	maxRateInterval    = 10 * time.Millisecond
	// While a batch is unanswered, the next also waits for half of what the node's recent response time exceeds its
	// lowest. So a node that slows down gets fewer packets, but one with distant siblings does not.
	maxOverlapInterval = 40 * time.Millisecond
	// minInterval is the resolution of the runtime's timers.
	minInterval = time.Millisecond
)

// sendPacer decides how long a small batch waits for further records.
type sendPacer struct {
	// outstandingCount is the number of records that are enqueued and not answered.
	outstandingCount  int
	current, previous rateSample
	windowStart       time.Time
	lastSentAt        time.Time
	minResponseTime   time.Duration
	// excessTime is the smoothed response time beyond minResponseTime.
	excessTime time.Duration
}

// rateSample describes one rateWindow.
type rateSample struct{ recordCount, peakOutstandingCount int }

func (p *sendPacer) recordEnqueue(recordCount int, now time.Time) {
	if age := now.Sub(p.windowStart); age >= 2*rateWindow {
		p.current, p.previous, p.windowStart = rateSample{}, rateSample{}, now
	} else if age >= rateWindow {
		p.current, p.previous, p.windowStart = rateSample{}, p.current, now
	}
	p.outstandingCount += recordCount
	p.current.recordCount += recordCount
	p.current.peakOutstandingCount = max(p.current.peakOutstandingCount, p.outstandingCount)
}

func (p *sendPacer) recordResults(recordCount int) { p.outstandingCount -= recordCount }

func (p *sendPacer) recordResponseTime(responseTime time.Duration) {
	const smoothing = 8
	p.minResponseTime = min(cmp.Or(p.minResponseTime, responseTime), responseTime)
	p.excessTime += (min(responseTime-p.minResponseTime, 2*maxOverlapInterval) - p.excessTime) / smoothing
}

// isComplete reports whether as many records are outstanding as ever were recently. Callers that wait for one
// receipt before their next append are then all waiting, and holding their batch would only slow them.
func (p *sendPacer) isComplete() bool {
	return p.outstandingCount >= max(p.current.peakOutstandingCount, p.previous.peakOutstandingCount)
}

// getDelay returns how long the next batch still waits. isOverlapping reports that an earlier one is unanswered.
func (p *sendPacer) getDelay(isOverlapping bool, now time.Time) time.Duration {
	interval := min(time.Duration(p.previous.recordCount-unpacedRecordCount)*intervalPerRecord, maxRateInterval)
	interval = min(interval, max(interval/2, p.excessTime))
	if isOverlapping {
		interval = max(interval, min(p.excessTime/2, maxOverlapInterval))
	} else if p.isComplete() {
		return 0
	}
	if interval < minInterval {
		return 0
	}
	return interval - now.Sub(p.lastSentAt)
}
