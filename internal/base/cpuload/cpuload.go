// Package cpuload measures how busy the CPUs are that the process may use, whoever uses them.
package cpuload

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
)

// SampleInterval is the period of a measurement. The kernel counts in units of 10 ms.
const SampleInterval = 500 * time.Millisecond

// usage is the busy and the available time of one resource since a fixed moment, in seconds.
type usage struct{ busy, available, coreCount float64 }

// Meter is safe for concurrent use. Its zero value reports a load of 1.
type Meter struct{ spareBits atomic.Uint64 }

// GetLoad returns the use of the process's CPUs in the last SampleInterval, or of its control group's CPU quota if that
// is higher. Time that a hypervisor withholds counts as used. The unit is the use at which work starts to queue, so
// below 1, CPU time is spare. Where nothing can be measured, it is 1.
func (m *Meter) GetLoad() float64 { return 1 - math.Float64frombits(m.spareBits.Load()) }

// Run measures until ctx ends, and calls onSample after each measurement.
func (m *Meter) Run(ctx context.Context, onSample func()) {
	read := newReader("/")
	for previous := read(); ctxtime.Sleep(ctx, SampleInterval); onSample() {
		current := read()
		m.spareBits.Store(math.Float64bits(1 - computeLoad(previous, current)))
		previous = current
	}
}

func computeLoad(previous, current []usage) (load float64) {
	if len(current) == 0 || len(current) != len(previous) {
		return 1
	}
	for index, now := range current {
		available := now.available - previous[index].available
		if available <= 0 {
			return 1
		}
		// For an equal wait, the idle cores of a queueing system need only grow with the square root of all cores.
		const idleShareOfOneCore, minIdleShare = 0.45, 0.25
		idleShare := max(idleShareOfOneCore/math.Sqrt(max(now.coreCount, 1)), minIdleShare)
		load = max(load, (now.busy-previous[index].busy)/available/(1-idleShare))
	}
	return load
}
