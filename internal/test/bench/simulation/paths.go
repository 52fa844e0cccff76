package simulation

import (
	"time"

	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	// relayDelay is the time that a range spends inside a simulated organization at the default tick interval: half of
	// that interval, and the work of a tick.
	relayDelay  = replica.DefaultFlushInterval/2 + 5*time.Millisecond
	unreachable = workload.Unreachable
)

// pathTable holds the shortest paths of the workload's topology.
type pathTable struct {
	workload *workload.Workload
	peers    map[int][]workload.Edge
	// delays[creator][organization] is the time from a publication until the organization relays it.
	delays [][]time.Duration
	// hopCounts[creator][organization] is the number of links on that path.
	hopCounts [][]int
	// maxDelay is the longest finite delay.
	maxDelay time.Duration
}

func newPathTable(w *workload.Workload, peers map[int][]workload.Edge) *pathTable {
	p := &pathTable{workload: w, peers: peers}
	for creator := range w.OrganizationCount {
		delays, hopCounts := w.FindShortestPaths(peers, creator, relayDelay)
		p.delays, p.hopCounts = append(p.delays, delays), append(p.hopCounts, hopCounts)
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

// path describes one creator as seen from a simulated member, on its link to a real organization.
type path struct {
	// distance is the delay from the creator to the simulated member.
	distance time.Duration
	// holdTime is the part of distance that has not passed when the hub has a range.
	holdTime time.Duration
	// relayCount is the number of relays in holdTime.
	relayCount int
	// isViaLink means that the simulated member takes the creator from the real organization, as long as that
	// advertises a distance of at most maxLinkDistance. Beyond it, another peer is nearer.
	isViaLink       bool
	maxLinkDistance time.Duration
}

func (p *path) getHoldTime(tickInterval time.Duration) time.Duration {
	return max(0, p.holdTime-time.Duration(p.relayCount)*(replica.DefaultFlushInterval-tickInterval)/2)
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
		if paths[creator].relayCount = p.hopCounts[creator][simulated]; p.workload.Running.Contains(creator) {
			paths[creator].relayCount = max(0, paths[creator].relayCount-1)
		}
		if creator == running {
			// From that distance on, a standby link is nearer.
			paths[creator].isViaLink, paths[creator].maxLinkDistance = true, time.Second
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
