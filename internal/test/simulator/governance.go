package simulator

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/roster"
)

// Amend submits to the node an amendment of the roster that it holds.
func (n *Node) Amend(change roster.Change) {
	graph, keys := n.Core().Replica, n.simulation.keys
	amendment, err := graph.Roster().Propose(change)
	if err != nil {
		n.simulation.logf("%v cannot propose an amendment: %v", n, err)
		return
	}
	graph.SubmitUpdate(keys.SignAmendment(graph.Roster(), amendment), func(err error) {
		n.simulation.logf("%v has taken amendment %v: error %v", n, amendment.Hash(), err)
	})
}

// newGovernorChange returns a change that keeps the governors' keys, so that the
// founders can sign every branch. label makes it differ from other such changes.
func newGovernorChange(current *roster.Roster, label string) roster.Change {
	governance := current.Governance()
	governance.Governors = slices.Clone(governance.Governors)
	governance.Governors[0].Name = label
	return roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: governance}}
}

// raceGovernors submits amendments at several nodes at once, so that changes of governors compete
// and omit other amendments. A run with an applicant has none, since its admission could lose effect.
func (i *injector) raceGovernors(target *Node) func() {
	const maxRaceCount = 4
	nodes := i.ListHonestNodes()
	if i.config.Applicant > 0 || len(nodes) == 0 || i.counts["governor race"] >= maxRaceCount {
		return nil
	}
	for _, node := range []*Node{target, selectOne(i.random, nodes...), selectOne(i.random, nodes...)} {
		if node.process != nil {
			node.Amend(i.drawChange(node))
		}
	}
	return func() {}
}

func (i *injector) drawChange(node *Node) roster.Change {
	dishonest := i.selectDishonest()
	switch choice := i.random.IntN(4); {
	case choice == 0:
		applicant := i.keys.NewApplicant(len(i.Organizations) + 1 + i.random.IntN(100))
		return roster.Change{Admit: &roster.Admission{Member: applicant.Description}}
	case choice == 1 && dishonest != nil:
		return roster.Change{Revoke: &roster.Revocation{LastGood: node.Core().Store.Durable().Head(dishonest.ID)}}
	}
	return newGovernorChange(node.Core().Replica.Roster(), fmt.Sprint("governor ", i.random.Uint64()))
}

// checkRostersAgree returns an error unless the same amendments are in effect at every running honest node.
func (s *Simulation) checkRostersAgree() error {
	var expected []string
	nodes := s.ListHonestNodes()
	for index, node := range nodes {
		var hashes []string
		for _, amendment := range node.Core().Replica.Roster().Amendments() {
			hashes = append(hashes, amendment.Hash.String())
		}
		slices.Sort(hashes)
		if index == 0 {
			expected = hashes
		} else if !slices.Equal(hashes, expected) {
			return fmt.Errorf("P3: amendments in effect are %.8s at %v and %.8s at %v", expected, nodes[0], hashes, node)
		}
	}
	return nil
}
