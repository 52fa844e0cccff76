package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

const fastestInterval = DefaultFlushInterval / maxSpeed

func setCPULoad(load float64, nodes ...*node) {
	for _, n := range nodes {
		n.pacing.speed.getCPULoad = func() float64 { return load }
	}
}

// runDenseLoad makes an organization publish one block every 2 ms.
func (m *mesh) runDenseLoad(duration time.Duration, organization int) {
	for end := m.Elapsed() + duration; m.Elapsed() < end; m.RunFor(2 * time.Millisecond) {
		m.publish(organization, 1)
	}
}

func TestOrganizationTicksAsFastAsItsBusiestNode(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 3, 1)
	expectIntervals := func(expected ...time.Duration) {
		t.Helper()
		m.RunFor(10 * time.Second)
		for index, n := range m.nodes {
			if interval := n.pacing.tickInterval; interval != expected[index/network.NodeCount] {
				t.Errorf("%s ticks every %v, expected %v", n.peer, interval, expected[index/network.NodeCount])
			}
		}
	}
	setCPULoad(0.1, m.nodes...)
	setCPULoad(1.6, m.getNode(1, 2))
	expectIntervals(fastestInterval, DefaultFlushInterval, fastestInterval)
	setCPULoad(0.1, m.getNode(1, 2))
	expectIntervals(fastestInterval, fastestInterval, fastestInterval)
	setCPULoad(1.6, m.nodes...)
	expectIntervals(DefaultFlushInterval, DefaultFlushInterval, DefaultFlushInterval)
}

func TestBusyMemberGetsNoMoreFramesFromAFastPeer(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 3, 1)
	setCPULoad(0.1, m.nodes[:2*network.NodeCount]...)
	m.RunFor(10 * time.Second)
	m.runDenseLoad(time.Second, 0)
	frameCounts := map[block.MemberID]int{}
	m.tap = func(from, to network.Peer, _ []byte) {
		if from.Member == m.members.Members[0].ID {
			frameCounts[to.Member]++
		}
	}
	m.runDenseLoad(time.Second, 0)
	fastCount, busyCount := frameCounts[m.members.Members[1].ID], frameCounts[m.members.Members[2].ID]
	if fastCount < 150 || busyCount > 80 {
		t.Errorf("the fast member got %d frames in a second and the busy one %d, expected about 200 and 50",
			fastCount, busyCount)
	}
	if hedgeCount := m.getNode(2, 0).reporter.collectCounters().Hedges; hedgeCount > 0 {
		t.Errorf("the busy member hedged %d subscriptions", hedgeCount)
	}
	m.expectConvergence(200 * time.Millisecond)
}

func TestSlowNodesSetTheRateOnlyBeyondAFifthOfTheNeighbors(t *testing.T) {
	t.Parallel()
	const organizationCount, slowRate, fastRate = 9, 4500, 9000
	m := newMesh(t, organizationCount, 4)
	// A node has 11 rates: its own, and those of two siblings and of eight peers.
	for _, step := range []struct {
		slowCount int
		expected  uint64
	}{{0, fastRate}, {3, slowRate}, {1, fastRate}, {2, fastRate}} {
		for range 15 {
			for index, n := range m.nodes {
				// No test can afford the traffic that justifies these rates.
				n.pacing.speed.rangeRate, n.pacing.speed.measuredAt = fastRate, n.loop.Now()
				if index < step.slowCount*network.NodeCount {
					n.pacing.speed.rangeRate = slowRate
				}
			}
			m.runLoad(100*time.Millisecond, 0, organizationCount-1)
		}
		for _, n := range m.nodes[step.slowCount*network.NodeCount:] {
			if rate := n.pacing.meshRate; rate != step.expected {
				t.Errorf("beside %d slow members, %s publishes for a rate of %d, expected %d",
					step.slowCount, n.peer, rate, step.expected)
			}
		}
	}
}

