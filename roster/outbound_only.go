package roster

import (
	"cmp"
	"slices"

	"github.com/salvora/blocklace/block"
)

// IsOutboundOnly reports whether the member has no endpoints, so that no other member can dial it.
func (m *Member) IsOutboundOnly() bool { return len(m.Endpoints) == 0 }

// IsDialerTo reports whether the member's nodes open the links to those of peer.
// An outbound-only member dials one with endpoints; otherwise the lower ID dials.
func (m *Member) IsDialerTo(peer *Member) bool {
	if m.IsOutboundOnly() != peer.IsOutboundOnly() {
		return m.IsOutboundOnly()
	}
	return m.ID.Compare(peer.ID) < 0
}

// SelectLinkablePeers is SelectPeers without the links between two outbound-only members. It keeps every other link,
// and adds links only where a member would have under two peers, or one member's outage would partition the mesh. A
// member with endpoints can then exceed degree. If no member has endpoints, it equals SelectPeers.
func (r *Roster) SelectLinkablePeers(self block.MemberID, degree int) []Peer {
	return slices.Clone(r.topologies.getLinkableTopology(r, degree)[self])
}

// getLinkableTopology reuses the mesh of SelectPeers, because any member can change its endpoints every few seconds.
func (c *topologyCache) getLinkableTopology(r *Roster, degree int) topology {
	active := selectActive(r.members)
	var outboundOnlyIDs []block.MemberID
	for _, member := range active {
		if member.IsOutboundOnly() {
			outboundOnlyIDs = append(outboundOnlyIDs, member.ID)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	base := c.getTopology(r, degree)
	if c.linkablePeers == nil || !slices.Equal(c.outboundOnlyIDs, outboundOnlyIDs) {
		c.linkablePeers, c.outboundOnlyIDs = adaptTopology(r.networkID, active, base, degree), outboundOnlyIDs
	}
	return c.linkablePeers
}

// adaptTopology adds few links, because the fourth release accepts only those of base.
func adaptTopology(networkID block.Hash, members []*Member, base topology, degree int) topology {
	vertices := createVertices(networkID, members)
	reachable := slices.DeleteFunc(slices.Clone(vertices), func(v *vertex) bool { return v.isOutboundOnly })
	if len(reachable) == 0 || len(vertices)-len(reachable) < 2 {
		return base
	}
	copyLinkableEdges(vertices, base)
	maxLoad := computeMaxLoad(max(degree, minDegree))
	for _, v := range vertices {
		if v.isOutboundOnly {
			linkToMinDegree(v, reachable, maxLoad)
		}
	}
	if !isBiconnected(vertices) {
		for i, v := range reachable {
			if e := newEdge(v, reachable[(i+1)%len(reachable)]); e.a != e.b && !e.isLinked() {
				e.link(maxLoad)
			}
		}
	}
	return collectPeers(vertices)
}

func copyLinkableEdges(vertices []*vertex, base topology) {
	vertexByID := make(map[block.MemberID]*vertex, len(vertices))
	for _, v := range vertices {
		vertexByID[v.id] = v
	}
	for _, v := range vertices {
		for _, peer := range base[v.id] {
			if neighbor := vertexByID[peer.Member]; !v.isOutboundOnly || !neighbor.isOutboundOnly {
				v.links[neighbor] = peer.PrimaryNodeIndex
				v.loads[peer.PrimaryNodeIndex]++
			}
		}
	}
}

// linkToMinDegree links v to candidates, in the order of priority, until it has minDegree links or all of them.
func linkToMinDegree(v *vertex, candidates []*vertex, maxLoad int) {
	for len(v.links) < min(minDegree, len(candidates)) {
		var edges []edge
		for _, candidate := range candidates {
			if e := newEdge(v, candidate); !e.isLinked() {
				edges = append(edges, e)
			}
		}
		slices.MinFunc(edges, func(x, y edge) int { return cmp.Compare(x.priority, y.priority) }).link(maxLoad)
	}
}

// isBiconnected reports whether the graph is connected and has no articulation point, by Tarjan's depth-first search.
func isBiconnected(vertices []*vertex) bool {
	preorder := make(map[*vertex]int, len(vertices))
	hasArticulationPoint := false
	var findLowPoint func(v *vertex) int
	findLowPoint = func(v *vertex) int {
		index := len(preorder)
		preorder[v] = index
		lowPoint := index
		for neighbor := range v.links {
			neighborLowPoint, isVisited := preorder[neighbor]
			if !isVisited {
				isFirstChildOfRoot := len(preorder) == 1
				neighborLowPoint = findLowPoint(neighbor)
				hasArticulationPoint = hasArticulationPoint || neighborLowPoint >= index && !isFirstChildOfRoot
			}
			lowPoint = min(lowPoint, neighborLowPoint)
		}
		return lowPoint
	}
	findLowPoint(vertices[0])
	return len(preorder) == len(vertices) && !hasArticulationPoint
}
