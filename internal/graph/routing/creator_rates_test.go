package routing

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestPredictedRangeRateMatchesACreatorWithRandomBlocks(t *testing.T) {
	const interval, duration = 0.08, 2000.0
	random := rand.New(rand.NewPCG(1, 1))
	for _, blocksPerSecond := range []uint64{1, 8, 30, 1000} {
		for _, hold := range []float64{0, 0.06} {
			rangeCount := 0
			for publishedAt := 0.0; publishedAt < duration; rangeCount++ {
				publishedAt += max(interval, random.ExpFloat64()/float64(blocksPerSecond)+hold)
			}
			f := newFixture(t)
			f.Traffic.creatorRates.period = time.Second
			f.Traffic.creatorRates.addCreator(blocksPerSecond)
			predicted := f.Traffic.PredictRangeRate(interval*1000*time.Millisecond, time.Duration(hold*float64(time.Second)))
			if actual := float64(rangeCount) / duration; math.Abs(predicted/actual-1) > 0.05 {
				t.Errorf("%d blocks/s with a hold of %v s give %.2f ranges/s, predicted %.2f",
					blocksPerSecond, hold, actual, predicted)
			}
		}
	}
}