func TestNeighborCannotSetAPaceOutsideTheLimits(t *testing.T) {
	t.Parallel()
	for _, pace := range []wire.Pace{
		{TickMilliseconds: wire.MaxTickMilliseconds, RangeRate: 1}, {TickMilliseconds: 1, RangeRate: math.MaxUint64},
	} {
		m := newMesh(t, 3, 1)
		for nodeIndex := range network.NodeCount {
			m.inject(m.getNode(0, nodeIndex), 1, wire.Append(nil, protocol.Current, &pace))
		}
		m.runLoad(time.Second, 1)
		m.expectConvergence(200 * time.Millisecond)
		for _, n := range m.nodes {
			if interval := n.GetPublishInterval(); interval != minTicksPerPublication*DefaultFlushInterval {
				t.Errorf("after %+v, %s publishes every %v", pace, n.peer, interval)
			}
		}
	}
}

func TestRateOfRangesGrowsOnlyWithTheCarriedRate(t *testing.T) {
	// The machine has CPU time for 10,000 ranges per second.
	var carriedRate uint64
	control := speedControl{speed: maxSpeed, getCPULoad: func() float64 { return 0.2 + float64(carriedRate)*80e-6 }}
	now := time.Time{}
	advance := func() {
		now, control.rangeCount = now.Add(speedInterval), uint64(float64(carriedRate)*speedInterval.Seconds())
		control.update(speedInputs{meshRate: control.rangeRate}, now)
	}
	if advance(); control.rangeRate != baseRangeRate {
		t.Errorf("an idle node takes %d ranges per second, expected %d", control.rangeRate, baseRangeRate)
	}
	for range 20 {
		carriedRate = control.rangeRate
		advance()
	}
	if load := control.getCPULoad(); math.Abs(load-1) > 0.1 {
		t.Errorf("the load is %.2f at %d ranges per second, expected 1", load, carriedRate)
	}
}

// The costs are those of a node among 3,000 members. At speed 1, the work of its ticks alone exceeds unloadedDelay.
func TestLargeMeshSettlesAboveTheBaseRateAndKeepsItsRateThroughABurst(t *testing.T) {
	const memberCount, fixedShare, rangeCost = 3000, 0.18, 35 * time.Microsecond
	control := speedControl{speed: 1, getCPULoad: func() float64 { return 0.5 }}
	// A higher rate takes effect after three measurements.
	now, namedRates := time.Time{}, slices.Repeat([]uint64{baseRangeRate}, 3)
	advance := func(count int, extraShare float64) (rates []uint64) {
		for range count {
			meshRate := slices.Min(namedRates)
			share := fixedShare + extraShare + float64(meshRate)*rangeCost.Seconds()
			tickInterval := max(float64(DefaultFlushInterval)/control.speed, float64(DefaultFlushInterval*2/3))
			now, control.rangeCount = now.Add(speedInterval), uint64(float64(meshRate)*speedInterval.Seconds())
			control.work = time.Duration(share * float64(speedInterval))
			control.update(speedInputs{
				processingDelay: 2*time.Millisecond + time.Duration(share*tickInterval),
				publishInterval: memberCount * time.Second / time.Duration(meshRate), meshRate: meshRate, isRateBound: true,
			}, now)
			namedRates, rates = append(namedRates[1:], control.rangeRate), append(rates, control.rangeRate)
		}
		return rates
	}
	advance(12, 0)
	rates := advance(30, 0)
	if slices.Min(rates) < 2*baseRangeRate || slices.Max(rates)-slices.Min(rates) > 2*rangeRateStep {
		t.Fatalf("the rates are %v, expected a steady one of at least %d", rates, 2*baseRangeRate)
	}
	if rate := advance(1, 0.15)[0]; rate < slices.Min(rates)*9/10 {
		t.Errorf("one busy measurement has lowered the rate from %d to %d", slices.Min(rates), rate)
	}
	if advance(10, 0.5); control.rangeRate != baseRangeRate {
		t.Errorf("a lasting overload leaves the rate at %d, expected %d", control.rangeRate, baseRangeRate)
	}
}
