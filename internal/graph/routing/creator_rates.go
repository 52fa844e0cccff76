package routing

import (
	"math"
	"time"
)

// creatorRates is a histogram of the blocks that each creator has added in one measurement of the load.
type creatorRates struct {
	period time.Duration
	// creatorCounts is indexed by the number of blocks. The last entry includes all higher ones.
	creatorCounts [256]int32
}

func (r *creatorRates) addCreator(blockCount uint64) {
	r.creatorCounts[min(blockCount, uint64(len(r.creatorCounts)-1))]++
}

// PredictRangeRate returns the ranges per second of all active creators, if each publishes no sooner than interval
// after its previous range, and no sooner than hold after the range's first block. Blocks are taken to arrive at
// random. An active creator that the last measurement has missed, as in a partition, counts as a busy one.
func (t *Traffic) PredictRangeRate(interval, hold time.Duration) (rate float64) {
	rates, missedCount := &t.creatorRates, t.CountActiveCreators()
	for blockCount, creatorCount := range rates.creatorCounts {
		if creatorCount > 0 {
			gap := rates.period.Seconds() / float64(blockCount)
			rate += float64(creatorCount) / (interval.Seconds() + gap*math.Exp(-(interval-hold).Seconds()/gap))
			missedCount -= int(creatorCount)
		}
	}
	return rate + float64(max(missedCount, 0))/interval.Seconds()
}
