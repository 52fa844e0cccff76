package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
)

// Spare CPU time is spent on shorter intervals, and only where the receivers have it too. Each node derives a speed
// from its own load, and tells its neighbors what it can take:
//
//   - An organization ticks as fast as its slowest node, and writes to a peer no faster than that peer ticks.
//   - Every node verifies every range, so a creator publishes for the rate that most of its neighbors name. The others
//     merge ranges or take packs, at their own pace.
//
// Speed 1 is what every member must sustain, so no neighbor can make a node slower than that. See journal/speed.md and
// journal/slow-minorities.md.
const (
	maxSpeed = 4
	// baseRangeRate is the number of signed ranges per second that the whole mesh aims at, at speed 1.
	baseRangeRate = 3750
	// The lowest rate of every neighborsPerIgnoredRate neighbors is ignored. Among thousands of nodes, some are always slow.
	neighborsPerIgnoredRate = 5
	// rangeRateStep rounds the rate, so that it seldom has to be sent anew.
	rangeRateStep = baseRangeRate / 10
	// maxRangeRateGrowth bounds a node's rate by the one that it has carried: an idle machine says nothing about
	// what a range costs there.
	maxRangeRateGrowth = 2

	// maxTicksPerPublication leaves the spare time of a large mesh to its ranges, which then gain far more than ticks.
	// It holds up to 2/3 of the base interval. A longer tick at a high rate of ranges would count as a processing delay.
	maxTicksPerPublication = 12

	speedInterval = 500 * time.Millisecond
	// The load is below 1 while the machine has CPU time to spare, and the loop is less busy than targetLoopShare.
	targetLoopShare = 0.33
	// Beyond longPublishInterval, a lower rate delays blocks by far more than a busier loop does, so the target grows
	// with the square root of the interval, up to maxLoopShare.
	longPublishInterval = 170 * time.Millisecond
	maxLoopShare        = 0.6
	// Where the rate of ranges sets the publish interval, ticks get ahead of that rate only below spareTickLoad. They
	// would otherwise take the time that ranges need.
	spareTickLoad = 0.7
	// riseExponent allows for the third or more of the load that does not grow with the rate.
	riseExponent = 1.5
	// sampleWeight is that of the last measurement, so that a garbage collection or a burst does not lower the rate.
	sampleWeight = 1.0 / 3
)

// speedControl sets a node's speed, which is that of its ticks, and the rate of ranges that it takes.
type speedControl struct {
	// getCPULoad and ignoresLoad are those of Options.
	getCPULoad  func() float64
	ignoresLoad bool
	speed       float64
	rangeRate   uint64
	// These are moving averages. meshRate is the rate that the creators were allowed.
	cpuLoad, loopShare, carriedRate, meshRate float64
	// work and rangeCount are the totals since measuredAt.
	measuredAt time.Time
	work       time.Duration
	rangeCount uint64
}

// speedInputs describes the node and the mesh.
type speedInputs struct {
	processingDelay, publishInterval time.Duration
	meshRate                         uint64
	// isStrained means that the node or its links cannot keep up, and isRateBound that a higher meshRate would
	// shorten publishInterval.
	isStrained, isRateBound bool
}

// update adjusts the speed and the rate if that is due.
func (s *speedControl) update(inputs speedInputs, now time.Time) {
	elapsed := now.Sub(s.measuredAt).Abs()
	if elapsed < speedInterval {
		return
	}
	cpuLoad, loopShare := s.getCPULoad(), s.work.Seconds()/elapsed.Seconds()
	s.cpuLoad += sampleWeight * (cpuLoad - s.cpuLoad)
	s.loopShare += sampleWeight * (loopShare - s.loopShare)
	s.carriedRate += sampleWeight * (float64(s.rangeCount)/elapsed.Seconds() - s.carriedRate)
	s.meshRate += sampleWeight * (float64(inputs.meshRate) - s.meshRate)
	s.measuredAt, s.work, s.rangeCount = now, 0, 0

	// The carried rate varies widely between two measurements where the publish interval is as long as they are.
	rate := max(maxRangeRateGrowth*s.carriedRate, float64(s.rangeRate)-rangeRateStep)
	tickLoad := inputs.computeLoad(cpuLoad, loopShare)
	if inputs.isRateBound {
		tickLoad /= spareTickLoad
	}
	switch {
	case s.ignoresLoad:
		s.speed, rate = maxSpeed, float64(inputs.meshRate)
	case inputs.isStrained:
		s.speed, rate = s.speed/2, float64(s.rangeRate)/2
	default:
		if tickLoad > 1 {
			s.speed /= tickLoad
		} else {
			s.speed *= 1 + (1-tickLoad)/2
		}
		// A higher rate takes effect about a second later, so one that were corrected step by step would overshoot.
		load := inputs.computeLoad(s.cpuLoad, s.loopShare)
		rate = min(rate, max(s.meshRate, s.carriedRate)/min(load, math.Pow(load, riseExponent)))
	}
	s.rangeRate = uint64(min(max(rate, baseRangeRate), maxSpeed*baseRangeRate)) / rangeRateStep * rangeRateStep
	s.speed = min(max(s.speed, float64(s.rangeRate)/baseRangeRate), maxSpeed)
}

