package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

const (
	maxTopologyDraws = 1000
	swapsPerEdge     = 20
	maxBalanceRounds = 2000
)

// Edge joins two peer organizations. Their nodes at PrimaryNodeIndex hold the
// primary link; the other two pairs of equal index hold standby links.
type Edge struct {
	First, Second    int
	PrimaryNodeIndex int
}

// BuildTopology returns the edges of a random, ring or regional topology. The product
// topology is not defined by the workload and is an error.
func (w *Workload) BuildTopology() ([]Edge, error) {
	if w.Network.Topology == TopologyRegional {
		return w.buildRegionalTopology()
	}
	random := w.NewRandom("topology")
	edges := buildCirculant(slices.Sorted(slices.Values(w.ListLinked())), w.Network.Degree)
	switch w.Network.Topology {
	case TopologyRing:
	case TopologyRandom:
		for draw := 0; draw == 0 || !w.connectsHonestOrganizations(edges); draw++ {
			if draw == maxTopologyDraws {
				return nil, fmt.Errorf(
					"no graph of degree %d connected the honest organizations in %d draws",
					w.Network.Degree,
					draw,
				)
			}
			swapEdges(edges, random)
		}
	default:
		return nil, fmt.Errorf("the workload does not define the edges of the topology %q", w.Network.Topology)
	}
	balancePrimaryLinks(edges, w.OrganizationCount, random)
	return edges, nil
}

// buildRegionalTopology lets the product select the peers, in a roster of its own whose regions are the sites.
func (w *Workload) buildRegionalTopology() (edges []Edge, err error) {
	linked := w.ListLinked()
	members := testnetwork.New(w.NewRandom("topology").Uint64(), len(linked), func(genesis *roster.Genesis) {
		genesis.Governance = roster.NewGovernance(genesis.Governance.Governors[:1])
	})
	organizations, regions := map[block.MemberID]int{}, map[block.MemberID]string{}
	for index, member := range members.Members {
		organizations[member.ID], regions[member.ID] = linked[index], strconv.Itoa(w.Network.findSite(linked[index]))
	}
	assigned, err := members.AssignRegions(regions)
	if err != nil {
		return nil, fmt.Errorf("assign the sites as regions: %w", err)
	}
	for index, member := range members.Members {
		for _, peer := range assigned.SelectPeers(member.ID, w.Network.Degree) {
			if other := organizations[peer.Member]; linked[index] < other {
				edges = append(edges, Edge{First: linked[index], Second: other, PrimaryNodeIndex: peer.PrimaryNodeIndex})
			}
		}
	}
	return edges, nil
}

// buildCirculant links each organization to its degree/2 neighbors on each
// side and, for an odd degree, to the opposite one.
func buildCirculant(organizations []int, degree int) []Edge {
	var edges []Edge
	count := len(organizations)
	for i, organization := range organizations {
		for distance := 1; distance <= degree/2; distance++ {
			edges = append(edges, Edge{First: organization, Second: organizations[(i+distance)%count]})
		}
		if degree%2 == 1 && i < count/2 {
			edges = append(edges, Edge{First: organization, Second: organizations[i+count/2]})
		}
	}
	return edges
}

// swapEdges randomizes a graph by exchanging the ends of pairs of edges, which
// keeps every degree. Unlike random pairing, it also works for dense graphs.
func swapEdges(edges []Edge, random *rand.Rand) {
	makeKey := func(a, b int) [2]int { return [2]int{min(a, b), max(a, b)} }
	exists := make(map[[2]int]bool, len(edges))
	for _, edge := range edges {
		exists[makeKey(edge.First, edge.Second)] = true
	}
	for range swapsPerEdge * len(edges) {
		x, y := &edges[random.IntN(len(edges))], &edges[random.IntN(len(edges))]
		if random.IntN(2) == 0 {
			y.First, y.Second = y.Second, y.First
		}
		if x.First == y.Second || y.First == x.Second || exists[makeKey(x.First, y.Second)] ||
			exists[makeKey(y.First, x.Second)] {
			continue
		}
		delete(exists, makeKey(x.First, x.Second))
		delete(exists, makeKey(y.First, y.Second))
		x.Second, y.Second = y.Second, x.Second
		exists[makeKey(x.First, x.Second)] = true
		exists[makeKey(y.First, y.Second)] = true
	}
}

// connectsHonestOrganizations also requires a connection during the partitions if the workload has a flood. A node
// judges a flood by what most of its peers hold, so an organization that a partition isolates by chance would fail.
func (w *Workload) connectsHonestOrganizations(edges []Edge) bool {
	hasFlood := slices.ContainsFunc(w.Faults, func(fault Fault) bool { return fault.Action == Flood })
	isNeverCutOff := func(index int) bool { return w.IsHonest(index) && w.FindFault(Partition, index) == nil }
	return w.isConnected(edges, w.IsHonest) && (!hasFlood || w.isConnected(edges, isNeverCutOff))
}

// isConnected reports whether the edges between the included organizations connect them all.
func (w *Workload) isConnected(edges []Edge, isIncluded func(organization int) bool) bool {
	neighbors := make([][]int, w.OrganizationCount)
	for _, edge := range edges {
		neighbors[edge.First] = append(neighbors[edge.First], edge.Second)
		neighbors[edge.Second] = append(neighbors[edge.Second], edge.First)
	}
	included := slices.DeleteFunc(slices.Clone(w.ListLinked()), func(index int) bool { return !isIncluded(index) })
	if len(included) == 0 {
		return true
	}
	reached := []int{included[0]}
	isReached := map[int]bool{included[0]: true}
	for i := 0; i < len(reached); i++ {
		for _, neighbor := range neighbors[reached[i]] {
			if !isReached[neighbor] && isIncluded(neighbor) {
				isReached[neighbor] = true
				reached = append(reached, neighbor)
			}
		}
	}
	return len(reached) == len(included)
}

// balancePrimaryLinks assigns node indexes by local search, until the primary
// link counts within each organization differ by at most one. Some graphs have
// no such assignment; they keep the best one found.
func balancePrimaryLinks(edges []Edge, organizationCount int, random *rand.Rand) {
	linkCounts := make([][network.NodeCount]int, organizationCount)
	addLink := func(edge *Edge, count int) {
		linkCounts[edge.First][edge.PrimaryNodeIndex] += count
		linkCounts[edge.Second][edge.PrimaryNodeIndex] += count
	}
	for i := range edges {
		addLink(&edges[i], 1)
	}
	isUnbalanced := func(counts [network.NodeCount]int) bool { return slices.Max(counts[:])-slices.Min(counts[:]) > 1 }
	for round := 0; round < maxBalanceRounds && slices.ContainsFunc(linkCounts, isUnbalanced); round++ {
		for i := range edges {
			edge := &edges[i]
			addLink(edge, -1)
			sumLinks := func(index int) int { return linkCounts[edge.First][index] + linkCounts[edge.Second][index] }
			// Moves of equal cost are accepted, so that the search leaves plateaus.
			if candidate := random.IntN(network.NodeCount); sumLinks(candidate) <= sumLinks(edge.PrimaryNodeIndex) {
				edge.PrimaryNodeIndex = candidate
			}
			addLink(edge, 1)
		}
	}
}
