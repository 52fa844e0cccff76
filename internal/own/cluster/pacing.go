package cluster

import "time"

const (
	// BusyDelay is the processing delay from which a node's CPU time matters more than the latency of its appends.
	BusyDelay = SaturatedDelay / 2
	// roundsPerDelay exceeds 1 because most of a VM's delay is time that its host withholds, which no spacing gives back.
	roundsPerDelay = 4
	// A deferrable request waits for up to deferralFactor times the spacing. See journal/append-waits.md.
	deferralFactor = 2 * roundsPerDelay
	// maxRoundSpacing bounds what pacing adds to an acknowledgement, also while the node lags.
	maxRoundSpacing = 40 * time.Millisecond
)

// computeSpacing gives a busy node roundsPerDelay rounds per processing delay. Below BusyDelay the spacing falls with the
// square, so a node with spare CPU time delays hardly any request.
func computeSpacing(delay time.Duration) time.Duration {
	return min(time.Duration(float64(delay/roundsPerDelay)*min(delay.Seconds()/BusyDelay.Seconds(), 1)), maxRoundSpacing)
}

// pacer spaces the rounds of a node. A round costs the same packets and fsyncs whatever it carries, so the busier the
// node, the fewer and larger its rounds. A request that overlaps no other is never delayed. See journal/append-costs.md.
type pacer struct {
	executor    *Executor
	nextRoundAt time.Time
	// promptRoundAt is the time of the last round with a request that was not deferrable.
	promptRoundAt time.Time
	// cancelWakeup is nil unless a wake-up at wakeupAt is scheduled.
	cancelWakeup func()
	wakeupAt     time.Time
}

// admitRound reports whether an entry may be proposed now. If not, it schedules the next attempt.
func (p *pacer) admitRound(spacing time.Duration, isOverlapping, isDeferrable bool) bool {
	now := p.executor.Now()
	if !p.admitFrom(p.nextRoundAt) {
		return false
	}
	if isOverlapping {
		// One round's worth of credit lets an occasional overlap pass undelayed.
		p.nextRoundAt = now.Add(max(p.nextRoundAt.Sub(now), -spacing) + spacing)
	}
	if !isDeferrable {
		p.promptRoundAt = now
	}
	p.dropWakeup()
	return true
}

// admitDeferrable lets a deferrable request share the next round of other requests, if those follow each other within
// about the node's processing delay.
func (p *pacer) admitDeferrable(delay time.Duration) bool {
	return p.admitFrom(p.promptRoundAt.Add(min(deferralFactor*computeSpacing(delay), maxRoundSpacing)))
}

// admitFrom reports whether at has passed, and otherwise schedules a wake-up.
func (p *pacer) admitFrom(at time.Time) bool {
	delay := at.Sub(p.executor.Now())
	if delay > 0 && (p.cancelWakeup == nil || at.Before(p.wakeupAt)) {
		p.dropWakeup()
		p.wakeupAt, p.cancelWakeup = at, p.executor.Schedule(delay, func() error {
			p.dropWakeup()
			return nil
		})
	}
	return delay <= 0
}

func (p *pacer) dropWakeup() {
	if p.cancelWakeup != nil {
		p.cancelWakeup()
		p.cancelWakeup = nil
	}
}
