package sequencer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestCreatorsSpreadTheirPublicationsOverTheInterval(t *testing.T) {
	const creatorCount, slotCount, interval = 1000, 10, 300 * time.Millisecond
	start := time.Unix(1e9, 0)
	for name, earlierInterval := range map[string]time.Duration{"common start": interval, "growth": interval / 10} {
		var creatorCounts [slotCount]int
		for seed := range uint64(creatorCount) {
			phase, now := publicationPhase{random: rand.New(rand.NewPCG(seed, 0))}, start
			for _, current := range []time.Duration{earlierInterval, earlierInterval, interval, interval} {
				phase.recordPublication(current, now)
				now = now.Add(phase.getSpacing(current))
			}
			if spacing := phase.getSpacing(interval); spacing != interval {
				t.Fatalf("%s: the steady spacing is %v, expected %v", name, spacing, interval)
			}
			creatorCounts[now.Sub(start)%interval*slotCount/interval]++
		}
		if slices.Max(creatorCounts[:]) > 3*creatorCount/slotCount/2 {
			t.Errorf("%s: the tenths of the interval have %v publications", name, creatorCounts)
		}
	}
}
