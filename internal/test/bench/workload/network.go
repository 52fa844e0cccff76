package workload

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"
)

// Network describes the topology and the conditions of the links.
type Network struct {
	Degree              int               `json:"degree"`
	Topology            string            `json:"topology"`
	Sites               []Selector        `json:"sites"`
	RoundTripMS         [][]float64       `json:"rtt_ms"`
	InternalRoundTripMS SiblingRoundTrips `json:"internal_rtt_ms"`
	// Packets applies between organizations, and InternalPackets between siblings. Either may be nil.
	Packets         *PacketConditions `json:"packets"`
	InternalPackets *PacketConditions `json:"internal_packets"`
}

// SiblingRoundTrips are those of the node pairs 0-1, 0-2 and 1-2, in milliseconds.
type SiblingRoundTrips [3]float64

// PacketConditions apply to each packet of a link, in each direction.
type PacketConditions struct {
	LossPercent float64 `json:"loss_percent"`
	JitterMS    float64 `json:"jitter_ms"`
}

// UnmarshalJSON implements json.Unmarshaler.
func (n *Network) UnmarshalJSON(data []byte) error {
	type plain Network
	return decodeObject(data, (*plain)(n), "network", fieldSet{
		required: "degree topology sites rtt_ms internal_rtt_ms", optional: "packets internal_packets",
	})
}

// UnmarshalJSON accepts one number for all pairs too.
func (r *SiblingRoundTrips) UnmarshalJSON(data []byte) error {
	values := make([]float64, 1)
	if json.Unmarshal(data, &values[0]) == nil {
		values = slices.Repeat(values, len(r))
	} else if json.Unmarshal(data, &values) != nil || len(values) != len(r) {
		return fmt.Errorf("internal_rtt_ms is %s, expected a number or a list of %d", data, len(r))
	}
	*r = SiblingRoundTrips(values)
	return nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *PacketConditions) UnmarshalJSON(data []byte) error {
	type plain PacketConditions
	err := decodeObject(data, (*plain)(c), "packets", fieldSet{optional: "loss_percent jitter_ms"})
	if err == nil && (c.LossPercent < 0 || c.LossPercent > 100 || c.JitterMS < 0) {
		return fmt.Errorf(
			"loss_percent is %v and jitter_ms is %v, expected 0 to 100 and at least 0",
			c.LossPercent,
			c.JitterMS,
		)
	}
	return err
}

// RoundTrip returns the round-trip time between two different organizations.
func (n *Network) RoundTrip(first, second int) time.Duration {
	return Seconds(n.RoundTripMS[n.findSite(first)][n.findSite(second)] / 1000).Duration()
}

// GetNodeRoundTrip returns the round-trip time between two different nodes.
func (n *Network) GetNodeRoundTrip(first, second NodeID) time.Duration {
	if first.Organization != second.Organization {
		return n.RoundTrip(first.Organization, second.Organization)
	}
	return Seconds(n.InternalRoundTripMS[first.Index+second.Index-1] / 1000).Duration()
}

// GetPackets returns the conditions of the link between two nodes, or nil if it has none.
func (n *Network) GetPackets(first, second NodeID) *PacketConditions {
	if first.Organization == second.Organization {
		return n.InternalPackets
	}
	return n.Packets
}

// HasPacketConditions reports whether any link has them.
func (n *Network) HasPacketConditions() bool { return n.Packets != nil || n.InternalPackets != nil }

func (n *Network) findSite(organization int) int {
	return slices.IndexFunc(n.Sites, func(site Selector) bool { return site.Contains(organization) })
}

// GroupEdges returns each organization's edges, with that organization as First, in the order of Second.
func GroupEdges(edges []Edge) map[int][]Edge {
	peers := map[int][]Edge{}
	for _, edge := range edges {
		peers[edge.First] = append(peers[edge.First], edge)
		edge.First, edge.Second = edge.Second, edge.First
		peers[edge.First] = append(peers[edge.First], edge)
	}
	for _, own := range peers {
		slices.SortFunc(own, func(a, b Edge) int { return cmp.Compare(a.Second, b.Second) })
	}
	return peers
}

// Unreachable is the delay to an organization that no path reaches.
const Unreachable = time.Duration(math.MaxInt64 / 4)

// FindShortestPaths returns, by organization, the delay and the number of links of the fastest path from creator.
// A link takes half of its round trip, and relayDelay.
func (w *Workload) FindShortestPaths(
	peers map[int][]Edge, creator int, relayDelay time.Duration,
) (delays []time.Duration, hopCounts []int) {
	delays, hopCounts = slices.Repeat([]time.Duration{Unreachable}, w.OrganizationCount), make([]int, w.OrganizationCount)
	delays[creator] = 0
	for queue := []int{creator}; len(queue) > 0; queue = queue[1:] {
		for _, edge := range peers[queue[0]] {
			delay := delays[edge.First] + w.Network.RoundTrip(edge.First, edge.Second)/2 + relayDelay
			if delay < delays[edge.Second] {
				delays[edge.Second], hopCounts[edge.Second] = delay, hopCounts[edge.First]+1
				queue = append(queue, edge.Second)
			}
		}
	}
	return delays, hopCounts
}
