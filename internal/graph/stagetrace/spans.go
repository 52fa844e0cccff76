package stagetrace

import (
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/latency"
)

// Span is the interval between two points on the path of an append or of a block.
type Span uint8

// docs/troubleshooting.md defines the spans. Those from AppendQueue to AppendSigning add up to AppendTotal.
const (
	AppendTotal Span = iota
	AppendQueue
	AppendReferences
	AppendCommit
	AppendAgreement
	AppendSigning
	AppendPublication
	BlockVerification
	BlockPredecessors
	BlockSyncQueue
	BlockSync
	BlockSecondHolder
	SpanCount
)

// Waits has for how long the oldest unfinished operation has been in each span.
type Waits [SpanCount]time.Duration

// spanState is what a Recorder keeps of one Span.
type spanState struct {
	durations latency.Histogram
	// startedAt is the latency.Instant of Begin, or 0.
	startedAt atomic.Int64
}

// GetHistogram returns the durations of span.
func (r *Recorder) GetHistogram(span Span) *latency.Histogram { return &r.spans[span].durations }

// Begin starts a span that the node runs one at a time, unless it is running.
func (r *Recorder) Begin(span Span) {
	if r != nil && r.spans[span].startedAt.Load() == 0 {
		r.beginAt(span, latency.Now())
	}
}

func (r *Recorder) beginAt(span Span, now latency.Instant) {
	if startedAt := &r.spans[span].startedAt; startedAt.Load() == 0 {
		startedAt.Store(int64(now))
	}
}

// End observes the time since Begin, if span is running.
func (r *Recorder) End(span Span) {
	if r != nil {
		r.endAt(span, latency.Now())
	}
}

func (r *Recorder) endAt(span Span, now latency.Instant) {
	if startedAt := r.spans[span].startedAt.Swap(0); startedAt != 0 {
		r.spans[span].durations.Observe(now.Sub(latency.Instant(startedAt)))
	}
}

// Cancel is End without an observation.
func (r *Recorder) Cancel(span Span) {
	if r != nil {
		r.spans[span].startedAt.Store(0)
	}
}

// GetWaits returns the ages of the spans between Begin and End.
func (r *Recorder) GetWaits() (waits Waits) {
	for span := range SpanCount {
		if startedAt := r.spans[span].startedAt.Load(); startedAt != 0 {
			waits[span] = latency.Now().Sub(latency.Instant(startedAt))
		}
	}
	return waits
}

// observeEvent derives the spans of a block from the events of the trace.
func (r *Recorder) observeEvent(event *Event, now latency.Instant) {
	switch event.Stage {
	case Verified:
		r.spans[BlockVerification].durations.Observe(now.Sub(latency.ConvertTime(event.ReadAt)))
	case Committed:
		r.spans[BlockPredecessors].durations.Observe(now.Sub(event.VerifiedAt))
		r.beginAt(BlockSyncQueue, now)
	case SyncStarted:
		r.endAt(BlockSyncQueue, now)
		r.beginAt(BlockSync, now)
	case SyncEnded:
		r.endAt(BlockSync, now)
	default:
	}
}

// Passage follows one append through its spans. After Start it is safe for concurrent use, and without it does nothing.
type Passage struct {
	recorder  *Recorder
	startedAt latency.Instant
	// state has the current Span in its low byte, and in the others the latency.Instant of its start. Finish clears it.
	state atomic.Int64
}

const spanMask = 0xff

func encodeState(span Span, now latency.Instant) int64 { return int64(now)&^spanMask | int64(span) }

func decodeState(state int64) (span Span, startedAt latency.Instant) {
	return Span(state & spanMask), latency.Instant(state &^ spanMask)
}

// Start enters AppendQueue. recorder may be nil.
func (p *Passage) Start(recorder *Recorder) {
	if recorder != nil {
		p.recorder, p.startedAt = recorder, latency.Now()
		p.state.Store(encodeState(AppendQueue, p.startedAt))
	}
}

// Enter ends the current span and starts next, unless that is the current one or Finish has run.
func (p *Passage) Enter(next Span) {
	if state := p.state.Load(); state != 0 && Span(state&spanMask) != next {
		if now := latency.Now(); p.state.CompareAndSwap(state, encodeState(next, now)) {
			p.observe(state, now)
		}
	}
}

// Finish ends the current span and AppendTotal, whether the append has succeeded or failed.
func (p *Passage) Finish() {
	if state := p.state.Swap(0); state != 0 {
		now := latency.Now()
		p.observe(state, now)
		p.recorder.spans[AppendTotal].durations.Observe(now.Sub(p.startedAt))
	}
}

func (p *Passage) observe(state int64, now latency.Instant) {
	span, startedAt := decodeState(state)
	p.recorder.spans[span].durations.Observe(now.Sub(startedAt))
}

// RaiseWaits includes the append in waits, if it is unfinished.
func (p *Passage) RaiseWaits(waits *Waits, now latency.Instant) {
	if state := p.state.Load(); state != 0 {
		span, startedAt := decodeState(state)
		waits[span] = max(waits[span], now.Sub(startedAt))
		waits[AppendTotal] = max(waits[AppendTotal], now.Sub(p.startedAt))
	}
}
