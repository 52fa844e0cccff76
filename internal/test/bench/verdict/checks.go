package verdict

import (
	"slices"

	"github.com/salvora/blocklace/internal/test/bench/result"
)

// Checks counts what was verified, so that a pass shows its coverage.
type Checks struct {
	result.Counts
	// ComparedHeads counts the heads whose hash was compared with another node's at the same sequence.
	ComparedHeads int `json:"compared_heads"`
	// HasConverged reports that all honest nodes ended with the same heads of all honest creators.
	HasConverged bool `json:"converged"`
	// CheckedPointers counts the pointers whose target every node had to expose first.
	CheckedPointers int `json:"checked_pointers"`
	// InspectedBytes is 0 if the traffic between organizations was not searched for payloads.
	InspectedBytes uint64 `json:"inspected_bytes"`
}

// checkRecords checks the promises that involve more than one machine's record.
func (m *merger) checkRecords() Checks {
	checks := Checks{ComparedHeads: m.compareHeads(), HasConverged: true}
	for _, n := range m.nodes {
		checks.HasConverged = checks.HasConverged && slices.Equal(n.FinalHeads, m.nodes[0].FinalHeads)
	}
	for _, pointerCount := range mapClients(m.clients, m.checkCausalOrder) {
		checks.CheckedPointers += pointerCount
	}
	for _, c := range m.clients {
		checks.Add(c.Counts)
	}
	for _, machine := range m.machines {
		checks.InspectedBytes += machine.InspectedBytes
	}
	return checks
}

func (m *merger) compareHeads() (comparisonCount int) {
	type witness struct {
		node       *node
		hashPrefix uint64
	}
	witnesses := map[result.Position]witness{}
	for _, n := range m.nodes {
		for _, head := range slices.Concat(n.Heads, n.FinalHeads) {
			position := result.Position{head[0], head[1]}
			first, isKnown := witnesses[position]
			if !isKnown {
				witnesses[position] = witness{n, head[2]}
				continue
			}
			comparisonCount++
			if first.hashPrefix != head[2] {
				m.findings.AddViolation("nodes %v and %v expose different blocks of the honest organization %d at sequence %d",
					first.node.ID, n.ID, head[0], head[1])
			}
		}
	}
	return comparisonCount
}

// checkCausalOrder checks that no node exposed a sampled block before a block that it points to.
func (m *merger) checkCausalOrder(c *client) (pointerCount int) {
	for _, sample := range c.Samples {
		for _, pointer := range sample.Pointers {
			pointerCount++
			for _, n := range m.nodes {
				if m.isExposedEarly(n, c.Organization, sample.Sequence, int(pointer[0]), pointer[1]) {
					m.findings.AddViolation(
						"node %v exposed block %d of organization %d before its predecessor, block %d of organization %d",
						n.ID,
						sample.Sequence,
						c.Organization,
						pointer[1],
						pointer[0],
					)
				}
			}
		}
	}
	return pointerCount
}

func (m *merger) isExposedEarly(n *node, creator int, sequence uint64, targetCreator int, targetSequence uint64) bool {
	if m.sampling.Interval == 1 && targetSequence > m.sampling.GetHistoryHead(targetCreator) {
		return m.findExposure(n, creator, sequence) < m.findExposure(n, targetCreator, targetSequence)
	}
	snapshot, isCovered := n.findSnapshot(creator, sequence)
	return isCovered && uint64(n.Snapshots[targetCreator][snapshot]) < targetSequence
}
