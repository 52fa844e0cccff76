package latency

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestCountsAgreeWithSortedSamples(t *testing.T) {
	var histogram Histogram
	histogram.Observe(time.Hour)
	earlier := histogram.GetCounts()
	random := rand.New(rand.NewPCG(1, 2))
	samples := []time.Duration{0, 250 * time.Microsecond, 250*time.Microsecond + 1, 8192 * time.Millisecond}
	for range 10_000 {
		samples = append(samples, time.Duration(random.Int64N(1<<random.IntN(36))))
	}
	var sum time.Duration
	for _, sample := range samples {
		histogram.Observe(sample)
		sum += sample
	}
	slices.Sort(samples)
	counts := histogram.GetCounts()
	counts.Subtract(&earlier)
	if counts.Sum != sum || counts.GetTotal() != uint64(len(samples)) {
		t.Errorf("%d observations sum to %v, expected %d and %v", counts.GetTotal(), counts.Sum, len(samples), sum)
	}
	for _, share := range []float64{0.25, 0.5, 0.75, 1} {
		expected := samples[int(share*float64(len(samples)))-1]
		if actual := counts.GetQuantile(share); (actual - expected).Abs() > max(expected/8, unit/2) {
			t.Errorf("quantile %v is %v, expected about %v", share, actual, expected)
		}
	}
	boundCount := 0
	for bound, count := range counts.ListCumulative() {
		boundCount++
		expected, _ := slices.BinarySearch(samples, bound+1)
		if aboveCount, _ := counts.SumAbove(bound); count != uint64(expected) || int(aboveCount) != len(samples)-expected {
			t.Errorf("%d observations are up to %v and %d above, expected %d up to it", count, bound, aboveCount, expected)
		}
	}
	if boundCount != 16 {
		t.Errorf("ListCumulative yields %d bounds, expected 16", boundCount)
	}
}

func BenchmarkObserveSince(b *testing.B) {
	var histogram Histogram
	for start := Now(); b.Loop(); {
		histogram.ObserveSince(start)
	}
}
