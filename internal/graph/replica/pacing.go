package replica

import (
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/graph/routing"
)

const (
	// minTicksPerPublication applies in a small mesh, where more ranges would cost CPU time and save little latency.
	// See journal/small-networks.md.
	minTicksPerPublication = 3

	// The tick interval follows the duration of ticks within these bounds: on a
	// saturated core, fewer and larger frames delay a block less than its queues
	// would. A higher intervalPerWork is unstable, because longer intervals make
	// longer ticks. See journal/slow-nodes.md.
	intervalPerWork = 1.5
	maxStretch      = 3
	// delayWindow is the time constant of the processing delay.
	delayWindow    = 2 * time.Second
	maxStallWeight = 1.0 / 8
	// maxSustainedSample keeps the weight of one stall in the sustained delay within 10 ms.
	maxSustainedSample = 80 * time.Millisecond
	// unloadedDelay is the part of the processing delay that every link's cost includes.
	unloadedDelay = 8 * time.Millisecond
)

// pacing measures the node's load and derives the intervals of ticks and publications from it.
type pacing struct {
	// baseInterval is the tick interval at speed 1, and tickInterval that of the organization. A saturated node
	// takes longer.
	baseInterval, tickInterval time.Duration
	speed                      speedControl
	meshRate                   uint64        // of ranges per second
	workDuration               time.Duration // of a tick, smoothed
	endedAt                    time.Time
	// syncInterval is the time between the graph's fsyncs that the slowest disk of the organization needs.
	syncInterval time.Duration
	syncLatency  syncLatency
	// sustainedDelay is processingDelay with each sample capped. It rises only while most ticks are late or long.
	sustainedDelay time.Duration

	// processingDelay is the mean time from when a tick is due until it ends, without its wait for the siblings.
	// The mean is weighted by time, so a stall counts for all the ranges that it delays.
	processingDelay              atomic.Int64
	publishInterval, publishHold atomic.Int64
	isCatchingUp, isTailing      atomic.Bool
	// isStarved means that the node takes packs for lack of CPU time, and has no faster sibling.
	isStarved atomic.Bool
}

// GetProcessingDelay is the node's measure of load: how long it has recently taken to handle a range, beyond the wait
// for the next tick. Routes, leadership and background work all follow it. A tailing node counts as saturated, since
// more work would make it so.
func (r *Replica) GetProcessingDelay() time.Duration {
	if r.pacing.isTailing.Load() {
		return max(r.pacing.getDelay(), tailingDelay)
	}
	return r.pacing.getDelay()
}

// IsCatchingUp reports that the node is well behind a sibling or most of its peers. No single peer can feign that.
func (r *Replica) IsCatchingUp() bool { return r.pacing.isCatchingUp.Load() }

// GetPublishInterval returns the time between publications that the mesh can afford. It is a whole number of ticks.
func (r *Replica) GetPublishInterval() time.Duration {
	return time.Duration(r.pacing.publishInterval.Load())
}

// GetPublishHold returns how long a creator waits with a block for further ones. It is less than the publish interval.
func (r *Replica) GetPublishHold() time.Duration { return time.Duration(r.pacing.publishHold.Load()) }

func (p *pacing) initialize(options *Options, now time.Time) {
	p.baseInterval = options.FlushInterval
	p.speed = speedControl{
		getCPULoad: options.GetCPULoad, ignoresLoad: options.IgnoresLoad, speed: 1, rangeRate: baseRangeRate,
		cpuLoad: 1, meshRate: baseRangeRate, measuredAt: now,
	}
	if options.GetCPULoad == nil {
		p.speed.getCPULoad = func() float64 { return 1 }
	}
	p.followNeighbors(nil)
	p.setPublishInterval(0, false)
}

// update adjusts all intervals.
func (p *pacing) update(links []*connection, table *routing.Table, now time.Time) {
	interval := time.Duration(p.publishInterval.Load())
	p.speed.update(speedInputs{
		processingDelay: p.getDelay(),
		publishInterval: interval,
		isRateBound:     interval > minTicksPerPublication*p.tickInterval,
		meshRate:        p.meshRate,
		isStrained:      p.isCatchingUp.Load() || table.Congestion.HasQueues(now),
	}, now)
	p.followNeighbors(links)
	p.setPublishInterval(findAffordableInterval(&table.Traffic, p.meshRate, p.tickInterval))
}

func (p *pacing) setPublishInterval(affordable time.Duration, needsHold bool) {
	minTickCount := int64(minTicksPerPublication)
	if 2*p.tickInterval <= p.baseInterval {
		minTickCount-- // Such an organization has the CPU time.
	}
	tickCount := max(int64((affordable+p.tickInterval-1)/p.tickInterval), minTickCount)
	interval, hold := tickCount*int64(p.tickInterval), int64(0)
	if needsHold && tickCount > minTickCount {
		hold = interval - int64(p.tickInterval)
	}
	p.publishInterval.Store(interval)
	p.publishHold.Store(hold)
}

func (p *pacing) getDelay() time.Duration { return time.Duration(p.processingDelay.Load()) }

// yieldUnlessBusy lets appends interrupt a tick. On an overloaded node they wait, and so share more work.
func (p *pacing) yieldUnlessBusy() {
	if p.getDelay() < overloadedDelay {
		yield.ToPoller()
	}
}

// isSlow reports that the node is short of CPU time, and that its ticks are already late.
func (p *pacing) isSlow() bool { return p.getDelay() >= p.baseInterval }

// isShortOfTime ignores rare stalls, however long: tailing saves CPU time, which does not shorten them.
func (p *pacing) isShortOfTime() bool { return p.sustainedDelay >= tailingDelay }

func (p *pacing) getInterval() time.Duration {
	if p.isTailing.Load() {
		return tailingTickInterval
	}
	stretched := time.Duration(intervalPerWork * float64(p.workDuration))
	// A publication starts a tick. The timer runs a tenth slow, so that this tick replaces the next and adds none.
	return min(max(stretched, p.tickInterval+p.tickInterval/10), maxStretch*p.baseInterval)
}

// getRouteDelay returns what the node adds to the distances that it advertises.
func (p *pacing) getRouteDelay() time.Duration { return max(2*(p.getDelay()-unloadedDelay), 0) }

func (p *pacing) recordTick(lateness, work time.Duration, rangeCount uint64, now time.Time) {
	p.speed.work, p.speed.rangeCount = p.speed.work+work, p.speed.rangeCount+rangeCount
	const smoothing = 8
	p.workDuration += (min(work, maxStretch*p.baseInterval) - p.workDuration) / smoothing

	delay, sample := p.getDelay(), min(lateness+work, delayWindow/4)
	weight := min(now.Sub(p.endedAt).Abs(), delayWindow).Seconds() / delayWindow.Seconds()
	sustainedWeight := min(weight, maxStallWeight)
	p.sustainedDelay += time.Duration(sustainedWeight * float64(min(sample, maxSustainedSample)-p.sustainedDelay))
	if sample > delay {
		// One pause must not pass for a slow machine, whose repairs are deferred.
		weight = min(weight, maxStallWeight)
	}
	p.endedAt = now
	p.processingDelay.Store(int64(delay + time.Duration(weight*float64(sample-delay))))
}
