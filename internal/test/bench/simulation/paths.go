package simulation

import (
	"math"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	// relayDelay is the time that a range spends inside a simulated organization.
	relayDelay  = 15 * time.Millisecond
	unreachable = time.Duration(math.MaxInt64 / 4)
)

// pathTable holds the shortest paths of the workload's topology.
type pathTable struct {
	workload *workload.Workload
	peers    map[int][]workload.Edge
	// delays[creator][organization] is the time from a publication until the organization relays it.
	delays [][]time.Duration
	// maxDelay is the longest finite delay.
	maxDelay time.Duration
}

func newPathTable(w *workload.Workload, peers map[int][]workload.Edge) *pathTable {
	p := &pathTable{workload: w, peers: peers}
	for creator := range w.OrganizationCount {
		delays := p.computeDelays(creator)
		p.delays = append(p.delays, delays)
		for _, delay := range delays {
			if delay != unreachable {
				p.maxDelay = max(p.maxDelay, delay)
			}
		}
	}
	return p
}

func (p *pathTable) getHopDelay(from, to int) time.Duration {
	return p.workload.Network.RoundTrip(from, to)/2 + relayDelay
}

func (p *pathTable) computeDelays(creator int) []time.Duration {
	delays := make([]time.Duration, p.workload.OrganizationCount)
	for i := range delays {
		delays[i] = unreachable
	}
	delays[creator] = 0
	for queue := []int{creator}; len(queue) > 0; queue = queue[1:] {
		for _, edge := range p.peers[queue[0]] {
			delay := delays[edge.First] + p.getHopDelay(edge.First, edge.Second)
			if delay < delays[edge.Second] {
				delays[edge.Second] = delay
				queue = append(queue, edge.Second)
			}
		}
	}
	return delays
}

// path describes one creator as seen from a simulated member, on its link to a real organization.
type path struct {
	// distance is the delay from the creator to the simulated member.
	distance time.Duration
	// holdTime is the part of distance that has not passed when the hub has a range.
	holdTime time.Duration
	// isViaLink means that the simulated member takes the creator from the real organization, as long as that
	// advertises a distance of at most maxLinkDistance. Beyond it, another peer is nearer.
	isViaLink       bool
	maxLinkDistance time.Duration
}

// listPaths returns the path of each creator, by organization.
func (p *pathTable) listPaths(simulated, running int) []path {
	// routeTolerance covers the wait between siblings, which a real node adds to its distances.
	const routeTolerance = 10 * time.Millisecond
	// The real peers of one simulated member draw the same numbers, so at most one is the parent of a creator.
	random := p.workload.NewRandom("parents", simulated)
	paths := make([]path, p.workload.OrganizationCount)
	for creator, delays := range p.delays {
		parent, tieCount, alternative := -1, 0, unreachable
		for _, edge := range p.peers[simulated] {
			distance := delays[edge.Second] + p.getHopDelay(edge.Second, simulated)
			if edge.Second != running {
				alternative = min(alternative, distance)
			}
			if distance != delays[simulated] {
				continue
			}
			tieCount++
			if random.IntN(tieCount) == 0 {
				parent = edge.Second
			}
		}
		paths[creator] = path{
			distance:        delays[simulated],
			holdTime:        min(p.maxDelay, max(0, delays[simulated]-p.getHubDelay(creator))),
			isViaLink:       parent == running,
			maxLinkDistance: alternative - p.getHopDelay(running, simulated) + routeTolerance,
		}
		if creator == running {
			paths[creator].isViaLink, paths[creator].maxLinkDistance = true, unreachable
		}
	}
	return paths
}

// getHubDelay returns the delay from a creator to the hub, which is that to its nearest simulated member.
func (p *pathTable) getHubDelay(creator int) time.Duration {
	if !p.workload.Running.Contains(creator) {
		return 0
	}
	nearest := unreachable
	for organization, delay := range p.delays[creator] {
		if delay < nearest && !p.workload.Running.Contains(organization) {
			nearest = delay
		}
	}
	return nearest
}
