package verdict

import (
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// pathLimits has the delays that the network's round trips alone impose.
type pathLimits struct {
	workload *workload.Workload
	// getPeers returns nil for the product's topology, which the workload does not define.
	getPeers func() map[int][]workload.Edge
}

func newPathLimits(w *workload.Workload) pathLimits {
	return pathLimits{w, sync.OnceValue(func() map[int][]workload.Edge {
		edges, err := w.BuildTopology()
		if err != nil {
			return nil
		}
		return workload.GroupEdges(edges)
	})}
}

// findFarthest returns the delay from creator to the farthest of observers: on the best path through the mesh, and on
// a direct link.
func (p pathLimits) findFarthest(creator int, observers []*node) (best, direct time.Duration) {
	delays, _ := p.workload.FindShortestPaths(p.getPeers(), creator, 0)
	for _, n := range observers {
		if other := n.ID.Organization; other != creator {
			best, direct = max(best, delays[other]), max(direct, p.workload.Network.RoundTrip(creator, other)/2)
		}
	}
	return best, direct
}

// addPathFigures adds those two delays, for each sampled block.
func (m *merger) addPathFigures(figures map[string]histogram.Summary) {
	if m.paths.getPeers() == nil {
		return
	}
	var best, direct histogram.Histogram
	for index, delays := range mapClients(m.clients, func(c *client) (delays [2]time.Duration) {
		delays[0], delays[1] = m.paths.findFarthest(c.Organization, m.nodes)
		return delays
	}) {
		best.Add(toMilliseconds(delays[0]), len(m.clients[index].Samples))
		direct.Add(toMilliseconds(delays[1]), len(m.clients[index].Samples))
	}
	figures["path_through_mesh_ms"], figures["path_direct_ms"] = best.Summarize(), direct.Summarize()
}
