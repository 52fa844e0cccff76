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
	// backlogMemory is how long a node counts as behind its own receive queues.
	backlogMemory = 200 * time.Millisecond
	// A slow node adds allowancePerDelay times its own delay to its neighbors' deadlines.
	allowancePerDelay = 4
	maxAllowance      = 2 * time.Second
)

// load is what a table knows about the mesh's block rate and the node's own backlog.
type load struct {
	measuredAt      time.Time
	blocksPerSecond float64
	backlogAt       time.Time
}

// ComputeLiveGap returns MaxLiveGap, scaled to the mesh's block rate. A fixed gap would make an
// ordinary difference between two paths look like a backlog at a high rate.
func ComputeLiveGap(blocksPerSecond float64) uint64 {
	return uint64(min(max(blocksPerSecond*liveGapPeriod.Seconds(), MaxLiveGap), maxScaledLiveGap))
}

// GetMeshRate returns the blocks per second that the median peer has recently advertised.
func (t *Table) GetMeshRate() float64 { return t.load.blocksPerSecond }

func (t *Table) getLiveGap() uint64 { return ComputeLiveGap(t.load.blocksPerSecond) }

// measureLoad takes the median rate at which other organizations advertise blocks.
func (t *Table) measureLoad(now time.Time) {
	elapsed := now.Sub(t.load.measuredAt)
	if elapsed >= 0 && elapsed < loadInterval {
		return
	}
	var increases []uint64
	for _, neighbor := range t.neighbors {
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
	t.load.measuredAt, t.load.blocksPerSecond = now, 0
	if slices.Sort(increases); len(increases) > 0 && elapsed > 0 {
		t.load.blocksPerSecond = float64(increases[(len(increases)-1)/2]) / elapsed.Seconds()
	}
}

// RecordBacklog reports that the node has left a sibling's messages unread.
func (t *Table) RecordBacklog(now time.Time) { t.load.backlogAt = now }

// getAllowance returns what the node adds to each deadline of its neighbors. What a slow
// node misses is mostly in its own queues, and a second copy would slow it further.
func (t *Table) getAllowance(now time.Time) time.Duration {
	if now.Sub(t.load.backlogAt).Abs() < backlogMemory {
		return maxAllowance
	}
	return min(time.Duration(allowancePerDelay*t.ownDelay)*time.Millisecond, maxAllowance)
}
