package verdict

import (
	"fmt"
	"io"
)

// countElections returns Report.Elections. A transfer of leadership and a split vote each take a term too.
func (m *merger) countElections() map[int]int {
	firstTerms, lastTerms := map[int]uint32{}, map[int]uint32{}
	for _, n := range m.nodes {
		organization := n.ID.Organization
		firstTerms[organization] = max(firstTerms[organization], n.FirstTerm)
		lastTerms[organization] = max(lastTerms[organization], n.LastTerm)
	}
	counts := map[int]int{}
	for organization, first := range firstTerms {
		if last := lastTerms[organization]; first > 0 && last > first {
			counts[organization] = int(last - first)
		}
	}
	return counts
}

func writeElections(output io.Writer, counts map[int]int) {
	total := 0
	for _, count := range counts {
		total += count
	}
	fmt.Fprintf(output, "elections: %d, in %d organizations\n", total, len(counts))
}
