package cluster

import "time"

const (
	// BusyDelay is the processing delay from which a node's CPU time matters more than the latency of its appends.
	BusyDelay = SaturatedDelay / 2
	// roundsPerDelay exceeds 1 because most of a VM's delay is time that its host withholds, which no spacing gives back.
	roundsPerDelay = 4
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
	executor          *Executor
	nextRoundAt       time.Time
	isWakeupScheduled bool
}

// admitRound reports whether an entry may be proposed now. If not, it schedules the next attempt.
func (p *pacer) admitRound(spacing time.Duration, isOverlapping bool) bool {
	now := p.executor.Now()
	if delay := p.nextRoundAt.Sub(now); delay > 0 {
		p.scheduleWakeup(delay)
		return false
	}
	if isOverlapping {
		// One round's worth of credit lets an occasional overlap pass undelayed.
		p.nextRoundAt = now.Add(max(p.nextRoundAt.Sub(now), -spacing) + spacing)
	}
	return true
}

func (p *pacer) scheduleWakeup(delay time.Duration) {
	if p.isWakeupScheduled {
		return
	}
	p.isWakeupScheduled = true
	p.executor.Schedule(delay, func() error {
		p.isWakeupScheduled = false
		return nil
	})
}
