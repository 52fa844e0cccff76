package sequencer

import (
	"math/rand/v2"
	"time"
)

// idleIntervalCount is the number of intervals without a publication after which a creator has lost its phase.
const idleIntervalCount = 4

// publicationPhase keeps creators that start together, or whose interval grows together, from publishing in bursts,
// which every node would have to verify at once. It then shortens one spacing at random.
type publicationPhase struct {
	random      *rand.Rand
	publishedAt time.Time
	// The phases of all creators are spread over spreadInterval.
	spreadInterval time.Duration
	// skippedShare is the part of the interval that the next publication does not wait for.
	skippedShare float64
}

func (p *publicationPhase) recordPublication(interval time.Duration, now time.Time) {
	p.spreadInterval, p.skippedShare = min(p.spreadInterval, interval), 0
	if interval > p.spreadInterval+p.spreadInterval/4 || now.Sub(p.publishedAt).Abs() > idleIntervalCount*interval {
		p.spreadInterval, p.skippedShare = interval, p.random.Float64()
	}
	p.publishedAt = now
}

// getSpacing returns the least time between the last publication and the next.
func (p *publicationPhase) getSpacing(interval time.Duration) time.Duration {
	return interval - time.Duration(p.skippedShare*float64(interval))
}
