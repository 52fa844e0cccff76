package promises

import (
	"slices"
	"testing"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// insertLinkChange cuts or heals the links from organization 0 to organization 1 at the given node indexes.
func (f *fixture) insertLinkChange(method string, indexes []int) {
	links := []trace.Link{}
	for _, index := range indexes {
		links = append(links, trace.Link{From: trace.Node{Index: index}, To: trace.Node{Organization: 1, Index: index}})
	}
	f.insert(trace.Event{Method: method, Request: trace.Encode(links)}, 0)
}

func TestVisibilityCountsOnlyTheTimeWithAPath(t *testing.T) {
	tests := []struct {
		name             string
		cut, healed      []int
		failing          []int // Nodes of organization 0 that stop answering.
		waitsAfterHeal   bool
		expectsViolation bool
	}{
		{name: "all links cut one way", cut: []int{0, 1, 2}},
		{name: "path through siblings", cut: []int{0, 1}, expectsViolation: true},
		{name: "path through a failed sibling", cut: []int{0, 1}, failing: []int{2}},
		{name: "just healed", cut: []int{0, 1, 2}, healed: []int{2}},
		{name: "healed for 10 s", cut: []int{0, 1, 2}, healed: []int{2}, waitsAfterHeal: true, expectsViolation: true},
	}
	original := readFixture(t, fixturePath)
	for _, test := range tests {
		f := &fixture{t, slices.Clone(original.events)}
		current, stale := *f.findLast("GetFrontier", ""), *f.findLast("GetFrontier", "")
		editResponse(f, &current, func(frontier *trace.Frontier) { frontier.Heads[0].Sequence += 1000 })
		current.Node, stale.Node = trace.Node{Organization: 1}, trace.Node{}
		for _, node := range []trace.Node{stale.Node, {Index: 1}, {Index: 2}, {Organization: 1, Index: 2}} {
			answer := stale
			answer.Node = node
			f.insert(answer, 0)
		}
		f.insert(current, 0)
		for _, index := range test.failing {
			f.insert(trace.Event{Method: "GetFrontier", Node: trace.Node{Index: index}, Code: trace.CodeTransport}, 0)
		}
		f.insertLinkChange(trace.MethodCut, test.cut)
		f.insert(current, visibilityBound)
		f.insertLinkChange(trace.MethodHeal, test.healed)
		if test.waitsAfterHeal {
			f.insert(current, visibilityBound)
		}
		f.insert(stale, 0)
		report, err := f.verify()
		if err != nil {
			t.Fatal(err)
		}
		if outcome := report.Outcomes[Visibility]; (outcome.ViolationCount > 0) != test.expectsViolation {
			t.Errorf("%s: violations are %q, expected some: %t", test.name, outcome.Examples, test.expectsViolation)
		}
	}
}
