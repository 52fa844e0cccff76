package routing

import (
	"slices"
	"time"
)

const (
	// liveGapPeriod is the traffic that the live gap covers. MaxLiveGap does so at 45,000 blocks/s.
	liveGapPeriod = 700 * time.Millisecond
	// maxScaledLiveGap is about what the pending set holds.
	maxScaledLiveGap = 8 * MaxLiveGap
	loadInterval     = time.Second
	// The mesh's rate is the lowest of rateSampleCount measurements, since peers that catch up advertise a multiple of it.
	rateSampleCount = 3
)

// Traffic measures the mesh's rate of blocks, and how it is distributed over the creators.
type Traffic struct {
	measuredAt         time.Time
	blocksPerSecond    float64
	rateSamples        [rateSampleCount]float64 // newest first
	activeCreatorCount int
	recentCreatorCount int // of those with a live commit since measuredAt
	creatorRates       creatorRates
}

// ComputeLiveGap returns MaxLiveGap, scaled to the mesh's block rate. A fixed gap would make an
// ordinary difference between two paths look like a backlog at a high rate.
func ComputeLiveGap(blocksPerSecond float64) uint64 {
	return uint64(min(max(blocksPerSecond*liveGapPeriod.Seconds(), MaxLiveGap), maxScaledLiveGap))
}

// GetMeshRate returns the blocks per second that the median peer has recently advertised.
func (t *Traffic) GetMeshRate() float64 { return t.blocksPerSecond }

// CountActiveCreators returns how many creators have recently published.
func (t *Traffic) CountActiveCreators() int {
	return max(t.activeCreatorCount, t.recentCreatorCount)
}

func (t *Traffic) getLiveGap() uint64 { return ComputeLiveGap(t.blocksPerSecond) }

// measure takes the median rate at which other organizations advertise blocks, if that is due.
func (t *Traffic) measure(table *Table, now time.Time) (wasDue bool) {
	elapsed := now.Sub(t.measuredAt)
	if elapsed >= 0 && elapsed < loadInterval {
		return false
	}
	var increases []uint64
	for _, neighbor := range table.neighbors {
		if neighbor.isSibling {
			continue
		}
		total, _ := neighbor.sumGaps(func(route *route, _ *creatorState) (uint64, uint64) { return route.advertised, 0 })
		// A neighbor's first advertisement is its whole history.
		if neighbor.advertisedTotal > 0 {
			increases = append(increases, total-neighbor.advertisedTotal)
		}
		neighbor.advertisedTotal = total
	}
	slices.Sort(increases)
	t.creatorRates = creatorRates{period: max(elapsed, loadInterval)}
	t.updateActiveCreatorCount(table.creators)
	samples := t.rateSamples[:]
	copy(samples[1:], samples)
	samples[0] = 0
	if len(increases) > 0 && elapsed > 0 {
		samples[0] = float64(increases[(len(increases)-1)/2]) / elapsed.Seconds()
	}
	t.measuredAt, t.blocksPerSecond = now, slices.Min(samples)
	return true
}

// updateActiveCreatorCount lets the count fall by only one per loadInterval. Each side of a partition would otherwise
// publish as if it were the whole mesh, and leave the other a backlog of short ranges. See journal/catch-up-modes.md.
func (t *Traffic) updateActiveCreatorCount(creators []creatorState) {
	count := 0
	for index := range creators {
		creator := &creators[index]
		// The first measurement finds the whole history.
		if creator.committed > creator.measuredSequence && !t.measuredAt.IsZero() {
			count++
			t.creatorRates.addCreator(creator.committed - creator.measuredSequence)
		}
		creator.measuredSequence, creator.inflowCount = creator.committed, 0
	}
	t.activeCreatorCount, t.recentCreatorCount = max(count, t.activeCreatorCount-1), 0
}