// computeLoad returns the use of the scarcest resource, relative to its target.
func (in *speedInputs) computeLoad(cpuLoad, loopShare float64) float64 {
	scale := math.Sqrt(max(in.publishInterval.Seconds()/longPublishInterval.Seconds(), 1))
	load := max(cpuLoad, loopShare/min(targetLoopShare*scale, maxLoopShare))
	// The delay includes a tick's own work, which exceeds unloadedDelay in the long ticks of a large mesh.
	if tolerated := max(unloadedDelay, in.publishInterval/maxTicksPerPublication); in.processingDelay > tolerated {
		load = max(load, in.processingDelay.Seconds()/tolerated.Seconds())
	}
	return load
}

// paceLink is the pace of one link.
type paceLink struct {
	// received is zero until the neighbor has sent one, which a neighbor of protocol version 4 never does.
	received, sent wire.Pace
	tickedAt       time.Time // when a tick last wrote to the link
}

// followNeighbors derives the organization's intervals of ticks and fsyncs, and the mesh's rate of ranges.
func (p *pacing) followNeighbors(links []*connection) {
	p.tickInterval = p.getOwnInterval()
	var syncInterval time.Duration
	for _, open := range links {
		if open.isNearbySibling() && !open.isTailing() {
			p.tickInterval = max(p.tickInterval, p.getLinkInterval(open))
			syncInterval = max(syncInterval, time.Duration(open.pace.received.SyncMilliseconds)*time.Millisecond)
		}
	}
	p.syncInterval = min(max(syncInterval, p.getOwnSyncInterval()), p.baseInterval)
	p.meshRate = selectMeshRate(p.speed.rangeRate, links)
}

// selectMeshRate returns the highest rate that four fifths of the node and its neighbors take. The peers are a random
// sample of the members, so all creators find about the same one.
func selectMeshRate(ownRate uint64, links []*connection) uint64 {
	rates := append(make([]uint64, 0, len(links)+1), ownRate)
	for _, open := range links {
		rates = append(rates, min(max(open.pace.received.RangeRate, baseRangeRate), maxSpeed*baseRangeRate))
	}
	slices.Sort(rates)
	return rates[len(rates)/neighborsPerIgnoredRate]
}

func (p *pacing) getOwnInterval() time.Duration {
	usefulInterval := min(time.Duration(p.publishInterval.Load())/maxTicksPerPublication, p.baseInterval*2/3)
	interval := max(time.Duration(float64(p.baseInterval)/p.speed.speed), usefulInterval)
	return min(max(interval.Round(time.Millisecond), time.Millisecond), p.baseInterval)
}

// getLinkInterval returns the time between the frames that a neighbor takes.
func (p *pacing) getLinkInterval(open *connection) time.Duration {
	interval := time.Duration(open.pace.received.TickMilliseconds) * time.Millisecond
	return min(cmp.Or(interval, p.baseInterval), p.baseInterval)
}

// mayDefer reports whether the next tick is soon enough for work that is due within interval after previousAt.
func (p *pacing) mayDefer(previousAt time.Time, interval time.Duration, now time.Time) bool {
	return now.Sub(previousAt).Abs() <= min(interval, p.baseInterval)-p.getInterval()
}

// sendPace tells a neighbor of a changed pace.
func (p *pacing) sendPace(recipient *connection) {
	current, interval := wire.Pace{RangeRate: p.speed.rangeRate}, p.tickInterval
	if recipient.neighbor.IsSibling() {
		interval = p.getOwnInterval() // Siblings would otherwise keep each other at an interval that none needs.
		current.DelayMilliseconds = uint64(p.sustainedDelay.Milliseconds())
		current.SyncMilliseconds = uint64(min(p.getOwnSyncInterval().Milliseconds(), wire.MaxTickMilliseconds))
		current.HasLateSibling = recipient.isToldOfLateSibling
	}
	current.IsTailing = p.isTailing.Load()
	current.TickMilliseconds = uint64(min(interval.Milliseconds(), wire.MaxTickMilliseconds))
	if current != recipient.pace.sent {
		recipient.pace.sent = current
		recipient.Send(&current)
	}
}
