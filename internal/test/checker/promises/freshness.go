package promises

import (
	"math"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

const (
	// freshnessBound is the age of the oldest report on which a negative answer may rest.
	freshnessBound = 3 * time.Second
	// cutDelay allows for the time between the event of a cut and its effect.
	cutDelay = 200 * time.Millisecond
	// deliveryDelay allows for the time between a message of a stream and its arrival at the client.
	deliveryDelay = 2 * time.Second
)

// spans holds ascending, disjoint intervals of time. The last one may be open.
type spans []struct{ start, end time.Duration }

func (s spans) isOpen() bool { return len(s) > 0 && s[len(s)-1].end == math.MaxInt64 }

func (s spans) open(start time.Duration) spans {
	if s.isOpen() {
		return s
	}
	return append(s, spans{{start, math.MaxInt64}}...)
}

func (s spans) close(end time.Duration) {
	if s.isOpen() {
		s[len(s)-1].end = end
	}
}

func (s spans) covers(start, end time.Duration) bool {
	for _, span := range slices.Backward(s) {
		if span.start <= start {
			return end <= span.end
		}
	}
	return false
}

func (s spans) overlaps(start, end time.Duration) bool {
	for _, span := range slices.Backward(s) {
		if span.start <= end {
			return start <= span.end
		}
	}
	return false
}

// listNeighbors returns the nodes that may be linked to node, those of the dishonest member included.
func (c *checker) listNeighbors(node trace.Node) (neighbors []trace.Node) {
	for organization := range len(c.network.RootKeys) {
		for _, other := range listNodes(organization) {
			if (trace.Link{From: other, To: node}).Exists() {
				neighbors = append(neighbors, other)
			}
		}
	}
	return neighbors
}

// checkFreshness checks that a neighbor can have reported, within freshnessBound, a frontier without missing.
func (c *checker) checkFreshness(at call, missing position) {
	since := at.start - freshnessBound
	mayHaveReported := func(neighbor trace.Node) bool {
		if c.cloneSpans[neighbor].overlaps(since, at.end) {
			return true
		}
		return c.getExposedSequence(neighbor, missing.creator, since) < missing.sequence ||
			c.wasRestored(neighbor.Organization, since, at.end)
	}
	isReporter := func(neighbor trace.Node) bool {
		isSilent := c.suspendedSpans[neighbor].covers(since, at.end) ||
			c.cutSpans[trace.Link{From: neighbor, To: at.node}].covers(since, at.end)
		return mayHaveReported(neighbor) && (!isSilent || c.cloneSpans[neighbor].overlaps(since, at.end))
	}
	c.assert(Freshness, slices.ContainsFunc(c.listNeighbors(at.node), isReporter),
		"%s lacks %s:%d, but for %s each neighbor has been down, cut off or ahead; %s",
		at, missing.creator, missing.sequence, freshnessBound, hostStalls{c, since, at.end})
}

// checkSilence treats a watch that has sent nothing since due as a negative answer just before this message or its end.
// It needs to know when the node was paused, so it applies only to a run that injects the faults.
func (c *checker) checkSilence(at call, due time.Duration, heads sequences) {
	at.start, at.method = at.end-deliveryDelay, "the silence of "+at.method
	if !c.setup.Exclusive || at.start < due || c.suspendedSpans[at.node].overlaps(due, at.end) {
		return
	}
	for _, creator := range c.honestCreators {
		c.checkFreshness(at, position{creator, heads[creator] + 1})
	}
}
