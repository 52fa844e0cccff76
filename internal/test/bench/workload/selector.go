package workload

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/salvora/blocklace/internal/link/network"
)

// MaxOrganizations limits organization_count.
const MaxOrganizations = 10_000

// Selector lists organization indexes in the order in which they were written.
type Selector []int

// ParseSelector parses indexes and inclusive ranges, such as "0-2,5".
func ParseSelector(text string) (Selector, error) {
	var selector Selector
	isListed := map[int]bool{}
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(strings.TrimSpace(firstText))
		last, lastErr := strconv.Atoi(strings.TrimSpace(lastText))
		if firstErr != nil || lastErr != nil || last < first || last >= MaxOrganizations {
			return nil, fmt.Errorf(
				"selector %q: %q is not an index or an ascending range below %d",
				text,
				part,
				MaxOrganizations,
			)
		}
		for index := first; index <= last; index++ {
			if isListed[index] {
				return nil, fmt.Errorf("selector %q lists organization %d twice", text, index)
			}
			isListed[index] = true
			selector = append(selector, index)
		}
	}
	return selector, nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Selector) UnmarshalText(text []byte) (err error) {
	*s, err = ParseSelector(string(text))
	return err
}

// Contains reports whether the selector lists the organization.
func (s Selector) Contains(organization int) bool {
	if len(s) > 0 {
		// Most selectors are one range, in which the position is known.
		if offset := organization - s[0]; offset >= 0 && offset < len(s) && s[offset] == organization {
			return true
		}
	}
	return slices.Contains(s, organization)
}

// ComputeWeights returns each listed organization's share of a total, where the k-th
// has a weight of k^-zipf.
func (s Selector) ComputeWeights(zipf float64) []float64 {
	weights := make([]float64, len(s))
	total := 0.0
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -zipf)
		total += weights[i]
	}
	for i := range weights {
		weights[i] /= total
	}
	return weights
}

// NodeSelector selects nodes within an organization. The zero value selects all.
type NodeSelector struct {
	IsLeader bool
	Indexes  []int
}

// IsSet reports whether the fault has a nodes field.
func (n NodeSelector) IsSet() bool { return n.IsLeader || n.Indexes != nil }

// MayContain reports whether the node is selected, or could be as the leader.
func (n NodeSelector) MayContain(nodeIndex int) bool {
	return n.Indexes == nil || slices.Contains(n.Indexes, nodeIndex)
}

// UnmarshalJSON accepts "leader" or a list of node indexes.
func (n *NodeSelector) UnmarshalJSON(data []byte) error {
	if string(data) == `"leader"` {
		n.IsLeader = true
		return nil
	}
	isOutOfRange := func(index int) bool { return index < 0 || index >= network.NodeCount }
	if json.Unmarshal(data, &n.Indexes) != nil || len(n.Indexes) == 0 || slices.ContainsFunc(n.Indexes, isOutOfRange) {
		return fmt.Errorf(`nodes is %s, expected "leader" or a list of indexes from 0 to %d`, data, network.NodeCount-1)
	}
	return nil
}

// NodeID identifies a node of a workload.
type NodeID struct {
	Organization int `json:"organization"`
	Index        int `json:"index"`
}

func (n NodeID) String() string { return fmt.Sprintf("%d/%d", n.Organization, n.Index) }

// ListNodes returns the nodes that have a process, by running organization and index.
func (w *Workload) ListNodes() []NodeID {
	nodes := make([]NodeID, 0, len(w.Running)*network.NodeCount)
	for _, organization := range w.Running {
		for index := range network.NodeCount {
			nodes = append(nodes, NodeID{organization, index})
		}
	}
	return nodes
}
