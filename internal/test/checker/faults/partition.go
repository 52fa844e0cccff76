package faults

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// listOutgoing returns the links from nodes to their siblings if isInternal is true, and otherwise to other
// organizations.
func (s *scenario) listOutgoing(nodes []trace.Node, isInternal bool) []trace.Link {
	return s.devnet.listLinks(func(link trace.Link) bool {
		return slices.Contains(nodes, link.From) && link.IsInternal() == isInternal
	})
}

// listAllOutgoing returns the links from nodes to siblings and to other organizations.
func (s *scenario) listAllOutgoing(nodes []trace.Node) []trace.Link {
	return append(s.listOutgoing(nodes, true), s.listOutgoing(nodes, false)...)
}

func reverseLinks(links []trace.Link) []trace.Link {
	var reversed []trace.Link
	for _, link := range links {
		reversed = append(reversed, link.Reverse())
	}
	return reversed
}

func addReverseLinks(links []trace.Link) []trace.Link { return append(reverseLinks(links), links...) }

// impair adds links to counts, which belongs to the mesh, and returns the function that removes them.
// The trace shows the links as cut for at least as long.
func (s *scenario) impair(counts map[trace.Link]int, links []trace.Link, message string) (heal func()) {
	event := trace.Event{Method: trace.MethodCut, Node: s.nodes[0], Request: trace.Encode(links), Message: message}
	s.devnet.trace.Add(event)
	s.devnet.mesh.addToCounts(counts, links, 1)
	return func() {
		event.Method, event.Start = trace.MethodHeal, s.devnet.trace.Now()
		s.devnet.mesh.addToCounts(counts, links, -1)
		s.devnet.trace.Add(event)
	}
}

func (s *scenario) cut(links []trace.Link) (heal func()) {
	return s.impair(s.devnet.mesh.cutCounts, links, "")
}

// partition cuts links for longer than the bound of P3. Two nodes of the organization must remain linked.
func (s *scenario) partition(links []trace.Link) {
	defer s.cut(links)()
	s.expectAppends(s.sleepPastVisibilityBound)
}

// partitionPeer cuts the organization off from one other, so that a third has to relay their blocks.
func (s *scenario) partitionPeer() {
	links := s.listOutgoing(s.nodes, false)
	peer := links[s.random.IntN(len(links))].To.Organization
	s.partition(
		addReverseLinks(slices.DeleteFunc(links, func(link trace.Link) bool { return link.To.Organization != peer })),
	)
}

// flapLinks repeatedly cuts a random quarter of the organization's links, and closes the connections of one more.
func (s *scenario) flapLinks() {
	links := addReverseLinks(s.listOutgoing(s.nodes, false))
	links = append(links, s.listOutgoing(s.nodes, true)...)
	for range 10 {
		heal := s.cut(slices.DeleteFunc(slices.Clone(links), func(trace.Link) bool { return s.random.IntN(4) > 0 }))
		s.sleep(time.Second)
		closed := s.listAllOutgoing(s.nodes[s.random.IntN(len(s.nodes)):][:1])
		link := closed[s.random.IntN(len(closed))]
		s.recordStep(link.From, "connections closed to "+link.To.String())
		s.devnet.mesh.closeConnections(link)
		s.sleep(time.Second)
		heal()
	}
}

// partitionAndRollBack lets only nodes[0] and nodes[2] store appends, and then removes them from nodes[0]
// while nodes[2], their only holder, is cut off from its siblings.
func (s *scenario) partitionAndRollBack() {
	restore := s.takeSnapshot()
	heal := s.cut(addReverseLinks(s.listOutgoing(s.nodes[1:2], true)))
	s.sleep(4 * time.Second)
	defer s.cut(addReverseLinks(s.listOutgoing(s.nodes[2:], true)))()
	s.restart(1, syscall.SIGKILL, restore)
	heal()
	s.sleep(6 * time.Second)
}

// partitionWithWipedSibling cuts nodes[1] off until it is stale, and then links it to a wiped sibling alone,
// whose empty frontier must not make it current.
func (s *scenario) partitionWithWipedSibling() {
	heal := s.cut(addReverseLinks(s.listAllOutgoing(s.nodes[1:2])))
	load.Sleep(s.ctx, 6*time.Second)
	outside := slices.DeleteFunc(s.listAllOutgoing(s.nodes[:2]), func(link trace.Link) bool {
		return slices.Contains(s.nodes[:2], link.To)
	})
	defer s.cut(addReverseLinks(outside))()
	s.restart(1, syscall.SIGKILL, s.wipeDisk)
	heal()
	load.Sleep(s.ctx, 6*time.Second)
}

// killInCatchUp cuts the organization off while the others append a backlog. It then returns over slow links,
// which prolong the catch-up, while its nodes and their sources are killed in turn.
func (s *scenario) killInCatchUp() {
	returning, links := s.nodes, addReverseLinks(s.listOutgoing(s.nodes, false))
	heal := s.cut(links)
	s.workload.AppendBacklog(s.ctx, returning[0].Organization, s.backlogSize)
	defer s.impair(s.devnet.mesh.slowCounts, links, trace.MessageSlow)()
	heal()
	for round := range 6 {
		s.sleep(3 * time.Second)
		s.random.Shuffle(len(returning), func(a, b int) { returning[a], returning[b] = returning[b], returning[a] })
		for index, node := range returning {
			if status, _ := s.workload.Client.GetStatus(s.ctx, node); status.CatchUp.Active {
				s.recordStep(
					node,
					fmt.Sprintf("catching up from %s, %d blocks remain", status.CatchUp.Source, status.CatchUp.RemainingBlocks),
				)
				returning[0], returning[index] = node, returning[0]
			}
		}
		s.nodes = returning[:1+s.random.IntN(len(returning))]
		if round%2 == 0 { // Every node outside the organization from which returning[0] can fetch.
			s.nodes = nil
			for _, link := range s.listOutgoing(returning[:1], false) {
				s.nodes = append(s.nodes, link.To)
			}
		}
		s.restart(len(s.nodes), syscall.SIGKILL, nil)
	}
}
