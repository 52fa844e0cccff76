package verdict

import (
	"maps"
	"testing"

	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

func TestElectionsAreCountedOncePerOrganization(t *testing.T) {
	var m merger
	// Each is an organization, and a node's first and last term.
	for _, terms := range [][3]uint32{{0, 1, 4}, {0, 0, 3}, {0, 1, 1}, {1, 2, 2}, {2, 0, 9}} {
		id := workload.NodeID{Organization: int(terms[0])}
		m.nodes = append(m.nodes, &node{Node: &result.Node{ID: id, FirstTerm: terms[1], LastTerm: terms[2]}})
	}
	if counts, expected := m.countElections(), map[int]int{0: 3}; !maps.Equal(counts, expected) {
		t.Errorf("the counts are %v, expected %v", counts, expected)
	}
}
