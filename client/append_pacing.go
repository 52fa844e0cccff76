package client

import (
	"cmp"
	"time"
)

const (
	// A node pays far more for a batch than for a record, so the interval between batches grows with the rate: by
	// intervalPerRecord for each record of the last rateWindow, which is 1 ms at 150 records/s, up to maxRateInterval.
	// See journal/append-rounds.md.
	rateWindow        = 100 * time.Millisecond
	intervalPerRecord = 65 * time.Microsecond
	maxRateInterval   = 10 * time.Millisecond
	// While a batch is unanswered, the next also waits for half of what the node's recent response time exceeds its
	// lowest, within these bounds. So a node that slows down gets fewer packets, but one with distant siblings does not.
	minOverlapInterval = 2 * time.Millisecond
	maxOverlapInterval = 40 * time.Millisecond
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
	interval := min(time.Duration(p.previous.recordCount)*intervalPerRecord, maxRateInterval)
	if isOverlapping {
		interval = max(interval, min(max(p.excessTime/2, minOverlapInterval), maxOverlapInterval))
	} else if p.isComplete() {
		return 0
	}
	return interval - now.Sub(p.lastSentAt)
}
