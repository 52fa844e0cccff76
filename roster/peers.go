package roster

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/salvora/blocklace/block"
)

const (
	// minDegree keeps a member linked during the outage of one peer.
	minDegree = 2
	// One in peersPerRegionalPeer of a member's peers is taken from its own region first. The others stay independent
	// of the regions, so the members of one region cannot eclipse it. See journal/regional-peers.md.
	peersPerRegionalPeer = 3
)

// Peer is an organization to keep a link with.
type Peer struct {
	Member block.MemberID
	// PrimaryNodeIndex is the index of the node, at both ends, that holds the primary link.
	PrimaryNodeIndex int
}

// SelectPeers returns the peers of self, sorted by ID, in a mesh that every
// member derives alike from the roster and the degree. The mesh is symmetric and
// connected, excludes revoked members, and spreads each member's links over its
// nodes. A degree below 2 counts as 2. A change of membership moves few links.
// It ignores endpoints; nodes use SelectLinkablePeers.
func (r *Roster) SelectPeers(self block.MemberID, degree int) []Peer {
	cache := r.topologies
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return slices.Clone(cache.getTopology(r, degree)[self])
}

// topology maps each member to its peers, sorted by ID.
type topology map[block.MemberID][]Peer

// topologyCache holds the mesh for the last degree requested.
type topologyCache struct {
	mutex  sync.Mutex
	degree int
	peers  topology
	// linkablePeers, unless it is nil, is peers adapted to outboundOnlyIDs.
	linkablePeers   topology
	outboundOnlyIDs []block.MemberID
}

// getTopology requires c.mutex.
func (c *topologyCache) getTopology(r *Roster, degree int) topology {
	if c.peers == nil || c.degree != degree {
		c.degree, c.linkablePeers = degree, nil
		c.peers = buildTopology(r.networkID, selectActive(r.members), r.regions.Regions, degree)
	}
	return c.peers
}

type vertex struct {
	id             block.MemberID
	rank           uint64
	region         string
	isOutboundOnly bool
	// links maps each neighbor to the primary node index.
	links map[*vertex]int
	loads [EndpointCount]int
}

// edge is a possible link. Its priority depends only on its two ends, which is
// what keeps most links in place when other members come and go.
type edge struct {
	priority uint64
	a, b     *vertex
}

func newEdge(a, b *vertex) edge {
	// The SplitMix64 finalizer; the ranks are already SHA-256 output.
	x := a.rank + b.rank
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return edge{x ^ x>>31, a, b}
}

// selectNodeIndex returns the edge's preferred index among those with fewer than
// maxLoad links at both ends. If there is none, it returns the least loaded and false.
func (e edge) selectNodeIndex(maxLoad int) (int, bool) {
	getLoad := func(index int) int { return max(e.a.loads[index], e.b.loads[index]) }
	best := int(e.priority % EndpointCount)
	for step := 1; step < EndpointCount && getLoad(best) >= maxLoad; step++ {
		if index := (int(e.priority%EndpointCount) + step) % EndpointCount; getLoad(index) < getLoad(best) {
			best = index
		}
	}
	return best, getLoad(best) < maxLoad
}

func (e edge) isLinked() bool {
	_, ok := e.a.links[e.b]
	return ok
}

func (e edge) link(maxLoad int) {
	index, _ := e.selectNodeIndex(maxLoad)
	e.a.links[e.b], e.b.links[e.a] = index, index
	e.a.loads[index]++
	e.b.loads[index]++
}

func (e edge) unlink() {
	index := e.a.links[e.b]
	e.a.loads[index]--
	e.b.loads[index]--
	delete(e.a.links, e.b)
	delete(e.b.links, e.a)
}

// buildTopology starts from a ring, which guarantees connectivity, and adds
// edges greedily by priority, first within the regions. It takes O(n² log n) time for n members.
func buildTopology(networkID block.Hash, members []*Member, regions map[block.MemberID]string, degree int) topology {
	degree = min(max(degree, minDegree), len(members)-1)
	maxLoad := computeMaxLoad(degree)
	vertices := createVertices(networkID, members)
	var edges []edge
	for i, a := range vertices {
		a.region = regions[a.id]
		for j := i + 1; j < len(vertices); j++ {
			if e := newEdge(a, vertices[j]); j == i+1 || j-i == len(vertices)-1 {
				e.link(maxLoad)
			} else {
				edges = append(edges, e)
			}
		}
	}
	slices.SortFunc(edges, func(x, y edge) int {
		if x.priority != y.priority {
			return cmp.Compare(x.priority, y.priority)
		}
		return cmp.Or(x.a.id.Compare(y.a.id), x.b.id.Compare(y.b.id))
	})
	edges = linkWithinRegions(edges, degree/peersPerRegionalPeer, maxLoad)
	// The second pass gives up the balance between nodes to reach the degree.
	for _, isBalanceRequired := range []bool{true, false} {
		for _, e := range edges {
			if len(e.a.links) < degree && len(e.b.links) < degree && !e.isLinked() {
				if _, isBalanced := e.selectNodeIndex(maxLoad); isBalanced || !isBalanceRequired {
					e.link(maxLoad)
				}
			}
		}
	}
	fillDeficits(vertices, edges, degree, maxLoad)
	return collectPeers(vertices)
}

// computeMaxLoad returns one node's share of degree links, rounded up.
func computeMaxLoad(degree int) int { return (degree + EndpointCount - 1) / EndpointCount }

// createVertices returns unlinked vertices in the order of the ring.
func createVertices(networkID block.Hash, members []*Member) []*vertex {
	vertices := make([]*vertex, len(members))
	for i, member := range members {
		digest := sha256.Sum256(slices.Concat([]byte(peerDomain), networkID[:], member.ID[:]))
		vertices[i] = &vertex{
			id: member.ID, rank: binary.BigEndian.Uint64(digest[:]), isOutboundOnly: member.IsOutboundOnly(),
			links: map[*vertex]int{},
		}
	}
	slices.SortStableFunc(vertices, func(a, b *vertex) int { return cmp.Compare(a.rank, b.rank) })
	return vertices
}

func collectPeers(vertices []*vertex) topology {
	peers := make(topology, len(vertices))
	for _, v := range vertices {
		for neighbor, index := range v.links {
			peers[v.id] = append(peers[v.id], Peer{neighbor.id, index})
		}
		slices.SortFunc(peers[v.id], func(a, b Peer) int { return a.Member.Compare(b.Member) })
	}
	return peers
}

// fillDeficits serves the few vertices that the greedy pass leaves below the
// degree because they are already linked with each other. edges excludes the ring
// and the regional links.
func fillDeficits(vertices []*vertex, edges []edge, degree, maxLoad int) {
	var slots []*vertex
	for _, v := range vertices {
		for range degree - len(v.links) {
			slots = append(slots, v)
		}
	}
	for ; len(slots) >= 2; slots = slots[2:] {
		if !replaceLink(edges, slots[0], slots[1], maxLoad) {
			replaceLink(edges, slots[1], slots[0], maxLoad)
		}
	}
}

// replaceLink replaces one link a-b among edges with u-a and v-b, if any permits it.
func replaceLink(edges []edge, u, v *vertex, maxLoad int) bool {
	for _, e := range slices.Backward(edges) {
		first, second := newEdge(u, e.a), newEdge(v, e.b)
		if e.isLinked() && e.a != u && e.b != v && !first.isLinked() && !second.isLinked() {
			e.unlink()
			first.link(maxLoad)
			second.link(maxLoad)
			return true
		}
	}
	return false
}
